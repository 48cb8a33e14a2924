package ledger

import (
	"math"

	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A restart that rests on the operators alone may have undone holds, cancellations, freezes and objections. What they had stopped must not
// happen before desks can send them again. So the ledger first puts off all that would fall due by then, much as an added
// holiday does. Nothing else remembers the pause: the due times and the notices have simply moved.

// heldBackUntil returns the time to which this block puts things off, or 0. A restart's first block may be an emergency block, which is
// dated just after its base however long the outage was. So the first block that is dated from the restart's own time on does it too.
func (x *execution) heldBackUntil() int64 {
	b := &x.block
	isFirst := b.RestartTerms != nil && b.PossibleLossAt != 0 && b.RestartTerms.Time == uint64(b.PossibleLossAt)
	if !rule.ALossHoldsBackDueTimes.HoldsIn(x.Protocol) || !isFirst && (b.PossibleLossAt <= x.ParentTime() || b.PossibleLossAt > b.Time) {
		return 0
	}
	return max(b.Time, b.PossibleLossAt) + epoch.RenewalTime.Milliseconds()
}

// holdBack comes before all else in a block. It has no budget, since only the operators can cause it. Any backlog is from before
// the lost instructions, which would have awaited their turn behind it, so the clock finishes that first.
func (x *execution) holdBack(until int64) {
	budget := x.Budget
	x.Budget = state.BudgetOf(math.MaxInt/2, false)
	x.runClock()
	x.EnterClock()
	x.paying.HoldBack(until)
	x.trading.HoldBack(until)
	x.Note(state.Event{Kind: state.Tick, Value: x.ParentTime()}) // Linked trades hear of what has lapsed.
	x.runClock()
	x.OwnMembers().ProlongNotices(x.ParentTime(), until)
	x.Budget = budget
}
