package settlement

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// A load is how a hostile member keeps the clock busy, within its own accounts.
type load string

const (
	// flips: DVPs that never have both legs, which two transfers have tried again in every block.
	flips load = "flips"
	// parts: opposite trades that pass one unit to and fro, in a hundred parts each.
	parts load = "parts"
	// gridlock: random DVPs of all priorities with little cover, which fall due at once and then wait.
	gridlock load = "gridlock"
	// stream: the same without waiting, topped up to the quota in every block.
	stream load = "stream"
	// lastCalls: a stream whose trades give up as they fall due, at scattered times between two blocks.
	lastCalls load = "last-calls"
	// easy: a stream of funded payments, at scattered times.
	easy load = "easy"
	// groups: a gridlock whose trades are linked in the largest groups, and all wait.
	groups load = "groups"
	// followers: funded payments, each of which comes after the one before.
	followers load = "followers"
	// repos: a gridlock of repos that close a moment after they open.
	repos load = "repos"
	// holds: a gridlock of which each block holds and releases as many trades as it has room for.
	holds load = "holds"
	// sides: unmatched ones, which all lapse at once.
	sides load = "sides"
	// unpaid: last calls, beside an issuer's whole quota of due coupons that wait for cash.
	unpaid load = "unpaid-coupons"
	// lapsing: a stream of such coupons, which fall due and give up at scattered times.
	lapsing load = "lapsing-coupons"
)

var loads = []load{flips, parts, gridlock, stream, lastCalls, easy, groups, followers, repos, holds, sides, unpaid, lapsing}

func (l load) makesLastCalls() bool { return l == lastCalls || l == unpaid }

// hostileAccounts is how many accounts each hostile member has. The first three are for flips and parts. A block
// has room for fullBlock trades.
const hostileAccounts, fullBlock = 203, 68_000

type hostile struct {
	*rand.Rand
	load    load
	members int
	drawn   int
}

func accountOf(member, id int) instruction.Account {
	return instruction.Account{Member: uint64(member), ID: strconv.Itoa(id)}
}

// stranger is the last member. Only its first account holds anything.
const stranger = 179

func (h *hostile) openMarket() *market {
	holdings, accounts := []ledger.Holding{{Account: accountOf(stranger, 0), Asset: "USD", Quantity: 1000}}, []ledger.Account(nil)
	for _, probe := range probes[1:] {
		accounts = append(accounts, ledger.Account{Account: accountOf(stranger, probe.from)})
	}
	hold := func(member, id int, asset string, quantity uint64) {
		holdings = append(holdings, ledger.Holding{Account: accountOf(member, id), Asset: asset, Quantity: quantity})
	}
	for member := range h.members {
		accounts = append(accounts, ledger.Account{Account: accountOf(member, 0)})
		hold(member, 1, "USD", 1)
		hold(member, 1, "EUR", 1<<30)
		hold(member, 2, isin(0), 1)
		for id := 3; id < hostileAccounts; id++ {
			hold(member, id, "USD", 1000)
			hold(member, id, isin(0), 100)
		}
	}
	return openMarket(holdings, accounts, defaultQuotas)
}

// draw returns trades of the hostile members in turn.
func (h *hostile) draw(count int, due int64) (trades []instruction.Instruction) {
	for range count {
		h.drawn++
		member, turn := h.drawn%h.members, h.drawn/h.members%2
		in := instruction.Instruction{Kind: instruction.DVP, Ref: hostileRef(h.drawn), From: accountOf(member, 0), To: accountOf(member, 1),
			ISIN: isin(0), Quantity: 1, Currency: "USD", Amount: 1, Schedule: instruction.Schedule{Due: due, Wait: true}}
		switch from := h.IntN(200); h.load {
		case flips:
		case parts:
			in.Kind, in.Currency, in.Amount, in.Quantity, in.From, in.To = instruction.FOP, "", 0, 100, accountOf(member, turn), accountOf(member, 1-turn)
			in.Schedule.Partial, in.Schedule.Priority = true, instruction.Top
		case easy, followers:
			in.Kind, in.From, in.ISIN, in.Quantity, in.Currency = instruction.Pay, in.To, "", 0, "EUR"
		default:
			in.From, in.To, in.Quantity, in.Amount = accountOf(member, 3+from), accountOf(member, 3+(from+1+h.IntN(199))%200), 1+h.Uint64N(300), 1+h.Uint64N(3000)
			in.Schedule.Wait, in.Schedule.Priority = h.load != stream && !h.load.makesLastCalls(), instruction.Priority(h.IntN(3))
		}
		trades = append(trades, h.twist(in))
	}
	return trades
}

