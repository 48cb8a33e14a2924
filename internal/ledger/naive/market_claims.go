package naive

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// This file is the market claims of docs/specification/payouts.md.

func (t *trade) isClaim() bool { return t.terms().Kind == instruction.Claim }

// raiseClaims is for the payouts whose record time is now.
func (n *Ledger) raiseClaims(recorded []*payout) {
	before := len(n.Leaves)
	for _, t := range slices.Clone(n.trades) {
		t.remembered = n.stillOpen(t.remembered)
		for _, p := range recorded {
			if p.Kind == instruction.Coupon && p.ISIN == t.transfer().ISIN && n.bearsClaim(t) && !n.overdue(t) && (n.protocol >= 3 || len(n.claimsOf(t)) < 4) {
				n.raiseClaim(t, p)
			}
		}
	}
	n.dateFrom(before)
}

func (n *Ledger) bearsClaim(t *trade) bool {
	isFailing := !t.isOpening() && t.day < n.file.Calendar().DateAt(n.now)
	return t.agreed() == instruction.BothSides && t.terms().From != t.terms().To && (isFailing || t.progress.Closing) && t.proceeds == nil &&
		!t.all(func(s instruction.Schedule) bool { return s.NoClaims })
}

func (n *Ledger) claimsOf(t *trade) []*trade {
	return n.where(func(other *trade) bool { return other.isClaim() && targetOf(*other.terms()) == nameOf(*t.terms()) })
}

func (n *Ledger) stillOpen(claims []name) []name {
	return slices.DeleteFunc(slices.Clone(claims), func(claim name) bool {
		return len(n.where(func(t *trade) bool { return nameOf(*t.terms()) == claim })) == 0
	})
}

// owingAtOnce returns the trades that owe a coupon without a record time, the overdue ones included.
func (n *Ledger) owingAtOnce(p *payout) (owing []*trade, areTooMany bool) {
	owing = n.where(func(t *trade) bool {
		return n.protocol >= 3 && p.Kind == instruction.Coupon && p.Record == 0 && p.ISIN == t.transfer().ISIN && n.bearsClaim(t)
	})
	firstDay := func(t *trade) instruction.Date { return map[bool]instruction.Date{false: t.day}[t.progress.Closing] }
	slices.SortStableFunc(owing, func(a, b *trade) int { return cmp.Compare(firstDay(a), firstDay(b)) })
	if day, found := n.claimedOn[p.ISIN]; !found || day != n.file.Calendar().DateAt(n.now) {
		return owing, false
	}
	for _, t := range owing {
		owed := n.where(func(c *trade) bool {
			return c.isClaim() && !c.inSpareRoom && c.terms().Sender() == t.transfer().From.Member
		})
		if n.missed[p.Sender()]++; n.missed[p.Sender()] > n.limits.Misses+n.limits.Work || len(owed) >= n.limits.Open && len(n.stillOpen(t.remembered)) >= 4 {
			return nil, true
		}
	}
	return owing, false
}

func (n *Ledger) comesTooSoon(coupon instruction.Instruction) bool {
	all := n.where((*trade).isClaim)
	var dates []instruction.Date
	for _, t := range all {
		if t.terms().ISIN == coupon.ISIN && !slices.Contains(dates, t.day) {
			dates = append(dates, t.day)
		}
	}
	recordDate := n.file.Calendar().DateAt(max(coupon.Record, n.now)) - 1
	return n.protocol >= 4 && len(all) >= 8*n.limits.Open && len(dates) >= 16 && recordDate < slices.Max(dates)+25
}

func (n *Ledger) mayBearClaims(t *trade) bool {
	owesTooMany := func(member uint64) bool {
		owed := n.where(func(c *trade) bool { return c.isClaim() && !c.inSpareRoom && c.terms().Sender() == member })
		return len(owed) >= 8*n.limits.Open+n.limits.Borrowed
	}
	from, to := partiesOf(t.terms())
	return n.protocol < 4 || t.transfer().ISIN == "" || !owesTooMany(from) && !owesTooMany(to)
}

