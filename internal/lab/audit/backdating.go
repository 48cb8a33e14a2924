package audit

import "github.com/tidewater-clearing/tidewater/internal/lab/bench/record"

// checkBackdating checks that no outcome of an instruction counts as of a time before the instruction was first sent,
// allowing for the clock tolerance. An outcome of the settlement clock goes by that clock. So nothing that is sent
// after a give-up time, a day's end or a record time counts as before it.
func (r *run) checkBackdating(t *Tally) {
	tolerance, furthest := millis(r.record.Runs[0].Parameters.ClockTolerance), millis(0)
	check := func(o *order, sent millis, place *record.Place) {
		counted, known := r.asOf(place)
		if !known || place.Height <= r.past {
			return
		}
		if furthest = max(furthest, sent-counted); t.fails(counted < sent-tolerance) {
			t.example("row %d was not sent before %s, but at height %d it counts as of %s", o.row, seconds(sent), place.Height, seconds(counted))
		}
	}
	for index := range r.record.Steps {
		step := &r.record.Steps[index]
		check(r.orders[step.Row], r.orders[step.Row].first, &step.Place)
	}
	for _, o := range r.executed {
		if o.answer.Outcome == record.Settled {
			check(o, o.firstWhole, &o.answer.Place)
		} else {
			check(o, o.first, &o.answer.Place)
		}
	}
	if furthest > 0 {
		t.Note = "no row counts as of over " + seconds(furthest) + " before it was sent"
	}
}

// asOf returns the time as of which an outcome counts, if the record has it.
func (r *run) asOf(place *record.Place) (at millis, known bool) {
	if at = place.AsOf(); at != 0 {
		return at, true
	}
	at, known = r.blockTimes[place.Height]
	return at, known
}

// arrangeBlockTimes takes the times from the whole receipts, of which the record keeps one from each block.
func (r *run) arrangeBlockTimes() {
	r.blockTimes = map[uint64]millis{}
	for _, kept := range r.receipts {
		if kept.Receipt != nil {
			r.blockTimes[kept.Height] = r.onWorkloadsClock(int64(kept.Time))
		}
	}
}
