package naive_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/naive"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const (
	dawn, dayLength = 1_800_000_000_000, 10_000
	currency        = "USD"
	issuer, agent   = 1, 2
	lateBond        = "XS2027000012"
)

// The treasury pays and delivers into the day. No open trade debits it, and it never runs short.
var treasury, issuersTreasury = instruction.Account{Member: 0, ID: "treasury"}, instruction.Account{Member: issuer, ID: "treasury"}

// A day is random blocks of trades, requests, payouts and credits. It keeps clear of the ways in which the budget may
// show. While the clock may be behind, an instruction debits only a position that nothing else debits, and a hold, release or
// cancellation is only about a trade that isn't due yet, or for which it awaits its turn. No quota is ever reached.
//
// On a contested day, instructions may debit any position and touch any trade or payout, and members are suspended.
type day struct {
	*rand.Rand
	seed              uint64
	window, allowance int
	// spareRoom, unless it is zero, is what a member may borrow. The network has twice that.
	spareRoom int
	file      *genesis.File
	// Any trade may credit one of the savers, but only one instruction debits it.
	accounts, savers []instruction.Account
	holdings         []naive.Holding
	opening          []byte
	blocks           []block
	// next is the block that is being drawn.
	next block
	// entered are the trades so far, and unsent the sides that are to come in later blocks.
	entered, unsent, pledges, locks []instruction.Instruction
	// claimed has the refs of the market claims that a play has raised.
	claimed map[string]bool
	// grouped has the refs of the sides of trades that have a link of the kind with.
	grouped                       map[string]bool
	coupon, payout                instruction.Instruction
	refs, payouts                 int
	isRepaying, hasNewHours       bool
	isContested, isRough, isTight bool
	// answered has the kinds that a play has given an outcome.
	answered map[instruction.Kind]bool
}

type block struct {
	ledger.Block
	// A calm block has no budget. So the clock catches up before its instructions, which may be any at all.
	calm bool
}

func pick[T any](d *day, among ...T) T { return among[d.IntN(len(among))] }

func newDay(seed uint64, validators []genesis.Validator) *day {
	return drawDay(seed, validators, plain)
}

type contention int

const (
	plain contention = iota
	contested
	locking
	tight
)

func drawDay(seed uint64, validators []genesis.Validator, kind contention) *day {
	const pairs = 25
	d := &day{Rand: rand.New(rand.NewPCG(seed, 0)), seed: seed, grouped: map[string]bool{}, claimed: map[string]bool{}, answered: map[instruction.Kind]bool{},
		isContested: kind >= contested, isTight: kind == tight}
	d.window, d.allowance = pick(d, 8, 16, 40, 1<<15), pick(d, 0, 1, 4, 90)
	d.found(validators)
	now, busy := int64(dawn), pick(d, 4, 12, 30)
	for left := pairs; left > 0; left-- {
		now += pick[int64](d, 0, 500, 2000, 2000, 2000, 2000, 2000, 9000)
		if seed%8 == 5 && left == pairs/2 { // Some trades reach their last business day.
			now += pick[int64](d, 17, 57)*dayLength + d.Int64N(dayLength)
		}
		d.next = block{ledger.Block{Time: now}, d.IntN(10) == 0}
		for range d.IntN(busy) * left / pairs {
			pick(d, d.addTrade, d.addTrade, d.addTrade, d.addChain, d.addCredit, d.addCredit, d.addOtherSide, d.addRequest, d.addCollateral)()
		}
		if d.IntN(2) == 0 {
			pick(d, d.addPayout, d.addSpending, d.addSpending, d.addConsent, d.addIssue, d.addRegistration, d.addHoliday)()
		}
		if seed%8 == 5 && d.IntN(4) == 0 {
			d.addHoliday()
		}
		if seed%4 > 1 && d.IntN(8) == 0 {
			d.addCutOffs()
		}
		for range d.IntN(4) {
			d.addTreasury()
		}
		if d.isContested {
			pick(d, d.addChangeOfSupply, d.addChangeOfSupply, d.addCancellationOfAPayout, d.addPassingSuspension, d.addTransfers, d.addTransfers)()
		}
		if kind == locking {
			d.addLocks()
		}
		if d.coupon.Record != 0 {
			d.addRequestAboutAClaim()
		}
		d.blocks = append(d.blocks, d.next, block{ledger.Block{Time: now}, left == 1})
	}
	return d
}

