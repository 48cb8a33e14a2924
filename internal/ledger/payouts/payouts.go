// Package payouts keeps the open coupons and repayments, and pays their holders. docs/specification/payouts.md states its rules.
package payouts

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A payout is a coupon or a repayment. It must pay every holder or none, and a bond may have more holders than one
// block has time for. So the decision and the work are kept apart.
//
// The decision takes one step. The ledger knows each bond's supply, so it can take the whole sum out of the issuer's
// account without looking at any holder. After that nothing can fail: a holder's credit ignores its quota and its
// suspension, and can't overflow while the currency's supply fits in a position.
//
// The work is spread over blocks, while the bond goes on trading: see payout_sweep.go. Nothing is copied at the record
// time. Instead, the first change to a position after that time saves the quantity that the position held. The saved
// quantity is dropped if the position returns to it. So a holder's entitlement follows from its saved quantity if it
// has one, and otherwise from its position. If A holds 100 at the record time and then sells 30 to B, who held none,
// the ledger saves 100 for A and 0 for B.
//
// While the clock is behind, instructions may be past a record time that the clock is not. What the clock then moves
// counts as before the record time, and so changes the saved quantities too.

// maxPayoutsOfBond is how many payouts one bond may have open. A transfer may have to save its quantities for each of them.
const maxPayoutsOfBond = 4

// A payout is an open Coupon or Repay. Each copy of a payout belongs to one block, and only that block may change it. A
// later block makes its own copy: see ownPayout.
type payout struct {
	state.OpenInstruction
	terms  instruction.Instruction
	number uint64
	height uint64 // of the block that it belongs to
	payer  state.Party
	bond   uint32

	// step is AwaitingDate, AwaitingCash or Paying.
	step       instruction.Outcome
	due, lapse int64
	// supply is the bond's total supply at the record time. Until that time it follows every change to the supply.
	supply state.Supply
	// saved has the quantity at the record time of each account whose position has changed since. Its keys are made by
	// party.word.
	saved btree.Tree[[1]uint64, uint64]
	// reserved is the cash that has been taken from the payer. paid is the cash that has gone to holders so far, and
	// the quantity of the bond that they were paid for.
	reserved uint64
	paid     instruction.Movement
	// deferred says that the clock has yet to reach the payout's instruction.
	deferred bool
	// claiming says that it has been reached, but has claims to raise from nextClaim on.
	claiming  bool
	nextClaim state.ClaimsCursor
	// swept says that the payout has joined its issuer's sweep. cursor is the first account that the sweep has not
	// passed.
	swept  bool
	cursor state.Party
}

// A Run is one block's work for payouts.
type Run struct {
	*state.Update
	payouts *Register
	// owned says that the register no longer shares its maps with the parent block's.
	owned bool
	// due is nil until Due is called.
	due *state.DuePayouts
}

// Begin starts a block. It also returns the block's own version of the register, which it goes on to change.
func Begin(u *state.Update, parent *Register) (*Run, *Register) {
	own := new(*parent)
	return &Run{Update: u, payouts: own}, own
}

// ownPayouts returns this block's register, ready to be changed.
func (x *Run) ownPayouts() *Register {
	all := x.payouts
	if !x.owned {
		all.byKey, all.byBond, all.counts, x.owned = maps.Clone(all.byKey), maps.Clone(all.byBond), maps.Clone(all.counts), true
		all.byIssuer, all.bySigner = all.byIssuer.Fork(), all.bySigner.Fork()
	}
	return all
}

// ownPayout returns this block's own copy of one payout, to be changed.
func (x *Run) ownPayout(key instruction.RefKey) *payout {
	p := x.payouts.byKey[key]
	if p.height != x.Height {
		p = new(*p)
		p.height, p.saved = x.Height, p.saved.Fork()
		x.ownPayouts().byKey[key] = p
	}
	return p
}

