package mempool

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// The schedule of proposers is public, so an attacker can corrupt the proposers of many heights in a row. Relays must
// therefore refuse a candidate that leaves desks waiting, even a candidate that is full of junk.
//
// So a candidate must take every batch with a claim (claims.go) that was here a little before its height opened, unless
// it has better use for the room: see owes. announce.go sees to it that by then honest relays have every honest
// batcher's batches, and that an honest proposer has every batch that honest relays hold.
const (
	// leniency is the fraction of what an honest proposer gives desks that other relays insist on. Relays can differ a
	// little about what is a replay, since they learn at different times that an instruction has an outcome.
	leniency = 0.75
	// maxPasses is how many blocks may leave out another relay's batch before this relay stops relying on
	// it, and puts its own desks' instructions in a batch of its own: see isHeldBack.
	maxPasses = 3
)

// Censors reports whether a candidate leaves out a batch that was here before heldBefore, and that it owes a place.
//
// The first winner of a ticket has no time to canvass, and in an outage dead forwarders keep batches from reaching
// it. So a candidate with a ticket is blamed for a batch only if the batch was announced, or came straight from its
// batcher, before heldBefore.
func (p *Pool) Censors(candidate *chain.Block, branch []*chain.Block, heldBefore time.Time) bool {
	p.follow(branch)
	evidence := slices.DeleteFunc(p.waitingSince(heldBefore.Add(-p.backlogAllowance())), func(h *heldBatch) bool {
		return h.claim == noClaim || candidate.Ticket != nil && !timer.HasPassed(h.toldAt, heldBefore) || slices.Contains(candidate.Batches, h.Digest)
	})
	if len(evidence) == 0 {
		return false
	}
	owes, doubled := p.owes(candidate), p.doubledBatchers()
	return slices.ContainsFunc(evidence, func(h *heldBatch) bool {
		return !doubled.Has(h.Batcher) && owes(h) && p.counts(h) && owes(h) // counts may find it less fresh.
	})
}

// backlogAllowance is how much older a batch must be, during a backlog, before a candidate is blamed for leaving it
// out. A slow proposer may not yet have checked a batch that was held here long ago. The result is the time that a
// proposer with a third of this relay's speed needs to check all waiting batches, less one iteration timeout. It is
// kept between zero and one block interval.
func (p *Pool) backlogAllowance() time.Duration {
	seconds := 3 * float64(p.held.lines.total) * p.checking.seconds / p.checking.load
	beyond := time.Duration(seconds*float64(time.Second)) - p.config.Network.Parameters.IterationTimeout.Duration()
	return min(max(beyond, 0), p.blockInterval())
}

// waitingSince returns the batches that were here before some time, and wait for a block.
// It leaves out those with nothing but replays, which anyone can make without a member's key.
func (p *Pool) waitingSince(before time.Time) []*heldBatch {
	return slices.DeleteFunc(p.held.pending(), func(h *heldBatch) bool { return !h.replicated || !h.since.Before(before) || !p.hasNews(h, nil) })
}

// hasNews reports whether a batch has a fresh envelope: one that is not spent (see isSpent) and not in served.
//
// It remembers in spentBelow how many of the first envelopes are spent, and skips them next time. A pool that is
// full of replays takes 7 ms to go through, and 60 faulty relays could otherwise keep the loop busy with nothing but
// their canvasses.
func (p *Pool) hasNews(h *heldBatch, served map[key]bool) bool {
	for h.spentBelow < len(h.keys) && p.isSpent(h, h.spentBelow) {
		h.spentBelow++
	}
	for index := h.spentBelow; index < len(h.keys); index++ {
		if !served[h.keys[index]] && !p.isSpent(h, index) {
			return true
		}
	}
	return false
}

// owes returns a function that says whether a block should also have taken a given batch.
func (p *Pool) owes(block *chain.Block) func(*heldBatch) bool {
	return p.selectionOf(block).owes(leniency)
}

func (p *Pool) selectionOf(block *chain.Block) *selection {
	s := p.newSelection()
	for _, digest := range block.Batches {
		if h := p.held.checked(digest); h != nil {
			s.add(h)
		}
	}
	return s
}

// chargesBeside returns what a batch would be charged in a block that has served some envelopes already.
//
// Unlike the batch's own charges, that doesn't depend on which copy of an envelope came here first. Otherwise a faulty
// forwarder could pass on a copy that is buried in replays, and the honest batch would then count as replays too.
func (p *Pool) chargesBeside(h *heldBatch, served map[key]bool) []charge {
	copies := map[key]bool{}
	return p.chargesOf(h, func(index int) bool {
		k := h.keys[index]
		isRepeated := false
		if h.items[index].isCopy {
			isRepeated, copies[k] = copies[k] || p.held.index[k] == h, true
		}
		return isRepeated || served[k] || p.isSpent(h, index)
	})
}

