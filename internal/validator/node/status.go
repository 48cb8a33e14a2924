package node

import (
	"context"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/console"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// To a desk, a validator that has halted is one whose chain doesn't move. Its reason says why.
var apiConditions = [...]api.Condition{
	engine.CatchingUp: api.CatchingUp, engine.Healthy: api.Healthy, engine.Emergency: api.Emergency,
	engine.Repairing: api.Repairing, engine.Stalled: api.Stalled, engine.Halted: api.Stalled,
}

// describe is the engine's status in the API's terms.
func (n *node) describe() api.Status {
	status := n.engine.Status()
	return api.Status{
		Condition: apiConditions[status.Condition], Reason: status.Reason(), Voting: status.Voting, StakePresent: status.Present,
		CatchUp: api.Progress{Height: status.Final, Target: status.Target},
		Unsure:  status.Unsure, Halted: status.Condition == engine.Halted, Final: status.Newest,
	}
}

// consoleStatus is the engine's status in the console's terms.
func (n *node) consoleStatus(context.Context) (console.Status, error) {
	status, presence := n.describe(), console.Presence{RollCall: n.network.IsRelay(n.self)}
	if !n.loop.inTurn(func(time.Time) { presence.Validators, presence.Height = n.engine.Presence() }) {
		return console.Status{}, errStopped
	}
	return console.Status{
		Condition: conditions[status.Condition], Reason: status.Reason, Voting: status.Voting,
		Current:      status.Condition != api.CatchingUp && !status.Unsure,
		StakePresent: n.network.Table.Sum(presence.Validators), Presence: presence,
	}, nil
}

// observer passes the engine's news on to the API, the console and the metrics.
type observer struct{ node *node }

func (o observer) Attested(header chain.Header) {
	o.node.api.Attested(header)
	o.node.console.Attested(header.Statement(chain.Attest))
}

func (o observer) Finalized(final engine.Final) {
	n := o.node
	n.api.Finalized(final.FinalBlock)
	n.metrics.countFinal(final.FinalBlock)
	if !final.Fetched {
		n.console.Finalized(final.Header, console.Measures{
			Outcomes: final.Outcomes, StakePresent: n.engine.Status().Present, LongestWait: final.LongestWait, MeanWait: final.MeanWait,
		})
	}
}

func (o observer) Voted() {
	if o.node.Voted != nil {
		o.node.Voted()
	}
}

func (o observer) Timed(step engine.Step, took time.Duration) {
	o.node.metrics.steps[step].Observe(took.Seconds())
}
