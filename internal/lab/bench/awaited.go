package bench

import (
	"math/bits"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// The flags of a row.
const (
	sellerAwaited = 1 << iota
	buyerAwaited
	answered
)

// awaited knows which instructions a desk still waits for, so that a run can end as soon as there are none. A row that
// is not matched has only a seller's side. It is safe for concurrent use.
type awaited struct {
	rows []atomic.Uint32
	// count is of the sides that are awaited, and unanswered of the rows for which hasAnswer is false.
	count, unanswered atomic.Int64
}

func newAwaited(rows int) *awaited { return &awaited{rows: make([]atomic.Uint32, rows)} }

func (a *awaited) expect(sending workload.Sending) {
	a.count.Add(1)
	if sending.Buyer {
		a.rows[sending.Row].Or(buyerAwaited)
	} else {
		a.rows[sending.Row].Or(sellerAwaited)
		a.unanswered.Add(1)
	}
}

// endSeller notes how a row has ended. If that is for the seller alone, no ending is coming for the buyer's side.
func (a *awaited) endSeller(answer *record.Answer) {
	if answer.IsExact() || answer.Outcome == record.Rejected || answer.Reason == record.RefUsed {
		a.rows[answer.Row].Or(answered)
		a.unanswered.Add(-1)
	}
	a.release(answer.Row, sellerAwaited)
	if !answer.EndsBothSides() {
		a.endBuyer(answer.Row)
	}
}

func (a *awaited) endBuyer(row int) { a.release(row, buyerAwaited) }

func (a *awaited) release(row int, side uint32) {
	a.count.Add(-int64(bits.OnesCount32(a.rows[row].And(^side) & side)))
}

// hasAnswer reports whether a row is known to have an answer that says all that the audit needs. It never is if
// another machine sends the seller's side.
func (a *awaited) hasAnswer(row int) bool { return a.rows[row].Load()&answered != 0 }

func (a *awaited) any() bool { return a.count.Load() > 0 }
