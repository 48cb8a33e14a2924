package ledger

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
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
	openInstruction
	terms  instruction.Instruction
	number uint64
	height uint64 // of the block that it belongs to
	payer  party
	bond   uint32

	// step is AwaitingDate, AwaitingCash or Paying.
	step       instruction.Outcome
	due, lapse int64
	// supply is the bond's total supply at the record time. Until that time it follows every change to the supply.
	supply supply
	// saved has the quantity at the record time of each account whose position has changed since. Its keys are made by
	// party.word.
	saved tree[[1]uint64, uint64]
	// reserved is the cash that has been taken from the payer. paid is the cash that has gone to holders so far, and
	// the quantity of the bond that they were paid for.
	reserved uint64
	paid     instruction.Movement
	// deferred says that the clock has yet to reach the payout's instruction.
	deferred bool
	// swept says that the payout has joined its issuer's sweep. cursor is the first account that the sweep has not
	// passed.
	swept  bool
	cursor party
}

// payouts is the set of payouts that have not ended.
type payouts struct {
	byKey  map[RefKey]*payout
	byBond map[uint32][]RefKey
	counts map[uint32]int // by the payer's member
	// numbered is how many payouts there have ever been.
	numbered uint64
}

func newPayouts() *payouts {
	return &payouts{byKey: map[RefKey]*payout{}, byBond: map[uint32][]RefKey{}, counts: map[uint32]int{}}
}

func (all *payouts) add(p *payout) {
	all.byKey[p.newest.Key], all.byBond[p.bond] = p, append(slices.Clip(all.byBond[p.bond]), p.newest.Key)
	all.counts[p.payer.member]++
}

func (all *payouts) remove(p *payout) {
	delete(all.byKey, p.newest.Key)
	all.byBond[p.bond] = slices.DeleteFunc(slices.Clone(all.byBond[p.bond]), func(key RefKey) bool { return key == p.newest.Key })
	if len(all.byBond[p.bond]) == 0 {
		delete(all.byBond, p.bond)
	}
	all.counts[p.payer.member]--
}

// where returns the wanted payouts, oldest first.
func (all *payouts) where(wanted func(*payout) bool) (found []*payout) {
	for _, p := range all.byKey {
		if wanted(p) {
			found = append(found, p)
		}
	}
	slices.SortFunc(found, byAge)
	return found
}

func byAge(a, b *payout) int { return cmp.Compare(a.number, b.number) }

// ownPayouts returns this block's own copy of the payouts, to be changed.
func (x *execution) ownPayouts() *payouts {
	if all := x.payouts; all == x.parent.payouts {
		x.payouts = &payouts{maps.Clone(all.byKey), maps.Clone(all.byBond), maps.Clone(all.counts), all.numbered}
	}
	return x.payouts
}

// ownPayout returns this block's own copy of one payout, to be changed.
func (x *execution) ownPayout(key RefKey) *payout {
	p := x.payouts.byKey[key]
	if p.height != x.height {
		p = new(*p)
		p.height, p.saved = x.height, p.saved.fork()
		x.ownPayouts().byKey[key] = p
	}
	return p
}

// announce takes in a Coupon or a Repay. Unless it refuses the instruction outright, it writes the leaf itself and
// returns reported.
func (x *execution) announce(in *prepared, body []byte) instruction.Outcome {
	from, refusal := x.permitPayout(&in.Instruction)
	if refusal != unrefused {
		return refusal
	}
	bond := x.assets.index(in.bond)
	others := x.payouts.byBond[bond]
	isRepayment := func(key RefKey) bool { return x.payouts.byKey[key].terms.Kind == instruction.Repay }
	switch {
	case in.Record != 0 && in.Record <= x.block.Time:
		return instruction.RecordPassed
	// A record time must be the end of a day: only across that moment do validators refuse a backdated block.
	case in.Record != 0 && !x.ledger.calendar.IsEndOfDay(in.Record):
		return instruction.RecordWithinDay
	case in.Schedule.GiveUp != 0 && max(x.dueTimeOf(&in.Instruction), x.now) > in.Schedule.GiveUp:
		return instruction.Lapsed
	case in.Kind == instruction.Repay && slices.ContainsFunc(others, isRepayment):
		return instruction.BeingRepaid
	case len(others) >= maxPayoutsOfBond || x.payouts.counts[from.member] >= x.ledger.Limits.Payouts:
		return instruction.TooManyOpen
	}
	all := x.ownPayouts()
	all.numbered++
	p := &payout{openInstruction: newOpenInstruction(&in.Instruction, body, from.member), number: all.numbered, height: x.height,
		payer: party{from.member, from.account}, bond: bond, supply: x.supplies[bond], deferred: x.overtaking}
	_ = p.terms.ParseBody(p.body) // The body has parsed before. Parsing the copy makes the terms' strings point into it.
	x.setTimes(p)
	all.add(p)
	if p.deferred {
		x.note(event{payoutDeferred, p.number<<assetBits | uint64(bond), x.now})
	}
	x.advancePayout(p)
	return reported
}

