package naive

import (
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// This file is the market claims of docs/payouts.md.

func (t *trade) isClaim() bool { return t.terms().Kind == instruction.Claim }

// raiseClaims is for the payouts whose record time is now.
func (n *Ledger) raiseClaims(recorded []*payout) {
	before := len(n.Leaves)
	for _, t := range slices.Clone(n.trades) {
		for _, p := range recorded {
			if p.Kind == instruction.Coupon && p.ISIN == t.transfer().ISIN && n.bearsClaim(t) {
				n.raiseClaim(t, p)
			}
		}
	}
	n.dateFrom(before)
}

func (n *Ledger) bearsClaim(t *trade) bool {
	isFailing := !t.isOpening() && t.day <= n.file.Calendar().DateAt(n.now-1)
	open := n.where(func(other *trade) bool { return other.isClaim() && targetOf(*other.terms()) == nameOf(*t.terms()) })
	return t.agreed() == instruction.BothSides && t.terms().From != t.terms().To && !n.overdue(t) && (isFailing || t.progress.Closing) &&
		!t.all(func(s instruction.Schedule) bool { return s.NoClaims }) && len(open) < 4
}

func (n *Ledger) raiseClaim(of *trade, coupon *payout) {
	leg, undelivered := of.transfer(), of.legs()[0].quantity
	amount := coupon.priceOf(new(big.Int).SetUint64(undelivered))
	if amount.Sign() == 0 || amount.Cmp(big.NewInt(1e18)) >= 0 {
		return
	}
	tradeKey, couponKey := of.terms().RefKey(), coupon.RefKey()
	sum := sha256.Sum256(slices.Concat(tradeKey[:], couponKey[:]))
	claim := instruction.Instruction{Kind: instruction.Claim, Ref: fmt.Sprintf("~claim-%x", sum[:12]), Expiry: coupon.Expiry, From: leg.From, To: leg.To,
		ISIN: leg.ISIN, Quantity: undelivered, Currency: coupon.Currency, Amount: amount.Uint64(), Target: leg.Ref, TargetSender: new(of.terms().Sender()), Record: n.now}
	t, _ := n.tradeOf(claim, links{after: []name{nameOf(coupon.Instruction)}})
	t.day, t.inSpareRoom, t.progress.Held = n.file.Calendar().DateAt(n.now-1), of.inSpareRoom, of.progress.Held|of.revoked
	if held := t.progress.Held; of.progress.Closing && held != 0 && held != instruction.BothSides {
		t.progress.Held = instruction.BothSides &^ held
	}
	n.trades = append(n.trades, t)
	outcome, _ := n.advance(t, false)
	n.step(t, outcome)
}
