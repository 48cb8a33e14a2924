package audit

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// This file says who is connected, as docs/specification/workloads.md defines it. It goes by the times in the schedule, so neither a
// validator's word nor a slow bench can change the answer, and faults that are due at the same moment leave no gap
// between them.

const (
	// comebackTime is how long after a start, a resume or a heal a validator begins to count as connected.
	comebackTime millis = 10_000
	// lostDiskTime is the same for a validator whose disk was lost or rolled back.
	lostDiskTime millis = 30_000
	// blockOnItsWay is how long after a stall begins a block may still become final, from votes that were cast before
	// the stall.
	blockOnItsWay millis = 2_000
)

// comeback tracks a validator's return from its last absence, to tell when it counts as connected again.
type comeback struct {
	// since is when it was last started or resumed.
	since millis
	// rebuiltBy is when a validator that started with a lost disk counts again: lostDiskTime after that start.
	rebuiltBy millis
	record    recordState
}

// recordState says whether a validator has the signing record that it needs in order to vote.
type recordState int

const (
	recordSound recordState = iota
	// recordAwaited means that the record is lost. If the chain is moving, the validator makes up for that within
	// comebackTime.
	recordAwaited
	// recordStuck means that the record is lost, and that the chain stalled before the validator could make up for it.
	// The validator can't vote until the chain moves.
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

// connectedAt returns the share of stake that is connected at a time: the largest set of honest validators that count,
// and that no recent partition has divided. It first updates each validator's recordState to that time.
func (w *world) connectedAt(now millis) share {
	current := w.scheduled[len(w.scheduled)-1]
	stalled := !isQuorum(w.reach(current, func(v *validator) bool { return v.awake() && v.record == recordSound }))
	if stalled {
		w.stalledSince = min(w.stalledSince, now)
	} else {
		w.stalledSince = never
	}
	seenMoving := w.lastNewBlock == now && (!stalled || now-w.stalledSince > blockOnItsWay) && isQuorum(w.reach(current, (*validator).awake))
	// The chain counts as moving if a quorum is connected, whether or not it was seen to move: a connected quorum has
	// no excuse.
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

// undivided returns the largest share of stake, among these validators, that was on one side of every one of the
// partitions.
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
