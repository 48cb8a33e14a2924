package sim

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/entitlement"
)

// A workBudget is how much of some work an honest validator may do for each of its peers: so much at once, so much
// more for each height that is ratified, and so much in each timeout. None of it depends on how old a height is, so
// trouble that makes more and more work fails the run. docs/specification/protocol.md gives the same figures.
type workBudget struct{ atOnce, perHeight, perTimeout float64 }

var (
	packetBudget = workBudget{atOnce: 16, perHeight: 6, perTimeout: 3}
	checkBudget  = workBudget{atOnce: 40, perHeight: 3, perTimeout: 1.5}
)

// collectorsChecks is for how many peers' worth a relay may check certificates and candidates, beside its leaves' votes.
const collectorsChecks = 8

// A workDone is what a process has used of its budgets, and not yet regained, as of a time and a height.
type workDone struct {
	packets, checks float64
	at              time.Duration
	height          uint64
}

// checkWork counts the packets and signature checks of a validator's last event against its budgets. A relay's peers are
// the other relays, and twice the leaves that it gets on average.
//
// A forgery costs a failed check before its sender is banned, and an introduction a check for each handover. So checks
// count only in runs that have neither.
func (j *judge) checkWork(p *process) {
	status := p.engine.Status()
	network, done := status.Electorate, &p.done
	checked := float64(network.UplinksOf(status.Self) + entitlement.SpareUplinks)
	linked := checked
	if status.Relay {
		leaves := float64(2 * network.LeavesOf(status.Self))
		linked, checked = linked+leaves+float64(len(network.Relays())), leaves+collectorsChecks
	}
	heights, timeouts := float64(j.ratified-done.height), float64(j.now-done.at)/float64(network.Parameters.IterationTimeout.Duration())
	use := func(used *float64, more float64, budget workBudget, what string) {
		*used = max(0, *used-heights*budget.perHeight-timeouts*budget.perTimeout) + more
		if *used > budget.atOnce && !p.faulty {
			j.fail("%v is over its budget of %s", p, what)
		}
	}
	use(&done.packets, float64(len(p.stirredInEvent))/linked, packetBudget, "packets")
	if len(j.bans) == 0 && j.handovers == 0 {
		use(&done.checks, float64(j.meter.Spent.Count[costs.VoteChecks])/checked, checkBudget, "signature checks")
	}
	done.at, done.height = j.now, j.ratified
}
