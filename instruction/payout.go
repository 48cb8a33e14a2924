package instruction

import "math/bits"

// The kinds for accounts, cash and a bond's life.
const (
	// Open opens the account To, or changes whether an open one accepts what is Unsolicited.
	Open Kind = iota + 24
	// Pay moves Amount of Currency from From to To.
	Pay
	// Coupon has a bond's issuer pay from From, to each holder of ISIN at the Record time,
	// Amount of Currency for each Quantity that it held.
	Coupon
	// Repay is Coupon for the principal: it also destroys the bonds. The operator
	// Subject signs too, since the ledger can't tell whether the price is the bond's.
	Repay
	// Interest says that the Coupon of issuer By, with the same ref, paid Amount to To for
	// holding Quantity. Only the ledger writes it, as a leaf. Nobody signs it.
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

// Paying is the step at which a Coupon or Repay has taken its cash out of From. From then on
// nothing can stop any holder from being paid. The leaf's Progress.Moved.Amount is what was taken.
// In the ending, Moved.Amount is what rounding left over and has gone back, and Total is what was paid.
const Paying Outcome = stepBit + 16

// IsPayout reports whether the kind pays all the holders of a bond.
func (k Kind) IsPayout() bool { return k == Coupon || k == Repay }

// IsProceeds reports whether the kind is one holder's part of a payout. It is private to that
// holder, uses up no ref, and can't be submitted.
func (k Kind) IsProceeds() bool { return k == Interest || k == Principal }

// Entitlement returns what a payout pays for a holding. It rounds down, so nobody gains by
// spreading a holding over accounts. It fails if that is over MaxQuantity.
func (in *Instruction) Entitlement(held uint64) (amount uint64, ok bool) {
	high, low := bits.Mul64(held, in.Amount)
	if high >= in.Quantity {
		return 0, false
	}
	amount, _ = bits.Div64(high, low, in.Quantity)
	return amount, amount <= MaxQuantity
}

// Proceeds returns what a payout's leaf says to one holder.
func (in *Instruction) Proceeds(holder Account, held uint64) Instruction {
	amount, _ := in.Entitlement(held) // The ledger has checked that of the whole supply.
	proceeds := Instruction{
		Kind: Interest, Ref: in.Ref, Stamp: in.Stamp, Expiry: in.Expiry, By: in.From.Member, To: holder,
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
		return invalid("record", "must not be after the payment")
	case s.Traded != 0 || s.Hold || s.Partial || s.Priority != Normal:
		return invalid("schedule", "a %v can only be due, wait and give up", in.Kind)
	}
	return nil
}

func (in *Instruction) validateUnsignable() error {
	if len(in.Signatures) > 0 {
		return invalid("kind", "only the ledger writes a %v", in.Kind)
	}
	return nil
}