// isSpent reports whether one of a batch's envelopes has all its outcomes, or is ordered in another batch.
// Unlike the batch's charges, that doesn't depend on which copy came here first.
func (p *Pool) isSpent(h *heldBatch, index int) bool {
	holder := h
	if h.items[index].isCopy {
		holder = p.held.index[h.keys[index]]
	}
	return h.isAnswered(index) || holder == nil || holder != h && holder.stage >= ordered || holder.stage == final
}

// countPasses adds one to the passes of each pending batch that a ratified block has left out, though the batch had
// had time to reach the proposer. After maxPasses, this relay may batch its own desks' instructions again.
func (p *Pool) countPasses(block *chain.Block) {
	// A proposer can date its block back, but can't have made it before its parent was ratified.
	age := p.config.TrueTime(p.now).Sub(time.UnixMilli(int64(block.Time)))
	proposed := p.now.Add(-age)
	if proposed.Before(p.chain.tipAt) {
		proposed = p.chain.tipAt
	}
	passed := slices.DeleteFunc(p.held.pending(), func(h *heldBatch) bool { return proposed.Sub(h.since) < replicationTime })
	if len(passed) == 0 || chain.IsClosing(block.Height) {
		return
	}
	heldBack, hadRoom, wronged := p.isHeldBack(block), !p.Full(block), p.wrongedBy(block)
	for _, h := range passed {
		h.passes++
		if h.watched && h.passes == 1 && hadRoom { // Its batcher may be faulty or dead, or was cut off when it announced it.
			h.announceBy = p.now
		}
		if members := wronged(h); len(members) > 0 {
			for s := range p.submissionsIn(h) {
				s.wronged = s.wronged || s.batch == h && members[s.sender]
			}
			p.giveUpOn(h, func(member uint64) bool { return members[member] })
		}
		if h.passes >= maxPasses && h.owner != p.config.Self {
			p.giveUpOn(h, heldBack)
		}
	}
	p.planAnnouncement()
}

// wrongedBy returns a function that lists the senders whose instructions a block could leave out only because of the batch
// that they are in. That batch may lack a claim that counts. Or this relay may have put them in with a member whose
// transfers fill the block, so that the batch ranks too high. This relay then gives its own desks' instructions a new batch
// with a claim, if it has a number free.
//
// Other relays may hold a double that this one has never seen, so another batcher's claim is trusted for only one block.
func (p *Pool) wrongedBy(block *chain.Block) func(*heldBatch) map[uint64]bool {
	served := sync.OnceValue(func() *selection {
		if p.Holds(block) != chain.Held || len(p.freeNumbers()) == 0 {
			return nil
		}
		return p.selectionOf(block)
	})
	return func(h *heldBatch) map[uint64]bool {
		isOwn := h.owner == p.config.Self
		isDoubted := !isOwn && (h.passes > 1 || p.chain.final < p.voidUntil[h.Batcher])
		if !h.watched || served() == nil {
			return nil
		}
		if !isDoubted && p.hasClaim(h) && (!isOwn || served().owes(leniency)(h)) {
			return nil
		}
		return served().owedSenders(h)
	}
}

// owedSenders returns the senders in a batch whose instructions the block would owe a place, if they had a batch each.
func (s *selection) owedSenders(h *heldBatch) map[uint64]bool {
	adding := map[uint64]int{}
	for index, e := range h.Envelopes {
		if !s.served[h.keys[index]] && !s.pool.isSpent(h, index) {
			adding[e.Sender()] += int(h.items[index].bytes)
		}
	}
	owesFor, owed := s.owesFor(leniency), map[uint64]bool{}
	for sender, bytes := range adding {
		if owesFor([]charge{{account{replays: instruction.IsPetitioner(sender), holder: sender}, bytes}}) {
			owed[sender] = true
		}
	}
	return owed
}

// isHeldBack returns a function that says whether a member's instructions missed a block only because of the batches
// that they were in.
//
// A faulty batcher can bury an instruction in a batch of a flooding member's, so the other relays that the desk sent
// it to must be able to batch it again. But in a backlog most instructions just wait behind their own member's
// earlier ones. If relays batched those again too, the copies would lengthen the backlog, and that would bring more
// copies.
//
// Fair queueing would have served all of a member's line if that is shorter than what the block gave some other
// account (see shares.go). So a member is held back only if its line is under half of the most that any account got,
// each divided by its weight. Relays' accounts count too, since a block that is full of their replays gives no member
// much.
func (p *Pool) isHeldBack(block *chain.Block) func(member uint64) bool {
	lines, mostServed := map[account]int{}, 0.0
	for _, digest := range block.Batches {
		if h := p.held.byDigest[digest]; h != nil {
			join(lines, h.charges)
		}
	}
	for served, bytes := range lines {
		mostServed = max(mostServed, float64(bytes)/p.shares.weight(served))
	}
	for _, h := range p.held.pending() {
		join(lines, h.charges)
	}
	return func(member uint64) bool {
		own := account{holder: member}
		return float64(lines[own])/p.shares.weight(own) < mostServed/2
	}
}