// issuedBonds is how many an issuer needs for its whole quota of payouts.
const issuedBonds = 1024

func issuedBond(member, number int) string { return isin(1 + member*issuedBonds + number%issuedBonds) }

func (h *hostile) issues() (issues []instruction.Instruction) {
	for i := range h.members * issuedBonds {
		member := i % h.members
		issues = append(issues, instruction.Instruction{Kind: instruction.Issue, Ref: fmt.Sprint("I", i), By: uint64(member), To: accountOf(member, 2),
			ISIN: issuedBond(member, i/h.members), Quantity: 1})
	}
	return issues
}

// coupons returns some of the hostile members in turn, which they can't pay.
func (h *hostile) coupons(count int, due int64) (coupons []instruction.Instruction) {
	for range count {
		h.drawn++
		member, s := h.drawn%h.members, instruction.Schedule{Due: due, Wait: true}
		if h.load == lapsing {
			s.Due -= h.Int64N(interval)
			s.GiveUp = s.Due
		}
		coupons = append(coupons, instruction.Instruction{Kind: instruction.Coupon, Ref: hostileRef(h.drawn), From: accountOf(member, 3+h.IntN(200)),
			ISIN: issuedBond(member, h.drawn/h.members), Quantity: 1, Currency: "EUR", Amount: 1, Schedule: s})
	}
	return coupons
}

// fill takes all the room that the hostile members can get.
func (h *hostile) fill(b testing.TB, m *market, start int64) {
	if h.load == unpaid || h.load == lapsing {
		m.enter(h.issues())
		for _, leaf := range m.pair(h.coupons(h.members*m.Limits.Payouts, start)...) {
			if leaf.Outcome != instruction.AwaitingDate {
				b.Fatalf("a coupon is %v", leaf.Outcome)
			}
		}
	}
	quota := h.members * m.Limits.Open
	if start == midnight {
		quota += min(h.members*m.Limits.Borrowed, m.Limits.SpareOpen)
	}
	m.enter(h.draw(quota, start))
}

func hostileRef(number int) string { return fmt.Sprint("H", number) }

// twist gives the newest trade what sets its load apart.
func (h *hostile) twist(in instruction.Instruction) instruction.Instruction {
	switch s, before := &in.Schedule, h.drawn-h.members; {
	case h.load.makesLastCalls() || h.load == easy:
		if s.Due != midnight { // Any other time gets no spare room.
			s.Due -= h.Int64N(interval)
		}
		s.GiveUp = s.Due
	case h.load == groups && (h.drawn-1)/h.members%instruction.MaxGroup > 0:
		s.With = hostileRef(before)
	case h.load == followers && before > 0:
		s.After = hostileRef(before)
	case h.load == repos:
		s.Repo = instruction.Repo{Due: s.Due + 2*interval, Amount: 2 * in.Amount}
	case h.load == sides:
		in.Kind, s.GiveUp = instruction.Deliver, s.Due
	}
	return in
}

