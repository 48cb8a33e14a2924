package node

import (
	"context"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/api"
	"github.com/tidewater-clearing/tidewater/internal/validator/console"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// To a desk, a validator that has halted is one whose chain doesn't move. Its reason says why.
var apiConditions = [...]api.Condition{
	engine.CatchingUp: api.CatchingUp, engine.Healthy: api.Healthy, engine.Emergency: api.Emergency,
	engine.Repairing: api.Repairing, engine.Stalled: api.Stalled, engine.Halted: api.Stalled, engine.Retired: api.Retired,
}

// describe is the engine's status in the API's terms.
func (n *node) describe() api.Status {
	status := n.engine.Status()
	return api.Status{
		Condition: apiConditions[status.Condition], Reason: status.Reason(), Voting: status.Voting, StakePresent: status.Present,
		CatchUp: api.Progress{Height: status.Final, Target: status.Target},
		Unsure:  status.Unsure, Fetched: status.Fetched, Halted: status.Condition == engine.Halted, Final: status.Newest,
		Stopped: status.Stopped != nil, Electorate: status.Electorate, Proposal: n.describeProposal(&status), Versions: n.versions,
	}
}

func (n *node) describeProposal(status *engine.Status) *v1.Proposal {
	proposed := status.Roster.Proposed
	if proposed == nil {
		return nil
	}
	joint, err := n.network.For(chain.Jointly(proposed.Number))
	if err != nil {
		return nil
	}
	_, table := joint.Table.Columns()
	return &v1.Proposal{
		Epoch: proposed.Number, Version: proposed.Version, EarliestHeight: proposed.EarliestHeight,
		StakeReady: status.ReadyStake, StakeNeeded: joint.Threshold(joint.Ready(status.Final)).New, StakeTotal: table.Total(),
	}
}

// consoleStatus is the engine's status in the console's terms.
func (n *node) consoleStatus(context.Context) (console.Status, error) {
	status, presence := n.status(), console.Presence{RollCall: n.keepsLedger()}
	if !n.loop.inTurn(func(time.Time) { presence.Validators, presence.Height = n.engine.Presence() }) {
		return console.Status{}, errStopped
	}
	return console.Status{
		Condition: conditions[status.Condition], Reason: status.Reason, Voting: status.Voting,
		Current:      status.Condition != api.CatchingUp && !status.Unsure,
		StakePresent: status.Electorate.Table.Sum(presence.Validators), Presence: presence, LowOnStake: n.engine.Status().LowOnStake(),
		Proposal: status.Proposal,
	}, nil
}

// audience passes the engine's news on to the API, the console and the metrics.
type audience struct{ node *node }

func (a audience) Attested(header chain.Header) {
	a.node.api.Load().Attested(header)
	a.node.console.Attested(header.Statement(chain.Attest))
}

func (a audience) Finalized(final engine.Final) { a.node.finalized(final) }

func (a audience) Voted() {
	if a.node.Voted != nil {
		a.node.Voted()
	}
}

func (a audience) Timed(step engine.Step, took time.Duration) {
	a.node.metrics.steps[step].Observe(took.Seconds())
}
