package workload

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

var kinds = map[Kind]instruction.Kind{FOP: instruction.FOP, DVP: instruction.DVP, Pay: instruction.Pay, Matched: instruction.Deliver}

// Instruction returns the one whose ending answers a row, unsigned. Of a matched row, that is the seller's side.
// Zero is when the workload's clock starts.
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
		// A match gives up with the first of its sides. Sides must agree on the trade date, so
		// one that is made from the time keeps a row from matching another that gives up sooner.
		in.Schedule.Traded = 1 + instruction.Date(t.GiveUp%19_997)
	}
	return in
}

// BuyersSide returns the other side of a matched row. Its ref can't be the row's, which the
// buyer may have used itself, and it must be the same again whenever the row is.
func BuyersSide(in instruction.Instruction) instruction.Instruction {
	hash := sha256.Sum256(in.AppendTerms(nil))
	in.Kind, in.Ref = instruction.Receive, fmt.Sprintf("%x", hash[:16])
	return in
}