// Announce takes in a Coupon or a Repay. Unless it refuses the instruction outright, it writes the leaf itself and
// returns reported.
func (x *Run) Announce(in *state.Prepared, body []byte) instruction.Outcome {
	from, refusal := x.permitPayout(&in.Instruction)
	if refusal == state.Unrefused {
		_, refusal = x.CheckAssets(in)
	}
	if refusal != state.Unrefused && (refusal != instruction.Repaid || x.Protocol < 3) {
		return refusal
	}
	bond := x.Assets.Index(in.Bond)
	others, count := x.payouts.byBond[bond], x.payouts.counts[from.Member]
	switch {
	case in.Record != 0 && in.Record <= x.Time:
		return instruction.RecordPassed
	// A record time must be the end of a day: only across that moment do validators refuse a backdated block.
	case in.Record != 0 && !x.Calendar.IsEndOfDay(in.Record):
		return instruction.RecordWithinDay
	case in.Schedule.GiveUp != 0 && max(x.dueTimeOf(&in.Instruction), x.Now) > in.Schedule.GiveUp:
		return instruction.Lapsed
	case refusal == instruction.Repaid: // This comes last, since a backlog can hide it.
		return refusal
	}
	// The backlog may end the others, so the clock decides, unless there are twice too many.
	isLeftToClock := x.Overtaking && x.Protocol >= 3 && len(others) < 2*maxPayoutsOfBond && count < 2*x.Limits.Payouts
	if refusal := x.checkRoom(in.Kind, others, count); refusal != state.Unrefused && !isLeftToClock {
		return refusal
	}
	if in.Kind == instruction.Coupon && in.Record == 0 && x.Protocol >= 3 {
		x.CreditWatcher.WeighClaims(&in.Instruction)
	}
	all := x.ownPayouts()
	all.numbered++
	p := &payout{OpenInstruction: state.NewOpenInstruction(&in.Instruction, body, from.Member), number: all.numbered, height: x.Height,
		payer: state.Party{Member: from.Member, Account: from.Account}, bond: bond, supply: x.Supplies[bond], deferred: x.Overtaking}
	_ = p.terms.ParseBody(p.Body) // The body has parsed before. Parsing the copy makes the terms' strings point into it.
	x.setTimes(p)
	if all.add(p); x.due != nil {
		x.noteDue(p)
	}
	if p.deferred {
		x.Note(state.Event{Kind: state.PayoutDeferred, Subject: p.number<<state.AssetBits | uint64(bond), Value: x.Now})
	}
	for x.tryFirst(p); p.claiming; {
		x.raiseNextClaim(p)
	}
	return state.Reported
}

// checkRoom judges a new payout by its bond's others, and the count of its issuer's.
func (x *Run) checkRoom(kind instruction.Kind, others []instruction.RefKey, count int) instruction.Outcome {
	isRepayment := func(key instruction.RefKey) bool { return x.payouts.byKey[key].terms.Kind == instruction.Repay }
	switch {
	case kind == instruction.Repay && slices.ContainsFunc(others, isRepayment):
		return instruction.BeingRepaid
	case len(others) >= maxPayoutsOfBond || count >= x.Limits.Payouts:
		return instruction.TooManyOpen
	}
	return state.Unrefused
}

// countOlder counts the issuer's payouts before one, unless they can't reach its limit.
func (x *Run) countOlder(p *payout) (count int) {
	if x.payouts.counts[p.payer.Member] <= x.Limits.Payouts {
		return 0
	}
	x.Charge(len(x.payouts.byKey) * 4 * state.ScanWork)
	for _, other := range x.payouts.byKey {
		if other.payer.Member == p.payer.Member && other.number < p.number {
			count++
		}
	}
	return count
}

// tryFirst is advancePayout at a payout's own place in the chain, where a coupon without a record time begins its claims.
func (x *Run) tryFirst(p *payout) {
	if !p.deferred && p.terms.Kind == instruction.Coupon && x.Protocol >= 4 && x.CreditWatcher.ComesTooSoon(&p.terms) {
		x.reportPayout(p, instruction.TooManyOpen, instruction.Progress{})
		return
	}
	if p.deferred || !p.isUndatedCoupon() || x.Protocol < 3 {
		x.advancePayout(p)
		return
	}
	if x.CreditWatcher.AdmitsClaims(&p.terms) {
		x.advancePayout(p)
	} else {
		x.reportPayout(p, instruction.RecordWithinDay, instruction.Progress{})
	}
	p.claiming = !p.step.Ended()
}

