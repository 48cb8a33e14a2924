package main

import (
	"math"
	"math/rand/v2"
	"sort"

	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
)

const members, bonds = 180, 400

// A shape says what kind of day to draw.
type shape struct {
	name string
	// skew is the exponent of members' and bonds' popularity, and spread the deviation of the logarithm of a chain's size.
	skew, spread float64
	// circles is the share of chains that return to their first seller, who then needs no securities.
	circles float64
	// leastCash and mostCash bound a member's cash, as a share of its net debt.
	leastCash, mostCash float64
	// thinning is the chance that a buyer sells on only part of what it bought.
	thinning float64
}

var shapes = []shape{
	{name: "usual", skew: 0.8, spread: 1, circles: 0.25, leastCash: 0.9, mostCash: 1.1},
	{name: "even", spread: 0.5, circles: 0.25, leastCash: 1, mostCash: 1},
	{name: "lumpy", skew: 1, spread: 1.8, circles: 0.25, leastCash: 0.9, mostCash: 1.1},
	{name: "dry", skew: 0.8, spread: 1, circles: 0.1, leastCash: 0.4, mostCash: 0.8},
	{name: "ragged", skew: 1.1, spread: 1.2, circles: 0.4, leastCash: 0.8, mostCash: 1.2, thinning: 0.4},
}

// A holding names a position: a member's bond, or its cash.
type holding struct{ member, bond int }

const cash = -1

// A day is trades that are all due at once, and the positions that they start from.
type day struct {
	trades   []netting.Trade
	balances []int64
	holdings []holding
	index    map[holding]int32
}

func (d *day) position(member, bond int) int32 {
	at := holding{member, bond}
	if _, known := d.index[at]; !known {
		d.index[at] = int32(len(d.holdings))
		d.holdings, d.balances = append(d.holdings, at), append(d.balances, 0)
	}
	return d.index[at]
}

func drawDay(s shape, seed uint64) *day {
	random := rand.New(rand.NewPCG(seed, 0))
	d := &day{index: map[holding]int32{}}
	member, bond := popularity(random, members, s.skew), popularity(random, bonds, s.skew)
	for len(d.trades) < tradesInADay {
		d.drawChain(random, s, member, bond(), min(2+random.IntN(5), tradesInADay-len(d.trades)))
	}
	debts := make([]int64, len(d.balances))
	for _, trade := range d.trades {
		debts[trade.Cash.From] += trade.Cash.Quantity
		debts[trade.Cash.To] -= trade.Cash.Quantity
	}
	for position, debt := range debts {
		if debt > 0 {
			d.balances[position] = int64(float64(debt) * (s.leastCash + random.Float64()*(s.mostCash-s.leastCash)))
		}
	}
	random.Shuffle(len(d.trades), func(a, b int) { d.trades[a], d.trades[b] = d.trades[b], d.trades[a] })
	return d
}

// drawChain passes one lot of a bond from member to member. A tenth of first sellers don't have it.
func (d *day) drawChain(random *rand.Rand, s shape, member func() int, bond, length int) {
	quantity := 1 + int64(1000*math.Exp(s.spread*random.NormFloat64()))
	first, circle := member(), random.Float64() < s.circles && length > 1
	if !circle && random.IntN(10) > 0 {
		stock := d.position(first, bond)
		d.balances[stock] += quantity
	}
	for seller, step := first, 1; step <= length; step++ {
		buyer := first
		if !circle || step < length {
			for buyer == first || buyer == seller {
				buyer = member()
			}
		}
		price := 80 + float64(bond%40) + random.Float64()
		d.trades = append(d.trades, netting.Trade{
			Securities: netting.Leg{From: d.position(seller, bond), To: d.position(buyer, bond), Quantity: quantity},
			Cash:       netting.Leg{From: d.position(buyer, cash), To: d.position(seller, cash), Quantity: int64(float64(quantity) * price)},
		})
		if !circle && random.Float64() < s.thinning {
			quantity = 1 + random.Int64N(quantity)
		}
		seller = buyer
	}
}

// popularity draws numbers below count by Zipf's law.
func popularity(random *rand.Rand, count int, skew float64) func() int {
	sums, total := make([]float64, count), 0.0
	for rank := range sums {
		total += math.Pow(float64(rank+1), -skew)
		sums[rank] = total
	}
	return func() int { return sort.SearchFloat64s(sums, random.Float64()*total) }
}

func (d *day) valueOf(settled []bool) (value int64) {
	for number, trade := range d.trades {
		if settled[number] {
			value += trade.Cash.Quantity
		}
	}
	return value
}

// after returns the balances that some trades leave.
func (d *day) after(settled []bool) []int64 {
	balances := append([]int64(nil), d.balances...)
	for number, trade := range d.trades {
		if settled[number] {
			book(balances, trade, 1)
		}
	}
	return balances
}

func book(balances []int64, trade netting.Trade, times int64) {
	for _, leg := range []netting.Leg{trade.Securities, trade.Cash} {
		balances[leg.From] -= times * leg.Quantity
		balances[leg.To] += times * leg.Quantity
	}
}
