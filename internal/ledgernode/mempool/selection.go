package mempool

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Select picks the batches for a new block, whose ancestors that are not final yet are the branch. It takes all that waits.
// In a backlog it takes the express lanes whole, and then up to half of the window from the bulk lanes: see byAgeAndDepth.
func (p *Pool) Select(now time.Time, branch []*chain.Block) (digests []chain.Hash) {
	p.now = now
	p.follow(branch)
	waiting, limits := p.proposable(), p.limits
	if len(branch) > 0 {
		limits = p.limitsIn(branch[len(branch)-1].Next)
	}
	chosen, load, bulk, room := map[*heldBatch]bool{}, 0, 0, p.bulkRoom()
	for _, h := range p.inTurn(waiting, limits.blockBatches) {
		if load+h.Load > limits.block || h.slot.isBulk() && bulk >= room {
			break
		}
		if chosen[h], load = true, load+h.Load; h.slot.isBulk() {
			bulk += h.Load
		}
	}
	for _, h := range waiting {
		if chosen[h] {
			digests = append(digests, h.Digest)
		}
	}
	return digests
}

// bulkRoom is how much a block takes from the bulk lanes.
func (p *Pool) bulkRoom() int {
	if p.HasOpenedInStall() {
		return min(p.window()/2, p.limits.block/firstShare)
	}
	return p.stretchedWindow(p.overhead.lasting()) / 2
}

// A Shortfall is the load that a selection leaves waiting, and what may explain that.
type Shortfall struct{ Taken, LeftOut, Unchecked, Window int }

// ShortfallOf takes the block that Select has just made.
func (p *Pool) ShortfallOf(block *chain.Block) Shortfall {
	taken := p.shelf.knownLoad(block)
	return Shortfall{taken, p.lanes.load - taken, p.checker.uncheckedLoad(), p.window()}
}

// inTurn returns as many batches as there are places for, with as many of each lane's as of any other. The express ones
// come first. waiting is in the order of arrival.
func (p *Pool) inTurn(waiting []*heldBatch, places int) []*heldBatch {
	depths := make(map[*heldBatch]share, len(waiting))
	for id, lane := range p.lanes.byID {
		var depth share
		for _, h := range lane.batches {
			if p.isProposable(h) {
				depth.add(h.Batch, +1)
			}
			if !id.isBulk {
				depth.load = 0
			}
			depths[h] = depth
		}
	}
	sorted := slices.Clone(waiting)
	if len(sorted) > places {
		slices.SortStableFunc(sorted, func(a, b *heldBatch) int { return cmp.Compare(depths[a].count, depths[b].count) })
		sorted = sorted[:places]
	}
	slices.SortStableFunc(sorted, func(a, b *heldBatch) int { return cmp.Compare(depths[a].load, depths[b].load) })
	firstBulk := slices.IndexFunc(sorted, func(h *heldBatch) bool { return h.slot.isBulk() })
	if firstBulk < 0 {
		return sorted
	}
	return append(sorted[:firstBulk:firstBulk], byAgeAndDepth(waiting, sorted[firstBulk:])...)
}

// ageShare is how much load goes by age, for each byte that goes by depth.
const ageShare = 2

// byAgeAndDepth puts bulk batches in the order in which blocks take them. It has them by depth, which is the load in their
// lanes up to them, and among others by their arrival.
//
// By depth alone, new batches in short lanes pass a long lane's for as long as a backlog lasts. By age alone, whoever filled some
// lanes first would keep everyone waiting. So the two take turns. Age counts from a batch's arrival here, so nobody can feign it.
func byAgeAndDepth(byArrival, byDepth []*heldBatch) (merged []*heldBatch) {
	isLeft := make(map[*heldBatch]bool, len(byDepth))
	for _, h := range byDepth {
		isLeft[h] = true
	}
	for lead := 0; len(isLeft) > 0; { // lead is how far age is ahead of its share.
		queue, weight := &byDepth, -ageShare
		if lead < 0 {
			queue, weight = &byArrival, 1
		}
		h := (*queue)[0]
		if *queue = (*queue)[1:]; isLeft[h] {
			delete(isLeft, h)
			merged, lead = append(merged, h), lead+weight*h.Load
		}
	}
	return merged
}

// Full reports whether a block that is held may have had no room for one more batch.
func (p *Pool) Full(block *chain.Block) bool {
	limits, load := p.limitsIn(block.Electorate), p.shelf.knownLoad(block)
	return len(block.Batches) >= limits.blockBatches || load+MaxSize > limits.block || load >= min(p.bulkRoom(), p.window()/2)
}

