package ledger

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A busyMarket draws a night that meets a day's end or a cut-off, and later instructions of every kind that moves something.
type busyMarket struct {
	*rand.Rand
	// start is the time from which its times count, in milliseconds.
	start int
	// sent has each ref with its sender.
	sent [][2]string
}

func (m *busyMarket) pick(words ...string) string { return words[m.IntN(len(words))] }
func (m *busyMarket) at(after ...int) string {
	return fmt.Sprint(m.start+after[m.IntN(len(after))], "ms")
}
func (m *busyMarket) member() string  { return m.pick("0", "0", "1", "2", "77") }
func (m *busyMarket) account() string { return m.member() + m.pick("", "", "", "/B") }

func (m *busyMarket) line(sender, format string, args ...any) string {
	ref := fmt.Sprint("r", len(m.sent))
	sender, _, _ = strings.Cut(sender, "/")
	m.sent = append(m.sent, [2]string{ref, sender})
	return ref + " " + fmt.Sprintf(format, args...) + "\n"
}

func (m *busyMarket) trade(from string, most int, schedule string) string {
	to, bonds, cash := m.account(), 1+m.IntN(most), 300+m.IntN(1000*most)
	switch m.IntN(7) {
	case 0:
		return m.line(from, "DVP %s>%s bond=%d EUR=%d %s", from, to, bonds, cash, schedule)
	case 1, 2:
		return m.line(from, "PAY %s>%s EUR=%d %s", from, to, cash, strings.ReplaceAll(schedule, "partial", "wait"))
	case 3:
		return m.line(from, "DELIVER %s>%s bond=%d EUR=%d %s", from, to, bonds, cash, schedule) +
			m.line(to, "RECEIVE %s>%s bond=%d EUR=%d %s", from, to, bonds, cash-m.IntN(2)*150, schedule)
	case 4:
		return m.line(to, "RECEIVE_FREE %s>%s bond=%d %s", from, to, bonds, schedule) + m.line(from, "DELIVER_FREE %s>%s bond=%d %s", from, to, bonds, schedule)
	}
	return m.line(from, "FOP %s>%s bond=%d %s", from, to, bonds, schedule)
}

func (m *busyMarket) other() string {
	by, to, bonds, cash, target := m.member(), m.member(), 1+m.IntN(120), 1+m.IntN(120_000), m.sent[m.IntN(len(m.sent))]
	switch m.IntN(15) {
	case 0, 1:
		return m.line(by, "SWEEP %s>2/WITHDRAWALS EUR=%d", by, cash)
	case 2:
		return m.line(by, "ASK_WITHDRAWAL %s>2/WITHDRAWALS EUR=%d", by, cash)
	case 3:
		return m.pick(m.line("2", "FUND by=2 >%s EUR=%d", by, cash), m.line("2", "WITHDRAW by=2 %s> EUR=%d", by, cash))
	case 4:
		return m.pick(m.line("1", "ISSUE by=1 >%s bond=%d", by, bonds), m.line("1", "REDEEM by=1 %s> bond=%d", by, bonds))
	case 5:
		return m.line(by, "PLEDGE %s>%[1]s/A~pledge~3 subject=3 bond=%d", by, bonds)
	case 6:
		return m.line("3", "END_PLEDGE by=3 %s/A~pledge~3>%s bond=%d", by, m.pick(by, "3"), 1+bonds/4)
	case 7:
		return m.line(by, "SHARE_CASH %s/B>%[1]s%s", by, m.pick("", "", "/B"))
	case 8, 9:
		return m.line(target[1], "%s by=%s target=%s", m.pick("CANCEL", "HOLD", "RELEASE", "RELEASE"), target[1], target[0])
	case 10:
		return m.line(target[1], "MODIFY by=%s target=%s %s", target[1], target[0], m.pick("priority=top", "parts=yes"))
	case 11:
		return m.line(by, "DVP %s>%s bond=%d EUR=%d repo=%s@%d", by, to, bonds, cash/2+1, m.at(9500, 12_000), cash)
	case 12:
		return m.line(target[1], "FOP %s>%s bond=%d wait %s=%s", target[1], to, bonds, m.pick("after", "with"), target[0])
	case 13:
		return m.line("0", "%s by=0 subject=%s", m.pick("SUSPEND", "REINSTATE"), m.pick("2", "77"))
	}
	return m.trade(m.account(), 60, m.pick("wait", "partial", "wait top", "wait hold", "due="+m.at(7000)))
}