// feed returns what the hostile members send in a block, if they have room for so many more open trades.
func (h *hostile) feed(block int, due int64, room int) (instructions []instruction.Instruction) {
	if h.load == lapsing {
		return h.coupons(min(room, fullBlock), due)
	}
	if h.load == stream || h.load.makesLastCalls() || h.load == easy {
		return h.draw(min(room, fullBlock), due)
	}
	for i := 0; h.load == holds && i < min(h.drawn, fullBlock/2); i++ {
		target := 1 + (block*fullBlock/2+i)%h.drawn
		for _, kind := range []instruction.Kind{instruction.Hold, instruction.Release} {
			instructions = append(instructions, instruction.Instruction{Kind: kind, Ref: fmt.Sprint("R", block*fullBlock+len(instructions)), By: uint64(target % h.members), Target: hostileRef(target)})
		}
	}
	for member := range h.members {
		bond := instruction.Instruction{Kind: instruction.FOP, Ref: fmt.Sprint("B", block), From: accountOf(member, 2), To: accountOf(member, 0), ISIN: isin(0), Quantity: 1}
		cent := instruction.Instruction{Kind: instruction.Pay, Ref: fmt.Sprint("C", block), From: accountOf(member, 1), To: accountOf(member, 2), Currency: "USD", Amount: 1}
		if h.load == flips && block%2 == 1 {
			bond.From, bond.To, cent.From, cent.To = bond.To, bond.From, cent.To, cent.From
		}
		instructions = append(instructions, bond, cent)
	}
	return instructions
}

// BenchmarkHostile reports how late each kind of a stranger's dated payments settles at worst, over 30 blocks. The hostile
// members fill their shares. At midnight they also take all the spare room that they can get.
func BenchmarkHostile(b *testing.B) {
	for _, test := range []struct {
		name    string
		members int
		start   int64
	}{{"one", 1, midnight + hour}, {"ten", 10, midnight + hour}, {"sixty", 60, midnight + hour}, {"all", 179, midnight + hour},
		{"one-at-midnight", 1, midnight}, {"ten-at-midnight", 10, midnight}, {"all-at-midnight", 179, midnight}} {
		for _, load := range loads {
			b.Run(fmt.Sprint(test.name, "/", load), func(b *testing.B) {
				for b.Loop() {
					h := &hostile{Rand: rand.New(rand.NewPCG(3, 3)), load: load, members: test.members}
					m := h.openMarket()
					for kind, late := range h.play(b, m, test.start, 30) {
						b.ReportMetric(late, "s-late-"+string(kind))
					}
					m.reportLongest(b)
				}
			})
		}
	}
}

func TestOneHostileMemberAtMidnightDelaysAStrangersFundedTradesAndCirclesByAtMostFourSeconds(t *testing.T) {
	testkit.Slow(t)
	expectAtMostFourSeconds(t, gridlock, midnight, alone, circle)
}

// With the room and the budget cut alike, judging the night takes more than a block.
func TestTenHostileMembersAtMidnightDelayAStrangersCirclesByAtMostFourSeconds(t *testing.T) {
	testkit.Slow(t)
	h := &hostile{Rand: rand.New(rand.NewPCG(3, 3)), load: followers, members: 10}
	m := h.openMarket()
	m.Limits.Open, m.Limits.SpareOpen, m.Limits.Budget = m.Limits.Open/64, m.Limits.SpareOpen/64, m.Limits.Budget/64
	if late := h.play(t, m, midnight, 3)[circle]; late > 4 {
		t.Errorf("the stranger's circle is %v s late", late)
	}
}

// Two issuers and a ninetieth of the budget stand for 180.
func TestTheClockKeepsUpThoughNoIssuerCanPay(t *testing.T) {
	if openbug.Fails(t, 297, "behind") {
		return
	}
	h := &hostile{Rand: rand.New(rand.NewPCG(3, 3)), load: unpaid, members: 2}
	m := h.openMarket()
	m.enter(h.issues())
	m.enter(h.coupons(h.members*m.Limits.Payouts, m.now))
	m.Limits.Budget /= 90
	for block := range 20 {
		m.pair(strangersPayment(numberedRef(block), 0, 0, 1, instruction.Schedule{}))
	}
	if lag := m.now - m.Apply(ledger.Block{Time: m.now}).Clock; lag > 4000 {
		t.Errorf("the clock is %d ms behind", lag)
	}
}

