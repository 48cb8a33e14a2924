package settlement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
)

// BenchmarkDeepBook reports what a pair of blocks costs beside trades that stay short: when idle, and when 2,000 more fall due
// in each. In a tangled book the sellers are buyers too, so that each search finds all that it has room for.
func BenchmarkDeepBook(b *testing.B) {
	for _, test := range []struct {
		name      string
		trades    int
		isTangled bool
	}{{"4000-tangled", 4000, true}, {"30000-tangled", 30_000, true}, {"2000000-hopeless", 2_000_000, false}, {"2000000-tangled", 2_000_000, true}} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				playDeepBook(b, test.trades, test.isTangled)
			}
		})
	}
}

func playDeepBook(b *testing.B, trades int, isTangled bool) {
	const pairs, perMember = 60, 100
	d := &day{Rand: rand.New(rand.NewPCG(1, 7)), bonds: 400}
	for i := range 180 * perMember {
		d.open(uint64(i % 180))
	}
	holdings := d.holdings()
	for _, account := range d.accounts {
		holdings = append(holdings, ledger.Holding{Account: account.Account, Asset: "USD", Quantity: 1000})
	}
	m := openMarket(holdings, d.accounts, defaultQuotas)
	for i := range trades {
		in := instruction.Instruction{Kind: instruction.DVP, Ref: hostileRef(i), From: d.accounts[i%len(d.accounts)].Account, To: d.accounts[d.IntN(len(d.accounts))].Account,
			ISIN: isin(d.IntN(d.bonds)), Quantity: 1 + d.Uint64N(1000), Currency: "USD", Amount: 1 << 30, Schedule: instruction.Schedule{Wait: true, Priority: instruction.Priority(d.IntN(3))}}
		if isTangled {
			in.ISIN, in.Amount = isin(0), 1+d.Uint64N(100_000)
		}
		d.trades = append(d.trades, in)
	}
	m.enter(d.trades)
	for m.pair(); m.Membership().Clock().Behind; m.pair() {
	}
	for _, due := range []int{0, 2000} {
		m.enter(nil)
		lag := uint64(0)
		for range pairs {
			payments := make([]instruction.Instruction, due)
			for i := range payments {
				payments[i] = instruction.Instruction{Kind: instruction.Pay, Ref: fmt.Sprint(m.now, "-", i), From: d.accounts[d.IntN(len(d.accounts))].Account,
					To: d.accounts[d.IntN(len(d.accounts))].Account, Currency: "USD", Amount: 1, Schedule: instruction.Schedule{Due: m.now + 2*interval}}
			}
			m.pair(payments...)
			lag = max(lag, m.Membership().Clock().Lag)
		}
		name := map[bool]string{true: "idle", false: "busy"}[due == 0]
		b.ReportMetric(m.took.Seconds()*1000/pairs, "ms/pair-"+name)
		b.ReportMetric(float64(max(m.longest[0], m.longest[1]).Milliseconds()), "ms-longest-"+name)
		b.ReportMetric(float64(lag)/1000, "s-lag-"+name)
	}
	b.ReportMetric(0, "ns/op")
}
