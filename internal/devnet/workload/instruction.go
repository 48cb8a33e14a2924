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
func (t *Transfer) Instruction(zero time.Time, expiry int64) instruction.Instruction {
	in := instruction.Instruction{
		Kind: kinds[t.Kind], Ref: t.Ref, Expiry: expiry,
		From: t.From.OnLedger(), To: t.To.OnLedger(),
		ISIN: t.ISIN, Quantity: t.Quantity, Currency: t.Currency, Amount: t.Amount,
	}
	if t.ClosingAmount != 0 {
		in.Schedule.Repo = instruction.Repo{Due: zero.UnixMilli() + int64(t.Due), Amount: t.ClosingAmount}
	} else if t.Due != 0 {
		in.Schedule.Due = zero.UnixMilli() + int64(t.Due)
	}
	if t.Waits() {
		in.Schedule.Wait, in.Schedule.GiveUp = true, zero.UnixMilli()+int64(t.GiveUp)
	}
	in.Schedule.Priority = t.Priority
	if t.Kind == Matched {
		// Without a common ref, a side could be matched with that of a like row.
		in.Schedule.Matching.CommonRef = letters(in.AppendTerms(nil))
	}
	return in
}

// BuyersSide returns the other side of a matched row. The row's own ref won't do for it, since the buyer may have used
// that itself. So it gets one in the buyer's style: random, or rising with time. A row that is sent twice gets the
// same ref both times. Given a buyer's side, it returns the same under a new ref.
func (s Sending) BuyersSide(in instruction.Instruction) instruction.Instruction {
	terms := in.AppendTerms(nil)
	in.Kind = instruction.Receive
	if s.RandomRef {
		in.Ref = fmt.Sprintf("%.16x", sha256.Sum256(terms))
	} else {
		in.Ref = fmt.Sprintf("R%09d%s", s.Serial, letters(terms))
	}
	return in
}

// letters returns a hash of 47 bits, as ten letters.
func letters(text []byte) string {
	hash := sha256.Sum256(text)
	word := hash[:10]
	for index := range word {
		word[index] = 'a' + word[index]%26
	}
	return string(word)
}
