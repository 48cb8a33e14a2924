package instruction

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// Claim is a market claim: From owes To the Amount that a coupon with this Record time pays for Quantity of ISIN, which
// the trade Target had yet to deliver then. Only the cash moves. The ledger writes it, and nobody signs it.
const Claim Kind = 31

// claimSign begins the ref of every Claim, and of nothing else.
const claimSign = "~claim-"

// IsClaimRef reports whether a ref is a Claim's.
func IsClaimRef(ref string) bool { return strings.HasPrefix(ref, claimSign) }

// IsUnsigned reports whether only the ledger writes the kind. Such an instruction uses up no ref, and can't be submitted.
func (k Kind) IsUnsigned() bool { return k.IsProceeds() || k == Claim }

// ClaimOn returns the claim that this coupon raises on what a trade has yet to deliver. The trade is given by its
// deliverer's instruction. It returns false if that comes to nothing, or to more than an amount can be.
func (in *Instruction) ClaimOn(trade *Instruction, undelivered uint64, isClosingLeg bool) (Instruction, bool) {
	tradeKey, couponKey := trade.RefKey(), in.RefKey()
	name := sha256.Sum256(append(tradeKey[:], couponKey[:]...))
	amount, fits := in.Entitlement(undelivered)
	claim := Instruction{Kind: Claim, Ref: claimSign + hex.EncodeToString(name[:12]), Expiry: in.Expiry, From: trade.From, To: trade.To,
		ISIN: in.ISIN, Quantity: undelivered, Currency: in.Currency, Amount: amount, Target: trade.Ref, TargetSender: new(trade.Sender()), Record: in.Record}
	if isClosingLeg {
		claim.From, claim.To = claim.To, claim.From
	}
	return claim, fits && amount > 0
}

// ClaimsOnRepo returns what is left of an open repo once this repayment has settled, at some time: the buyer owes the
// principal in place of the bonds, unless that comes to nothing, and the seller still owes the closing amount.
func (in *Instruction) ClaimsOnRepo(repo *Instruction, now int64) (claims []Instruction) {
	principal, isOwed := in.ClaimOn(repo, repo.Quantity, true)
	price, _ := repo.ClaimOn(repo, repo.Quantity, false)
	price.Amount, price.Expiry, price.Record, principal.Record = repo.Schedule.Repo.Amount, in.Expiry, now, now
	if isOwed {
		claims = append(claims, principal)
	}
	return append(claims, price)
}

func (in *Instruction) validateClaim() error {
	switch {
	case IsClaimRef(in.Ref) != (in.Kind == Claim):
		return invalid("ref", "only a %v has one that begins with %s", Claim, claimSign)
	case in.TargetSender == nil || in.Record <= 0 || in.Record > MaxTime:
		return invalid("record", "a %v names its record time and its trade's sender", Claim)
	}
	return checkRef("target", in.Target)
}