// raiseNextClaim takes this block's own copy of a payout.
func (x *Run) raiseNextClaim(p *payout) {
	p.claiming, x.payouts.outlook = x.CreditWatcher.RaiseNextClaim(&p.terms, &p.nextClaim), nil
}

// NextClaims returns the first time as of which the clock may raise a coupon's claims, or math.MaxInt64.
func (x *Run) NextClaims() int64 {
	if x.Protocol >= 3 && x.payouts.look().hasUnreachedCoupon {
		return x.Clock
	}
	return x.payouts.NextRecord(x.Clock)
}

// Due returns what the payouts in the backlog may do. It may count one that the block has ended: if it asked the outlook,
// an issuer could have that made afresh for each transfer.
func (x *Run) Due() *state.DuePayouts {
	if x.due == nil {
		x.due = &state.DuePayouts{Debits: map[state.PositionKey]uint64{}, Currencies: map[uint64]bool{}}
		for _, p := range x.payouts.byKey {
			x.noteDue(p)
		}
	}
	return x.due
}

func (x *Run) noteDue(p *payout) {
	if p.due > x.Time {
		return
	}
	from := state.PositionKey{Party: p.payer, Asset: state.AssetCode(p.terms.Currency)}
	x.due.Currencies[from.Asset] = true
	if total, fits := p.terms.Entitlement(p.supply.Low); fits && p.step != instruction.Paying {
		x.due.Debits[from] = min(x.due.Debits[from]+total, state.MaxPosition)
	}
	if p.terms.Kind == instruction.Repay || p.deferred || p.claiming || p.terms.Record >= x.Clock {
		x.due.Claiming = append(x.due.Claiming, &p.terms)
	}
}

// permitPayout returns the paying account, if all who signed still have their roles and none is suspended.
func (x *Run) permitPayout(in *instruction.Instruction) (state.Place, instruction.Outcome) {
	isSuspended := func(s instruction.Signature) bool {
		approver, _ := x.Members.Index(s.Member)
		return x.IsSuspended(approver)
	}
	if !x.signersHoldOffice(in) || in.Kind == instruction.Repay && slices.ContainsFunc(in.Signatures[1:], isSuspended) {
		return state.Place{}, instruction.NotPermitted
	}
	from, refusal := x.Locate(in.From)
	if refusal == state.Unrefused {
		refusal = x.FreezeOn(0, from.Party())
	}
	return from, refusal
}

// signersHoldOffice reports whether a payout is from its bond's issuer and, if it is a repayment, approved by enough operators.
func (x *Run) signersHoldOffice(in *instruction.Instruction) bool {
	issuer, bond := in.From.Member, x.Assets.Index(state.AssetCode(in.ISIN))
	return x.Members.Roles.Has(issuer, instruction.Issuer) && bond != state.UnknownAsset && x.Assets.Owners[bond] == issuer &&
		(in.Kind != instruction.Repay || x.Members.IsApproved(in))
}

func (x *Run) dueTimeOf(payout *instruction.Instruction) int64 {
	return state.OnBusinessDay(max(payout.Schedule.Due, payout.Record), x.Calendar)
}

// setTimes sets when a payout falls due and when it lapses, by the same rules as for a matched trade.
func (x *Run) setTimes(p *payout) {
	calendar := x.Calendar
	p.due = x.dueTimeOf(&p.terms)
	lastDay := calendar.AddBusinessDays(calendar.DateAt(max(p.due, x.Time)), state.MatchedDays)
	p.lapse = min(cmp.Or(p.terms.Schedule.GiveUp, math.MaxInt64), calendar.Start(lastDay+1)-1)
}

