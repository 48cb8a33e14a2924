package mempool

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A transfer's wait depends on which block it gets into, and not on when its batch was cut. So a relay aims one cut to
// reach the next proposer just in time. The others come before that, ever closer together, so that the last batches are
// small and quickly checked. Neighbours keep the same timetable, so their forwarders can merge their batches.
const (
	// aimMargin is how early the last batch should reach the proposer, which has yet to check it.
	aimMargin = 40 * time.Millisecond
	// A relay cuts at most every minCutGap on average, and at least every maxCutGap, so that its desks soon hear that it
	// works. Between the two, all relays together keep to cutRate cuts a second.
	minCutGap, maxCutGap, cutRate = 250 * time.Millisecond, 500 * time.Millisecond, 64
)

// leads say how much of an interval each cut comes before the aimed one. A relay that makes fewer uses the first of them.
var leads = [...]float64{0, 0.35, 0.125, 0.66, 0.5, 0.235, 0.83, 0.055}

// cutsFor returns how many cuts to make in an interval while so many relays are busy.
func cutsFor(busy int, interval time.Duration) int {
	gap := min(max(time.Duration(busy)*time.Second/cutRate, minCutGap), maxCutGap)
	return min(max(int(interval/gap), 2), len(leads))
}

// A timetable knows when the next block of transfers opens.
type timetable struct {
	*surroundings
	opening  time.Time
	proposer stake.Index
	// closingTook is how long the last closing block took. The block after a full one doesn't wait for the interval, so
	// consensus can't say when it opens. earliest is when it will if its closing block takes as long.
	closingTook time.Duration
	earliest    time.Time
}

// noteRatified takes each new height, and when the one before it was ratified.
func (t *timetable) noteRatified(height uint64, isFull bool, parentAt time.Time) {
	if chain.IsClosing(height) {
		t.closingTook, t.earliest = t.now.Sub(parentAt), time.Time{}
	} else if isFull {
		t.earliest = t.now.Add(t.closingTook)
	}
}

// timeToSpare returns how long it is until the first relays make their aimed cuts. It is not positive if the next block may
// open at any moment.
func (t *timetable) timeToSpare() time.Duration {
	opening := t.opening
	if t.earliest.After(opening) {
		opening = t.earliest
	} else if t.now.Sub(opening) > 2*longestRoundTrip { // That block has been proposed, even if its first proposer is away.
		opening = opening.Add(t.limits.interval)
	}
	return opening.Sub(t.now) - longestRoundTrip
}

// next returns the time of the first cut after now, and the opening that it is meant for. If the expected opening has
// passed, the same pattern repeats every interval.
func (t *timetable) next(toProposer time.Duration, cuts int) (cutAt, opening time.Time) {
	interval := t.limits.interval
	if opening = t.opening; t.earliest.After(opening) {
		opening = t.earliest
	}
	left := opening.Add(-toProposer-aimMargin).Sub(t.now) % interval
	if left <= 0 {
		left += interval
	}
	wait := left
	for _, lead := range leads[:cuts] {
		if sooner := left - time.Duration(lead*float64(interval)); sooner > 0 {
			wait = min(wait, sooner)
		}
	}
	return t.now.Add(wait), t.now.Add(left + toProposer + aimMargin)
}