func (d *day) found(validators []genesis.Validator) {
	d.file = &genesis.File{Time: dawn, Validators: validators, Parameters: genesis.DefaultParameters(), Settlement: genesis.Settlement{DayLength: dayLength}}
	if d.seed%2 == 1 {
		d.file.Settlement.DvPCutOff, d.file.Settlement.FoPCutOff = pick[genesis.TimeOfDay](d, 0, 16*60, 18*60, 18*60), pick[genesis.TimeOfDay](d, 0, 18*60, 21*60)
		d.file.Settlement.ClosedAtWeekends = d.IntN(4) == 0
	}
	ledgertest.Found(d.file)
	for index := range pick(d, 3, 6, 12) {
		d.accounts = append(d.accounts, instruction.Account{Member: ledgertest.Members[index%ledgertest.Founders], ID: fmt.Sprint(index)})
	}
	for _, member := range ledgertest.Members[:ledgertest.Founders] {
		d.savers = append(d.savers, instruction.Account{Member: member, ID: "saver"})
	}
	var accounts []ledger.Account
	var holdings []ledger.Holding
	for _, account := range slices.Concat([]instruction.Account{treasury, issuersTreasury}, d.accounts, d.savers) {
		accounts = append(accounts, ledger.Account{Account: account, Unsolicited: true})
		for _, asset := range append([]string{currency}, ledgertest.Bonds...) {
			holding := ledger.Holding{Account: account, Asset: asset, Quantity: pick[uint64](d, 1, 1, 20, 150)}
			if d.seed%32 >= 24 { // Many trades are then only just funded, or only just not.
				holding.Quantity = 200 + 4*holding.Quantity
			}
			if account == treasury || account == issuersTreasury && asset == currency {
				holding.Quantity = 100_000
			}
			holdings, d.holdings = append(holdings, holding), append(d.holdings, naive.Holding(holding))
		}
	}
	var opening bytes.Buffer
	d.file.Opening = must.Get(ledger.WriteOpening(&opening, holdings, accounts...))
	d.opening = opening.Bytes()
}

func (d *day) add(in instruction.Instruction, operators ...uint64) {
	d.refs++
	in.Ref, in.Expiry = cmp.Or(in.Ref, fmt.Sprint(d.refs)), d.next.Time
	for _, member := range slices.Concat([]uint64{in.Sender()}, in.Cosigners(), operators) {
		in.Signatures = append(in.Signatures, instruction.Signature{Member: member})
	}
	// Some have been on their way for seconds. But a repo's dated hold goes by the block that told of its opening, which a backlog moves.
	isItsRepo := func(target instruction.Instruction) bool {
		return target.Ref == in.Target && target.Schedule.Repo.Due != 0
	}
	if (in.Kind == instruction.Hold && !slices.ContainsFunc(d.entered, isItsRepo) || in.Kind == instruction.Release) && d.refs%4 > 0 {
		in.Signatures[0].SignedAt = d.next.Time - int64(d.refs%5*1500)
	}
	must.Do(in.Validate())
	d.next.Bodies = append(d.next.Bodies, ledgertest.SignedTogether(in.AppendBody(nil), d.next.Time))
	if in.Kind == instruction.Coupon {
		d.coupon = in
	}
	if in.Kind.IsPayout() {
		d.payout = in
	}
	if (in.Scheduled() || in.Kind == instruction.Sweep) && in.From != treasury {
		d.entered = append(d.entered, in)
	}
}

func (d *day) midnight() int64 { return d.next.Time - d.next.Time%dayLength + dayLength }

func (d *day) schedule() instruction.Schedule {
	s := instruction.Schedule{Due: pick(d, d.midnight(), d.midnight(), d.next.Time+1+d.Int64N(5000)), Wait: d.IntN(4) > 0}
	s.Priority = pick(d, instruction.Normal, instruction.Normal, instruction.Normal, instruction.High, instruction.Top)
	s.GiveUp, s.Partial = pick(d, 0, s.Due+d.Int64N(3000), s.Due+d.Int64N(20_000)), s.Wait && d.IntN(3) == 0
	if s.Hold = d.IntN(20) == 0; (d.next.calm || d.isContested) && d.IntN(2) == 0 {
		s.Due = 0
		return pick(d, s, s, instruction.Schedule{})
	}
	return s
}

func (d *day) trade() instruction.Instruction {
	in := instruction.Instruction{Kind: instruction.DVP, From: pick(d, d.accounts...), To: pick(d, d.accounts...), Schedule: d.schedule(),
		ISIN: d.bond(), Quantity: pick(d, 1+d.Uint64N(100), 10+10*d.Uint64N(10)), Currency: currency, Amount: 1 + d.Uint64N(100)}
	if d.IntN(50) == 0 {
		in.ISIN, in.Currency = pick(d, in.ISIN, lateBond), pick(d, currency, "XXX")
	}
	return in
}

