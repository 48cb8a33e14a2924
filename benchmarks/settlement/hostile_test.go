package settlement

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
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
)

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

// stranger is the last member.
var stranger = accountOf(179, 0)

func (h *hostile) openMarket() *market {
	holdings, accounts := []ledger.Holding{{Account: stranger, Asset: "USD", Quantity: 1000}}, []ledger.Account(nil)
	hold := func(member, id int, asset string, quantity uint64) {
		holdings = append(holdings, ledger.Holding{Account: accountOf(member, id), Asset: asset, Quantity: quantity})
	}
	for member := range h.members {
		accounts = append(accounts, ledger.Account{Account: accountOf(member, 0)})
		hold(member, 1, "USD", 1)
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
		in := instruction.Instruction{Kind: instruction.DVP, Ref: fmt.Sprint("H", h.drawn), From: accountOf(member, 0), To: accountOf(member, 1),
			ISIN: isin(0), Quantity: 1, Currency: "USD", Amount: 1, Schedule: instruction.Schedule{Due: due, Wait: true}}
		switch from := h.IntN(200); h.load {
		case flips:
		case parts:
			in.Kind, in.Currency, in.Amount, in.Quantity, in.From, in.To = instruction.FOP, "", 0, 100, accountOf(member, turn), accountOf(member, 1-turn)
			in.Schedule.Partial, in.Schedule.Priority = true, instruction.Top
		default:
			in.From, in.To, in.Quantity, in.Amount = accountOf(member, 3+from), accountOf(member, 3+(from+1+h.IntN(199))%200), 1+h.Uint64N(300), 1+h.Uint64N(3000)
			in.Schedule.Wait, in.Schedule.Priority = h.load == gridlock, instruction.Priority(h.IntN(3))
		}
		if h.load == lastCalls {
			in.Schedule.Due -= h.Int64N(interval)
			in.Schedule.GiveUp = in.Schedule.Due
		}
		trades = append(trades, in)
	}
	return trades
}

// feed returns what the hostile members send in a block, if they have room for so many more open trades.
func (h *hostile) feed(block int, due int64, room int) (instructions []instruction.Instruction) {
	if h.load == stream || h.load == lastCalls {
		return h.draw(min(room, fullBlock), due)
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

// BenchmarkHostile reports how late a stranger's funded dated payments settle at worst, over 60 blocks. The hostile members
// fill their shares. At midnight they also take all the spare room that they can get.
func BenchmarkHostile(b *testing.B) {
	for _, test := range []struct {
		name    string
		members int
		start   int64
	}{{"one", 1, midnight + hour}, {"ten", 10, midnight + hour}, {"sixty", 60, midnight + hour}, {"all", 179, midnight + hour}, {"one-at-midnight", 1, midnight}} {
		for _, load := range []load{flips, parts, gridlock, stream, lastCalls} {
			b.Run(fmt.Sprint(test.name, "/", load), func(b *testing.B) {
				for b.Loop() {
					h := &hostile{Rand: rand.New(rand.NewPCG(3, 3)), load: load, members: test.members}
					m := h.openMarket()
					b.ReportMetric(h.play(b, m, test.start, 60), "s-late")
					m.reportLongest(b)
				}
			})
		}
	}
}

// A sixteenth of the spare room is enough to show it.
func TestOneHostileMemberAtMidnightDelaysAStrangerByAtMostFourSeconds(t *testing.T) {
	testkit.Slow(t)
	h := &hostile{Rand: rand.New(rand.NewPCG(3, 3)), load: gridlock, members: 1}
	m := h.openMarket()
	m.Limits.Borrowed /= 16
	if late := h.play(t, m, midnight, 3); late > 4 {
		t.Errorf("the stranger's payment is %v s late", late)
	}
}

// play returns how many seconds late the worst of so many payments settles.
func (h *hostile) play(b testing.TB, m *market, start int64, probes int) float64 {
	quota := h.members * m.Limits.Open
	if start == midnight {
		quota += min(h.members*m.Limits.Borrowed, m.Limits.SpareOpen)
	}
	m.enter(h.draw(quota, start))
	m.now = start - 2*interval
	settled, worst, room := 0, 0, 0
	for block := 0; settled < probes; block++ {
		due := m.now + 2*interval
		probe := instruction.Instruction{Kind: instruction.Pay, Ref: numberedRef(block), From: stranger, To: stranger, Currency: "USD", Amount: 1, Schedule: instruction.Schedule{Due: due}}
		fed := h.feed(block, due, room)
		room = max(room-len(fed), 0)
		for _, leaf := range m.pair(append(fed, probe)...) {
			if sent, isProbe := numberOf(leaf); isProbe && leaf.Outcome == instruction.Settled {
				settled, worst = settled+1, max(worst, block-sent-1)
			} else if leaf.Outcome.Ended() {
				room++
			}
		}
		if m.now > start+hour {
			b.Fatalf("only %d payments have settled in an hour", settled)
		}
	}
	return float64(worst*interval) / 1000
}
