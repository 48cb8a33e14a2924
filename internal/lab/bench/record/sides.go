package record

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// Never is the time of what did not happen.
const Never workload.Millis = math.MaxInt64

// sharedRefusals end both sides of a trade. Any other refuses the seller's side as it enters, and leaves the buyer's open.
var sharedRefusals = []string{
	instruction.ShortOfSecurities.String(), instruction.ShortOfCash.String(), instruction.Overflow.String(), instruction.Lapsed.String(),
}

// EndsBothSides reports whether the buyer's side of a matched row ends too, when the seller's gets this answer.
func (a *Answer) EndsBothSides() bool {
	return a.Outcome == Settled || a.Outcome == Refused && slices.Contains(sharedRefusals, a.Reason)
}

// BuyersTimes has, for each row, when its buyer's side first had the receipt of an ending. That is 0 for a row without one.
type BuyersTimes []workload.Millis

// BuyersTimes joins what the buyers' machines have recorded.
func (r *Record) BuyersTimes() BuyersTimes {
	times := make(BuyersTimes, r.Runs[0].Rows)
	for _, side := range r.Buyers {
		if times[side.Row] == 0 {
			times[side.Row] = Never
		}
		if side.Proven() {
			times[side.Row] = min(times[side.Row], side.Answered)
		}
	}
	return times
}

// Complete returns when a row's wait was over: when it had this answer, and its buyer had any receipt that is its due.
func (t BuyersTimes) Complete(answer *Answer) workload.Millis {
	if answer.EndsBothSides() {
		return max(answer.Answered, t[answer.Row])
	}
	return answer.Answered
}
