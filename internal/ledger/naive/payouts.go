package naive

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// This file is docs/specification/payouts.md, for ledgers so small that one block pays every holder.

type payout struct {
	instruction.Instruction
	step       instruction.Outcome
	due, lapse int64
	// holders is a copy of the bond's positions at the record time, or nil until then.
	holders  map[instruction.Account]uint64
	reserved uint64
}

func (n *Ledger) copyPayouts() {
	n.payouts = slices.Clone(n.payouts)
	for i, old := range n.payouts {
		n.payouts[i] = new(*old)
	}
}

// recordUntil goes to the first record time that has yet to come, if that is no later than an end, and returns its payouts.
func (n *Ledger) recordUntil(end int64) []*payout {
	due := slices.DeleteFunc(slices.Clone(n.payouts), func(p *payout) bool { return p.holders != nil || p.Record > end })
	for _, p := range due {
		n.now = min(n.now, p.Record)
	}
	due = slices.DeleteFunc(due, func(p *payout) bool { return p.Record > n.now })
	for _, p := range due {
		n.recordIfTime(p)
	}
	n.raiseClaims(due)
	return due
}

func (n *Ledger) recordIfTime(p *payout) {
	if p.holders != nil || p.Record > n.now {
		return
	}
	p.holders = map[instruction.Account]uint64{}
	for at, quantity := range n.positions {
		if at.asset == p.ISIN && quantity > 0 {
			p.holders[at.account] = quantity
		}
	}
}

func (n *Ledger) isFrozen(isin string) bool {
	return slices.ContainsFunc(n.payouts, func(p *payout) bool { return p.Kind == instruction.Repay && p.ISIN == isin && p.holders != nil })
}

// supplyOver reports whether all that exists of an asset, with some more, is over what a position can hold.
func (n *Ledger) supplyOver(asset string, more uint64) bool {
	sum := n.supplyOf(asset)
	return !sum.Add(sum, new(big.Int).SetUint64(more)).IsInt64()
}

func (n *Ledger) supplyOf(asset string) *big.Int {
	sum := new(big.Int)
	for at, quantity := range n.positions {
		if at.asset == asset {
			sum.Add(sum, new(big.Int).SetUint64(quantity))
		}
	}
	for _, p := range n.payouts {
		if p.Currency == asset {
			sum.Add(sum, new(big.Int).SetUint64(p.reserved))
		}
	}
	return sum
}

func approvers(in instruction.Instruction) (members []uint64) {
	for _, signature := range in.Signatures {
		if signature.Member != in.Sender() {
			members = append(members, signature.Member)
		}
	}
	return members
}

func (n *Ledger) isApproved(repayment instruction.Instruction) bool {
	operators, approvers := n.roles.Operators, approvers(repayment)
	if slices.ContainsFunc(approvers, func(member uint64) bool { return !slices.Contains(operators, member) }) {
		return false
	}
	return len(approvers) >= max(1, int(n.roles.OperatorThreshold)) || slices.Contains(operators, repayment.Sender()) && len(approvers) == len(operators)-1
}

func (n *Ledger) hasSuspendedApprover(in instruction.Instruction) bool {
	return slices.ContainsFunc(approvers(in), func(member uint64) bool { return n.Members[member].Suspended })
}

func (n *Ledger) outOfOffice(in instruction.Instruction) bool {
	owner, exists := n.owners[in.ISIN]
	return !exists || owner != in.Sender() || !slices.Contains(n.roles.Issuers, owner) || in.Kind == instruction.Repay && !n.isApproved(in)
}

// checkOffices follows everything that could have changed one.
func (n *Ledger) checkOffices() {
	n.endPayouts(instruction.NotPermitted, func(p *payout) bool { return n.outOfOffice(p.Instruction) })
}

func (n *Ledger) refusePayout(in instruction.Instruction) instruction.Outcome {
	switch {
	case n.outOfOffice(in) || n.hasSuspendedApprover(in):
		return instruction.NotPermitted
	case n.Members[in.Sender()].Suspended:
		return instruction.MemberSuspended
	case !n.isOpen(in.From):
		return instruction.UnknownAccount
	case n.frozen[position{account: in.From}]:
		return instruction.AccountFrozen
	}
	return 0
}

