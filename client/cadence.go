package client

import (
	"time"

	"github.com/tidewater-clearing/tidewater/receipt"
)

// A cadence is when blocks of transfers come. The configured interval is only the least gap between them, so the client
// goes by the gaps that it has seen. Whatever it does for each block, it then does less often when they are late.
type cadence struct {
	// blocks counts those that the client has seen. height and blockTime are the newest's.
	blocks            int
	height, blockTime uint64
	// gaps are the last two, by the blocks' own times. interval is the configured one.
	gaps     [2]time.Duration
	interval time.Duration
	// By its own clock, the client learned of the newest at learnedAt, and estimates that it was made at madeAt.
	learnedAt, madeAt time.Time
	// decisions are how long the last two took, or 0 if this machine's clock is plainly too far ahead to tell.
	decisions [2]time.Duration
}

// note takes a new final block, and reports whether it is one of transfers. A closing block has its parent's time.
//
// That time is by the proposer's clock, which may differ from ours. So madeAt is never earlier than when the client
// learned of the previous block, unless that was under decisionTime ago, and never later than decisionTime ago.
func (c *cadence) note(block *receipt.Block, now time.Time) bool {
	if block.Time == c.blockTime {
		return false
	}
	if c.blocks > 0 && block.Height > c.height {
		pairs := time.Duration(block.Height-c.height+1) / 2
		c.gaps = [2]time.Duration{time.Duration(int64(block.Time-c.blockTime)) * time.Millisecond / pairs, c.gaps[0]}
	}
	c.madeAt = now.Add(-max(decisionTime, min(now.Sub(time.UnixMilli(int64(block.Time))), now.Sub(c.learnedAt))))
	if c.decisions = [2]time.Duration{0, c.decisions[0]}; c.blocks > 0 && now.Sub(time.UnixMilli(int64(block.Time))) < 2*now.Sub(c.learnedAt) {
		c.decisions[0] = now.Sub(c.madeAt)
	}
	c.blocks, c.height, c.blockTime, c.learnedAt = c.blocks+1, block.Height, block.Time, now
	return true
}

// gap is how long after the newest block the next is expected. One late block says nothing of the next.
func (c *cadence) gap() time.Duration { return max(c.interval, min(c.gaps[0], c.gaps[1], longestGap)) }

// heightsIn returns how many heights pass in some time, and at least one pair.
func (c *cadence) heightsIn(span time.Duration) uint64 { return 2 * uint64(max(span/c.gap(), 1)) }

// stall is zero unless the chain has stalled, and then grows with the stall. Gatherings stay for that long, and so long
// passes between tries. Otherwise the end of a stall would find thousands of tiny envelopes, each at every relay.
func (c *cadence) stall(now time.Time) time.Duration {
	if c.blocks < 2 {
		return 0
	}
	return min(max(now.Sub(c.learnedAt)-c.gap()-stallTime, 0)/2, longestBackOff)
}

// isDown reports whether the stall is longer than the slowest pair of a crowded network.
func (c *cadence) isDown(now time.Time) bool { return c.stall(now) > stallTime }

// slowness is how much longer than slowDecision the newest block took to decide, or the next is taking.
func (c *cadence) slowness(now time.Time) time.Duration {
	if c.blocks < 2 {
		return 0
	}
	return max(c.learnedAt.Sub(c.madeAt), now.Sub(c.madeAt)-c.gap(), slowDecision) - slowDecision
}

// missCostsTwo reports whether blocks have lately been so slow that the next opens before what one has missed can be sent again.
func (c *cadence) missCostsTwo() bool {
	return max(c.decisions[0], c.decisions[1]) > max(c.interval-passMargin, slowDecision)
}

// overload is zero unless the newest block took far longer to decide than any outage explains, and is then the excess.
func (c *cadence) overload() time.Duration {
	if c.blocks < 2 {
		return 0
	}
	return min(max(c.learnedAt.Sub(c.madeAt)-overloadedDecision, 0), greetingTimeout/2)
}

// isUnsteady reports whether blocks may be short, and their gap is changing. An envelope that was aimed at the next would
// then often just miss it, so they leave at even times.
func (c *cadence) isUnsteady() bool {
	return c.interval < pacedInterval && c.gaps[1] > 0 && (c.gaps[0]-c.gaps[1]).Abs() > c.gap()/100
}

// untilBlock expects blocks at whole gaps after the newest.
func (c *cadence) untilBlock(now time.Time) time.Duration {
	gap := c.gap()
	return gap - (now.Sub(time.UnixMilli(int64(c.blockTime)))%gap+gap)%gap
}

// untilDeparture is the time until a busy member's next envelope leaves. They leave just before a relay cuts a batch, and
// the last lastCall before the block. A wrong clock can't make the wait longer than the longest gap between two.
func (c *cadence) untilDeparture(lastCall time.Duration, now time.Time) time.Duration {
	if c.blocks == 0 {
		return blindGathering
	}
	if c.isUnsteady() {
		return max(c.gap()/4, shortestDeparture)
	}
	gap, left := c.gap(), c.untilBlock(now.Add(lastCall))
	for _, hundredths := range earlyDepartures(gap) {
		if wait := left - gap*hundredths/100; wait > 0 {
			return wait
		}
	}
	return left
}

// untilCut is about the longest that an envelope which arrives now waits for its relay's next batch.
func (c *cadence) untilCut(now time.Time) time.Duration {
	if c.blocks == 0 {
		return c.gap() * 2 / 5
	}
	if c.isUnsteady() {
		return c.gap() * 2 / 3
	}
	return c.untilDeparture(0, now)
}

// earlyDepartures are those before the last, in hundredths of the gap. The one at 6 keeps the last small,
// so that few rows wait for another block if that one is just too late.
func earlyDepartures(gap time.Duration) []time.Duration {
	switch {
	case gap > time.Second:
		return []time.Duration{60, 25, 6}
	case gap >= 400*time.Millisecond:
		return []time.Duration{35}
	}
	return nil
}

// cadenceNow returns a copy, and takes the mutex itself.
func (c *Client) cadenceNow() *cadence {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return new(c.cadence)
}
