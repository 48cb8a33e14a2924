package trades

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A market claim passes a coupon on from a seller that has failed over the record date to its buyer. It is an ordinary
// payment that both sides have agreed to, linked to come after the coupon. The review at the record time raises it.

// maxClaims is how many open claims a trade remembers.
const maxClaims = 4

// atPar returns the quantity whose face amount a claim comes to, rounded up to a whole unit of its currency.
//
// An issuer declares coupons alone, and could take all the cash of anyone who fails to deliver to it. So once a trade's
// claims add up to more than its quantity at par, each waits for its payer's release. The trade's amount would be no
// bound: it counts against no limit of the seller's, and need never be paid.
func atPar(claim *instruction.Instruction, faceDecimals uint8) uint64 {
	face, units := (claim.Amount-1)/uint64(math.Pow10(instruction.Decimals(claim.Currency)))+1, uint64(math.Pow10(int(faceDecimals)))
	return min(face, instruction.MaxQuantity/units+1) * units
}

// becomeClaim gives a trade that tradeOf has made of a Claim what its terms imply. It is a debt, and never lapses.
// Otherwise whoever could hold its trade could give the coupon away.
func (t *trade) becomeClaim() {
	t.seller, t.buyer, t.bond, t.whole.Quantity = t.buyer, t.seller, 0, 0
	t.agreed, t.wait, t.immediate, t.giveUp = instruction.BothSides, true, false, instruction.MaxTime
}

// failsOver reports whether a trade owes its buyer a coupon with some record time.
func (x *Run) failsOver(t *trade, record int64) bool {
	wasDue := t.closing || !t.isRepo() && instruction.Date(t.day) < x.Calendar.DateAt(record)
	return wasDue && t.agreed == instruction.BothSides && t.since < record && record <= x.lastMoment(t) && t.seller != t.buyer && !t.extra().noClaims
}

// couponsOwed returns those of a trade's bond that it fails over, and whose record times are from the first up to now.
func (x *Run) couponsOwed(t *trade, first int64) []*instruction.Instruction {
	return slices.DeleteFunc(slices.Collect(x.rest.CouponsOf(x.Assets.Index(t.bond))), func(coupon *instruction.Instruction) bool {
		return coupon.Record == 0 || coupon.Record < first || coupon.Record > x.Now || !x.failsOver(t, coupon.Record)
	})
}

// raiseClaims notes the claims in the trade, which must be a copy that is not in the register.
func (x *Run) raiseClaims(t *trade, coupons []*instruction.Instruction) {
	own := t.ownExtras()
	own.claims = x.openClaimsOf(t)
	var terms instruction.Instruction
	_ = terms.ParseBody(t.sides[0].Body) // It has parsed before.
	slices.SortStableFunc(coupons, func(a, b *instruction.Instruction) int { return cmp.Compare(a.Record, b.Record) })
	for _, coupon := range coupons {
		claim, isOwed := coupon.ClaimOn(&terms, t.remaining().Quantity, t.closing)
		if key := claim.RefKey(); isOwed && (len(own.claims) < maxClaims || x.Protocol >= 3) && !x.hasRaised(t, key) {
			own.claims = own.claims[max(len(own.claims)+1-maxClaims, 0):]
			own.claims, own.claimed = append(own.claims, key), min(own.claimed+atPar(&claim, x.FaceDecimalsOf(x.Assets.Index(t.bond))), t.whole.Quantity+1)
			x.raise(&claim, t, t.closing, link{key: coupon.RefKey(), after: true})
		}
	}
}

func (x *Run) hasRaised(t *trade, claim instruction.RefKey) bool {
	return slices.Contains(t.extra().claims, claim) || x.Protocol >= 3 && x.register.OpenUnder(claim) != nil
}

// openClaimsOf returns those that a trade remembers.
func (x *Run) openClaimsOf(t *trade) []instruction.RefKey {
	return slices.DeleteFunc(slices.Clone(t.extra().claims), func(key instruction.RefKey) bool {
		claim, _ := x.register.find(key)
		return claim == nil || claim.kind != instruction.Claim
	})
}

// raise enters a claim. It goes from the trade's seller to its buyer, unless it is a repo's closing amount. isReversed says
// that its From is the To of the trade's instruction.
func (x *Run) raise(claim *instruction.Instruction, of *trade, isReversed bool, links ...link) {
	from, to := of.ends()
	if isReversed != of.closing {
		from, to = to, from
	}
	// Its place has a height already, so that its first leaf doesn't count as the use of a ref.
	t := tradeOf(claim, claim.AppendBody(nil), state.Ref{Key: claim.RefKey(), Height: x.Height}, from, to, x.Calendar)
	t.sellersCash, t.buyersCash = x.CashAccountOf(t.seller), x.CashAccountOf(t.buyer)
	t.borrowed, t.held = of.borrowed && x.Protocol < 3, reversedIf(isReversed, of.held|x.revokedSides(of))
	if x.Protocol >= 3 {
		t.ownExtras().signers = x.signersOf(of)
	}
	if t.held != 0 && x.Protocol >= 3 {
		t.ownExtras().inherited = inheritance{of.sides[0].Newest.Key, t.held, isReversed}
	}
	for _, l := range links {
		if t.addLink(l); l.after && (of.extra().claimed > of.whole.Quantity || of.extra().releasedWithinLimits&of.sidesOf(from.Member) != 0 || x.isSignedWithinLimits(&t, claim.From.Member)) {
			t.held |= instruction.FromSide
			t.disinherit(instruction.FromSide)
		}
	}
	t.followed = t.isGrouped()
	// Its day is before that of any trade which enters later, so it doesn't matter which of them has the lower number.
	x.admit(&t, x.Calendar.DateAt(claim.Record)-1)
}

// isSignedWithinLimits reports whether a user with limits has signed a claim's trade for a member. No limit has counted that
// trade's claims, whose sums and currency the issuer chooses later, so each waits for a release.
func (x *Run) isSignedWithinLimits(claim *trade, member uint64) bool {
	return slices.ContainsFunc(claim.extra().signers, func(s signer) bool { return s.member == member && x.rest.HasLimits(member, s.version) })
}

// noteRelease remembers whether a user with limits has lifted some sides' holds. That counts as if it had signed the trade.
func (t *trade) noteRelease(released instruction.Sides, hasLimits bool) {
	sides := t.extra().releasedWithinLimits &^ released
	if hasLimits && t.bond != 0 {
		sides |= released
	}
	if sides != t.extra().releasedWithinLimits {
		t.ownExtras().releasedWithinLimits = sides
	}
}

// couponsUnreviewed returns those that a trade owes claims for, and whose record times the clock has yet to review.
func (x *Run) couponsUnreviewed(t *trade) []*instruction.Instruction {
	first := x.Clock + 1
	if x.register.recording {
		first = x.Clock
	}
	return append(x.couponsOwed(t, first), x.couponsUnreached(t)...)
}

// claimAhead raises the claims of a trade that a request has just ended, since it had no room to await its turn.
func (x *Run) claimAhead(ended *trade) {
	if coupons := x.couponsUnreviewed(ended); len(coupons) > 0 {
		x.raiseClaims(new(*ended), coupons)
	}
}
