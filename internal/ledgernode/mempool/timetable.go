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
	// aimMargin is how early the last batch should reach the proposer, which has yet to read it.
	aimMargin = 40 * time.Millisecond
	// While few relays are busy, cuts cost little, and come every denseCutGap on average, so that desks soon hear from them.
	// Few is fewBusy, or as many as there are groups.
	denseCutGap, fewBusy = 250 * time.Millisecond, 8
)

// leadsFor says how long before the aimed cut each comes, if that one is aim before the opening. A relay that must make fewer uses the first.
//
// A round of cuts costs every relay some packets, so when many are busy there is one for each of the Go client's departures.
// Those count from the opening, and must have had time to reach a far relay. The last but one leaves the aimed cut only the
// youngest rows, since on busy machines that is often late.
func leadsFor(gap, aim time.Duration, areFewBusy bool) []time.Duration {
	var parts []float64
	switch {
	case areFewBusy:
		parts, aim = []float64{0.35, 0.125, 0.66, 0.5, 0.235, 0.83, 0.055}, 0
		parts = parts[:min(max(int(gap/denseCutGap)-1, 1), len(parts))]
	case gap > time.Second:
		parts = []float64{0.25, 0.6, 0.095}
	case gap >= 400*time.Millisecond:
		parts = []float64{0.35}
	}
	leads := []time.Duration{0}
	for _, part := range parts {
		if lead := time.Duration(part*float64(gap)) - aim; lead > mergeTime {
			leads = append(leads, lead)
		}
	}
	return leads
}

// A timetable knows when the next block of transfers opens.
type timetable struct {
	*surroundings
	// opening and proposer are as consensus said at toldAt.
	opening, toldAt time.Time
	proposer        stake.Index
	// closingTook is how long the last closing block took. Consensus can't say when the block after a full or a late one
	// opens. earliest is when it will if its closing block takes as long.
	closingTook time.Duration
	earliest    time.Time
	// lately is a moving average of the time between blocks of transfers, of which the last was ratified at ratifiedAt.
	lately     time.Duration
	ratifiedAt time.Time
}

// noteRatified takes each new height, and when the one before it was ratified.
func (t *timetable) noteRatified(height uint64, isFull bool, parentAt time.Time) {
	if chain.IsClosing(height) {
		t.closingTook, t.earliest = min(t.now.Sub(parentAt), t.limits.interval), time.Time{}
		return
	}
	t.lately += (min(t.now.Sub(t.ratifiedAt), t.limits.interval) - t.lately) / 2
	t.earliest, t.ratifiedAt = t.now.Add(t.closingTook), t.now
	if !isFull && t.now.Sub(t.toldAt) > aimMargin { // That was this block's opening, and consensus is about to tell the next.
		t.opening = t.opening.Add(t.gap())
	}
}

// gap is the time between blocks of transfers, as the chain is going.
func (t *timetable) gap() time.Duration {
	return min(max(t.lately, t.limits.leastInterval), t.limits.interval)
}

// timeToSpare returns how long it is until the first relays make their aimed cuts. It is not positive if the next block may
// open at any moment.
func (t *timetable) timeToSpare() time.Duration {
	opening := t.opening
	if t.earliest.After(opening) {
		opening = t.earliest
	} else if t.now.Sub(opening) > 2*longestRoundTrip { // That block has been proposed, even if its first proposer is away.
		opening = opening.Add(t.gap())
	}
	return opening.Sub(t.now) - longestRoundTrip
}

// isLastCall reports whether it is the time of the last cuts for a block, or of its proposal.
func (t *timetable) isLastCall() bool { return t.timeToSpare() < longestRoundTrip/2 }

// next returns the time of the first cut after now, and the opening that it is meant for. If the expected opening has
// passed, the same pattern repeats.
func (t *timetable) next(toProposer time.Duration, leads []time.Duration) (cutAt, opening time.Time) {
	gap := t.gap()
	if opening = t.opening; t.earliest.After(opening) {
		opening = t.earliest
	}
	left := opening.Add(-toProposer-aimMargin).Sub(t.now) % gap
	if left <= 0 {
		left += gap
	}
	wait := left
	for _, lead := range leads {
		if sooner := left - lead; sooner > 0 {
			wait = min(wait, sooner)
		}
	}
	return t.now.Add(wait), t.now.Add(left + toProposer + aimMargin)
}
