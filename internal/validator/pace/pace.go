// Package pace chooses the gap between blocks of transfers, where the block interval is shorter than 2 s.
//
// A block's votes cost every machine the same work, however few transfers it has. So on machines that are nearly full,
// more blocks make every wait longer. Each relay works out the gap that its own machine needs, with a Gauge, and tells
// the other relays. All then take the shortest gap that suits enough of them: see Needs.Gap.
//
// No block says anything about the pace, so a proposer has no more say than any relay. A relay says nothing while the
// interval suits it. journal/pace.md has the designs that were weighed.
package pace

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// A machine aims to work for a share of its time, and keeps the rest for a load that comes all at once, and for an outage.
	// The share is mostBusy where the usual gap is up to shortGap, and falls to leastBusy at longGap. Machines that need a long
	// gap on an ordinary day would be full in a peak, and have the least to gain by a shorter one.
	mostBusy, leastBusy = 0.57, 0.42
	shortGap, longGap   = 500 * time.Millisecond, time.Second
	// The usual gap takes usualTime to rise halfway to the present one, so that a peak hardly moves it.
	usualTime = 20 * time.Second
	// mostBusyIdle is the share while blocks are empty. No desk waits for those, and the whole load may be yet to come.
	mostBusyIdle = 0.3
	// eased is the part of its need that a machine gets if it is among the slowest that an outage has left needed. It is
	// then half as busy again. So a need can be more than the longest gap.
	eased = 0.54
	// steepness turns an excess of work into a longer gap. Work falls at most in proportion as the gap grows, so
	// anything under 2 settles, and doesn't swing.
	steepness = 1.5
	// window is the least time that a reading covers. It always covers whole gaps.
	window = 700 * time.Millisecond
	// A need moves halfway to a reading in halfLife. Any machine is busy for a second now and then, and if each kept its
	// highest reading for a while, the gap would be twice what they need. But a reading of nearlyFull counts at once.
	halfLife, nearlyFull = 1500 * time.Millisecond, 0.7
	// mostRest bounds a need, as a multiple of the time that a block and its closing block take. If a machine is still
	// full when blocks take so little of its time, they are not the cause.
	mostRest = 5
	// A need is news once it is off by the factor notable. One that still matters is repeated after repeatGap, and others go
	// by it for life.
	notable         = 1.2
	repeatGap, life = time.Minute, 150 * time.Second
)

// A Gauge works out the gap that one machine needs. The zero value is ready.
type Gauge struct {
	// samples are of the last few heights, the newest last.
	samples []Sample

	// need is the mean of its readings, or zero if that holds no block up.
	mean, need, told time.Duration
	usual            time.Duration
	// offSince is since when there has been news to tell, or zero.
	toldAt, offSince time.Time
}

// A Sample is taken as a height is ratified.
type Sample struct {
	At time.Time
	// Idle is how long the machine's cores have ever stood idle, on average.
	Idle time.Duration
	// Took is how long the height was open.
	Took time.Duration
	// HadBatches says that its block had transfers.
	HadBatches bool
}

// Skip says that the next sample is not of the height after the last.
func (g *Gauge) Skip() { g.samples = nil }

// Note takes a sample, and reads the need from the last few. Two heights make one gap.
func (g *Gauge) Note(sample Sample, longest time.Duration) {
	g.samples = append(g.samples, sample)
	last := len(g.samples) - 1
	first := last - 2
	for first >= 0 && sample.At.Sub(g.samples[first].At) < window {
		first -= 2
	}
	if first < 0 {
		return
	}
	took, isLoaded := time.Duration(0), false
	for _, later := range g.samples[first+1:] {
		took, isLoaded = took+later.Took, isLoaded || later.HadBatches
	}
	gaps, length, passed := time.Duration(last-first)/2, sample.At.Sub(g.samples[first].At), sample.At.Sub(g.samples[last-1].At)
	gap, busy := min(length/gaps, longest), max(1-float64(sample.Idle-g.samples[first].Idle)/float64(length), 0)
	if isLoaded && g.usual > 0 && gap > g.usual {
		g.usual = approach(g.usual, gap, passed, usualTime)
	} else {
		g.usual = approach(cmp.Or(g.usual, longGap), gap, passed, halfLife)
	}
	aim := mostBusyIdle
	if isLoaded {
		aim = aimAt(g.usual)
	}
	need := min(scale(gap, math.Pow(busy/aim, steepness)), mostRest*took/gaps, scale(longest, 1/eased))
	if busy < nearlyFull || need < g.mean {
		need = approach(g.mean, need, passed, halfLife)
	}
	if g.mean, g.need = need, need; need <= took/gaps && need < longest { // No block could open sooner anyway.
		g.need = 0
	}
	g.samples = g.samples[max(first-1, 0):]
}

