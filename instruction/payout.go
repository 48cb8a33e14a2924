package instruction

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// The kinds for accounts, cash and a bond's life.
const (
	// Open opens the account To, or changes an open account's setting of Unsolicited.
	Open Kind = iota + 24
	// Pay moves Amount of Currency from From to To.
	Pay
	// Coupon pays interest on the bond ISIN, from its issuer's account From. Each holder gets Amount of Currency for
	// every Quantity of the bond that it held at the Record time.
	Coupon
	// Repay is Coupon for the principal: it also destroys the bonds. Subject and the OtherOperators sign too,
	// since the ledger can't tell whether the price is the one that the bond's terms promise.
	Repay
	// Interest says that the Coupon of issuer By, with the same ref, paid Amount to To for holding Quantity. Only the
	// ledger writes it, among a block's outcomes. Nobody signs it.
	Interest
	// Principal is Interest for a Repay. The Quantity has left To.
	Principal
)

// The endings for accounts, cash and a bond's life.
const (
	// UnknownAccount means that an account has not been opened.
	UnknownAccount Outcome = iota + 32
	// NotAccepted means that the receiving account accepts only the bonds that its member has signed for.
	NotAccepted
	// RecordPassed means that a Coupon or Repay reached the ledger after its record time.
	RecordPassed
	// BeingRepaid means that the bond can't move, since a Repay's record time has come.
	BeingRepaid
	// RecordWithinDay means that the record time of a Coupon or Repay is not the end of a day in the network's calendar.
	RecordWithinDay
)

// Paying is the step at which a Coupon or Repay has taken its cash out of From. From then on nothing can stop any
// holder from being paid. At this step, Progress.Moved.Amount is the cash that was taken. In the payout's ending,
// Moved.Amount is the cash that rounding left over and that went back to From, and Total is what the holders were paid.
const Paying Outcome = stepBit + 16

// IsPayout reports whether the kind pays all the holders of a bond.
func (k Kind) IsPayout() bool { return k == Coupon || k == Repay }

// IsProceeds reports whether the kind is one holder's part of a payout. It is private to that
// holder, uses up no ref, and can't be submitted.
func (k Kind) IsProceeds() bool { return k == Interest || k == Principal }

// ApproversLacking returns how many more operators a Repay must name. Its issuer doesn't count towards their threshold.
// But if the issuer is an operator, all the others are enough: together they could replace every holder's key anyway.
func (in *Instruction) ApproversLacking(operators []uint64, threshold uint32) int {
	needed := max(int(threshold), 1)
	if slices.Contains(operators, in.Sender()) {
		needed = min(needed, len(operators)-1)
	}
	return max(needed-len(in.Cosigners()), 0)
}

// Entitlement returns what a payout pays for a holding. It rounds down, so nobody gains by spreading a holding over
// accounts. ok is false if the amount is over MaxQuantity.
func (in *Instruction) Entitlement(held uint64) (amount uint64, ok bool) {
	high, low := bits.Mul64(held, in.Amount)
	if high >= in.Quantity {
		return 0, false
	}
	amount, _ = bits.Div64(high, low, in.Quantity)
	return amount, amount <= MaxQuantity
}

// Proceeds returns the Interest or Principal that records what this payout paid to one holder, who held so much of the
// bond.
func (in *Instruction) Proceeds(holder Account, held uint64) Instruction {
	amount, _ := in.Entitlement(held) // Can't fail: the ledger has checked the amount for the bond's whole supply.
	proceeds := Instruction{
		Kind: Interest, Ref: in.Ref, Expiry: in.Expiry, By: in.From.Member, To: holder,
		ISIN: in.ISIN, Quantity: held, Currency: in.Currency, Amount: amount,
	}
	if in.Kind == Repay {
		proceeds.Kind = Principal
	}
	return proceeds
}

func (in *Instruction) validatePayout() error {
	switch s := in.Schedule; {
	case in.Record < 0 || in.Record > MaxTime:
		return invalid("record", "must be between the years 1970 and 9999")
	case s.Due != 0 && s.Due < in.Record, s.GiveUp != 0 && s.GiveUp < in.Record:
		return invalid("record", "must not be after the payment: a record date counts at its end, so pay on a later date")
	case s.Traded != 0 || s.Hold || s.Partial || s.Priority != Normal:
		return invalid("schedule", "a %v can only be due, wait and give up", in.Kind)
	case len(in.Cosigners()) >= MaxSignatures:
		return invalid("other_operators", "at most %d operators can sign", MaxThreshold)
	}
	for i, member := range in.OtherOperators {
		if member == in.Subject || member == in.Sender() || i > 0 && member <= in.OtherOperators[i-1] {
			return invalid("other_operators", "member %d is named already, or is out of order", member)
		}
	}
	return nil
}

// extended is a bit of the first byte. It is set if a Repay has OtherOperators, an Admit a SubjectName, or a SetCutOffs a zone.
const extended = 0x40

func (in *Instruction) appendOtherOperators(b []byte) []byte {
	if len(in.OtherOperators) > 0 {
		b = binary.AppendUvarint(b, uint64(len(in.OtherOperators)))
	}
	for _, member := range in.OtherOperators {
		b = binary.AppendUvarint(b, member)
	}
	return b
}

func (in *Instruction) readOtherOperators(r *wire.Reader) {
	for range r.Count(MaxThreshold) {
		in.OtherOperators = append(in.OtherOperators, r.Uvarint())
	}
	if len(in.OtherOperators) == 0 {
		r.Fail("other operators are announced, and none is named")
	}
}

func (in *Instruction) validateUnsignable() error {
	if len(in.Signatures) > 0 {
		return invalid("kind", "only the ledger writes a %v", in.Kind)
	}
	return nil
}