func free(in instruction.Instruction) instruction.Instruction {
	in.Kind, in.Currency, in.Amount = instruction.FOP, "", 0
	return in
}

func payment(in instruction.Instruction) instruction.Instruction {
	in.Kind, in.ISIN, in.Quantity, in.Schedule.Partial = instruction.Pay, "", 0, false
	return in
}

func (d *day) addTrade() {
	switch in := d.trade(); d.IntN(6) {
	case 0, 1:
		in.Kind, in.Schedule.NoClaims = pick(d, instruction.Deliver, instruction.Receive), d.IntN(3) == 0
		d.add(in)
		in.Schedule.NoClaims = d.IntN(2) == 0
		in.Kind, _ = in.Kind.OtherSide()
		in.Schedule.Priority, in.Schedule.Hold = d.schedule().Priority, false
		if d.unsent = append(d.unsent, in); d.IntN(2) == 0 {
			d.addOtherSide()
		}
	case 2:
		in.To = append(slices.Clip(d.savers), in.To)[0]
		d.add(pick(d, free(in), payment(in)))
	default:
		d.add(pick(d, in, free(in), payment(in)))
	}
}

// mayTouch reports whether the next block may match, hold, release or cancel a trade.
func (d *day) mayTouch(trade instruction.Instruction) bool {
	return d.next.calm || d.isContested || (trade.Schedule.Due > d.next.Time || d.grouped[trade.Ref] || trade.Kind == instruction.Sweep) && d.mayName(trade.ISIN)
}

func (d *day) isClosedFor(trade instruction.Instruction) bool {
	calendar, withCash := d.file.Calendar(), trade.Amount > 0
	return !d.hasNewHours && trade.Kind.IsTrade() && calendar.HasCutOff(withCash) && d.next.Time >= calendar.CutOff(calendar.DateAt(d.next.Time), withCash)
}

func (d *day) mayName(isin string) bool {
	return d.next.calm || !d.isRepaying || isin != ledgertest.Bonds[2]
}

func (d *day) addOtherSide() {
	if last := len(d.unsent) - 1; last >= 0 && d.mayTouch(d.unsent[last]) {
		d.add(d.unsent[last])
		d.unsent = d.unsent[:last]
	}
}

// addRequest has one or both sides of a recent trade ask something of it.
func (d *day) addRequest() {
	if len(d.entered) == 0 {
		return
	}
	d.addRequestsAbout(pick(d, d.entered[max(len(d.entered)-pick(d, 12, 12, 60), 0):]...))
}

func (d *day) addRequestsAbout(target instruction.Instruction) {
	for asked := 1 + d.IntN(3); asked > 0; asked-- {
		in := instruction.Instruction{Kind: pick(d, instruction.Hold, instruction.Release, instruction.Release, instruction.Cancel, instruction.Modify),
			By: pick(d, target.From, target.To).Member, Target: target.Ref}
		if !d.mayTouch(target) && !(d.isClosedFor(target) && d.mayName(target.ISIN)) {
			in.Kind = instruction.Modify
		}
		if in.Kind == instruction.Modify {
			in.Change = d.change()
		}
		in.ClosingLeg = in.Kind == instruction.Cancel && target.Schedule.Repo.Due != 0 && len(d.blocks)%4 == 0
		if d.refs%3 > 0 {
			in.Ref = instruction.MarkedRef(uint64(d.refs), in.Kind.String())
		}
		if in.By != target.Sender() {
			in.TargetSender = new(target.Sender())
		}
		d.add(in)
	}
}

// addSpending has a saver give what earlier trades may have brought it. If the clock is behind, that is left to the clock.
func (d *day) addSpending() {
	if in := d.trade(); len(d.savers) > 0 {
		in.From, in.ISIN, d.savers = d.savers[0], d.lastingBond(), d.savers[1:]
		in.Schedule.Due, in.Schedule.GiveUp = 0, d.next.Time+d.Int64N(8000)
		d.add(pick(d, free(in), payment(in)))
	}
}

// addConsent opens an account, or changes whether one takes unsolicited bonds.
func (d *day) addConsent() {
	fresh := instruction.Account{Member: pick(d, d.accounts...).Member, ID: fmt.Sprint("new-", d.refs)}
	d.add(instruction.Instruction{Kind: instruction.Open, To: pick(d, fresh, pick(d, d.accounts...)), Unsolicited: d.IntN(2) == 0})
}

func (d *day) addIssue() {
	d.add(instruction.Instruction{Kind: instruction.Issue, By: issuer, To: d.accounts[issuer], ISIN: d.lastingBond(), Quantity: 1 + d.Uint64N(100)})
}

