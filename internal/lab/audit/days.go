package audit

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// checkBackdating checks that no instruction entered the ledger in a block that is dated on an earlier day than the
// instruction was first sent, allowing for the clock tolerance. That covers record times too, since each is a day's
// end. Only instructions that were sent after the chain's first day had ended count as cases.
func (r *run) checkBackdating(t *Tally) {
	calendar, tolerance := r.genesis.Calendar(), millis(r.record.Runs[0].Parameters.ClockTolerance)
	dateAt := func(at millis) instruction.Date { return calendar.DateAt(r.record.Runs[0].Start + int64(at)) }
	firstDay, times, furthest := calendar.DateAt(int64(r.genesis.Time)), r.blockTimes(), millis(0)
	for row, o := range r.orders {
		entry := o.entry()
		if o.row != row || entry == nil || entry.Height <= r.past {
			continue
		}
		dated, known := times[entry.Height]
		if !known {
			continue
		}
		furthest = max(furthest, o.first-dated)
		if sentOn := dateAt(o.first - tolerance); sentOn > firstDay && t.fails(dateAt(dated) < sentOn) {
			t.example("row %d was sent at %s, on %v, but its block at height %d is dated %s, on %v",
				row, seconds(o.first), dateAt(o.first), entry.Height, seconds(dated), dateAt(dated))
		}
	}
	if furthest > 0 {
		t.Note = "no block is dated over " + seconds(furthest) + " before a row of it was sent"
	}
}

// entry is the place of the order's first step, or else of its ending. It is nil if the order has no receipt.
func (o *order) entry() (first *record.Place) {
	if o.answer != nil {
		first = &o.answer.Place
	}
	for _, step := range o.steps {
		if first == nil || step.Height < first.Height {
			first = &step.Place
		}
	}
	return first
}

// blockTimes returns the time of each block, by height and on the workload's clock. The times come from receipts: the
// record keeps a whole receipt from each block that a desk sees in order.
func (r *run) blockTimes() map[uint64]millis {
	times := map[uint64]millis{}
	for _, kept := range r.receipts {
		if kept.Receipt != nil {
			times[kept.Height] = r.onWorkloadsClock(int64(kept.Time))
		}
	}
	return times
}