// Censors reports whether a candidate, which is a child of the branch, leaves out a slot that has been held here since
// heldBefore. It is excused for a lane that it gives a whole credit's worth, which is more than an honest one can have
// waiting, or its part of a list that is full. It is excused for all bulk lanes if it is busy with others.
//
// The first ticket of emergency mode has no time to canvass. So for tickets a batch counts only from when its batcher
// told this relay of it, as it will have told the proposer.
func (p *Pool) Censors(candidate *chain.Block, branch []*chain.Block, heldBefore time.Time) bool {
	p.follow(branch)
	censors := p.leavesOut(candidate, heldBefore)
	if censors { // Its proposer may have listed a batch in advance, and then found it bad.
		p.advance.beWary(p.now)
	}
	return censors
}

func (p *Pool) leavesOut(candidate *chain.Block, heldBefore time.Time) bool {
	owed := slices.DeleteFunc(p.waitingSince(heldBefore), func(h *heldBatch) bool {
		return h.slot.round() < p.chain.knownRound || !h.isReplicated() || candidate.Ticket != nil && !timer.HasPassed(h.toldAt, heldBefore)
	})
	if len(owed) == 0 {
		return false
	}
	network, err := p.Network.For(candidate.Electorate)
	if err != nil {
		return false
	}
	limits, relays, given := newLimits(network), stake.SetOf(network.Relays()...), p.tally(candidate)
	if owed = slices.DeleteFunc(owed, func(h *heldBatch) bool {
		lane := given.lanes[h.slot.lane()]
		hasItsPlaces := len(given.slots) >= limits.blockBatches && lane.count+1 >= given.most
		return given.slots[h.slot] != nil || !relays.Has(h.Batcher) || lane.fills(limits, h.slot.lane()) || hasItsPlaces
	}); len(owed) == 0 {
		return false
	}
	if slices.ContainsFunc(owed, func(h *heldBatch) bool { return !h.slot.isBulk() }) {
		return true
	}
	return p.wrongsBulk(candidate, owed, given, limits)
}

// A tally is the slots that a candidate fills, each lane's only up to its credit.
type tally struct {
	slots map[Slot]*heldBatch
	lanes map[laneID]share
	// express is the load in the express lanes, and most the count of the lane that has most.
	express, most int
}

func (p *Pool) tally(candidate *chain.Block) tally {
	t := tally{slots: make(map[Slot]*heldBatch, len(candidate.Batches)), lanes: map[laneID]share{}}
	for _, digest := range candidate.Batches {
		h := p.shelf.byDigest[digest]
		if h == nil || !p.lanes.isDue(h.slot) || t.slots[h.slot] != nil || t.lanes[h.slot.lane()].fills(p.limits, h.slot.lane()) {
			continue
		}
		given := t.lanes[h.slot.lane()]
		given.add(h.Batch, +1)
		t.most = max(t.most, given.count)
		if t.slots[h.slot], t.lanes[h.slot.lane()] = h, given; !h.slot.isBulk() {
			t.express += min(h.Load, p.limits.credit(h.slot.lane()))
		}
	}
	return t
}

// wrongsBulk reports whether a candidate had room for some bulk batches that it leaves out. Only what members have paid for
// counts as taking up room. A proposer may be four times slower than this relay, and so have a smaller window.
//
// A relay insists only on a batch that the proposer can't have had a reason to turn away: see dispatches.admit.
func (p *Pool) wrongsBulk(candidate *chain.Block, owed []*heldBatch, given tally, limits limits) bool {
	d, met, paid := &p.dispatches, map[key]bool{}, 0
	isSpentIn := func(slot Slot) bool { return !p.lanes.isOpen(slot) }
	for _, digest := range candidate.Batches {
		h := p.shelf.byDigest[digest]
		if h != nil && given.slots[h.slot] == h && h.slot.isBulk() && d.payFor(h, d.oldest(2), isSpentIn, met) {
			paid += h.Load
		} else if h != nil {
			for k := range addressedIn(h) {
				met[k] = true
			}
		}
	}
	if paid >= min(p.window()/8, 3*limits.block/8, limits.block-given.express-MaxSize) {
		return false
	}
	return slices.ContainsFunc(owed, func(h *heldBatch) bool { return d.payFor(h, max(d.oldest(1), p.chain.knownTime), isSpentIn, met) })
}
