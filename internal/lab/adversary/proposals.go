package adversary

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// Tactics for the attackers' turns to propose.

// changeBlocks applies a change to every block that the attackers propose.
func (a *Attack) changeBlocks(change func(block *chain.Block)) {
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		return agent.revise(candidate, change)
	})
}

// ProposeNothing has a proposer check in, and then propose nothing.
func ProposeNothing(a *Attack) {
	a.onCandidate(func(*Agent, *overlay.Candidate) *overlay.Candidate { return nil })
}

// ProposeEmpty proposes blocks without transfers, and backs other blocks that leave transfers out.
func ProposeEmpty(a *Attack) {
	a.backsCensors = true
	a.selects = func(*Agent, ledgernode.Host, []*chain.Block, []chain.Hash) []chain.Hash { return nil }
}

// OmitNewest proposes only the oldest batches, as few as honest relays will tolerate. They would refuse an empty
// block at once, and an honest proposer would take its place. After an emergency block it proposes an empty block all
// the same.
func OmitNewest(a *Attack) {
	a.backsCensors = true
	var parent *chain.Block
	var openedAt time.Time
	a.selects = func(agent *Agent, honest ledgernode.Host, branch []*chain.Block, waiting []chain.Hash) []chain.Hash {
		if len(branch) > 0 && a.network().IsEmergency(branch[len(branch)-1].Iteration) {
			return nil
		}
		// The attackers' first turn in a height is no earlier than its opening, and usually just then.
		if len(branch) == 0 || parent == nil || branch[len(branch)-1].Header != parent.Header {
			openedAt = a.world.Now()
		}
		if len(branch) > 0 {
			parent = branch[len(branch)-1]
		}
		// Relays excuse a candidate for batches that came in the timeout before the opening. The margin is for relays
		// that got a batch sooner than the attackers did.
		heldBefore := openedAt.Add(min(0, longestTrip-a.timeout()))
		var ticket *chain.Ticket // Relays excuse more in a block that has one.
		if parent != nil && a.network().Proposer(parent.Height+1, 0) != agent.self {
			ticket = new(chain.Ticket)
		}
		for count := min(1, len(waiting)); count < len(waiting); count++ {
			if !honest.Censors(&chain.Block{Batches: waiting[:count], Ticket: ticket}, branch, heldBefore) {
				agent.played("left transfers out")
				return waiting[:count]
			}
		}
		return waiting
	}
}

// ProposeLate holds a candidate back for almost as long as relays wait for one.
func ProposeLate(a *Attack) {
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		a.after(a.timeout()/2-longestTrip, func() { agent.tellRelays(candidate) })
		return nil
	})
}

// Postdate dates a block as far ahead as relays tolerate, so that the next opens late.
func Postdate(a *Attack) {
	a.changeBlocks(func(block *chain.Block) {
		block.Time = max(block.Time, uint64(a.world.Now().Add(a.network().Parameters.ClockTolerance.Duration()).UnixMilli()))
	})
}

// Backdate calls every block full, which dates it an interval back. The next height then opens too soon for its
// proposer to check in.
func Backdate(a *Attack) { a.full = new(true) }

func addMissingBatch(block *chain.Block) {
	block.Batches = append(slices.Clip(block.Batches), chain.Hash{0xff})
}

// NameMissingBatch proposes what can be neither checked nor refused, which uses up the whole timeout.
func NameMissingBatch(a *Attack) { a.changeBlocks(addMissingBatch) }

// ProposeAtLastMoment uses up the sequential iterations with blocks that name batches which nobody has. Just as
// emergency mode opens, it sends the batch that its first block lacks. That block then wins, though it holds no
// transfer from after the height opened.
func ProposeAtLastMoment(a *Attack) {
	hoard := a.hoard()
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		if candidate.Block.Iteration > 0 || hoard.isEmpty() {
			return agent.revise(candidate, addMissingBatch)
		}
		var wait time.Duration
		for _, proposer := range AllProposers(a.network(), candidate.Block.Height) {
			if !a.Accomplices.Has(proposer) {
				break
			}
			wait += a.timeout()
		}
		late := agent.batchOf(hoard.oldest())
		a.after(wait-longestTrip, func() {
			agent.played("completed a block late")
			agent.give(late, a.network().Relays()...)
		})
		return agent.revise(candidate, func(block *chain.Block) { block.Batches = append(slices.Clip(block.Batches), digestOf(late)) })
	})
}

// SplitTickets uses up the sequential iterations with missing batches, and shows its candidates of emergency mode to
// only every second relay. If such a candidate is the lowest, those relays back it, though it can't be validated.
func SplitTickets(a *Attack) {
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		if candidate.Block.Ticket == nil {
			return agent.revise(candidate, addMissingBatch)
		}
		agent.played("split a ticket")
		agent.tell(candidate, everyOther(a.honestRelays)...)
		return nil
	})
}

func everyOther(validators []stake.Index) (half []stake.Index) {
	for i := 0; i < len(validators); i += 2 {
		half = append(half, validators[i])
	}
	return half
}

// OmitNonces keeps returning validators from voting for as long as the attackers propose.
func OmitNonces(a *Attack) { a.changeBlocks(func(block *chain.Block) { block.Nonces = nil }) }
