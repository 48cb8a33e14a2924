package bench

import (
	"math/bits"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// The flags of a row.
const (
	sellerAwaited = 1 << iota
	buyerAwaited
	sellerEnded
)

// awaited knows which instructions a desk still waits for, so that a run can end as soon as there are none. A row that
// is not matched has only a seller's side. It is safe for concurrent use.
type awaited struct {
	rows  []atomic.Uint32
	count atomic.Int64
}

func newAwaited(rows int) *awaited { return &awaited{rows: make([]atomic.Uint32, rows)} }

func (a *awaited) expect(sending workload.Sending) {
	a.count.Add(1)
	if sending.Buyer {
		a.rows[sending.Row].Or(buyerAwaited)
	} else {
		a.rows[sending.Row].Or(sellerAwaited)
	}
}

// endSeller notes a row's answer. If that is the seller's alone, no ending is coming for the buyer's side.
func (a *awaited) endSeller(row int, alone bool) {
	a.rows[row].Or(sellerEnded)
	a.release(row, sellerAwaited)
	if alone {
		a.endBuyer(row)
	}
}

func (a *awaited) endBuyer(row int) { a.release(row, buyerAwaited) }

func (a *awaited) release(row int, side uint32) {
	a.count.Add(-int64(bits.OnesCount32(a.rows[row].And(^side) & side)))
}

// hasEnded reports whether a row is known to have its answer. It never is if another machine sends the seller's side.
func (a *awaited) hasEnded(row int) bool { return a.rows[row].Load()&sellerEnded != 0 }

func (a *awaited) any() bool { return a.count.Load() > 0 }
