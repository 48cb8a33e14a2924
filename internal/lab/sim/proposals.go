package sim

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// Tactics for the adversary's turns to propose.

// changeBlocks applies a change to every block that the adversary proposes.
func (a *adversary) changeBlocks(change func(p *process, block *chain.Block)) {
	a.onProposing = append(a.onProposing, func(p *process, candidate *overlay.Candidate) *overlay.Candidate {
		return p.revise(candidate, func(block *chain.Block) { change(p, block) })
	})
}

// proposeNothing checks in, and leaves it at that.
func proposeNothing(a *adversary) {
	a.onProposing = append(a.onProposing, func(*process, *overlay.Candidate) *overlay.Candidate { return nil })
}

func proposeEmpty(a *adversary) {
	a.changeBlocks(func(_ *process, block *chain.Block) { block.Batches = nil })
}

// omitNewest leaves out as much as it can without being refused for censorship.
// After an emergency block, that is everything.
func omitNewest(a *adversary) {
	a.changeBlocks(func(p *process, block *chain.Block) {
		status, all := p.router.Status(), block.Batches
		excusedFrom := p.overdueBefore(status.Opening.Sub(dawn)-status.Timeout+longestTrip) + 2*longestTrip
		block.Batches = slices.DeleteFunc(slices.Clone(all), func(digest chain.Hash) bool {
			return a.network.IsEmergency(block.ParentIteration) || digest != all[0] && a.desks.find(digest).arrival(p.machine) > excusedFrom
		})
	})
}

// proposeLate holds a candidate back for almost as long as relays wait for one.
func proposeLate(a *adversary) {
	a.onProposing = append(a.onProposing, func(p *process, candidate *overlay.Candidate) *overlay.Candidate {
		p.after(p.router.Status().Timeout/2-longestTrip, func() { p.tellRelays(candidate) })
		return nil
	})
}

// postdate dates a block as far ahead as relays tolerate, so that the next opens late.
func postdate(a *adversary) {
	a.changeBlocks(func(p *process, block *chain.Block) {
		block.Time = max(block.Time, uint64(p.clock().Add(a.parameters.ClockTolerance.Duration()).UnixMilli()))
	})
}

// backdate gives a block its parent's time, so that the next opens too soon for a check-in.
func backdate(a *adversary) {
	a.changeBlocks(func(_ *process, block *chain.Block) {
		if parent := a.judge.blocks[block.Parent]; parent != nil {
			block.Time = parent.Time
		}
	})
}

// stuff fills a block with tiny batches of the adversary's own, so that it has no room for
// the desks'. It uses the same ones each time only to spare the simulator.
func stuff(a *adversary) {
	var filling []chain.Hash
	a.changeBlocks(func(_ *process, block *chain.Block) {
		for len(filling) < int(a.parameters.MaxBlockBatches) {
			filling = append(filling, a.plantAt(a.network.Relays()))
		}
		block.Batches = filling
	})
}

// plantAt gives a valid batch of the adversary's to some relays.
func (a *adversary) plantAt(holders []stake.Index) chain.Hash {
	b := a.newBatch()
	b.planted = true
	for _, holder := range holders {
		b.arrives(a.machines[holder], a.now)
	}
	return b.digest()
}

func addMissingBatch(block *chain.Block) {
	block.Batches = append(slices.Clip(block.Batches), chain.Hash{0xff})
}

// nameMissingBatch proposes what can be neither backed nor refused, which uses up the whole timeout.
func nameMissingBatch(a *adversary) {
	a.changeBlocks(func(_ *process, block *chain.Block) { addMissingBatch(block) })
}

// proposeAtLastMoment uses up the sequential iterations with missing batches. Just before
// emergency mode it sends the block that it made at the opening, which then wins.
func proposeAtLastMoment(a *adversary) {
	a.onProposing = append(a.onProposing, func(p *process, candidate *overlay.Candidate) *overlay.Candidate {
		if block := candidate.Block; block.Iteration == 0 {
			var wait time.Duration
			for _, proposer := range allProposers(a.world, block.Height) {
				if a.machines[proposer].honest() {
					break
				}
				wait += p.router.Status().Timeout
			}
			p.after(wait-longestTrip, func() { p.tellRelays(candidate) })
		}
		return p.revise(candidate, addMissingBatch)
	})
}

// splitTickets uses up the sequential iterations with missing batches, and shows its candidates of emergency
// mode to only every other relay. Those back a candidate that can't be validated, if it is the lowest.
func splitTickets(a *adversary) {
	a.onProposing = append(a.onProposing, func(p *process, candidate *overlay.Candidate) *overlay.Candidate {
		if candidate.Block.Ticket == nil {
			return p.revise(candidate, addMissingBatch)
		}
		for i := 0; i < len(a.honestRelays); i += 2 {
			p.tell(candidate, a.honestRelays[i])
		}
		return nil
	})
}

// omitNonces keeps returning validators from voting for as long as the adversary proposes.
func omitNonces(a *adversary) {
	a.changeBlocks(func(_ *process, block *chain.Block) { block.Nonces = nil })
}

// nameRareBatch gives a batch to as few honest relays as can validate a block with the
// adversary's help. All the others must find it before they ratify.
func nameRareBatch(a *adversary) {
	own := map[chain.Hash]*chain.Block{}
	a.onProposing = append(a.onProposing, func(p *process, candidate *overlay.Candidate) *overlay.Candidate {
		rare := a.plantAt(a.witnesses(candidate.Block))
		candidate = p.revise(candidate, func(block *chain.Block) { block.Batches = append(slices.Clip(block.Batches), rare) })
		own[candidate.Block.Hash()] = candidate.Block
		a.tellLeaves(outlineOf(candidate))
		return candidate
	})
	a.onVotes(func(p *process, _ stake.Index, votes *overlay.Votes) {
		if own[votes.Statement.Block] == nil || votes.Statement.Kind.Attests() {
			return
		}
		if certificate := a.pool(votes); certificate != nil {
			p.tellRelays(&overlay.Certified{Certificate: certificate})
		}
	})
}

func outlineOf(candidate *overlay.Candidate) *overlay.Candidate {
	outline := *candidate
	outline.Block = candidate.Block.Outline()
	return &outline
}