func (n *Ledger) announce(in instruction.Instruction) instruction.Outcome {
	count := func(is func(*payout) bool) int {
		return len(n.payouts) - len(slices.DeleteFunc(slices.Clone(n.payouts), is))
	}
	calendar, p := n.file.Calendar(), &payout{Instruction: in, due: n.onBusinessDay(max(in.Record, in.Schedule.Due))}
	switch refusal := cmp.Or(n.refusePayout(in), n.checkAssets(in)); {
	case refusal != 0 && (refusal != instruction.Repaid || n.protocol < 3):
		return refusal
	case in.Record != 0 && in.Record <= n.now:
		return instruction.RecordPassed
	case in.Record != 0 && n.file.Calendar().DateAt(in.Record-1) == n.file.Calendar().DateAt(in.Record):
		return instruction.RecordWithinDay
	case in.Schedule.GiveUp != 0 && max(n.now, p.due) > in.Schedule.GiveUp:
		return instruction.Lapsed
	case refusal != 0:
		return refusal
	case in.Kind == instruction.Repay && count(func(p *payout) bool { return p.ISIN == in.ISIN && p.Kind == instruction.Repay }) > 0:
		return instruction.BeingRepaid
	case count(func(p *payout) bool { return p.ISIN == in.ISIN }) >= 4, count(func(p *payout) bool { return p.Sender() == in.Sender() }) >= n.limits.Payouts,
		in.Kind == instruction.Coupon && n.comesTooSoon(in):
		return instruction.TooManyOpen
	}
	p.lapse = min(cmp.Or(in.Schedule.GiveUp, math.MaxInt64), calendar.Start(calendar.AddBusinessDays(calendar.DateAt(max(p.due, n.now)), 60)+1)-1)
	owing, areTooMany := n.owingAtOnce(p)
	if areTooMany {
		return instruction.RecordWithinDay
	}
	n.payouts = append(n.payouts, p)
	n.recordIfTime(p)
	n.fund(p)
	if len(owing) > 0 && !p.step.Ended() {
		n.claimedOn[p.ISIN] = calendar.DateAt(n.now)
	}
	for _, t := range owing {
		if !p.step.Ended() && !n.overdue(t) {
			t.remembered = n.stillOpen(t.remembered)
			n.raiseClaim(t, p)
		}
	}
	return reported
}

// priceOf rounds down.
func (p *payout) priceOf(held *big.Int) *big.Int {
	price := new(big.Int).Mul(held, new(big.Int).SetUint64(p.Amount))
	return price.Div(price, new(big.Int).SetUint64(p.Quantity))
}

func (p *payout) supply() *big.Int {
	supply := new(big.Int)
	for _, held := range p.holders {
		supply.Add(supply, new(big.Int).SetUint64(held))
	}
	return supply
}

func (n *Ledger) fund(p *payout) {
	supply, cash := p.supply(), position{p.From, p.Currency}
	total, most := p.priceOf(supply), big.NewInt(1e18-1)
	outcome := n.refusePayout(p.Instruction)
	switch p.due = n.pastHolidays(p.due); {
	case p.due > p.lapse:
		outcome = instruction.Lapsed
	case n.now < p.due:
		outcome = instruction.AwaitingDate
	case n.now > p.lapse && p.step == instruction.AwaitingCash:
		outcome = instruction.Lapsed
	case outcome != 0:
	case supply.Cmp(most) > 0 || total.Cmp(most) > 0 || n.supplyOver(p.Currency, 0):
		outcome = instruction.Overflow
	case n.positions[cash] >= total.Uint64():
		outcome, p.reserved = instruction.Paying, total.Uint64()
		n.setPosition(cash, n.positions[cash]-p.reserved)
	case p.Schedule.Wait:
		outcome = instruction.AwaitingCash
	default:
		outcome = instruction.ShortOfCash
	}
	if outcome != p.step {
		n.reportPayout(p, outcome, instruction.Progress{Moved: instruction.Movement{Amount: p.reserved}})
	}
}

