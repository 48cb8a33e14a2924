package adversary

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// These tactics attack the rule that a candidate must take all that has been waiting. Some are meant to be combined
// with the tactics in rivals.go.

// DropBundles has the attackers, as forwarders, acknowledge bundles and pass none on.
func DropBundles(a *Attack) { serveNoBatches(a) }

// FrameProposers makes relays refuse honest candidates, by showing each relay a transfer that no other relay has.
// When a proposer canvasses, every attacker offers it all of those batches ahead of the honest relays, and then sends
// none. This needs a member's key.
func FrameProposers(a *Attack) {
	const remembered = 128
	var planted []mempool.Slot
	turn := 0
	if len(a.relays) == 0 {
		return
	}
	a.every(a.network().Parameters.BlockInterval.Duration(), func() {
		for _, relay := range a.honestRelays {
			turn++ // The attackers take turns, so that none uses a slot twice.
			agent := a.relays[turn%len(a.relays)]
			planted = append(planted, agent.nextSlot(false))
			agent.plantIn(planted[len(planted)-1], relay)
		}
		planted = planted[max(0, len(planted)-max(remembered, len(a.honestRelays))):]
		a.relays[0].played("planted transfers")
	})
	a.onPackets(func(agent *Agent, from stake.Index, arrived packet) {
		if arrived.peek().IsCanvass && !a.Accomplices.Has(from) {
			agent.played("offered what it won't send")
			agent.validator.Send(peer.Batch, mempool.OfferOf(slices.Clone(planted)), from)
		}
	})
	serveNoBatches(a)
}

// OutlastCanvass has relays refuse honest candidates even after a canvass. It gives each relay more transfers
// of its own, one to a batch, than a lane has slots.
// It takes a member's key.
func OutlastCanvass(a *Attack) {
	const period, lanes = 2 * time.Second, 2
	if len(a.relays) == 0 {
		return
	}
	a.every(period, func() {
		for _, relay := range a.honestRelays {
			agent := pick(a.random, a.relays...)
			agent.played("outlasted the canvass")
			for range lanes * mempool.SlotsPerLane(a.network()) {
				agent.plant([]stake.Index{relay}, a.NewTransfer())
			}
		}
	})
	serveNoBatches(a)
}

// OutlastWithForks has each attacker fill its express lane at every relay, with other batches at each. Half of them use
// other slots at each too, from as many rounds as are still open, so that a proposer is offered far more than a lane holds.
func OutlastWithForks(a *Attack) {
	const each, rounds = 8, 12
	a.every(a.network().Parameters.BlockInterval.Duration(), func() {
		for index, agent := range a.relays {
			if a.tip == nil {
				return
			}
			agent.played("outlasted the canvass")
			latest, slots := mempool.RoundAfter(a.tip.Height), mempool.SlotsPerLane(a.network())
			for _, relay := range a.honestRelays {
				for count := range min(each, slots) {
					slot := mempool.NewSlot(latest, agent.self, false, slots-1-count)
					if index%2 == 1 {
						slot = mempool.NewSlot(latest-a.random.Uint64N(min(latest, rounds)+1), agent.self, false, a.random.IntN(slots))
					}
					agent.plantIn(slot, relay)
				}
			}
		}
	})
	serveNoBatches(a)
}

// WasteTickets uses up the turns of the attackers' tickets, with a batch that nobody has.
func WasteTickets(a *Attack) {
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		if candidate.Block.Ticket == nil {
			return candidate
		}
		return agent.revise(candidate, addMissingBatch)
	})
}

// HideRivalsBatches adds batches to a rival (see rivals.go) that only the rival's witnesses have. It shows the other
// relays a second candidate that can't be checked, so that they wait out the timeout. It must be listed before the
// tactic that raises the rival.
func HideRivalsBatches(a *Attack) {
	const count = 8
	hoard := a.hoard()
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		if hoard.isEmpty() || candidate.Block.Iteration > 0 {
			return candidate
		}
		witnesses, twin := a.witnesses(candidate.Block), agent.revise(candidate, addMissingBatch)
		others := slices.DeleteFunc(slices.Clone(a.honestRelays), stake.SetOf(witnesses...).Has)
		a.after(longestTrip+10*time.Millisecond, func() { agent.tell(twin, others...) })
		_, digests := a.rareBatches(agent, count, hoard.oldest(), witnesses)
		agent.played("hid a rival's batches")
		return agent.revise(candidate, func(block *chain.Block) { block.Batches = slices.Concat(block.Batches, digests) })
	})
	serveNoBatches(a)
}