// advancePayout takes a payout that is not paying yet as far as it can go now. If the payout begins to pay, the whole
// sum is taken from the payer's account.
func (x *Run) advancePayout(p *payout) {
	x.Charge(state.TryWork)
	if due := x.AfterHolidays(p.due); due != p.due {
		p = x.ownPayout(p.Newest.Key)
		if p.due, x.payouts.outlook = due, nil; due > p.lapse {
			x.reportPayout(p, instruction.Lapsed, instruction.Progress{})
			return
		}
	}
	outcome := x.judgePayout(p)
	if outcome == p.step {
		return
	}
	p = x.ownPayout(p.Newest.Key)
	var progress instruction.Progress
	if outcome == instruction.Paying {
		x.ownPayouts().forgetSigners(p)
		p.reserved, _ = p.terms.Entitlement(p.supply.Low)
		progress.Moved.Amount = p.reserved
		if from := x.cashOf(p, p.payer); p.reserved > 0 {
			x.Write(from, x.Read(&from)-p.reserved)
		}
	}
	x.reportPayout(p, outcome, progress)
}

// judgePayout decides whether a payout waits, fails or begins to pay. It looks at no holder, so that no holder can keep
// the others from being paid.
func (x *Run) judgePayout(p *payout) instruction.Outcome {
	switch {
	case x.Now < p.due || p.deferred:
		return instruction.AwaitingDate
	case x.Now > p.lapse:
		return instruction.Lapsed
	}
	if _, refusal := x.permitPayout(&p.terms); refusal != state.Unrefused {
		return refusal
	}
	from := x.cashOf(p, p.payer)
	total, fits := p.terms.Entitlement(p.supply.Low)
	switch {
	case !fits || p.supply.Exceeds(instruction.MaxQuantity) || x.SupplyOf(from.Asset).Exceeds(state.MaxPosition):
		return instruction.Overflow
	case x.Usable(from, x.Read(&from)) >= total:
		return instruction.Paying
	case p.terms.Schedule.Wait:
		return instruction.AwaitingCash
	}
	return instruction.ShortOfCash
}

func (x *Run) cashOf(p *payout, account state.Party) state.Place {
	return x.PlaceOf(state.PositionKey{Party: account, Asset: state.AssetCode(p.terms.Currency)})
}

// reportPayout writes a payout's next leaf, and removes the payout if it has ended. p must be this block's own copy.
func (x *Run) reportPayout(p *payout, outcome instruction.Outcome, progress instruction.Progress) {
	p.step, x.payouts.outlook = outcome, nil
	x.EmitFor(&p.OpenInstruction, outcome, x.Said(progress))
	if outcome.Ended() {
		x.ownPayouts().remove(p)
		x.CreditWatcher.NoteEnding(p.Newest.Key, outcome == instruction.Settled)
		if mayThaw := p.terms.Kind == instruction.Repay || !rule.OnlyARepaymentThaws.HoldsIn(x.Protocol); mayThaw && !x.IsFrozen(p.bond) {
			x.CreditWatcher.Lift(state.Freeze, x.Assets.Codes[p.bond])
		}
	}
}

// HoldBack has no payout tried before a time, unless it has begun to pay. One that can't wait so long lapses. The clock must be idle.
func (x *Run) HoldBack(until int64) {
	for _, p := range x.payouts.dueBy(x.payouts.look().unpaid, until-1) {
		p = x.ownPayout(p.Newest.Key)
		if p.due, x.payouts.outlook = until, nil; until > p.lapse {
			x.reportPayout(p, instruction.Lapsed, instruction.Progress{})
		} else if p.step != instruction.AwaitingDate {
			x.reportPayout(p, instruction.AwaitingDate, instruction.Progress{})
		}
	}
}

// TryDue is the first work of each of the clock's moments. Any member can cause thousands of last calls in a block, so
// those leave alone the payouts that await cash.
func (x *Run) TryDue(isLastCall bool) {
	before := x.payouts.look()
	waiting := before.unpaid
	if isLastCall && x.Protocol >= 3 {
		waiting = before.untried
	}
	for _, p := range x.payouts.dueBy(waiting, x.Now) {
		x.advancePayout(p)
	}
	if x.payouts.outlook != before {
		x.Charge(len(x.payouts.byKey) * state.EventWork)
	}
}

