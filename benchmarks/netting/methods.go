package main

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
)

// A method says which of a day's trades settle.
type method struct {
	name   string
	settle func(*day) []bool
}

var methods = []method{
	{"One try each", func(d *day) []bool { return tryEach(d, make([]bool, len(d.trades))) }},
	{"Retrying", func(d *day) []bool { return retry(d, make([]bool, len(d.trades))) }},
	{"Drop the smallest that covers, then retry", func(d *day) []bool { return retry(d, dropBestFit(d)) }},
	{"Ours", ours},
}

func tryEach(d *day, settled []bool) []bool {
	settled, balances := slices.Clone(settled), d.after(settled)
	for number, trade := range d.trades {
		if !settled[number] && balances[trade.Securities.From] >= trade.Securities.Quantity && balances[trade.Cash.From] >= trade.Cash.Quantity {
			book(balances, trade, 1)
			settled[number] = true
		}
	}
	return settled
}

func retry(d *day, settled []bool) []bool {
	for {
		more := tryEach(d, settled)
		if slices.Equal(more, settled) {
			return settled
		}
		settled = more
	}
}

// dropBestFit takes all trades. While a position is overdrawn, it drops the smallest of its debits that covers that, or else the largest.
func dropBestFit(d *day) []bool {
	taken := slices.Repeat([]bool{true}, len(d.trades))
	type debit struct {
		trade    int
		quantity int64
	}
	debits := make([][]debit, len(d.balances))
	for number, trade := range d.trades {
		for _, leg := range []netting.Leg{trade.Securities, trade.Cash} {
			debits[leg.From] = append(debits[leg.From], debit{number, leg.Quantity})
		}
	}
	for balances := d.after(taken); slices.Min(balances) < 0; {
		for position := range balances {
			for balances[position] < 0 {
				left := slices.DeleteFunc(debits[position], func(one debit) bool { return !taken[one.trade] })
				slices.SortFunc(left, func(a, b debit) int { return cmp.Compare(a.quantity, b.quantity) })
				fit := sort.Search(len(left)-1, func(at int) bool { return left[at].quantity >= -balances[position] })
				book(balances, d.trades[left[fit].trade], -1)
				debits[position], taken[left[fit].trade] = left, false
			}
		}
	}
	return taken
}

// ours is what the ledger does when no trade has priority.
func ours(d *day) []bool {
	candidates := make([]netting.Candidate, len(d.trades))
	for number, trade := range d.trades {
		candidates[number].Trade = trade
	}
	return netting.Choose(candidates, d.balances, netting.EffortFor(len(candidates), true)).Taken
}
