package mempool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// maxRetired bounds the final batches that are remembered, so that a late copy isn't taken for new.
const maxRetired = 1 << 14

var (
	errTooLarge = errors.New("the block is over the limit")
	errRepeated = errors.New("the block names a batch twice")
)

// chainView is what a pool knows of the chain.
type chainView struct {
	// final is the final height, which it became at finalAt. finalTime is that block's own time.
	final, finalTime uint64
	finalAt          time.Time
	round            uint64
	roundAt          time.Time
	// ratified is the blocks above final, in order. ordered has their batches.
	ratified []*chain.Block
	ordered  map[chain.Hash]bool
	// tip is the highest height that has been ratified, which it was at tipAt.
	tip   uint64
	tipAt time.Time
	// retired has the batches of recent final blocks, and retirements the same, oldest first.
	retired     map[chain.Hash]bool
	retirements []chain.Hash
	// forgotten is the height up to which the pool doesn't know which batches are final, after a restart
	// or a jump.
	forgotten uint64
	// missedBatch says that a batch has become final in this round without having been held here: see verdicts.go.
	missedBatch bool
	alarmed     bool
	// inspections counts the calls of inspect. Each call marks the batches that it meets with its number, and so
	// finds a repeated batch without building a set. Calls are frequent while a dozen candidates wait for their
	// checks.
	inspections uint64
}

func (c *chainView) stageOf(digest chain.Hash) stage {
	switch {
	case c.retired[digest]:
		return final
	case c.ordered[digest]:
		return ordered
	default:
		return pending
	}
}

// Holds reports whether a block's batches are all here and checked, or some are missing, or the block is invalid.
// Those of its batches that are here are then kept until its height is final.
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
		h := p.held.byDigest[digest]
		switch {
		case h != nil && h.inspection == p.chain.inspections, h == nil && absent[digest]:
			return chain.Invalid, errRepeated
		case h != nil:
			h.inspection, h.namedAt, load = p.chain.inspections, max(h.namedAt, block.Height), load+h.Load
		case p.intake.bad[digest] != nil:
			return chain.Invalid, fmt.Errorf("batch %v: %w", digest, p.intake.bad[digest])
		default:
			absent[digest] = true
		}
		if h == nil || h.stage == checking {
			holding = chain.Missing
		}
	}
	if load > limits.block {
		return chain.Invalid, errTooLarge
	}
	return holding, nil
}

// knownLoad adds up the load of those of a block's batches that have arrived.
func (p *Pool) knownLoad(block *chain.Block) (load int) {
	for _, digest := range block.Batches {
		if h := p.held.byDigest[digest]; h != nil {
			load += h.Load
		}
	}
	return load
}

// Full reports whether a block that is held may have had no room for one more batch.
func (p *Pool) Full(block *chain.Block) bool {
	limits := p.limitsIn(block.Electorate)
	return len(block.Batches) >= limits.blockBatches || p.knownLoad(block)+MaxSize > limits.block
}

// Ratified tells the pool of the ratified blocks up to the tip. The pool fetches any of their batches that it lacks.
func (p *Pool) Ratified(now time.Time, branch []*chain.Block) {
	p.now = now
	p.follow(branch)
	for _, block := range p.chain.ratified {
		if block.Height > p.chain.tip {
			p.countPasses(block)
			p.expectAfter(block)
			if !chain.IsClosing(block.Height) {
				p.changeForwarders()
			}
			p.chain.tip, p.chain.tipAt = block.Height, now
		}
		p.Fetch(now, block, nobody)
	}
	p.alarmIfForged()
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
	p.restage()
}

// restage brings every batch's stage into line with the chain.
func (p *Pool) restage() {
	c := &p.chain
	c.ratified = slices.DeleteFunc(c.ratified, func(block *chain.Block) bool { return block.Height <= c.final })
	c.ordered = map[chain.Hash]bool{}
	for _, block := range c.ratified {
		for _, digest := range block.Batches {
			c.ordered[digest] = true
		}
	}
	for _, h := range p.held.inOrder {
		h.spentBelow = 0
		stage := c.stageOf(h.Digest)
		if h.stage == final || h.stage == stage {
			continue
		}
		p.setStage(h, stage)
		h.replicated = true
		p.reviewSubmissions(h)
	}
	p.planAnnouncement()
}

func (p *Pool) alarmIfForged() {
	for _, block := range p.chain.ratified {
		if _, fault := p.inspect(block); fault != nil && !p.chain.alarmed {
			p.chain.alarmed = true
			p.config.Forged(block, fault)
		}
	}
}

// Final takes a block that is final on disk. Heights come in order, but skip to a checkpoint.
func (p *Pool) Final(now time.Time, block *chain.Block) {
	p.now = now
	c := &p.chain
	if block.Height <= c.final {
		return
	}
	skipped := block.Height > c.final+1
	if skipped {
		c.forgotten = block.Height - 1
	}
	p.noteDoubles(block)
	requeue := p.takeBackSkipped(block)
	c.final, c.finalTime, c.finalAt = block.Height, block.Time, now
	clear(p.intake.barred)
	clear(p.intake.premature)
	for _, digest := range block.Batches {
		c.retire(digest)
		c.missedBatch = c.missedBatch || p.isUnchecked(digest)
		if h := p.held.byDigest[digest]; h != nil {
			h.namedAt = max(h.namedAt, block.Height)
		}
	}
	p.restage()
	requeue()
	if now.Sub(c.roundAt) >= roundTime {
		p.endRound()
	}
	// After a skip the pool can't tell which batches have become final, so it forgets all that no later block names.
	p.forget(func(h *heldBatch) bool { return skipped || p.hasExpired(h) })
	p.fetches = slices.DeleteFunc(p.fetches, func(f *fetch) bool { return f.block.Height <= c.final })
	p.held.giveBackRoom(block.Height)
	p.dropUnchecked(skipped)
	p.planCutIfQueued() // What was overdue may no longer be.
}

func (p *Pool) endRound() {
	c := &p.chain
	if c.missedBatch {
		p.sampleWaiting()
	}
	c.round, c.roundAt, c.missedBatch = c.round+1, p.now, false
}

func (c *chainView) retire(digest chain.Hash) {
	if c.retired[digest] {
		return
	}
	c.retired[digest] = true
	c.retirements = append(c.retirements, digest)
	if len(c.retirements) > maxRetired {
		delete(c.retired, c.retirements[0])
		c.retirements = c.retirements[1:]
	}
}
