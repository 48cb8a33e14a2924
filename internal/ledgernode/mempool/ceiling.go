package mempool

import (
	"maps"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// The window keeps relays busy, and so lets one member's flood take all their spare time. Every step of the others' transfers is
// then slow. So once pairs have been crowded for a while, a ceiling holds the members that have most of each block to what
// leaves some slack. A pair's length is the time that the chain took over it, or that this relay did, whichever is more.
const (
	// crowdedPairs is how many more pairs must have been crowded than not. A short peak is let through whole.
	crowdedPairs = 3
	// quickPair is the aim, as a part of the interval.
	quickPair = 0.6
	// A ceiling rises by ceilingRise after a quick pair, and no longer applies to a member once it is unusedCeiling times its load.
	ceilingRise, unusedCeiling = 1.1, 4
	// There is none if the others together have under 1/fewToProtect of the largest load, as when all have backlogs.
	fewToProtect = 30
)

type ceiling struct {
	// level is the load that each of the heavy members may have in a block, for each unit of its weight.
	level   int
	heavy   map[uint64]bool
	crowded int
	// express is each member's load in the last block's express lanes, and lanes in how many it was.
	express, lanes map[uint64]int

	// shownAt is when each iteration's candidate came, for the next height. block is the last block of transfers, shown at blockAt.
	shownAt map[uint32]time.Time
	block   *chain.Block
	blockAt time.Time
}

func (c *ceiling) noteShown(iteration uint32, now time.Time) {
	if _, known := c.shownAt[iteration]; !known {
		c.shownAt[iteration] = now
	}
}

// adjust takes a pair that has ended, with each member's load in it for each unit of its weight.
func (c *ceiling) adjust(loads map[uint64]int, took, interval time.Duration) {
	if took > interval {
		c.crowded = min(c.crowded+1, crowdedPairs)
	} else {
		c.crowded = max(c.crowded-1, 0)
	}
	top, small, topOfLight := 0, 0, 0
	for _, load := range loads {
		top = max(top, load)
	}
	for payer, load := range loads {
		if 2*load < top && !c.heavy[payer] {
			small += load
		}
	}
	if len(c.heavy) == 0 {
		c.level = top
	}
	maps.DeleteFunc(c.heavy, func(payer uint64, _ bool) bool {
		return unusedCeiling*loads[payer] < c.level || fewToProtect*small < top
	})
	for payer, load := range loads {
		if c.crowded == crowdedPairs && 2*load > max(small, top) && fewToProtect*small >= top {
			c.heavy[payer] = true
		} else if !c.heavy[payer] {
			topOfLight = max(topOfLight, load)
		}
	}
	change := min(max(quickPair*interval.Seconds()/took.Seconds(), 0.5), ceilingRise)
	c.level = max(int(float64(c.level)*change), topOfLight, leastShare)
}

// timePair takes each newly ratified block.
func (p *Pool) timePair(block *chain.Block) {
	c := &p.ceiling
	if !chain.IsClosing(block.Height) {
		c.noteShown(block.Iteration, p.now)
		c.block, c.blockAt = block, c.shownAt[block.Iteration]
		clear(c.shownAt)
		p.timeTransfers(p.shelf.knownLoad(block))
	} else if c.block != nil && c.block.Height+1 == block.Height {
		load, took := p.shelf.knownLoad(c.block), max(p.now.Sub(c.blockAt), p.limits.leastInterval/2)
		p.throughput.add(load, took)
		if p.timeClosing(); !p.isCongested() { // To hold a member back gains nothing if it is the votes that are slow.
			took = min(took, 2*slowestPeer*p.timeFor(load))
		}
		var loads map[uint64]int
		loads, c.express, c.lanes = p.loadsIn(c.block)
		c.adjust(loads, max(took, p.timeFor(load), p.limits.leastInterval/2), p.limits.interval)
	}
}

// loadsIn returns each member's load in a block for each unit of its weight, its load in express lanes, and in how many those are.
func (p *Pool) loadsIn(block *chain.Block) (loads, express, lanes map[uint64]int) {
	type use struct {
		payer uint64
		lane  laneID
	}
	loads, express, lanes = map[uint64]int{}, map[uint64]int{}, map[uint64]int{}
	used := map[use]bool{}
	for _, h := range p.shelf.known(block) {
		for _, l := range h.labels {
			payer, load := payerOf(l.payer), l.load
			if loads[payer] += load / p.shares.weight(payer); h.slot.isBulk() {
				continue
			}
			if express[payer] += load; !used[use{payer, h.slot.lane()}] {
				used[use{payer, h.slot.lane()}] = true
				lanes[payer]++
			}
		}
	}
	return loads, express, lanes
}

// isAtCeiling reports whether a member may add no more to the bulk lanes. Express lanes don't count, since faulty relays can fill
// theirs with its old envelopes.
func (p *Pool) isAtCeiling(payer uint64) bool {
	return p.ceiling.heavy[payer] && p.lanes.byPayer[payer]+p.queues()*p.submissions.queued.byPayer[payer] >= p.ceiling.level*p.shares.weight(payer)
}

// expressCeiling is what a member may have in all express lanes together. They go first, so even with no ceiling it is only
// half of what a block takes in a backlog.
func (p *Pool) expressCeiling(payer uint64) int {
	most := min(p.intakeWindow()/4, p.memberWindow()/2)
	if p.ceiling.heavy[payer] {
		most = min(most, p.ceiling.level)
	}
	return most * p.shares.weight(payer)
}

// expressAllowance is how much more of a member's this relay's express lane takes before the next block: its even part of the
// expressCeiling. So a member can't get round that by sending to every relay.
func (p *Pool) expressAllowance(payer uint64) int {
	most := p.expressCeiling(payer)
	if 4*p.ceiling.express[payer] <= most {
		return MaxSize
	}
	return most/p.ceiling.lanes[payer] - p.batched.byPayer[payer]
}
