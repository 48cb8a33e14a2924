package naive_test

import (
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/naive"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A day's other accounts owe too much to be in a funded set. So the days from this seed on also have quiet accounts,
// which pass lots to each other at one due time. Earlier days are drawn as they were when some of them failed.
const firstDayWithSets = 1 << 32

// The patron's dated trades are always funded.
var patron = instruction.Account{Member: 3, ID: "patron"}

func quietAccounts() (accounts []instruction.Account) {
	for index := range 4 * ledgertest.Founders {
		accounts = append(accounts, instruction.Account{Member: ledgertest.Members[index%ledgertest.Founders], ID: fmt.Sprint("quiet-", index)})
	}
	return accounts
}

// addSet adds a circle, or a chain that the patron feeds. Now and then it goes through a busy account.
func (d *day) addSet() {
	var path []instruction.Account
	for _, index := range d.Perm(len(d.quiet))[:2+d.IntN(3)] {
		path = append(path, d.quiet[index])
	}
	if d.IntN(6) == 0 {
		path[d.IntN(len(path))] = pick(d, d.accounts...)
	}
	lot := instruction.Instruction{Kind: instruction.DVP, ISIN: d.lastingBond(), Quantity: 20 + 20*d.Uint64N(10), Currency: currency, Amount: 1 + d.Uint64N(200)}
	lot.Schedule.Due = pick(d, d.midnight(), d.next.Time+2+d.Int64N(5000))
	var trades []instruction.Instruction
	for i, from := range path {
		in := lot
		in.From, in.To, in.Amount = from, path[(i+1)%len(path)], in.Amount+d.Uint64N(2)
		trades = append(trades, in)
	}
	switch last := &trades[len(trades)-1]; d.IntN(4) {
	case 0:
		price := payment(*last)
		price.From, price.To = patron, last.From
		*last = free(*last)
		last.From = patron
		d.keepPatronBusy(price)
		trades = append(trades, price)
	case 1:
		*last = d.asClosingLeg(*last)
	}
	d.Shuffle(len(trades), func(i, j int) { trades[i], trades[j] = trades[j], trades[i] })
	for _, in := range trades {
		d.addToSet(in)
	}
	if d.IntN(3) == 0 {
		d.disturb(lot, pick(d, path...))
	}
}

func (d *day) addToSet(in instruction.Instruction) {
	if s := &in.Schedule; d.IntN(3) == 0 && s.Repo.Due == 0 {
		s.Wait, s.GiveUp = true, s.Due+d.Int64N(6000)
	}
	if in.Kind == instruction.DVP && d.IntN(4) == 0 {
		in.Kind = pick(d, instruction.Deliver, instruction.Receive)
	}
	d.addWithOtherSide(in)
}

// keepPatronBusy may give it so many trades at one time that it is not small.
func (d *day) keepPatronBusy(in instruction.Instruction) {
	for range pick(d, 0, 3, 9) {
		in.To, in.Amount = pick(d, d.accounts...), 1
		d.add(in)
	}
}

// asClosingLeg returns a repo that closes as a trade, and has the treasury give what it takes to open.
func (d *day) asClosingLeg(in instruction.Instruction) instruction.Instruction {
	closing := instruction.Repo{Due: in.Schedule.Due, Amount: in.Amount}
	in.From, in.To, in.Amount, in.Schedule = in.To, in.From, in.Amount-d.Uint64N(min(in.Amount, 30)), instruction.Schedule{}
	bonds, cash := free(in), payment(in)
	bonds.From, bonds.To, cash.From = treasury, in.From, treasury
	d.add(bonds)
	d.add(cash)
	in.Schedule = instruction.Schedule{Due: pick(d, d.next.Time+1, closing.Due-1), Repo: closing}
	return in
}

// disturb has an account of a set owe more: a trade or a repo that is due sooner, a sweep, or a sister account's cash.
func (d *day) disturb(in instruction.Instruction, account instruction.Account) {
	sisters := slices.DeleteFunc(slices.Clone(d.quiet), func(other instruction.Account) bool { return other.Member != account.Member })
	switch choice := d.IntN(4); {
	case d.next.calm && choice == 0:
		d.add(instruction.Instruction{Kind: instruction.ShareCash, From: pick(d, sisters...), To: account})
	case d.next.calm && choice == 1:
		d.add(instruction.Instruction{Kind: instruction.Sweep, From: account, To: instruction.Account{Member: agent, ID: instruction.Withdrawals}, Currency: currency, Amount: 1})
	default:
		in.From, in.To, in.Quantity, in.Amount = account, pick(d, pick(d, d.accounts...), patron), 20, 1+d.Uint64N(20)
		if in.Schedule.Due = d.next.Time + 1 + d.Int64N(in.Schedule.Due-d.next.Time); d.IntN(2) == 0 {
			in.From, in.To = in.To, in.From
		}
		d.addToSet(pick(d, in, d.asRepo(in)))
	}
}

// addLateCoupon adds one whose cash comes between two blocks, just before a last call, and perhaps its own last moment.
func (d *day) addLateCoupon(bond string) {
	account, due := d.quiet[issuer], d.next.Time+1+d.Int64N(4000)
	coupon := instruction.Instruction{Kind: instruction.Coupon, From: account, ISIN: bond, Quantity: 100, Currency: currency, Amount: 1}
	coupon.Schedule = instruction.Schedule{Wait: true, GiveUp: due + pick[int64](d, -1, 0, 1, 9000)}
	d.add(coupon)
	cash := instruction.Instruction{Kind: instruction.Pay, From: patron, To: account, Currency: currency, Amount: 3000, Schedule: instruction.Schedule{Due: due}}
	d.add(cash)
	cash.From, cash.Amount, cash.Schedule.GiveUp = d.accounts[0], 1_000_000, due
	d.add(cash)
}

// bondBooks are the quiet accounts' lasting bonds, booked outcome by outcome.
type bondBooks map[naive.Holding]int64

func (d *day) openBooks() bondBooks {
	books := bondBooks{}
	for _, h := range d.holdings {
		if slices.Contains(d.quiet, h.Account) && slices.Contains(ledgertest.Bonds[:2], h.Asset) {
			books[naive.Holding{Account: h.Account, Asset: h.Asset}] = int64(h.Quantity)
		}
	}
	return books
}

// book returns an error if a position is overdrawn anywhere but amid outcomes that are marked as netted.
func (b bondBooks) book(leaves []naive.Leaf) error {
	for i, leaf := range leaves {
		in := must.Get(instruction.DecodeBody([]byte(leaf.Body)))
		moved := int64(leaf.Progress.Moved.Quantity)
		switch {
		case !in.Kind.IsTrade() || in.Kind.Receives() || in.Kind == instruction.Claim:
			moved = 0
		case leaf.Progress.Closing:
			moved = -moved
		case leaf.Outcome == instruction.Settled && !in.Scheduled():
			moved = int64(in.Quantity)
		}
		b.change(in.From, in.ISIN, -moved)
		b.change(in.To, in.ISIN, moved)
		if leaf.Progress.Netted && i+1 < len(leaves) && leaves[i+1].Progress.Netted {
			continue
		}
		for at, held := range b {
			if held < 0 {
				return fmt.Errorf("%v is overdrawn after %v", at, leaf)
			}
		}
	}
	return nil
}

func (b bondBooks) change(account instruction.Account, bond string, by int64) {
	at := naive.Holding{Account: account, Asset: bond}
	if _, isKept := b[at]; isKept {
		b[at] += by
	}
}
