package devnet

import (
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/clocks/steadytest"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// conditions is the world as a devnet makes it seem to one validator. The
// parent writes all of it to the child's standard input, as one line of JSON,
// before the child starts its node and again at every change. The child passes it on to its ledger node.
type conditions struct {
	// Delays is the one-way delay to each validator.
	Delays []workload.Millis `json:"delays,omitempty"`
	// Unreachable lists the validators to which everything sent is lost.
	Unreachable []int              `json:"unreachable,omitempty"`
	ClockOffset workload.Millis    `json:"clock_offset,omitempty"`
	Behaviour   workload.Behaviour `json:"behaviour,omitempty"`
	// Accomplices are the validators that misbehave together, and Sides are the sides of the partition. Only a
	// misbehaving validator uses them.
	Accomplices []int   `json:"accomplices,omitempty"`
	Sides       [][]int `json:"sides,omitempty"`
	// Upgraded makes the child a build that supports NextVersion too.
	Upgraded bool `json:"upgraded,omitempty"`
	// Flaw says in which blocks the child's build computes wrong results.
	Flaw workload.Flaw `json:"flaw,omitzero"`
	// Disk says how slow the child's disk is.
	Disk   workload.Grey `json:"disk,omitzero"`
	Losses losses        `json:"losses,omitzero"`
	// MayLosePower makes the child keep track of what it has synced.
	MayLosePower bool `json:"may_lose_power,omitempty"`
	// MayMisbehave makes the child hand its node to the Corrupter.
	MayMisbehave bool `json:"may_misbehave,omitempty"`
}

// delaysFrom returns the one-way delay from one validator to each of the others. The pairs of regions (0,1), (0,2),
// (1,2), (0,3), … take the given round trips in turn, and a delay is half of its pair's round trip. There is no delay
// within a region.
func delaysFrom(sender int, w *workload.Workload, roundTrips []time.Duration) []workload.Millis {
	regions := w.Regions()
	if len(regions) < 2 || len(roundTrips) == 0 {
		return nil
	}
	own := slices.Index(regions, w.Validators[sender].Region)
	delays := make([]workload.Millis, len(w.Validators))
	for number, validator := range w.Validators {
		if other := slices.Index(regions, validator.Region); other != own {
			low, high := min(own, other), max(own, other)
			delays[number] = workload.MillisOf(roundTrips[(high*(high-1)/2+low)%len(roundTrips)] / 2)
		}
	}
	return delays
}

// world applies conditions inside the child, as its node's links and clock.
type world struct{ current atomic.Pointer[applied] }

type applied struct {
	conditions
	unreachable stake.Set
	// replaced is closed when there are newer conditions.
	replaced chan struct{}
}

func (w *world) applyNext(lines *json.Decoder) error {
	next := &applied{replaced: make(chan struct{})}
	if err := lines.Decode(&next.conditions); err != nil {
		return err
	}
	for _, validator := range next.Unreachable {
		next.unreachable.Add(stake.Index(validator))
	}
	if last := w.current.Swap(next); last != nil {
		close(last.replaced)
	}
	return nil
}

func (w *world) plot() Plot {
	current := w.current.Load()
	return Plot{Behaviour: current.Behaviour, Accomplices: current.Accomplices, Sides: current.Sides}
}

// Outbound implements peer.Shaper.
func (w *world) Outbound(to stake.Index) (delay time.Duration, cut bool) {
	current := w.current.Load()
	if int(to) < len(current.Delays) {
		delay = current.Delays[to].Duration()
	}
	return delay + current.Losses.delay(int(to), 2*delay), current.unreachable.Has(to)
}

// now returns the time by the validator's clock, which is off by ClockOffset.
func (w *world) now() time.Time {
	return steadytest.Shift(time.Now(), w.current.Load().ClockOffset.Duration())
}
