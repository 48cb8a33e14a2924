package mempool

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// finalHeights is how long a final batch stays in memory, for relays that lag.
const finalHeights = 2

var (
	errTooLarge = errors.New("the block is over the limit")
	errRepeated = errors.New("the block names a batch twice")
)

// chainView is what a pool knows of the chain, beyond its final height.
type chainView struct {
	// ratified is the blocks above the final one, in order. tip is the highest height that has been ratified, which it was
	// at tipAt. wasFull is about the last block of transfers.
	ratified []*chain.Block
	tip      uint64
	tipAt    time.Time
	wasFull  bool
	// ordered and retired have the height of each batch in a ratified block, and in a recent final one.
	ordered, retired map[chain.Hash]uint64
	// knownRound and knownTime are those of the last final block whose batches this relay has not seen, as before a
	// restart. It insists on nothing older, which that block may have had.
	knownRound uint64
	knownTime  int64

	alarmed bool
	// inspections counts the calls of inspect. Each marks the batches that it meets, and so finds one that is repeated
	// without building a set.
	inspections uint64
}

func (c *chainView) forgetUpTo(height, time uint64, l limits) {
	c.knownRound, c.knownTime = RoundAfter(height), int64(time)+l.clockTolerance.Milliseconds()+1
}

// names reports whether a ratified or recent final block names a batch.
func (c *chainView) names(digest chain.Hash) bool {
	return c.ordered[digest] > 0 || c.retired[digest] > 0
}

// Holds reports whether a block's batches are all here and checked, or some are missing, or the block is invalid. Lanes
// have no say in that. Those of its batches that are here are then kept until its height is final.
func (p *Pool) Holds(block *chain.Block) chain.Availability {
	holding, _ := p.inspect(block)
	return holding
}

// inspect does the work of Holds, and also returns the reason if the block is invalid.
func (p *Pool) inspect(block *chain.Block) (chain.Availability, error) {
	limits := p.limitsIn(block.Electorate)
	if len(block.Batches) > limits.blockBatches {
		return chain.Invalid, errTooLarge
	}
	p.chain.inspections++
	holding, load, absent := chain.Held, 0, map[chain.Hash]bool{}
	for _, digest := range block.Batches {
		h := p.shelf.byDigest[digest]
		switch {
		case h != nil && h.inspection == p.chain.inspections, h == nil && absent[digest]:
			return chain.Invalid, errRepeated
		case h != nil:
			h.inspection, h.namedAt, load = p.chain.inspections, max(h.namedAt, block.Height), load+h.Load
		case p.faults.bad[digest] != nil:
			return chain.Invalid, fmt.Errorf("batch %v: %w", digest, p.faults.bad[digest])
		default:
			absent[digest] = true
		}
		if h == nil || !h.isChecked() {
			holding = chain.Missing
		}
	}
	if load > limits.block {
		return chain.Invalid, errTooLarge
	}
	return holding, nil
}

// Fetch gets those of a block's batches that are missing, until its height is final. from has shown the block.
func (p *Pool) Fetch(now time.Time, block *chain.Block, from stake.Index) {
	if p.now = now; block.Height == (p.chain.tip+1)|1 {
		p.ceiling.noteShown(block.Iteration, now)
	}
	if block.Height > p.Config.Final && p.Holds(block) == chain.Missing {
		p.fetcher.add(block, from)
		p.checker.start()
	}
}

// Ratified tells the pool of the ratified blocks up to the tip. The pool fetches any of their batches that it lacks.
func (p *Pool) Ratified(now time.Time, branch []*chain.Block) {
	p.now = now
	p.follow(branch)
	for _, block := range p.chain.ratified {
		p.Fetch(now, block, nobody)
	}
	p.alarmIfForged()
	p.resumeChecks()
}

// follow makes branch the pool's view of the ratified chain. It keeps the blocks that it knew below the branch:
// consensus has found them final, but Final is called for them only once they are on disk.
func (p *Pool) follow(branch []*chain.Block) {
	c := &p.chain
	if len(branch) == 0 || len(c.ratified) > 0 && c.ratified[len(c.ratified)-1] == branch[len(branch)-1] {
		return
	}
	below := slices.DeleteFunc(c.ratified, func(block *chain.Block) bool { return block.Height >= branch[0].Height })
	c.ratified = append(below, branch...)
	round, busy := p.lanes.round, p.lanes.busyRelays()
	p.restage()
	for _, block := range c.ratified {
		if block.Height > c.tip {
			if !chain.IsClosing(block.Height) {
				c.wasFull = p.Full(block)
				p.routes.noteBlock(p.shelf.known(block), p.timetable.gap())
			}
			p.timePair(block)
			p.timetable.noteRatified(block.Height, c.wasFull, c.tipAt)
			c.tip, c.tipAt = block.Height, p.now
		}
	}
	if p.lanes.round > round {
		p.wereBusy = busy
		p.rescue()
	}
	p.reviewSubmissions()
	p.replanCut()
}