// permitPayout returns the paying account, if all who signed still have their roles and none is suspended.
func (x *execution) permitPayout(in *instruction.Instruction) (place, instruction.Outcome) {
	if !x.signersHoldOffice(in) || in.Kind == instruction.Repay && x.members.checkOperators(in.Signatures[1:]) != nil {
		return place{}, instruction.NotPermitted
	}
	return x.locate(in.From)
}

// signersHoldOffice reports whether a payout is from its bond's issuer and, if it is a repayment, approved by enough operators.
func (x *execution) signersHoldOffice(in *instruction.Instruction) bool {
	issuer, bond := in.From.Member, x.assets.index(assetCode(in.ISIN))
	return slices.Contains(x.members.roles.Issuers, issuer) && bond != unknownAsset && x.assets.owners[bond] == issuer &&
		(in.Kind != instruction.Repay || x.members.isApproved(in))
}

// isApproved reports whether a repayment's approvers are all operators, and are enough.
func (m *members) isApproved(repayment *instruction.Instruction) bool {
	isStranger := func(approver uint64) bool { return !slices.Contains(m.roles.Operators, approver) }
	return !slices.ContainsFunc(repayment.Cosigners(), isStranger) && repayment.ApproversLacking(m.roles.Operators, m.roles.OperatorThreshold) == 0
}

func (x *execution) dueTimeOf(payout *instruction.Instruction) int64 {
	return onBusinessDay(max(payout.Schedule.Due, payout.Record), x.ledger.calendar)
}

// setTimes sets when a payout falls due and when it lapses, by the same rules as for a matched trade.
func (x *execution) setTimes(p *payout) {
	calendar := x.ledger.calendar
	p.due = x.dueTimeOf(&p.terms)
	lastDay := calendar.AddBusinessDays(calendar.DateAt(max(p.due, x.block.Time)), matchedDays)
	p.lapse = min(cmp.Or(p.terms.Schedule.GiveUp, math.MaxInt64), calendar.Start(lastDay+1)-1)
}

// advancePayout takes a payout that is not paying yet as far as it can go now. If the payout begins to pay, the whole
// sum is taken from the payer's account.
func (x *execution) advancePayout(p *payout) {
	x.charge(tryWork)
	outcome := x.judgePayout(p)
	if outcome == p.step {
		return
	}
	p = x.ownPayout(p.newest.Key)
	var progress instruction.Progress
	if outcome == instruction.Paying {
		p.reserved, _ = p.terms.Entitlement(p.supply.low)
		progress.Moved.Amount = p.reserved
		if from := x.cashOf(p, p.payer); p.reserved > 0 {
			x.write(from, x.read(&from)-p.reserved)
		}
	}
	x.reportPayout(p, outcome, progress)
}

// judgePayout decides whether a payout waits, fails or begins to pay. It looks at no holder, so that no holder can keep
// the others from being paid.
func (x *execution) judgePayout(p *payout) instruction.Outcome {
	switch {
	case x.now < p.due || p.deferred:
		return instruction.AwaitingDate
	case x.now > p.lapse:
		return instruction.Lapsed
	}
	if _, refusal := x.permitPayout(&p.terms); refusal != unrefused {
		return refusal
	}
	from := x.cashOf(p, p.payer)
	total, fits := p.terms.Entitlement(p.supply.low)
	switch {
	case !fits || p.supply.exceeds(instruction.MaxQuantity) || x.supplyOf(from.asset).exceeds(MaxPosition):
		return instruction.Overflow
	case x.usable(from, x.read(&from)) >= total:
		return instruction.Paying
	case p.terms.Schedule.Wait:
		return instruction.AwaitingCash
	}
	return instruction.ShortOfCash
}

func (x *execution) cashOf(p *payout, account party) place {
	return x.placeOf(positionKey{account, assetCode(p.terms.Currency)})
}

