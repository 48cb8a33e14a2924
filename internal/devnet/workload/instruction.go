package workload

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

var kinds = map[Kind]instruction.Kind{FOP: instruction.FOP, DVP: instruction.DVP, Pay: instruction.Pay, Matched: instruction.Deliver}

// Instruction returns the unsigned instruction for a row, whose ending is the row's answer. For a matched row it is the
// seller's side. zero is the moment at which the workload's clock starts.
func (t *Transfer) Instruction(zero time.Time, stamp, expiry int64) instruction.Instruction {
	in := instruction.Instruction{
		Kind: kinds[t.Kind], Ref: t.Ref, Stamp: stamp, Expiry: expiry,
		From: t.From.OnLedger(), To: t.To.OnLedger(),
		ISIN: t.ISIN, Quantity: t.Quantity, Currency: t.Currency, Amount: t.Amount,
	}
	if t.Due != 0 {
		in.Schedule.Due = zero.UnixMilli() + int64(t.Due)
	}
	if t.Waits() {
		in.Schedule.Wait, in.Schedule.GiveUp = true, zero.UnixMilli()+int64(t.GiveUp)
	}
	if t.Waits() && t.Kind == Matched {
		// A matched trade gives up at the earlier of its two sides' times. So a row's side must not be matched with
		// that of a like row which gives up sooner. Sides match only if their trade dates are equal, so the trade date
		// is derived from the time of giving up.
		in.Schedule.Traded = 1 + instruction.Date(t.GiveUp%19_997)
	}
	return in
}

// BuyersSide returns the other side of a matched row. Its ref is a hash of the row's terms. The row's own ref won't do,
// since the buyer may have used that ref itself. And a row that is sent twice must get the same ref both times.
func BuyersSide(in instruction.Instruction) instruction.Instruction {
	hash := sha256.Sum256(in.AppendTerms(nil))
	in.Kind, in.Ref = instruction.Receive, fmt.Sprintf("%x", hash[:16])
	return in
}