// AwaitsCycle reports whether a payout has holders to pay, or has got the cash that it awaited.
func (x *Run) AwaitsCycle() bool {
	return x.payouts.IsPaying() || slices.ContainsFunc(x.payouts.look().short, func(p *payout) bool {
		x.Charge(state.TryWork)
		p = x.payouts.byKey[p.Newest.Key]
		from := x.cashOf(p, p.payer)
		total, _ := p.terms.Entitlement(p.supply.Low)
		return x.Usable(from, x.Read(&from)) >= total
	})
}

// TryDeferred tries the payout that an event names by its number and its bond, unless it has ended. It reports false if it
// must be called again.
func (x *Run) TryDeferred(subject uint64) bool {
	for i, key := range x.payouts.byBond[uint32(subject&state.UnknownAsset)] {
		if x.payouts.byKey[key].number == subject>>state.AssetBits {
			p := x.ownPayout(key)
			if p.deferred, x.payouts.outlook = false, nil; p.claiming {
				x.raiseNextClaim(p)
			} else if x.Terms.Of(p.bond).Repaid {
				x.reportPayout(p, instruction.Repaid, instruction.Progress{})
			} else if refusal := x.checkRoom(p.terms.Kind, x.payouts.byBond[p.bond][:i], x.countOlder(p)); refusal != state.Unrefused {
				x.reportPayout(p, refusal, instruction.Progress{})
			} else {
				x.tryFirst(p)
			}
			return !p.claiming
		}
	}
	return true
}

// IsInPlay reports whether a ref is that of a payout which can still be cancelled. The backlog may act on it, or
// refuse another because of it.
func (x *Run) IsInPlay(key instruction.RefKey) bool {
	p := x.payouts.byKey[key]
	return p != nil && p.step != instruction.Paying
}

// Cancel cancels the payout that has a ref, unless it has begun to pay, and reports whether it did.
func (x *Run) Cancel(key instruction.RefKey) bool {
	p := x.payouts.byKey[key]
	if p == nil || p.step == instruction.Paying {
		return false
	}
	x.reportPayout(x.ownPayout(key), instruction.Cancelled, instruction.Progress{})
	return true
}

// CancelSignedBy cancels the payouts that a member has sent, or has approved as an operator.
func (x *Run) CancelSignedBy(id uint64) {
	x.endPayouts(x.payouts.signedWith(id, 0, math.MaxUint64), instruction.Cancelled)
}

// CancelSignedWith cancels the payouts that one key has signed.
func (x *Run) CancelSignedWith(id, version uint64) {
	x.endPayouts(x.payouts.signedWith(id, version, version), instruction.Cancelled)
}

// EndOutOfOffice ends the payouts whose issuer or approvers have just lost their say. This can't wait
// until they are due, which may be centuries away. Till then they would count towards their bond's maxPayoutsOfBond,
// and a repayment would freeze the bond from its record time. It looks at all payouts, so it is not for an instruction.
func (x *Run) EndOutOfOffice() {
	x.endPayouts(x.payouts.where(func(p *payout) bool { return !x.signersHoldOffice(&p.terms) }), instruction.NotPermitted)
}

// EndFormerIssuers is EndOutOfOffice for a bond that has just been assigned.
func (x *Run) EndFormerIssuers(bond uint32) {
	var former []*payout
	for _, key := range x.payouts.byBond[bond] {
		if p := x.payouts.byKey[key]; !x.signersHoldOffice(&p.terms) {
			former = append(former, p)
		}
	}
	x.endPayouts(former, instruction.NotPermitted)
}

// EndDismissed is EndOutOfOffice for a member that ceases to be an issuer.
func (x *Run) EndDismissed(id uint64) {
	issuer, _ := x.Members.Index(id)
	x.endPayouts(slices.Collect(x.payouts.of(issuer, 0)), instruction.NotPermitted)
}

// endPayouts spares any that is paying, since a payout that has begun must pay all holders.
func (x *Run) endPayouts(oldestFirst []*payout, ending instruction.Outcome) {
	for _, p := range oldestFirst {
		if p.step != instruction.Paying {
			x.reportPayout(x.ownPayout(p.Newest.Key), ending, instruction.Progress{})
		}
	}
}