func TestOneHostileMemberAtMidnightDelaysAStrangersContestedCircleByAtMostFourSeconds(t *testing.T) {
	testkit.Slow(t)
	if !openbug.Fails(t, 287, "s late") {
		expectAtMostFourSeconds(t, gridlock, midnight, contested)
	}
}

func TestAnIssuerWhoCannotPayDelaysAStrangerByAtMostFourSeconds(t *testing.T) {
	testkit.Slow(t)
	for _, load := range []load{unpaid, lapsing} {
		expectAtMostFourSeconds(t, load, midnight+hour, alone, circle, contested)
	}
}

// expectAtMostFourSeconds plays one hostile member. A sixteenth of its spare room is enough to keep the clock far behind.
func expectAtMostFourSeconds(t *testing.T, load load, start int64, kinds ...probeKind) {
	h := &hostile{Rand: rand.New(rand.NewPCG(3, 3)), load: load, members: 1}
	m := h.openMarket()
	m.Limits.Borrowed /= 16
	late := h.play(t, m, start, 3)
	for _, kind := range kinds {
		if late[kind] > 4 {
			t.Errorf("under %s, the stranger's payment (%s) is %v s late", load, kind, late[kind])
		}
	}
}

type probeKind string

const (
	// alone is a funded payment, and circle two that are funded together.
	alone  probeKind = "funded"
	circle probeKind = "circle"
	// contested is a circle through an account that owes more than it gets, so that netting has to choose.
	contested probeKind = "contested"
)

// probes are the stranger's payments in each block.
var probes = [...]struct {
	kind     probeKind
	from, to int
}{{alone, 0, 0}, {circle, 1, 2}, {circle, 2, 1}, {contested, 3, 4}, {contested, 4, 3}}

func strangersPayment(ref string, from, to int, amount uint64, schedule instruction.Schedule) instruction.Instruction {
	return instruction.Instruction{Kind: instruction.Pay, Ref: ref, From: accountOf(stranger, from), To: accountOf(stranger, to), Currency: "USD", Amount: amount, Schedule: schedule}
}

// play returns how many seconds late the worst probes of so many blocks settle.
func (h *hostile) play(b testing.TB, m *market, start int64, blocks int) map[probeKind]float64 {
	m.pair(strangersPayment("rival", 3, 0, 1000, instruction.Schedule{Wait: true}))
	h.fill(b, m, start)
	m.now = start - 2*interval
	late := map[probeKind]float64{}
	for block, room, open := 0, 0, blocks*len(probes); open > 0; block++ {
		due := m.now + 2*interval
		fed := h.feed(block, due, room)
		room = max(room-len(fed), 0)
		for i, probe := range probes {
			if block < blocks || probe.kind == alone {
				fed = append(fed, strangersPayment(numberedRef(block*len(probes)+i), probe.from, probe.to, 1, instruction.Schedule{Due: due}))
			}
		}
		for _, leaf := range m.pair(fed...) {
			switch number, isProbe := numberOf(leaf); {
			case !leaf.Outcome.Ended():
			case !isProbe:
				room++
			case leaf.Outcome != instruction.Settled:
				b.Fatalf("a payment of the stranger's is %v", leaf.Outcome)
			case number < blocks*len(probes):
				kind, sent := probes[number%len(probes)].kind, number/len(probes)
				open, late[kind] = open-1, max(late[kind], float64((block-sent-1)*interval)/1000)
			}
		}
		if m.now > start+hour {
			b.Fatalf("%d payments have not settled in an hour", open)
		}
	}
	return late
}
