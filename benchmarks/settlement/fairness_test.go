package settlement

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
)

// BenchmarkFairness judges a night's first four cycles by their outcomes alone. It reports the share of the value that has settled,
// in all and by rank, and how many seniors were robbed.
func BenchmarkFairness(b *testing.B) {
	for _, shape := range []shape{mixed, aged} {
		for _, count := range []int{500, 2_000, 5_000, 20_000, 50_000, 200_000, 500_000} {
			if shape == aged && count > 200_000 {
				continue // Its held trades don't fit their members' quotas.
			}
			b.Run(fmt.Sprint(count, "-", shape), func(b *testing.B) {
				for b.Loop() {
					n := judgeDay(count, shape)
					n.reportShares(b)
					b.ReportMetric(float64(n.robbed()), "robbed")
				}
			})
		}
	}
}

// A judgedDay is a day's trades, what each has moved, and what that has left.
type judgedDay struct {
	trades []instruction.Instruction
	moved  []instruction.Movement
	held   balances
}

type holding struct {
	instruction.Account
	asset string
}

type balances map[holding]int64

func (b balances) move(in *instruction.Instruction, m instruction.Movement, sign int64) {
	b[holding{in.From, in.ISIN}] -= sign * int64(m.Quantity)
	b[holding{in.To, in.ISIN}] += sign * int64(m.Quantity)
	b[holding{in.To, in.Currency}] -= sign * int64(m.Amount)
	b[holding{in.From, in.Currency}] += sign * int64(m.Amount)
}

func judgeDay(count int, shape shape) *judgedDay {
	d := drawDay(count, shape)
	n := &judgedDay{trades: d.trades, moved: make([]instruction.Movement, len(d.trades)), held: balances{}}
	for _, h := range drawDay(count, shape).holdings() {
		n.held[holding{h.Account, h.Asset}] = int64(h.Quantity)
	}
	m := d.enter(func(m *market) { m.enter(d.trades) })
	m.Limits.Budget = math.MaxInt
	var leaves []ledger.Leaf
	for range 4 {
		leaves = append(leaves, m.pair()...)
	}
	for _, leaf := range leaves {
		if number, numbered := numberOf(leaf); numbered {
			n.moved[number].Quantity += leaf.Said().Moved.Quantity
			n.moved[number].Amount += leaf.Said().Moved.Amount
			n.held.move(&n.trades[number], leaf.Said().Moved, 1)
		}
	}
	return n
}

// seniority is a trade's priority. On an aged day, those that were held have failed the day before.
func seniority(in *instruction.Instruction) int {
	if in.Schedule.Hold {
		return 1
	}
	return int(in.Schedule.Priority)
}

func (n *judgedDay) reportShares(b *testing.B) {
	value, moved := map[string]float64{}, map[string]float64{}
	for i := range n.trades {
		for _, name := range []string{"%-of-value", fmt.Sprintf("%%-of-seniority-%d", seniority(&n.trades[i]))} {
			value[name] += float64(n.trades[i].Amount)
			moved[name] += float64(n.moved[i].Amount)
		}
	}
	for name := range value {
		b.ReportMetric(100*moved[name]/value[name], name)
	}
}

// robbed counts the trades that have moved nothing, though they could have had the place of one junior.
func (n *judgedDay) robbed() (count int) {
	takers := map[holding][]int{}
	for i := range n.trades {
		if in := &n.trades[i]; n.moved[i].Quantity > 0 {
			for _, from := range []holding{{in.From, in.ISIN}, {in.To, in.Currency}} {
				takers[from] = append(takers[from], i)
			}
		}
	}
	for i := range n.trades {
		in := &n.trades[i]
		lacked := holding{in.To, in.Currency}
		if bonds := (holding{in.From, in.ISIN}); n.held[bonds] < int64(in.Quantity) {
			lacked = bonds
		}
		if n.moved[i].Quantity == 0 && slices.ContainsFunc(takers[lacked], func(junior int) bool { return n.couldReplace(in, junior) }) {
			count++
		}
	}
	return count
}

func (n *judgedDay) couldReplace(in *instruction.Instruction, junior int) bool {
	if seniority(&n.trades[junior]) >= seniority(in) {
		return false
	}
	changes := balances{}
	changes.move(&n.trades[junior], n.moved[junior], -1)
	changes.move(in, instruction.Movement{Quantity: in.Quantity, Amount: in.Amount}, 1)
	for at, change := range changes {
		if n.held[at]+change < 0 {
			return false
		}
	}
	return true
}
