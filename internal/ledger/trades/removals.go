package trades

import (
	"math/bits"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
)

// Sides find their matches in no order, so taking each out of the register's tree at once would miss the cache. While a block's
// instructions are executed, the trades that they end are only marked. They are then removed together, in order.
type removals struct {
	isOn bool
	// marks has a bit for each such trade, by its number over 64. words lists those keys.
	marks hashtable.Table
	words []uint64
}

func (r *removals) has(number uint64) bool { return r.marks.Get(number/64)>>(number%64)&1 == 1 }

func (r *Register) remove(number uint64) {
	if !r.removals.isOn {
		r.byNumber.Remove([1]uint64{number})
		return
	}
	marks := r.removals.marks.Get(number / 64)
	if marks == 0 {
		r.removals.words = append(r.removals.words, number/64)
	}
	r.removals.marks.Set(number/64, marks|1<<(number%64))
}

// removeMarked must come before anything that goes through byNumber, or counts it.
func (r *Register) removeMarked() {
	slices.Sort(r.removals.words)
	for _, word := range slices.Backward(r.removals.words) {
		for marks := bits.Reverse64(r.removals.marks.Get(word)); marks != 0; marks &= marks - 1 {
			r.byNumber.Remove([1]uint64{64*word + 63 - uint64(bits.TrailingZeros64(marks))})
		}
	}
	r.removals = removals{isOn: r.removals.isOn}
}

// BeginInstructions and EndInstructions go around a block's instructions. The clock must not run between them.
func (x *Run) BeginInstructions() { x.register.removals.isOn = true }

func (x *Run) EndInstructions() {
	x.register.removals.isOn = false
	x.register.removeMarked()
}
