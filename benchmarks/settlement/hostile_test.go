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
	// heldGroups: the same for groups.
	heldGroups load = "held-groups"
	// sides: unmatched ones, which all lapse at once.
	sides load = "sides"
)

var loads = []load{flips, parts, gridlock, stream, lastCalls, easy, groups, followers, repos, holds, heldGroups, sides}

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

// stranger is the last member's account. Its two others hold nothing.
var stranger, empty, alsoEmpty = accountOf(179, 0), accountOf(179, 1), accountOf(179, 2)

func (h *hostile) openMarket() *market {
	holdings, accounts := []ledger.Holding{{Account: stranger, Asset: "USD", Quantity: 1 << 20}}, []ledger.Account{{Account: empty}, {Account: alsoEmpty}}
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
			in.Schedule.Wait, in.Schedule.Priority = h.load != stream && h.load != lastCalls, instruction.Priority(h.IntN(3))
		}
		trades = append(trades, h.twist(in))
	}
	return trades
}

func hostileRef(number int) string { return fmt.Sprint("H", number) }

// twist gives the newest trade what sets its load apart.
func (h *hostile) twist(in instruction.Instruction) instruction.Instruction {
	switch s, before := &in.Schedule, h.drawn-h.members; {
	case h.load == lastCalls || h.load == easy:
		if s.Due != midnight { // Any other time gets no spare room.
			s.Due -= h.Int64N(interval)
		}
		s.GiveUp = s.Due
	case (h.load == groups || h.load == heldGroups) && (h.drawn-1)/h.members%instruction.MaxGroup > 0:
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
	if h.load == stream || h.load == lastCalls || h.load == easy {
		return h.draw(min(room, fullBlock), due)
	}
	for i := 0; (h.load == holds || h.load == heldGroups) && i < min(h.drawn, fullBlock/2); i++ {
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

// BenchmarkHostile reports how late a stranger's dated payments settle at worst, over 30 blocks: those that are funded, and
// those that need netting. The hostile members fill their shares. At midnight they also take all the spare room that they can get.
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
					funded, netted := h.play(b, m, test.start, 30)
					b.ReportMetric(funded, "s-late-funded")
					b.ReportMetric(netted, "s-late-netted")
					m.reportLongest(b)
				}
			})
		}
	}
}

func TestOneHostileMemberAtMidnightDelaysAStrangerByAtMostFourSeconds(t *testing.T) {
	testkit.Slow(t)
	if late, _ := playHostileMidnight(t); late > 4 {
		t.Errorf("the stranger's payment is %v s late", late)
	}
}

// The budget shrinks with the room, so that judging it takes as many blocks.
func TestNoNumberOfHostileMembersAtMidnightDelaysAStrangersFundedPayment(t *testing.T) {
	testkit.Slow(t)
	const scale = 64
	for _, members := range []int{10, 179} {
		h := &hostile{Rand: rand.New(rand.NewPCG(3, 3)), load: easy, members: members}
		m := h.openMarket()
		m.Limits.Open, m.Limits.SpareOpen, m.Limits.Budget, m.Limits.Window = m.Limits.Open/scale, m.Limits.SpareOpen/scale, m.Limits.Budget/scale, m.Limits.Window/scale
		if late, _ := h.play(t, m, midnight, 3); late > 0 {
			t.Errorf("%d members make the stranger's payment %v s late", members, late)
		}
	}
}

// The stranger has more due than its share of those that overtake.
func TestTenHostileMembersDelayAStrangersManyFundedPaymentsByAtMostTwoSeconds(t *testing.T) {
	testkit.Slow(t)
	if openbug.Fails(t, 1377, "s late") {
		return
	}
	const count = 8000
	h := &hostile{Rand: rand.New(rand.NewPCG(3, 3)), load: easy, members: 10}
	m := h.openMarket()
	trades := h.draw(h.members*(m.Limits.Open+m.Limits.Borrowed), midnight)
	for i := range count {
		trades = append(trades, probes(i, midnight)[0])
	}
	m.enter(trades)
	m.now = midnight - 2*interval
	for settled := 0; settled < count; {
		for _, leaf := range m.pair() {
			if _, isProbe := numberOf(leaf); isProbe && leaf.Outcome == instruction.Settled {
				settled++
			}
		}
		if m.now > midnight+hour {
			t.Fatalf("only %d payments have settled in an hour", settled)
		}
	}
	if late := float64(m.now-midnight) / 1000; late > 2 {
		t.Errorf("the last is %v s late", late)
	}
}

func TestOneHostileMemberAtMidnightDelaysAStrangersCircleByAtMostFourSeconds(t *testing.T) {
	testkit.Slow(t)
	if openbug.Fails(t, 287, "s late") {
		return
	}
	if _, late := playHostileMidnight(t); late > 4 {
		t.Errorf("the stranger's circle is %v s late", late)
	}
}

// A sixteenth of the spare room is enough to show either.
func playHostileMidnight(t *testing.T) (funded, netted float64) {
	h := &hostile{Rand: rand.New(rand.NewPCG(3, 3)), load: gridlock, members: 1}
	m := h.openMarket()
	m.Limits.Borrowed /= 16
	return h.play(t, m, midnight, 3)
}

// probes returns a block's three payments of the stranger's. The first is funded, and the others are a circle.
func probes(block int, due int64) (payments []instruction.Instruction) {
	for i, pair := range [...][2]instruction.Account{{stranger, stranger}, {empty, alsoEmpty}, {alsoEmpty, empty}} {
		payments = append(payments, instruction.Instruction{Kind: instruction.Pay, Ref: numberedRef(3*block + i), From: pair[0], To: pair[1],
			Currency: "USD", Amount: 1, Schedule: instruction.Schedule{Due: due}})
	}
	return payments
}

// play returns how many seconds late the worst payments of so many blocks settle.
func (h *hostile) play(b testing.TB, m *market, start int64, blocks int) (funded, netted float64) {
	quota := h.members * m.Limits.Open
	if start == midnight {
		quota += min(h.members*m.Limits.Borrowed, m.Limits.SpareOpen)
	}
	m.enter(h.draw(quota, start))
	m.now = start - 2*interval
	_, m.isTimed = b.(*testing.B)
	var worst [3]int64
	var settled [3]int
	var dues []int64
	for block, room := 0, 0; min(settled[0], settled[1]) < blocks; block++ {
		due := m.now + max(m.gap, interval) + interval // A probe that is due as it enters gets no netting.
		dues = append(dues, due)
		fed := h.feed(block, due, room)
		room = max(room-len(fed), 0)
		for _, leaf := range m.pair(append(fed, probes(block, due)...)...) {
			switch sent, isProbe := numberOf(leaf); {
			case !leaf.Outcome.Ended():
			case !isProbe:
				room++
			case leaf.Outcome != instruction.Settled:
				b.Fatalf("a payment of the stranger's is %v", leaf.Outcome)
			default:
				settled[sent%3], worst[sent%3] = settled[sent%3]+1, max(worst[sent%3], m.now-dues[sent/3])
			}
		}
		if m.now > start+hour {
			b.Fatalf("only %d payments have settled in an hour", settled)
		}
	}
	return float64(worst[0]) / 1000, float64(worst[1]) / 1000
}