func (m *busyMarket) blocks() []string {
	seller, due := m.member(), "due="+m.at(2000)
	night := "20x own# PAY 3>3 EUR=100_00 " + due + "\n" + m.line("3", "FOP 3>%s bond=100 %s", seller, due) + m.line("3", "PAY 3>%s EUR=500_00 %s", seller, due)
	if m.start < 8000 && m.IntN(3) > 0 { // A sale that is short at the record time raises a claim.
		night += m.line("1", "COUPON 1> bond=1 EUR=%d record=10s due=%s", 1+m.IntN(400), m.pick("10s", "11s", "12s"))
		night += m.line(seller, "DVP %s>%s bond=%d EUR=5 due=%s %s", seller, m.member(), 150+m.IntN(150), m.at(1500), m.pick("wait", "partial", "wait hold"))
		night += m.line("1", "FUND by=2 >1 EUR=2000_00")
	}
	for range m.IntN(7) {
		switch route := m.member() + ">" + m.member(); m.IntN(8) {
		case 0:
			night += m.line(route[:strings.Index(route, ">")], "DVP %s bond=%d EUR=%d repo=%s@%d", route, 1+m.IntN(100), 1+m.IntN(50_000), m.at(2000, 2500, 4500), 1+m.IntN(100_000))
		case 1:
			night += m.pick(m.line("1", "COUPON 1> bond=1 EUR=%d record=10s due=%s", 1+m.IntN(400), m.at(5000, 9000)),
				m.line("1", "REPAY 1> bond=1 EUR=%d subject=0 due=%s", 1+m.IntN(400), m.at(4500, 5500)))
		case 2, 3:
			night += m.other()
		default:
			night += m.trade(m.account(), 90, "due="+m.at(1500, 2000, 2000, 2000, 3500, 4500)+m.pick("", " wait", " partial", " wait hold", " give-up="+m.at(5000)))
		}
	}
	blocks := []string{night, "", m.trade(seller, 190, "") + m.trade(seller, 150, "")}
	for len(blocks) < 8 {
		block := ""
		for range m.IntN(4) {
			if m.IntN(2) == 0 {
				block += m.other()
			} else {
				block += m.trade(m.pick(seller, m.account()), 140, "")
			}
		}
		blocks = append(blocks, block)
	}
	return blocks
}

func TestABacklogChangesNoEndingBesideSweepsPledgesAndCutOffs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		m := &busyMarket{Rand: rand.New(rand.NewPCG(seed, 1))}
		// The day ends at 10 s, and the cut-offs come one and two minutes later.
		m.start = []int{10_000, 10_000, 70_000, 70_000, 130_000, 30_000}[m.IntN(6)] - 1000*(2+m.IntN(6))
		blocks := m.blocks()
		play := func(budget int) map[string]string {
			holdings, accounts := parseOpening("0/B bond=50 EUR=300_00\n1/B bond=50\n2/B EUR=300_00\n77/B\n2/WITHDRAWALS")
			s := &script{T: t, sent: map[string]sent{}, play: newPlay(foundDepository(t, holdings, accounts, func(file *genesis.File) {
				must.Do(file.Settlement.DvPCutOff.UnmarshalText([]byte("00:01")))
				must.Do(file.Settlement.FoPCutOff.UnmarshalText([]byte("00:02")))
			}))}
			if s.play.Limits.Budget = budget; seed%3 > 0 {
				s.play.Limits.Window = 64 // So these few trades are a night.
			}
			for i, block := range blocks {
				s.block(m.at(1000*(i+1)), block)
				if budget != math.MaxInt && (seed+uint64(i))%5 == 0 {
					s.play.upset(seed%2 == 0)
				}
			}
			s.play.catchUp()
			s.play.Limits.Budget = math.MaxInt
			s.block("Mon0:00", "")
			s.block("Mon0:03", "")
			return s.play.fates
		}
		idle := play(math.MaxInt)
		for _, budget := range []int{1, 8000, 30_000, 100_000} {
			if got := play(budget); !maps.Equal(got, idle) {
				t.Fatalf("seed %d from %d ms, at a budget of %d:\n%s\nends as\n%v\nand not\n%v", seed, m.start, budget, strings.Join(blocks, "--\n"), got, idle)
			}
		}
	}
}