func (n *Ledger) reportPayout(p *payout, outcome instruction.Outcome, progress instruction.Progress) {
	p.step, n.Leaves = outcome, append(n.Leaves, Leaf{string(p.AppendBody(nil)), outcome, progress})
	if !outcome.Ended() {
		return
	}
	n.payouts = slices.DeleteFunc(slices.Clone(n.payouts), func(other *payout) bool { return other == p })
	if n.giveNotice(p.Instruction, outcome == instruction.Settled); !n.isFrozen(p.ISIN) && (p.Kind == instruction.Repay || !rule.OnlyARepaymentThaws.HoldsIn(n.protocol)) {
		n.lift(obstacle{refusal: instruction.BeingRepaid, bond: p.ISIN})
	}
}

// endPayouts ends some of those that are not paying yet, and reports whether there were any.
func (n *Ledger) endPayouts(ending instruction.Outcome, wanted func(*payout) bool) (found bool) {
	for _, p := range n.payouts {
		if wanted(p) && p.step != instruction.Paying {
			n.reportPayout(p, ending, instruction.Progress{})
			found = true
		}
	}
	return found
}

func (n *Ledger) attendToPayouts(idle, isLastCall bool) {
	for _, p := range n.payouts {
		if p.step == instruction.AwaitingDate || p.step == instruction.AwaitingCash && (!isLastCall || n.protocol < 3) {
			n.fund(p)
		}
	}
	paying := slices.DeleteFunc(slices.Clone(n.payouts), func(p *payout) bool { return p.step != instruction.Paying || !idle })
	paid := make([]instruction.Movement, len(paying))
	for i, p := range paying {
		paid[i] = n.payHolders(p)
	}
	for i, p := range paying {
		left := p.reserved - paid[i].Amount
		n.payOut(position{p.From, p.Currency}, left)
		n.reportPayout(p, instruction.Settled, instruction.Progress{Moved: instruction.Movement{Amount: left}, Total: paid[i]})
		if p.Kind == instruction.Repay {
			n.changeBond(p.ISIN, func(b *bond) { b.isRepaid, b.repayment = true, p })
		}
	}
}

func (n *Ledger) payHolders(p *payout) (paid instruction.Movement) {
	for _, holder := range slices.SortedFunc(maps.Keys(p.holders), n.byAccount) {
		part := instruction.Instruction{Kind: instruction.Interest, Ref: p.Ref, Expiry: p.Expiry, By: p.Sender(), To: holder,
			ISIN: p.ISIN, Quantity: p.holders[holder], Currency: p.Currency, Amount: p.priceOf(new(big.Int).SetUint64(p.holders[holder])).Uint64()}
		if p.Kind == instruction.Repay {
			part.Kind = instruction.Principal
			n.setPosition(position{holder, p.ISIN}, n.positions[position{holder, p.ISIN}]-part.Quantity)
		}
		payee, progress := n.cashAccountOf(holder), instruction.Progress{}
		if source, isSetAside := holder.Source(); isSetAside && p.Kind == instruction.Coupon {
			payee = n.cashAccountOf(source)
		}
		if payee != holder && part.Amount > 0 {
			progress.Moved = instruction.Movement{Quantity: part.Quantity, Amount: part.Amount}
			if p.Kind == instruction.Coupon && rule.InterestMovesNoBonds.HoldsIn(n.Amendments.Epoch.Version) {
				progress.Moved.Quantity = 0
			}
			progress.Total, progress.ToCash = progress.Moved, payee.ID
		}
		n.payOut(position{payee, p.Currency}, part.Amount)
		paid.Quantity, paid.Amount = paid.Quantity+part.Quantity, paid.Amount+part.Amount
		n.Leaves = append(n.Leaves, Leaf{string(part.AppendBody(nil)), instruction.Settled, progress})
	}
	return paid
}

func (n *Ledger) payOut(to position, amount uint64) {
	if member := to.account.Member; amount > 0 && n.positions[to] == 0 && len(n.Holdings(member)) >= n.limits.Unsolicited {
		n.extraRoom[member]++
	}
	n.setPosition(to, n.positions[to]+amount)
}
