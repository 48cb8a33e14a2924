package mempool

import (
	"math"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// lifetime is how many rounds a batch waits for a block before it lapses.
	lifetime = 16
	// minSlots and maxSlots bound the batches that may wait in a lane. The least lasts two block intervals.
	minSlots, maxSlots = 8, 64
	// mostUnpaid is the largest block that the guards against faulty relays grow with.
	mostUnpaid = 24 << 20
	// leastExpress has room for a petition, which can have no dispatch. An express lane has so much if blocks are large enough.
	leastExpress = 8 << 10
	// usualInterval is what a shorter block interval falls back to while the network can't keep up.
	usualInterval = 2 * time.Second
	// longestRoundTrip is between the regions that are furthest apart.
	longestRoundTrip = 160 * time.Millisecond
	// catchUpPoll is how soon checks and fetches go on once catching up has ended, or is stuck.
	catchUpPoll = 50 * time.Millisecond
)

// limits are the bounds that follow from the parameters. Sizes are in bytes of load: see Batch.Load.
type limits struct {
	// blockBatches and block are the most batches and load in a block.
	blockBatches, block int
	// unpaid is the part of a block that sizes what needs no member's key: the express lanes, and a link's waste.
	unpaid int
	// slots is how many batches may wait in each lane. A block has a place for all of them, if it has 16 for each relay.
	slots int
	// express and bulk are the lanes' credit: a lane takes another batch while less than this waits in it. All express
	// lanes together have a quarter of unpaid, or of a block if relays are very many. The bulk lanes have far more than a block, since few are busy at once.
	express, bulk int
	// batchers have an express credit of ofBatchers, since most desks use them. That adds an eighth of unpaid at most.
	batchers   stake.Set
	ofBatchers int

	// Blocks of transfers come between leastInterval and interval apart, unless they are full or late.
	leastInterval, interval time.Duration
	timeout, clockTolerance time.Duration
}

func newLimits(network *chain.Network) limits {
	p, relays := network.Parameters, max(len(network.Relays()), 1)
	l := limits{blockBatches: int(p.MaxBlockBatches), block: int(p.MaxBlockBytes)}
	l.unpaid = min(l.block, mostUnpaid)
	l.slots, l.express, l.bulk = min(max(l.blockBatches/(2*relays), minSlots), maxSlots), l.unpaid/4/relays, max(l.block/4, 4*l.block/relays)
	l.express = max(l.express, min(leastExpress, l.block/4/relays))
	l.leastInterval, l.timeout, l.clockTolerance = p.BlockInterval.Duration(), p.IterationTimeout.Duration(), p.ClockTolerance.Duration()
	if l.interval = max(l.leastInterval, usualInterval); network.Version >= genesis.Version4 {
		l.batchers, l.ofBatchers = stake.SetOf(network.Batchers()...), l.unpaid/8/chain.BatcherCount
	}
	return l
}

// limitsIn returns the limits under a block's electorate, so that every relay judges the block alike, even just as
// the parameters change. A relay that lacks that electorate's handovers gets the widest limits. It can't vote yet
// anyway, and must not decide that a block which it once ratified is too large.
func (s *surroundings) limitsIn(electorate chain.Electorate) limits {
	if network, err := s.Network.For(electorate); err == nil {
		return newLimits(network)
	}
	widest := s.limits
	widest.blockBatches, widest.block = genesis.MaxBlockBatchesLimit, math.MaxInt32
	return widest
}

func (l limits) credit(id laneID) int {
	switch {
	case id.isBulk:
		return l.bulk
	case l.batchers.Has(id.relay):
		return max(l.express, l.ofBatchers)
	}
	return l.express
}

// MaxExpressLoad is the load of the largest envelope that a relay takes without a dispatch that is addressed to it.
func MaxExpressLoad(network *chain.Network) int {
	return min(newLimits(network).express/2, MaxSize) - headerRoom - framingLoad
}