// restage works out afresh which batches wait in the lanes. One whose block has been replaced waits again.
func (p *Pool) restage() {
	c, final := &p.chain, p.Config.Final
	c.ratified = slices.DeleteFunc(c.ratified, func(block *chain.Block) bool { return block.Height <= final })
	waited := slices.DeleteFunc(slices.Clone(p.shelf.inOrder), func(h *heldBatch) bool { return !p.lanes.holds(h) && c.ordered[h.Digest] == 0 })
	tip := final
	clear(c.ordered)
	for _, block := range c.ratified {
		for _, digest := range block.Batches {
			c.ordered[digest] = block.Height
		}
		tip = block.Height
	}
	p.lanes.restart(max(p.lanes.round, RoundAfter(tip)))
	for _, h := range p.shelf.inOrder {
		if height := c.ordered[h.Digest]; height > 0 {
			p.noteOrdered(h, height, false)
		}
	}
	for _, h := range waited {
		if !c.names(h.Digest) && p.lanes.isOpen(h.slot) && p.lanes.waiting[h.slot] == nil {
			p.lanes.add(h)
		}
	}
	p.planAnnouncement()
}

func (p *Pool) noteOrdered(h *heldBatch, height uint64, isFinal bool) {
	h.namedAt = max(h.namedAt, height)
	if p.lanes.remove(h); !h.isUnproven {
		p.lanes.take(h.slot, RoundAfter(height), isFinal)
	}
	if h.own != nil {
		h.own.isReplicated = true
	}
	if !h.wasOrdered {
		h.wasOrdered = true
		p.dispatches.spend(h)
		p.shelf.prefer(h)
	}
}

func (p *Pool) isRatified(hash chain.Hash) bool {
	return slices.ContainsFunc(p.chain.ratified, func(block *chain.Block) bool { return block.Hash() == hash })
}

func (p *Pool) alarmIfForged() {
	for _, block := range p.chain.ratified {
		if _, fault := p.inspect(block); fault != nil && !p.chain.alarmed {
			p.chain.alarmed = true
			p.Forged(block, fault)
		}
	}
}

// Final takes a block that is final on disk. Heights come in order, but skip to a checkpoint.
func (p *Pool) Final(now time.Time, block *chain.Block) {
	p.now = now
	c := &p.chain
	if block.Height <= p.Config.Final {
		return
	}
	skipped := block.Height > p.Config.Final+1
	isKnown := !skipped
	p.Config.Final, p.FinalTime, c.tip = block.Height, block.Time, max(c.tip, block.Height)
	for _, digest := range block.Batches {
		h := p.shelf.byDigest[digest]
		if c.retired[digest], isKnown = block.Height, isKnown && h != nil && !h.isUnproven; h != nil {
			p.noteOrdered(h, block.Height, true)
			p.carriedOut(h, block)
			p.shelf.setComing(h, false)
			p.rations.noteSent(h.labels)
		}
	}
	p.followBacklog(block.Height)
	if !isKnown {
		c.forgetUpTo(block.Height, block.Time, p.limits)
	}
	if !chain.IsClosing(block.Height) || skipped {
		maps.DeleteFunc(c.retired, func(_ chain.Hash, height uint64) bool { return height+2*lifetime < block.Height })
	}
	p.dispatches.advance(block.Time)
	p.faults.advance(block.Height)
	p.reviewRivals(block)
	p.fetcher.advance()
	p.restage()
	maps.DeleteFunc(p.pulls, func(slot Slot, _ pull) bool { return !p.lanes.isOpen(slot) })
	p.forget(func(h *heldBatch) bool { return p.isDoneWith(h, skipped) })
	p.reviewSubmissions()
}

// isDoneWith reports whether to forget a batch. After a skip the pool can't tell which older ones have become final.
func (p *Pool) isDoneWith(h *heldBatch, skipped bool) bool {
	switch height := p.chain.retired[h.Digest]; {
	case h.namedAt > p.Config.Final:
		return false
	case height > 0:
		return !h.isChecked() || p.Config.Final >= height+finalHeights
	}
	return !p.lanes.holds(h) || skipped && h.slot.round() < p.chain.knownRound
}

// turns numbers the batches that votes wait for, from 1: those of ratified blocks, and then each candidate's, from the
// lowest iteration. Working on all candidates at once would finish none in time.
func (p *Pool) turns() map[chain.Hash]int {
	blocks := slices.Concat(p.chain.ratified, p.fetcher.blocksAbove(p.chain.tip))
	slices.SortStableFunc(blocks, func(a, b *chain.Block) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Iteration, b.Iteration))
	})
	turns := map[chain.Hash]int{}
	for index, block := range slices.Backward(blocks) {
		for _, digest := range block.Batches {
			turns[digest] = index + 1
		}
	}
	return turns
}
