package audit

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/workload"
)

// This file says who is connected, as docs/bench.md defines it. It goes by the times
// in the schedule, so neither a validator's word nor a slow bench can move them, and
// faults that are due at the same moment leave no gap between them.

const (
	// comebackTime is how long after a start, a resume or a heal a validator counts.
	comebackTime millis = 10_000
	// lostDiskTime is the same for one whose disk was lost or rolled back.
	lostDiskTime millis = 30_000
	// blockOnItsWay is how far into a stall a block may come from votes cast before it.
	blockOnItsWay millis = 2_000
)

// comeback is how far a validator has come since it was last away.
type comeback struct {
	// since is when it was last started or resumed.
	since millis
	// rebuiltBy is lostDiskTime after its last start with a lost disk.
	rebuiltBy millis
	record    recordState
}

// recordState is that of a validator's signing record.
type recordState int

const (
	recordSound recordState = iota
	// recordAwaited is lost, and a moving chain replaces it within comebackTime.
	recordAwaited
	// recordStuck is lost, and the chain stalled before it was replaced.
	recordStuck
)

func (c *comeback) begin(fault workload.Fault) {
	c.since = fault.At
	if fault.Action.LosesDisk() {
		c.rebuiltBy, c.record = fault.At+lostDiskTime, max(c.record, recordAwaited)
	}
}

func (c *comeback) isOver(now millis) bool {
	return now >= max(c.since+comebackTime, c.rebuiltBy)
}

// connectedAt returns the most honest stake that counts and is in touch, after
// bringing each comeback up to that time.
func (w *world) connectedAt(now millis) share {
	current := w.scheduled[len(w.scheduled)-1]
	stalled := !isQuorum(w.reach(current, func(v *validator) bool { return v.awake() && v.record == recordSound }))
	if stalled {
		w.stalledSince = min(w.stalledSince, now)
	} else {
		w.stalledSince = never
	}
	seenMoving := w.lastNewBlock == now && (!stalled || now-w.stalledSince > blockOnItsWay) && isQuorum(w.reach(current, (*validator).awake))
	// A quorum that is connected has no excuse for not moving the chain.
	moved := seenMoving || !stalled && isQuorum(w.countedAt(now))
	for number := range w.validators {
		v := &w.validators[number]
		if !v.awake() {
			continue
		}
		switch {
		case v.record == recordSound:
		case moved:
			v.record = recordAwaited
		case stalled:
			v.record = recordStuck
		}
		if v.record == recordAwaited && now >= v.since+comebackTime {
			v.record = recordSound
		}
	}
	return w.countedAt(now)
}

func (w *world) thoseCounted(now millis) (counted []int) {
	for number, v := range w.validators {
		if v.awake() && !v.attacker && !v.flawed && v.isOver(now) && v.record != recordStuck {
			counted = append(counted, number)
		}
	}
	return counted
}

func (w *world) countedAt(now millis) share {
	recent := slices.IndexFunc(w.scheduled, func(p *partition) bool { return p.ended > now-comebackTime })
	return w.undivided(w.thoseCounted(now), w.scheduled[recent:])
}

// undivided is the most stake of these validators that no partition has kept apart.
func (w *world) undivided(numbers []int, partitions []*partition) share {
	if len(partitions) == 0 {
		return w.shareOf(numbers)
	}
	var anywhere []int
	sides := map[int][]int{}
	for _, number := range numbers {
		if side, placed := partitions[0].sideOf[number]; placed {
			sides[side] = append(sides[side], number)
		} else {
			anywhere = append(anywhere, number)
		}
	}
	if len(sides) == 0 {
		return w.undivided(anywhere, partitions[1:])
	}
	most := w.shareOf(nil)
	for _, side := range sides {
		most = larger(most, w.undivided(append(side, anywhere...), partitions[1:]))
	}
	return most
}
