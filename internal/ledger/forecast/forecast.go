// Package forecast works out one member's cash on the coming days, if no instruction comes and nothing fails. It only reads:
// no rule of the ledger depends on it.
//
// A node does this, and not the desk, because only a node has the positions, the open trades and the holders of record as
// of one block. Give a Forecast the member's trades, then its holdings, and then ask for its days.
package forecast

import (
	"cmp"
	"math"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A Payout is a coupon or a repayment that has been announced.
type Payout struct {
	Terms *instruction.Instruction
	Step  instruction.Outcome
	// Due is when it is paid, in Unix milliseconds. New puts that off to a business day, and to the present.
	Due int64
	// Supply is the bond's, at the record time or else now.
	Supply uint64

	// Concerns says that the member issues, holds or is due to hold the bond.
	Concerns bool
	// Quantity is what the member has yet to be paid for, and Amount what it will get for that.
	Quantity, Amount Sum
	// bought is by how much each account's holding changes before the record time.
	bought map[string]int64
}

// A Member is the one whose cash is forecast.
type Member struct {
	ID uint64
	// CashAccount returns the account in which one pays and is paid now. Name returns the one that a trade has fixed.
	CashAccount func(account string) string
	Name        func(state.CashAccount) string
	// Supply returns how much there is of a bond that the member would pay for.
	Supply func(isin string) uint64
}

// A Forecast gathers one page of a member's days.
type Forecast struct {
	member   Member
	calendar genesis.Calendar
	now      int64
	byBond   map[string][]*Payout
	// settles remembers when what is due at some time settles, since a book has few such times.
	settles map[moment]int64
	book    book
}

type moment struct {
	due      int64
	withCash bool
}

// New starts a forecast as of the settlement clock's time. The calendar must have the added holidays and cut-offs.
func New(member Member, calendar genesis.Calendar, now int64, payouts []*Payout, scope Scope) *Forecast {
	f := &Forecast{member, calendar, now, map[string][]*Payout{}, map[moment]int64{}, newBook(calendar, now, scope)}
	for _, p := range payouts {
		p.Due, p.bought = max(state.OnBusinessDay(p.Due, calendar), now), map[string]int64{}
		f.byBond[p.Terms.ISIN] = append(f.byBond[p.Terms.ISIN], p)
	}
	for _, p := range payouts {
		if payer := p.Terms.From; payer.Member == member.ID {
			p.Concerns = true
			if total, fits := p.Terms.Entitlement(p.Supply); fits && p.Step != instruction.Paying && !f.followsRepayment(p.Terms) {
				f.book.add(payer.ID, p.Terms.Currency, p.Due, payoutsOut, total)
			}
		}
	}
	return f
}

// settlement returns the first time at which a trade can settle.
func (f *Forecast) settlement(due int64, withCash bool) int64 {
	at, known := f.settles[moment{due, withCash}]
	if known {
		return at
	}
	at = max(state.OnBusinessDay(due, f.calendar), f.now)
	if hours, date := f.calendar.AsOf(at), f.calendar.DateAt(at); hours.HasCutOff(withCash) && (!hours.IsBusinessDay(date) || at >= hours.CutOff(date, withCash)) {
		at = hours.Start(hours.AddBusinessDays(date+1, 0))
	}
	if len(f.settles) < 1<<12 {
		f.settles[moment{due, withCash}] = at
	}
	return at
}

// A trade is the member's part in an open one.
type trade struct {
	instruction.Instruction
	*state.OpenTrade
	// ours says whether the From and the To account count. Each side of a matched trade is listed by itself.
	ours [2]bool
	// isFirm says that both sides have agreed, and neither holds it.
	isFirm bool
}

const from, to = 0, 1

func (t *trade) account(side int) string { return [...]string{t.From.ID, t.To.ID}[side] }

// AddTrade takes an item of the member's list of open trades.
func (f *Forecast) AddTrade(open *state.OpenTrade) {
	t := trade{OpenTrade: open}
	_ = t.ParseValidBody(open.Body) // The ledger has parsed it before.
	if t.Kind == instruction.Sweep && t.From.Member == f.member.ID && open.Step != instruction.AwaitingApproval && open.Progress.Held == 0 {
		f.book.addSweep(t.From.ID, t.Currency, t.Amount)
	}
	if t.ours = [2]bool{t.From.Member == f.member.ID, t.To.Member == f.member.ID}; !t.Kind.IsTrade() && t.Kind != instruction.AskWithdrawal && t.Kind != instruction.TakeOver {
		if open.Step == instruction.AwaitingApproval {
			f.addUnapproved(&t)
		}
		return
	}
	if t.Kind.OneSided() {
		isOwn := t.Sender() == f.member.ID // Anyone can allege a trade.
		t.ours = [2]bool{isOwn && !t.Kind.Receives(), isOwn && t.Kind.Receives()}
	}
	t.isFirm = open.Progress.Held == 0 && open.Step != instruction.Unmatched && open.Step != instruction.AwaitingApproval && !open.MayNotSettle
	if open.SellersBody != nil {
		var seller instruction.Instruction
		_ = seller.ParseValidBody(open.SellersBody)
		t.Amount = seller.Amount
	}
	at := f.now
	switch {
	case t.Kind == instruction.Claim:
		f.pay(&t, from, t.Currency, t.Amount, f.settlement(f.dueOfClaim(&t.Instruction), true), true)
		return
	case t.ISIN == "":
		if at = f.settlement(t.Schedule.Due, t.Kind.IsTrade()); at <= open.Lapse {
			f.pay(&t, from, t.Currency, t.Amount, at, false)
		}
		return
	case t.Lock != nil:
		f.addLock(&t)
		return
	case !open.Progress.Closing:
		if at = f.settlement(t.Schedule.Due, t.Amount > 0); !f.addOpening(&t, at) {
			return
		}
	}
	if t.Schedule.Repo.Due != 0 {
		f.addClosing(&t, at)
	}
}

// addUnapproved takes what is no trade, and would move cash into or out of one account.
func (f *Forecast) addUnapproved(t *trade) {
	switch {
	case t.Kind == instruction.Fund && t.ours[to]:
		f.book.add(t.To.ID, t.Currency, f.now, pendingIn, t.Amount)
	case t.Kind == instruction.Withdraw && t.ours[from]:
		f.book.add(t.From.ID, t.Currency, f.now, pendingOut, t.Amount)
	case t.Kind.IsPayout() && t.ours[from]:
		if total, fits := t.Entitlement(f.member.Supply(t.ISIN)); fits && !f.followsRepayment(&t.Instruction) {
			f.book.add(t.From.ID, t.Currency, max(state.OnBusinessDay(max(t.Schedule.Due, t.Record), f.calendar), f.now), pendingOut, total)
		}
	}
}

// dueOfClaim returns when the coupon is paid that a claim passes on.
func (f *Forecast) dueOfClaim(claim *instruction.Instruction) int64 {
	target := instruction.Instruction{Kind: instruction.Void, By: *claim.TargetSender, Ref: claim.Target}
	for _, p := range f.byBond[claim.ISIN] {
		if raised, _ := p.Terms.ClaimOn(&target, claim.Quantity, false); raised.Ref == claim.Ref {
			return p.Due
		}
	}
	return 0
}

// addOpening takes a trade in a bond, or a repo's first leg, and reports whether that can settle.
func (f *Forecast) addOpening(t *trade, at int64) bool {
	left := t.Quantity - t.Progress.Total.Quantity
	repayment, endsAt := f.repaymentBy(t.ISIN, at), at
	if repayment != nil && (t.WaitsForObstacles || !t.isFirm) { // It is frozen, and owes its bonds until they are repaid.
		endsAt = repayment.Due
	}
	if t.Schedule.Repo.Due == 0 && len(f.byBond[t.ISIN]) > 0 {
		f.addClaims(t, from, left, max(f.calendar.Start(t.FirstDue), f.now), min(endsAt, t.Lapse))
	}
	if at > t.Lapse || repayment != nil {
		return false
	}
	f.pay(t, to, t.Currency, t.Amount-t.Progress.Total.Amount, at, false)
	f.deliver(t, from, left, at)
	return true
}

// addLock takes a trade that is paid outside. Only an instruction ends a lock, so its bonds stay in the seller's vault, and claims
// pass the coupons on. The buyer gets the same if they are delivered.
func (f *Forecast) addLock(t *trade) {
	if t.Step != instruction.Locked && t.Step != instruction.BeingPaid {
		at := f.settlement(t.Schedule.Due, false)
		if at > t.Lapse || f.repaymentBy(t.ISIN, at) != nil {
			f.addOpening(t, at)
			return
		}
		locking := *t
		locking.To, locking.ours[to] = t.From.Locked(), t.ours[from]
		f.deliver(&locking, from, t.Quantity, at)
	}
	until := int64(math.MaxInt64)
	if repayment := f.repaymentBy(t.ISIN, until); repayment != nil {
		until = repayment.Due
	}
	f.addClaims(t, from, t.Quantity, max(f.calendar.Start(t.FirstDue), f.now), until)
}

// addClosing takes a repo that has opened by some time.
func (f *Forecast) addClosing(t *trade, opened int64) {
	at := f.settlement(max(t.Schedule.Repo.Due, opened), true)
	repayment := f.repaymentBy(t.ISIN, at)
	if repayment == nil {
		f.addClaims(t, to, t.Quantity, opened, at)
		f.pay(t, from, t.Currency, t.Schedule.Repo.Amount, at, false)
		f.deliver(t, to, t.Quantity, at)
	} else if t.From != t.To { // The repo closes in cash.
		f.addClaims(t, to, t.Quantity, opened, repayment.Due)
		principal, _ := repayment.Terms.Entitlement(t.Quantity)
		at = f.settlement(repayment.Due, true)
		f.pay(t, to, repayment.Terms.Currency, principal, at, true)
		f.pay(t, from, t.Currency, t.Schedule.Repo.Amount, at, true)
	}
}

// repaymentBy returns the repayment that has frozen a bond by some time, or nil.
func (f *Forecast) repaymentBy(isin string, at int64) *Payout {
	for _, p := range f.byBond[isin] {
		if p.Terms.Kind == instruction.Repay && p.Terms.Record <= at {
			return p
		}
	}
	return nil
}

// followsRepayment reports whether a payout's bond will have been repaid by its record time, so that nobody holds it.
func (f *Forecast) followsRepayment(payout *instruction.Instruction) bool {
	repayment := f.repaymentBy(payout.ISIN, payout.Record)
	return repayment != nil && repayment.Due < payout.Record
}

// addClaims has a side pass on the coupons whose record times come while it owes some bonds.
func (f *Forecast) addClaims(t *trade, side int, quantity uint64, owedSince, until int64) {
	if t.NoClaims || t.From == t.To {
		return
	}
	for _, p := range f.byBond[t.ISIN] {
		if amount, fits := p.Terms.Entitlement(quantity); fits && p.Terms.Kind == instruction.Coupon && owedSince < p.Terms.Record && p.Terms.Record <= until {
			f.pay(t, side, p.Terms.Currency, amount, f.settlement(p.Due, true), true)
		}
	}
}

// pay has one side pay the other. What is yet to be raised, matched or approved goes by the sharing of cash as it is now.
func (f *Forecast) pay(t *trade, payer int, currency string, amount uint64, at int64, isClaim bool) {
	for side, isOurs := range t.ours {
		if !isOurs || amount == 0 {
			continue
		}
		account, column := cmp.Or(f.member.Name(t.Cash[side]), t.account(side)), tradesIn
		if isClaim && t.Kind != instruction.Claim || t.Step == instruction.Unmatched || t.Step == instruction.AwaitingApproval && t.Kind.IsTrade() && t.ISIN != "" {
			account = f.member.CashAccount(t.account(side))
		}
		if !t.isFirm {
			column = pendingIn
		} else if isClaim {
			column = payoutsIn
		}
		if side == payer {
			column++
		}
		f.book.add(account, currency, at, column, amount)
	}
}

func (f *Forecast) deliver(t *trade, deliverer int, quantity uint64, at int64) {
	for _, p := range f.byBond[t.ISIN] {
		for side, isOurs := range t.ours {
			if !isOurs || !t.isFirm || at >= p.Terms.Record {
				continue
			}
			change := int64(quantity)
			if side == deliverer {
				change = -change
			}
			p.bought[t.account(side)] = addWithin(p.bought[t.account(side)], change)
		}
	}
}

// addWithin stops at the ends of the range, which only trades that must fail can reach.
func addWithin(a, b int64) int64 {
	if b > 0 {
		return min(a, math.MaxInt64-b) + b
	}
	return max(a, math.MinInt64-b) + b
}

// AddCash takes a position in a currency.
func (f *Forecast) AddCash(account, currency string, balance uint64) {
	f.book.open(account, currency, balance)
}

// AddHolder takes what an account holds of a payout's bond, or held at its record time. Leave out those that have been paid.
func (f *Forecast) AddHolder(p *Payout, account string, held uint64) {
	quantity := uint64(max(addWithin(int64(held), p.bought[account]), 0))
	delete(p.bought, account)
	if f.followsRepayment(p.Terms) {
		quantity = 0
	}
	p.Concerns = p.Concerns || held > 0 || quantity > 0
	amount, fits := p.Terms.Entitlement(quantity)
	if !fits {
		return
	}
	p.Quantity, p.Amount = p.Quantity.plus(quantity), p.Amount.plus(amount)
	if source, isSetAside := (instruction.Account{ID: account}).Source(); isSetAside && p.Terms.Kind == instruction.Coupon {
		account = source.ID
	}
	f.book.add(f.member.CashAccount(account), p.Terms.Currency, p.Due, payoutsIn, amount)
}

// EndHolders follows the last AddHolder, and precedes AddCash.
func (f *Forecast) EndHolders() {
	for _, payouts := range f.byBond {
		for _, p := range payouts {
			for account := range p.bought {
				f.AddHolder(p, account, 0)
			}
		}
	}
}

// Days returns the page, by account, currency and date, and the first account of the next page if there is one.
func (f *Forecast) Days() (_ []Day, next string) { return f.book.days(), f.book.end }