// reportPayout writes a payout's next leaf, and removes the payout if it has ended. p must be this block's own copy.
func (x *execution) reportPayout(p *payout, outcome instruction.Outcome, progress instruction.Progress) {
	p.step = outcome
	x.emitFor(&p.openInstruction, outcome, x.said(progress))
	if outcome.Ended() {
		x.ownPayouts().remove(p)
	}
}

// tryDuePayouts is the first work of each of the clock's moments.
func (x *execution) tryDuePayouts() {
	x.charge(len(x.payouts.byKey) * eventWork)
	for _, p := range x.payouts.where(func(p *payout) bool { return p.step != instruction.Paying && p.due <= x.now }) {
		x.advancePayout(p)
	}
}

// tryDeferredPayout tries the payout that an event names by its number and its bond, unless it has ended.
func (x *execution) tryDeferredPayout(subject uint64) {
	for _, key := range x.payouts.byBond[uint32(subject&unknownAsset)] {
		if x.payouts.byKey[key].number == subject>>assetBits {
			p := x.ownPayout(key)
			p.deferred = false
			x.advancePayout(p)
			return
		}
	}
}

// cancelPayout cancels the payout that has a ref, unless it has begun to pay, and reports whether it did.
func (x *execution) cancelPayout(key RefKey) bool {
	p := x.payouts.byKey[key]
	if p == nil || p.step == instruction.Paying {
		return false
	}
	x.reportPayout(x.ownPayout(key), instruction.Cancelled, instruction.Progress{})
	return true
}

// cancelPayoutsSignedBy cancels the payouts that a member has sent, or has approved as an operator.
func (x *execution) cancelPayoutsSignedBy(id uint64) {
	if member, _ := x.members.index(id); x.payouts.counts[member] == 0 && !slices.Contains(x.members.roles.Operators, id) {
		return
	}
	x.endPayouts(instruction.Cancelled, func(in *instruction.Instruction) bool { return in.IsSignedBy(id) })
}

// endPayoutsOutOfOffice ends the payouts whose issuer or approvers have just lost their say. This can't wait
// until they are due, which may be centuries away. Till then they would count towards their bond's maxPayoutsOfBond,
// and a repayment would freeze the bond from its record time.
func (x *execution) endPayoutsOutOfOffice() {
	x.endPayouts(instruction.NotPermitted, func(in *instruction.Instruction) bool { return !x.signersHoldOffice(in) })
}

// endPayouts ends the payouts with the wanted terms, oldest first. It spares any that is paying, since a payout that
// has begun must pay all holders.
func (x *execution) endPayouts(ending instruction.Outcome, wanted func(terms *instruction.Instruction) bool) {
	for _, p := range x.payouts.where(func(p *payout) bool { return p.step != instruction.Paying && wanted(&p.terms) }) {
		x.reportPayout(x.ownPayout(p.newest.Key), ending, instruction.Progress{})
	}
}

// isRecorded reports whether what moves now comes too late to count for a payout.
func (x *execution) isRecorded(p *payout) bool {
	return p.terms.Record <= x.now && !(p.deferred && x.onClock)
}

// isFrozen reports whether a bond is past the record time of its repayment, and so may not move. Whoever bought the
// bond after that time would lose it in the repayment, and be paid nothing.
func (x *execution) isFrozen(bond uint32) bool {
	for _, key := range x.payouts.byBond[bond] {
		if p := x.payouts.byKey[key]; p.terms.Kind == instruction.Repay && x.isRecorded(p) {
			return true
		}
	}
	return false
}

// saveForPayouts is called for each change to a position. For each payout whose record time has passed and whose sweep
// has yet to reach the position, it saves the quantity that the position held at the record time. It drops the saved
// quantity if the position returns to that quantity. So every saved quantity is for a position that existed then or
// exists now, and the members' quotas bound them. A unit that passes through a million empty accounts leaves two saved
// quantities, and not a million.
func (x *execution) saveForPayouts(at place, before, after uint64) {
	for _, key := range x.payouts.byBond[at.asset] {
		p, holder := x.payouts.byKey[key], [1]uint64{party{at.member, at.account}.word()}
		if before == after || holder[0] < p.cursor.word() {
			continue
		}
		switch recorded, saved := p.saved.find(holder); {
		case !x.isRecorded(p):
			if saved {
				x.ownPayout(key).saved.put(holder, recorded+after-before)
			}
		case !saved:
			x.ownPayout(key).saved.put(holder, before)
		case recorded == after:
			x.ownPayout(key).saved.remove(holder)
		}
	}
}
