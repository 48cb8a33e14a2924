package settlement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A shape says how hard a day is.
type shape string

const (
	// funded: every account holds all that it is to give, gross.
	funded shape = "funded"
	// exact: every account holds just its net debt, and no trade waits. All can settle, but only together.
	exact shape = "exact"
	// payments: as exact, but payments between random accounts, of which there is one for every four.
	payments shape = "payments"
	// chains: a tenth of first sellers lack the bonds, cash is 0.9 to 1.1 of net debt, and all wait.
	chains shape = "chains"
	// hurried: as chains, but all give up after 3 s.
	hurried shape = "hurried"
	// mixed: as chains, but a third have each priority, two in five don't wait, and some allow parts.
	mixed shape = "mixed"
	// aged: as chains, but a quarter have failed the day before, and some allow parts.
	aged shape = "aged"
)

// A day is chains and circles of two to six DVPs among members of uneven size, which all fall due at midnight. It has an
// account and a bond for every 50 trades.
type day struct {
	*rand.Rand
	shape    shape
	bonds    int
	trades   []instruction.Instruction
	accounts []ledger.Account
	// needs is what each position is to hold, and positions has its keys in the order of their first use.
	needs     map[position]int64
	positions []position
}

type position struct {
	account int
	asset   string
}

func drawDay(count int, shape shape) *day {
	d := &day{Rand: rand.New(rand.NewPCG(1, 7)), shape: shape, bonds: max(count/50, 400), needs: map[position]int64{}}
	for range max(count/50, ledgertest.MarketMembers) {
		d.open(uint64(d.skewed(ledgertest.MarketMembers)))
	}
	for shape == payments && len(d.accounts) < count/4 {
		d.open(d.Uint64N(ledgertest.MarketMembers))
	}
	for len(d.trades) < count {
		if shape == payments {
			d.drawPayment()
		} else {
			d.drawChain()
		}
	}
	return d
}

func (d *day) skewed(n int) int { return min(int(math.Pow(d.Float64(), 2.5)*float64(n)), n-1) }

func (d *day) open(member uint64) {
	d.accounts = append(d.accounts, ledger.Account{Account: instruction.Account{Member: member, ID: strconv.Itoa(len(d.accounts))}, Unsolicited: true})
}

func (d *day) need(account int, asset string, quantity int64) {
	p := position{account, asset}
	if _, known := d.needs[p]; !known {
		d.positions = append(d.positions, p)
	}
	d.needs[p] += quantity
}

func (d *day) drawPayment() {
	from, amount := d.IntN(len(d.accounts)), 1+d.Uint64N(100_000)
	to := (from + 1 + d.IntN(len(d.accounts)-1)) % len(d.accounts)
	d.need(from, "USD", int64(amount))
	d.need(to, "USD", -int64(amount))
	d.trades = append(d.trades, instruction.Instruction{Kind: instruction.Pay, Ref: numberedRef(len(d.trades)), From: d.accounts[from].Account,
		To: d.accounts[to].Account, Currency: "USD", Amount: amount, Schedule: instruction.Schedule{Due: midnight}})
}

func (d *day) drawChain() {
	bond, quantity, links, circle := isin(d.skewed(d.bonds)), uint64(1+1000*math.Exp(d.NormFloat64())), 2+d.IntN(5), d.IntN(4) == 0
	first := d.skewed(len(d.accounts))
	if lacks := d.IntN(10) == 0; !circle && (d.shape == exact || !lacks) {
		d.need(first, bond, int64(quantity))
	}
	for link, seller := 0, first; link < links; link++ {
		buyer := d.skewed(len(d.accounts))
		for buyer == seller || buyer == first {
			buyer = d.IntN(len(d.accounts))
		}
		if circle && link == links-1 {
			buyer = first
		}
		d.drawSale(seller, buyer, bond, quantity)
		seller = buyer
	}
}

func (d *day) drawSale(seller, buyer int, bond string, quantity uint64) {
	in := instruction.Instruction{Kind: instruction.DVP, Ref: numberedRef(len(d.trades)), From: d.accounts[seller].Account, To: d.accounts[buyer].Account,
		ISIN: bond, Quantity: quantity, Currency: "USD", Amount: quantity * (9800 + d.Uint64N(400)), Schedule: instruction.Schedule{Due: midnight, Wait: d.shape != exact}}
	switch priority, wait, partial := instruction.Priority(d.IntN(3)), d.IntN(5) < 3, d.IntN(10) < 3; d.shape {
	case hurried:
		in.Schedule.GiveUp = midnight + 3000
	case aged:
		if in.Schedule.Partial = partial; d.IntN(4) == 0 {
			in.Schedule.Due, in.Schedule.Hold = 0, true
		}
	case mixed:
		in.Schedule.Priority, in.Schedule.Wait, in.Schedule.Partial = priority, wait, wait && partial
	}
	if d.need(buyer, "USD", int64(in.Amount)); d.shape == funded {
		d.need(seller, bond, int64(quantity))
	} else {
		d.need(seller, "USD", -int64(in.Amount))
	}
	d.trades = append(d.trades, in)
}