// addRegistration gives a bond its terms, or tries to change them, or registers the bond that some trades name too soon.
func (d *day) addRegistration() {
	multiple := pick[uint64](d, 1, 1, 2, 5)
	terms := &instruction.BondTerms{Currency: pick(d, currency, currency, "XXX"), Minimum: multiple * pick[uint64](d, 1, 2, 4), Multiple: multiple,
		FaceDecimals: uint8(multiple / 5)}
	if asset := pick(d, d.lastingBond(), d.lastingBond(), lateBond); d.next.calm || asset != lateBond {
		if multiple > 1 {
			d.add(instruction.Instruction{Kind: instruction.Assign, By: 0, Subject: issuer, Governance: instruction.Governance{Asset: asset}}, 3)
		}
		d.add(instruction.Instruction{Kind: instruction.Register, By: issuer, Governance: instruction.Governance{Asset: asset}, BondTerms: terms})
	}
}

func (d *day) addCollateral() { pick(d, d.addLinked, d.addLinked, d.addRepo, d.addPledge)() }

func (d *day) addHoliday() {
	if d.IntN(2) == 0 {
		d.add(instruction.Instruction{Kind: instruction.AddHoliday, By: 0, Date: d.file.Calendar().DateAt(d.next.Time) + instruction.Date(d.IntN(3))}, 3)
	}
}

func (d *day) addCutOffs() {
	d.hasNewHours = true
	hours := instruction.CutOffs{DvP: pick[genesis.TimeOfDay](d, 6*60, 16*60, 23*60), FoP: pick[genesis.TimeOfDay](d, 12*60, 16*60, 21*60)}
	d.add(instruction.Instruction{Kind: instruction.SetCutOffs, By: 0, Date: d.file.Calendar().DateAt(d.next.Time) + instruction.Date(d.IntN(3)), CutOffs: hours}, 3)
}

// bond keeps clear of one whose repayment may be in the backlog, except on a tight day.
func (d *day) bond() string {
	if d.isRepaying && !d.next.calm && !d.isTight {
		return d.lastingBond()
	}
	return pick(d, ledgertest.Bonds...)
}

// lastingBond returns a bond that is never repaid. A repayment debits every holder, which would let the budget show.
func (d *day) lastingBond() string { return ledgertest.Bonds[d.IntN(2)] }

// addChain passes one lot from account to account at about one price, and sometimes back to the first.
func (d *day) addChain() {
	in := d.trade()
	first := in.From
	for left := 1 + d.IntN(4); left >= 0; left-- {
		if left == 0 && d.IntN(2) == 0 {
			in.To = first
		}
		d.add(in)
		in.From, in.To, in.Amount = in.To, pick(d, d.accounts...), in.Amount+d.Uint64N(2)
		in.Schedule.Priority = d.schedule().Priority
	}
}

func (d *day) addCredit() {
	in := d.trade()
	in.From, in.ISIN, in.Schedule = treasury, d.lastingBond(), instruction.Schedule{Wait: d.IntN(4) == 0}
	d.add(pick(d, free(in), payment(in)))
}

func (d *day) addPayout() {
	if d.payouts == 3 {
		return
	}
	in := instruction.Instruction{Kind: instruction.Coupon, From: d.accounts[issuer], ISIN: d.bond(), Currency: currency,
		Quantity: pick[uint64](d, 1000, 20_000), Amount: 1, Record: d.midnight()}
	in.Schedule = instruction.Schedule{Wait: d.IntN(3) > 0, GiveUp: in.Record + d.Int64N(20_000)}
	in.Record = pick(d, in.Record, in.Record, 0)
	if d.payouts++; d.payouts == 1 && d.IntN(2) == 0 {
		d.isRepaying = true
		in.Kind, in.ISIN, in.Subject, in.OtherOperators = instruction.Repay, ledgertest.Bonds[2], 0, []uint64{3}
		if d.IntN(2) == 0 {
			in.From, in.Quantity = issuersTreasury, 8
		}
		repo := instruction.Instruction{Kind: instruction.DVP, From: pick(d, treasury, pick(d, d.accounts...)), To: issuersTreasury, ISIN: in.ISIN, Quantity: 20, Currency: currency, Amount: 5}
		repo.Schedule = instruction.Schedule{Due: d.next.Time + 1, Repo: instruction.Repo{Due: d.midnight() + 3*dayLength, Amount: 6}}
		d.add(repo)
	} else if d.IntN(3) > 0 {
		in.From, in.Quantity = issuersTreasury, 8 // So there are claims, and they are paid.
	} else if d.IntN(3) == 0 {
		in.Quantity, in.Amount = 2, 199+d.Uint64N(3) // Its claims are about par.
	}
	d.add(in)
}