func (n *Ledger) raiseClaim(of *trade, coupon *payout) {
	if claim, isOwed := n.claimFor(of, coupon); isOwed {
		par, _ := instruction.ParseAmount(claim.Currency, "1")
		face := (claim.Amount + par - 1) / par
		for range n.bonds[claim.ISIN].FaceDecimals {
			face = min(10*face, 1e18)
		}
		of.claimedAtPar = min(of.claimedAtPar+face, 1e18)
		of.remembered = slices.Concat(of.remembered[max(len(of.remembered)-3, 0):], []name{nameOf(claim)})
		n.enterClaim(claim, of, links{after: []name{nameOf(coupon.Instruction)}})
	}
}

func claimRef(trade, cause *instruction.Instruction) string {
	tradeKey, causeKey := trade.RefKey(), cause.RefKey()
	sum := sha256.Sum256(slices.Concat(tradeKey[:], causeKey[:]))
	return fmt.Sprintf("~claim-%x", sum[:12])
}

func (n *Ledger) claimFor(of *trade, p *payout) (_ instruction.Instruction, isOwed bool) {
	leg, undelivered := of.transfer(), of.legs()[0].quantity
	if leg.Lock != nil {
		leg = *of.terms()
	}
	amount := p.priceOf(new(big.Int).SetUint64(undelivered))
	return instruction.Instruction{Kind: instruction.Claim, Ref: claimRef(of.terms(), &p.Instruction), Expiry: p.Expiry, From: leg.From, To: leg.To,
			ISIN: leg.ISIN, Quantity: undelivered, Currency: p.Currency, Amount: amount.Uint64(), Target: leg.Ref, TargetSender: new(of.terms().Sender()), Record: n.now},
		amount.Sign() > 0 && amount.Cmp(big.NewInt(1e18)) < 0
}

// closeInCash follows the ending of a closing leg whose bond has been repaid.
func (n *Ledger) closeInCash(of *trade, repayment *payout) {
	principal, isOwed := n.claimFor(of, repayment)
	price := principal
	price.Ref, price.From, price.To, price.Currency, price.Amount = claimRef(of.terms(), of.terms()), price.To, price.From, of.terms().Currency, of.transfer().Amount
	if !isOwed {
		n.enterClaim(price, of, links{})
		return
	}
	n.enterClaim(principal, of, links{with: []tie{{name: nameOf(price)}}})
	n.enterClaim(price, of, links{with: []tie{{name: nameOf(principal)}}})
}

func (n *Ledger) enterClaim(claim instruction.Instruction, of *trade, own links) {
	t, _ := n.tradeOf(claim, own)
	t.day, t.inSpareRoom, t.progress.Held = n.file.Calendar().DateAt(n.now)-1, of.inSpareRoom && n.protocol < 3, of.progress.Held|of.revoked
	if held := t.progress.Held; claim.From != of.terms().From && held != 0 && held != instruction.BothSides {
		t.progress.Held = instruction.BothSides &^ held
	}
	if n.protocol >= 3 {
		t.inherited, t.raisedBy = t.progress.Held, of.sides
	}
	if len(own.after) > 0 && (of.claimedAtPar > of.terms().Quantity || of.releasedWithinLimits&of.sidesOf(claim.From.Member) != 0) {
		t.progress.Held |= instruction.FromSide
		t.inherited &^= instruction.FromSide
	}
	for _, side := range of.sides {
		for _, k := range signersOf(side) {
			if len(own.after) > 0 && k.member == claim.From.Member && n.hasLimits(k) && n.protocol >= 3 {
				t.progress.Held |= instruction.FromSide
				t.inherited &^= instruction.FromSide
			}
		}
	}
	n.trades = append(n.trades, t)
	outcome, moved := n.advance(t, false)
	n.report(t, outcome, moved)
}

// releaseClaimsOf lifts the holds that a trade's claims have from the sides that have released it.
func (n *Ledger) releaseClaimsOf(of *trade, released instruction.Sides) {
	for _, t := range n.claimsOf(of) {
		lifted := released
		if t.terms().From != of.terms().From && released != instruction.BothSides {
			lifted = instruction.BothSides &^ released
		}
		if t.inherited&lifted != 0 {
			n.catchUp(t)
		}
		if lifted &= t.inherited; lifted != 0 {
			t.progress.Held, t.inherited = t.progress.Held&^lifted, t.inherited&^lifted
			outcome, moved := n.advance(t, false)
			n.report(t, outcome, moved)
		}
	}
}