func aimAt(usual time.Duration) float64 {
	return mostBusy - (mostBusy-leastBusy)*float64(min(max(usual, shortGap), longGap)-shortGap)/float64(longGap-shortGap)
}

// approach returns where a value is after some time, if it moves halfway to its target in each halving.
func approach(value, target, passed, halving time.Duration) time.Duration {
	return target + scale(value-target, math.Exp2(-float64(passed)/float64(halving)))
}

func scale(length time.Duration, factor float64) time.Duration {
	return time.Duration(float64(length) * factor)
}

// News returns a need that the other relays should now be told. It is zero once the interval will do again.
//
// Each telling costs a packet for every relay, and all machines get busy together. So a relay speaks only if its word
// could move the present gap, and only once that has been so for its patience. Those with more patience then mostly find
// that others have moved it.
func (g *Gauge) News(now time.Time, interval, gap, longest, patience time.Duration) (need time.Duration, isNews bool) {
	if now.Sub(g.toldAt) >= life {
		g.told = 0
	}
	asksMore := gap < longest && g.need > gap && g.need > scale(max(g.told, interval), notable) && (g.told == 0 || g.told < scale(gap, 1/eased))
	holdsGap := gap > interval && g.told >= gap
	asksLess := holdsGap && g.need < gap && (scale(g.need, notable) < g.told || g.need <= interval)
	if !asksMore && !asksLess && (!holdsGap || now.Sub(g.toldAt) < repeatGap) {
		g.offSince = time.Time{}
		return 0, false
	}
	if g.offSince.IsZero() {
		g.offSince = now
	}
	if now.Sub(g.offSince) < patience {
		return 0, false
	}
	if g.told, g.toldAt, g.offSince = g.need, now, (time.Time{}); g.need <= interval {
		g.told = 0
	}
	return g.told, true
}

// Told returns the need that News last gave.
func (g *Gauge) Told() time.Duration { return g.told }

// Needs are the gaps that relays have said they need. The zero value has none.
type Needs struct {
	// all has the longest first.
	all []need
}

type need struct {
	relay   stake.Index
	gap     time.Duration
	heardAt time.Time
}

// Hear takes a relay's need in place of its last. Zero is none.
func (n *Needs) Hear(now time.Time, relay stake.Index, gap time.Duration) {
	n.all = slices.DeleteFunc(n.all, func(old need) bool { return old.relay == relay })
	if gap > 0 {
		at, _ := slices.BinarySearchFunc(n.all, gap, func(other need, gap time.Duration) int { return cmp.Compare(gap, other.gap) })
		n.all = slices.Insert(n.all, at, need{relay, gap, now})
	}
}

// Gap returns the shortest gap that suits half of the relays' stake that is present, and nearly suits as much as is needed
// to vouch for a block. It is zero if any gap does. stakeOf gives zero for a relay that is absent.
func (n *Needs) Gap(now time.Time, present, needed uint64, stakeOf func(stake.Index) uint64) time.Duration {
	return max(n.suitingAllBut(present/2, now, stakeOf), scale(n.suitingAllBut(present-min(present, needed), now, stakeOf), eased))
}

func (n *Needs) suitingAllBut(spare uint64, now time.Time, stakeOf func(stake.Index) uint64) time.Duration {
	var unsuited uint64
	for _, need := range n.all {
		if now.Sub(need.heardAt) < life {
			if unsuited += stakeOf(need.relay); unsuited > spare {
				return need.gap
			}
		}
	}
	return 0
}
