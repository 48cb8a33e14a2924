package mempool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

const (
	// maxRetired bounds the final batches that are remembered, so that a late copy isn't taken for new.
	maxRetired = 1 << 14
	// maxPasses is how many blocks may pass a batch over before it is given up on. It is then no
	// longer evidence against a proposer, and a relay whose submissions are in it batches them itself.
	// An honest backlog is three blocks long at most.
	maxPasses = 3
)

var (
	errTooLarge = errors.New("the block is over the limit")
	errRepeated = errors.New("the block names a batch twice")
)

// chainView is what a pool knows of the chain.
type chainView struct {
	final   uint64
	finalAt time.Time
	round   uint64
	roundAt time.Time
	// ratified is the blocks above final, in order. ordered has their batches.
	ratified []*chain.Block
	ordered  map[chain.Hash]bool
	// counted is the height of the highest block that has been ratified, and so had its passes counted.
	counted uint64
	// retired has the batches of recent final blocks, and retirements the same, oldest first.
	retired     map[chain.Hash]bool
	retirements []chain.Hash
	alarmed     bool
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

// Holds judges a block's contents, and keeps those that are here until its height is final.
func (p *Pool) Holds(block *chain.Block) chain.Holding {
	holding, _ := p.inspect(block)
	return holding
}

// inspect also says why contents are invalid.
func (p *Pool) inspect(block *chain.Block) (chain.Holding, error) {
	if len(block.Batches) > p.limits.blockBatches {
		return chain.Invalid, errTooLarge
	}
	holding, seen := chain.Held, make(map[chain.Hash]bool, len(block.Batches))
	for _, digest := range block.Batches {
		if seen[digest] {
			return chain.Invalid, errRepeated
		} else if fault := p.intake.bad[digest]; fault != nil {
			return chain.Invalid, fmt.Errorf("batch %v: %w", digest, fault)
		}
		seen[digest] = true
		h := p.held.byDigest[digest]
		if h != nil {
			h.namedAt = max(h.namedAt, block.Height)
		}
		if h == nil || h.stage == checking {
			holding = chain.Missing
		}
	}
	if p.knownSize(block) > p.limits.block {
		return chain.Invalid, errTooLarge
	}
	return holding, nil
}

// knownSize adds up those of a block's batches that have arrived.
func (p *Pool) knownSize(block *chain.Block) (size int) {
	for _, digest := range block.Batches {
		if h := p.held.byDigest[digest]; h != nil {
			size += h.Size
		}
	}
	return size
}

// Full reports whether a block that is held may have had no room for one more batch.
func (p *Pool) Full(block *chain.Block) bool {
	return len(block.Batches) >= p.limits.blockBatches || p.knownSize(block)+MaxSize > p.limits.block
}

// hasRoom reports whether a held block's proposer has no excuse for leaving a batch out. One that has
// checked half a block of new instructions may not have got round to the rest. Replays are no excuse,
// unless they fill the block, and then the next opens at once.
func (p *Pool) hasRoom(block *chain.Block) bool {
	fresh := 0
	for _, digest := range block.Batches {
		if h := p.held.byDigest[digest]; h != nil {
			fresh += freshBytes(h.charges)
		}
	}
	return fresh < p.limits.block/2 && !p.Full(block)
}

// Select returns the batches for a block on top of a ratified branch, oldest first.
func (p *Pool) Select(branch []*chain.Block) (digests []chain.Hash) {
	p.follow(branch)
	waiting, size := p.held.pending(), 0
	for _, h := range waiting {
		size += h.Size
	}
	if size > p.limits.block || len(waiting) > p.limits.blockBatches {
		waiting = p.ration(waiting)
	}
	for _, h := range waiting {
		digests = append(digests, h.Digest)
	}
	return digests
}

// ration keeps the batches of the lowest rank that fit in a block, in the order in which they were.
func (p *Pool) ration(waiting []*heldBatch) []*heldBatch {
	chosen, size := map[*heldBatch]bool{}, 0
	for _, h := range p.shares.byRank(waiting) {
		size += h.Size
		if size > p.limits.block || len(chosen) == p.limits.blockBatches {
			break
		}
		chosen[h] = true
	}
	return slices.DeleteFunc(waiting, func(h *heldBatch) bool { return !chosen[h] })
}

// Censors reports whether a candidate has room, yet leaves out what its proposer must have had.
//
// An attacker can show a batch to the committee alone, so merely holding one proves nothing
// against a proposer. But a batch that was overdue before heldBefore has since been listed to the
// proposer and to all the others. And a candidate that names nothing at all is refused if anything
// was waiting: an honest one is empty only while no desk has anything to lose.
func (p *Pool) Censors(candidate *chain.Block, branch []*chain.Block, heldBefore time.Time) bool {
	p.follow(branch)
	if !p.hasRoom(candidate) {
		return false
	}
	return slices.ContainsFunc(p.held.pending(), func(h *heldBatch) bool {
		if h.passes > maxPasses || !h.spread {
			return false
		} else if len(candidate.Batches) == 0 {
			return h.since.Before(heldBefore)
		}
		return !h.overdueSince.IsZero() && h.overdueSince.Before(heldBefore) && !slices.Contains(candidate.Batches, h.Digest)
	})
}

// Ratified takes the ratified blocks up to the tip, and fetches whatever they lack.
func (p *Pool) Ratified(now time.Time, branch []*chain.Block) {
	p.now = now
	p.follow(branch)
	for _, block := range p.chain.ratified {
		if block.Height > p.chain.counted && !chain.IsClosing(block.Height) {
			p.countPasses(block)
		}
		p.chain.counted = max(p.chain.counted, block.Height)
		p.Fetch(now, block, nobody)
	}
	p.alarmIfForged()
}

// follow keeps the ratified blocks below the branch. Consensus has found them final,
// and the pool will hear so once they are on disk.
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
		stage := c.stageOf(h.Digest)
		if h.stage == final || h.stage == stage {
			continue
		}
		p.setStage(h, stage)
		h.spread = true
		p.reviewSubmissions(h)
	}
}

// countPasses notes the batches that a ratified block has left out, though they had had time to reach its proposer.
func (p *Pool) countPasses(block *chain.Block) {
	hadRoom := p.Holds(block) == chain.Held && p.hasRoom(block)
	inTime := time.UnixMilli(int64(block.Time)).Add(-spreadTime)
	for _, h := range p.held.pending() {
		if !h.since.Before(inTime) {
			continue
		}
		h.passes++
		if hadRoom && h.overdueSince.IsZero() {
			h.overdueSince = p.now
			p.planInventory(p.now)
		}
		if h.passes >= maxPasses && h.owner != p.config.Self {
			p.giveUpOn(h)
		}
	}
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
	c.final, c.finalAt = block.Height, now
	if now.Sub(c.roundAt) >= roundTime {
		c.round, c.roundAt = c.round+1, now
	}
	for _, digest := range block.Batches {
		c.retire(digest)
		if h := p.held.byDigest[digest]; h != nil {
			h.namedAt = max(h.namedAt, block.Height)
		}
	}
	p.restage()
	// Nobody can say which batches the skipped blocks named.
	p.forget(func(h *heldBatch) bool { return skipped || p.hasExpired(h) })
	p.fetches = slices.DeleteFunc(p.fetches, func(f *fetch) bool { return f.block.Height <= c.final })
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