// issuer holds one of each bond, so that every bond exists.
var issuer = instruction.Account{ID: "issuer"}

func (d *day) holdings() (holdings []ledger.Holding) {
	for _, p := range d.positions {
		quantity := d.needs[p]
		if p.asset == "USD" && (d.shape == chains || d.shape == hurried || d.shape == mixed || d.shape == aged) {
			quantity = int64(float64(quantity) * (0.9 + 0.2*d.Float64()))
		}
		if quantity > 0 {
			holdings = append(holdings, ledger.Holding{Account: d.accounts[p.account].Account, Asset: p.asset, Quantity: uint64(quantity)})
		}
	}
	for i := range d.bonds {
		holdings = append(holdings, ledger.Holding{Account: issuer, Asset: isin(i), Quantity: 1})
	}
	return holdings
}

// BenchmarkDay reports how many seconds of blocks it takes until every trade has had an outcome, and the share of the value
// that has settled three cycles later. It fails if that is below the least that we accept:
// journal/settlement-clock.md says where those figures are from.
func BenchmarkDay(b *testing.B) {
	for _, test := range []struct {
		trades int
		shape  shape
		least  float64
	}{
		{100_000, funded, 100}, {100_000, exact, 100}, {100_000, chains, 91.3}, {100_000, hurried, 91.3}, {100_000, mixed, 85},
		{200_000, mixed, 90}, {500_000, funded, 100}, {500_000, chains, 90}, {500_000, mixed, 90},
		{1_000_000, funded, 100}, {1_000_000, exact, 100}, {1_000_000, payments, 100}, {1_000_000, chains, 87.0}, {1_000_000, mixed, 46.8},
		{2_000_000, chains, 86.2}, {100_000, aged, 91.3},
	} {
		b.Run(fmt.Sprint(test.trades, "-", test.shape), func(b *testing.B) {
			for b.Loop() {
				if settled := playDay(b, drawDay(test.trades, test.shape)); settled < test.least {
					b.Errorf("%.2f%% of the value has settled, and not %.1f%%", settled, test.least)
				}
			}
		})
	}
}

// enter returns a market with the day's trades, just before midnight.
func (d *day) enter(enterTrades func(*market)) *market {
	settlement := defaultQuotas
	if d.shape == aged {
		must.Do(settlement.DvPCutOff.UnmarshalText([]byte("23:30")))
	}
	m := openMarket(d.holdings(), d.accounts, settlement)
	enterTrades(m)
	var releases []instruction.Instruction
	for i, in := range d.trades {
		if in.Schedule.Hold {
			releases = append(releases, instruction.Instruction{Kind: instruction.Release, Ref: fmt.Sprint("release-", i), By: in.Sender(), Target: in.Ref})
		}
	}
	m.now = midnight - hour/4
	m.enter(releases)
	m.now = midnight - interval
	return m
}

func playDay(b *testing.B, d *day) (percentSettled float64) {
	m, count := d.enter(func(m *market) { m.enterForMidnight(b, d.trades, len(d.trades)) }), len(d.trades)
	var value, moved uint64
	for _, in := range d.trades {
		value += in.Amount
	}
	answered, unanswered := make([]bool, count), count
	follow := func(leaf ledger.Leaf) (done bool) {
		if number, numbered := numberOf(leaf); numbered && !answered[number] {
			answered[number], unanswered = true, unanswered-1
		}
		moved += leaf.Said().Moved.Amount
		return unanswered == 0
	}
	m.playUntil(b, count, follow)
	for range 3 {
		m.playQuietly(follow)
	}
	percentSettled = 100 * float64(moved) / float64(value)
	b.ReportMetric(percentSettled, "%-of-value")
	m.reportLongest(b)
	return percentSettled
}

// requireSettled fails unless the first cycle of a day settles some share of its value.
func requireSettled(t *testing.T, d *day, window int, percent uint64) {
	m := d.enter(func(m *market) { m.enter(d.trades) })
	m.Limits.Budget, m.Limits.Window = math.MaxInt, window
	var value, moved uint64
	for _, in := range d.trades {
		value += in.Amount
	}
	for _, leaf := range m.pair() {
		moved += leaf.Said().Moved.Amount
	}
	if 100*moved < percent*value {
		t.Errorf("only %d%% of the value has settled", 100*moved/value)
	}
}

func TestYesterdaysFailuresDoNotHalveANight(t *testing.T) {
	testkit.Slow(t)
	requireSettled(t, drawDay(100_000, aged), 1<<15, 90)
}

func TestPrioritiesDoNotHalveALargeNight(t *testing.T) {
	testkit.Slow(t)
	requireSettled(t, drawDay(200_000, mixed), 1<<15, 80)
}
