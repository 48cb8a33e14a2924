package ledger

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/forecast"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A richMarket has so much in each account that no trade is ever short. Member 1 issues the bonds, and pays from an account that
// does nothing else.
type richMarket struct {
	*Ledger
	*rand.Rand
	calendar genesis.Calendar
	now      int64
	sent     int
}

const richDay, payingAccount = 10_000, "TREASURY"

var richMembers, richAccounts = []uint64{0, 1, 2}, []string{"A", "B", "C", "D"}

func newRichMarket(seed uint64) *richMarket {
	var holdings []Holding
	for _, member := range richMembers {
		for _, id := range append(richAccounts, "SWEPT", "EMPTY", payingAccount) {
			holdings = append(holdings, Holding{instruction.Account{Member: member, ID: id}, "USD", 1e12})
		}
		for _, id := range richAccounts {
			holdings = append(holdings, Holding{instruction.Account{Member: member, ID: id}, ledgertest.Bonds[0], 1e6}, Holding{instruction.Account{Member: member, ID: id}, ledgertest.Bonds[1], 1e6})
		}
	}
	var opening bytes.Buffer
	file := &genesis.File{Opening: must.Get(WriteOpening(&opening, holdings, accepting(holdings)...))}
	ledgertest.Found(file)
	file.Settlement = genesis.Settlement{DayLength: richDay, ClosedAtWeekends: true, Tolerances: []genesis.Tolerance{{Currency: "USD", Small: 5, Large: 5}}}
	if seed%3 > 0 {
		file.Settlement.DvPCutOff, file.Settlement.FoPCutOff = 16*60, 18*60
	}
	seatValidators(file)
	m := &richMarket{must.Get(Open(file, bytes.NewReader(opening.Bytes()), int64(opening.Len()))), rand.New(rand.NewPCG(seed, 0)), file.Calendar(), 100 * richDay, 0}
	m.block(m.now,
		instruction.Instruction{Kind: instruction.Assign, Subject: 1, Governance: instruction.Governance{Asset: ledgertest.Bonds[0]}},
		instruction.Instruction{Kind: instruction.Assign, Subject: 1, Governance: instruction.Governance{Asset: ledgertest.Bonds[1]}},
		instruction.Instruction{Kind: instruction.Assign, Subject: 3, Governance: instruction.Governance{Asset: "USD"}})
	return m
}

func (m *richMarket) block(now int64, all ...instruction.Instruction) {
	var bodies [][]byte
	for _, in := range all {
		m.sent++
		in.Ref, in.Expiry = fmt.Sprintf("R-%07d", m.sent), now+richDay
		var others []uint64
		if in.Kind.ByOperators() || in.Kind == instruction.Repay {
			others = []uint64{3}
		}
		bodies = append(bodies, ledgertest.SignedTogether(ledgertest.Body(in, nil, others...), now))
	}
	m.now = now
	m.Apply(Block{Time: now, Bodies: bodies})
	m.Commit()
}

func (m *richMarket) account() instruction.Account {
	return instruction.Account{Member: richMembers[m.IntN(3)], ID: richAccounts[m.IntN(4)]}
}

// later returns the start of a day after a time's, or now and then a time within it.
func (m *richMarket) later(than int64) int64 {
	return m.calendar.Start(m.calendar.DateAt(than)+instruction.Date(1+m.IntN(4))) + int64(m.IntN(4)/3*m.IntN(richDay))
}

func (m *richMarket) draw(now int64) []instruction.Instruction {
	type in = instruction.Instruction
	trade := in{Kind: instruction.DVP, From: m.account(), To: m.account(), ISIN: ledgertest.Bonds[m.IntN(2)], Quantity: 100 + m.Uint64N(900), Currency: "USD", Amount: 10 + m.Uint64N(1e5),
		Schedule: instruction.Schedule{Due: m.later(now) * int64(min(m.IntN(5), 1)), Wait: true, Hold: m.IntN(10) == 0, NoClaims: m.IntN(4) == 0}}
	payout := in{Kind: instruction.Coupon, From: instruction.Account{Member: 1, ID: payingAccount}, ISIN: trade.ISIN, Quantity: 7, Currency: "USD", Amount: 1 + m.Uint64N(9)}
	lastRecord := m.calendar.Start(107)
	payout.Record = m.calendar.Start(m.calendar.DateAt(m.later(now)))
	payout.Schedule.Due = m.later(payout.Record) * int64(m.IntN(2))
	if m.IntN(3) == 0 {
		trade.Schedule.Repo = instruction.Repo{Due: m.later(max(now, trade.Schedule.Due)), Amount: trade.Amount + 77}
	}
	switch choice := m.IntN(100); {
	case choice < 8 && trade.From != trade.To:
		trade.Kind, trade.Currency, trade.Amount, trade.Schedule.Repo, trade.Schedule.Traded = instruction.DeliverFree, "", 0, instruction.Repo{}, 1
		trade = ledgertest.Locked(trade, 3)
		other := trade
		other.Kind = instruction.ReceiveFree
		return []in{trade, other}
	case choice < 40:
		trade.Kind, trade.Schedule.Traded = instruction.Deliver, 1
		other := trade
		other.Kind, other.Amount, other.Schedule.NoClaims = instruction.Receive, trade.Amount+m.Uint64N(3), m.IntN(2) == 0
		return []in{trade, other}[m.IntN(8)/7:]
	case choice < 60:
		return []in{trade}
	case choice < 68:
		return []in{{Kind: instruction.FOP, From: trade.From, To: []instruction.Account{trade.To, {Member: 2, ID: "EMPTY"}}[m.IntN(2)], ISIN: trade.ISIN, Quantity: trade.Quantity,
			Schedule: instruction.Schedule{Due: trade.Schedule.Due, Wait: true}}}
	case choice < 80:
		return []in{{Kind: instruction.Pay, From: trade.From, To: []instruction.Account{trade.To, {ID: "SWEPT"}}[m.IntN(2)], Currency: "USD", Amount: trade.Amount,
			Schedule: instruction.Schedule{Due: trade.Schedule.Due, Wait: true}}}
	case choice < 84:
		return []in{{Kind: instruction.Pledge, From: trade.From, To: trade.From.PledgedTo(3), Subject: 3, ISIN: trade.ISIN, Quantity: trade.Quantity, Schedule: instruction.Schedule{Due: trade.Schedule.Due}}}
	case choice < 88:
		return []in{{Kind: instruction.ShareCash, From: trade.From, To: instruction.Account{Member: trade.From.Member, ID: []string{"A", "SWEPT"}[m.IntN(2)]}}}
	case choice < 89:
		return []in{{Kind: instruction.AddHoliday, Date: m.calendar.DateAt(m.later(now))}}
	case choice < 90:
		payout.Kind, payout.Record, payout.Schedule.Due = instruction.Repay, lastRecord, m.later(lastRecord)*int64(m.IntN(2))
	case choice < 91:
		payout.Record = 0
	case choice < 92:
		return []in{{Kind: instruction.Sweep, From: instruction.Account{ID: "SWEPT"}, To: instruction.Account{Member: 3, ID: instruction.Withdrawals}, Currency: "USD", Amount: 1e11}}
	}
	return []in{payout}
}

func (m *richMarket) forecast(t *testing.T, member uint64, limit int) (days []forecast.Day, payouts []AnnouncedPayout) {
	for listing := (Listing{Member: member, Limit: limit}); ; {
		page := must.Get(m.Forecast(listing, 12, t.Context().Err))
		if days, payouts, listing.Token = append(days, page.Items...), append(payouts, page.Payouts...), page.Next; page.Next == nil {
			return days, payouts
		}
	}
}

func (m *richMarket) cash(member uint64) map[string]*big.Int {
	balances := map[string]*big.Int{}
	_, holdings := m.Positions(member)
	for _, held := range holdings {
		if held.Asset == "USD" {
			balances[held.Account.ID] = new(big.Int).SetUint64(held.Quantity)
		}
	}
	return balances
}

func TestWithoutNewInstructionsOrFailsTheForecastIsEachClosingBalance(t *testing.T) {
	seen := map[string]int{"repaid for 3": 0, "repaid for lock": 0}
	for seed := range uint64(250) {
		m := newRichMarket(seed)
		for range 1 + m.IntN(12) {
			now := m.now + 1 + m.Int64N(richDay/2)
			var all []instruction.Instruction
			for range 8 {
				all = append(all, m.draw(now)...)
			}
			m.block(now, all...)
		}
		expected, days := map[uint64]map[string]*big.Int{}, map[uint64][]forecast.Day{}
		for _, member := range richMembers {
			whole, payouts := m.forecast(t, member, 1000)
			paged, pagedPayouts := m.forecast(t, member, 2)
			if fmt.Sprint(paged) != fmt.Sprint(whole) || !slices.EqualFunc(payouts, pagedPayouts, func(a, b AnnouncedPayout) bool { return a.Terms == b.Terms && a.Amount == b.Amount }) {
				t.Fatalf("seed %d: the pages are\n%v, and the whole\n%v", seed, paged, whole)
			}
			expected[member], days[member] = m.cash(member), whole
		}
		for date, last := m.calendar.DateAt(m.now), m.calendar.DateAt(m.now)+12; date <= last; date++ {
			for end := m.calendar.Start(date+1) - 1; m.now < end; {
				m.block(min(m.now+richDay/4, end))
			}
			for _, member := range richMembers {
				for _, day := range days[member] {
					if day.Date == date {
						expected[member][day.Account] = day.Closing
						for name, figure := range map[string]*big.Int{"trades": day.TradesIn, "payouts": day.PayoutsIn, "claims": day.PayoutsOut, "swept": day.Swept, "pending": day.PendingOut} {
							if day.Account != payingAccount {
								seen[name] += figure.Sign()
							}
						}
						if _, holder, isSetAside := strings.Cut(day.Account, "~pledge~"); isSetAside {
							seen["repaid for "+holder]++
						}
					}
				}
				for account, balance := range m.cash(member) {
					want := expected[member][account]
					if want == nil {
						want = new(big.Int)
					}
					// An issuer gets back what rounding has left, which is under a cent for each holder of each payout.
					if over := new(big.Int).Sub(balance, want).Int64(); over != 0 && (account != payingAccount || over < 0 || over > 26*16) {
						t.Fatalf("seed %d: %d/%s closes %v with %v, and not %v", seed, member, account, date, balance, want)
					}
				}
			}
		}
	}
	for name, count := range seen {
		if count < 10 {
			t.Errorf("only %d days had %s", count, name)
		}
	}
}

func TestAShortfallIsExactHoweverLargeAndCountsNoAllegement(t *testing.T) {
	m := newRichMarket(1)
	ours, theirs, due := instruction.Account{ID: "A"}, instruction.Account{Member: 2, ID: "A"}, instruction.Schedule{Due: m.calendar.Start(m.calendar.AddBusinessDays(m.calendar.DateAt(m.now), 1)), Wait: true}
	all := slices.Repeat([]instruction.Instruction{{Kind: instruction.Pay, From: ours, To: theirs, Currency: "USD", Amount: 9e17, Schedule: due}}, 30)
	side := instruction.Instruction{Kind: instruction.Receive, From: ours, To: theirs, ISIN: ledgertest.Bonds[0], Quantity: 1, Currency: "USD", Amount: 55, Schedule: due}
	m.block(m.now+1, append(all, side)...)
	if days, _ := m.forecast(t, 0, 10); len(days) != 1 || fmt.Sprint(days[0].Shortfall, days[0].PendingIn) != "26999999000000000000 0" {
		t.Errorf("the payer has %v", days)
	}
	if days, _ := m.forecast(t, 2, 10); len(days) != 1 || fmt.Sprint(days[0].Closing, days[0].PendingOut) != "27000001000000000000 55" {
		t.Errorf("the payee has %v", days)
	}
}

// Bug 1481.
func TestASaleThatARepaymentFreezesIsForecastToPassItsCouponOn(t *testing.T) {
	m := newRichMarket(0)
	seller, start := instruction.Account{Member: 0, ID: "A"}, m.calendar.Start
	coupon := instruction.Instruction{Kind: instruction.Coupon, From: instruction.Account{Member: 1, ID: payingAccount}, ISIN: ledgertest.Bonds[0], Quantity: 1, Currency: "USD", Amount: 1, Record: start(105)}
	repayment := coupon
	repayment.Kind, repayment.Record, repayment.Schedule.Due = instruction.Repay, start(104), start(106)
	m.block(start(102), instruction.Instruction{Kind: instruction.DVP, From: seller, To: instruction.Account{Member: 2, ID: "A"}, ISIN: coupon.ISIN, Quantity: 500, Currency: "USD", Amount: 9,
		Schedule: instruction.Schedule{Due: start(104), Wait: true}}, coupon, repayment)
	days, _ := m.forecast(t, 0, 1000)
	days = slices.DeleteFunc(days, func(day forecast.Day) bool { return day.Account != seller.ID })
	for m.now < start(110) {
		m.block(m.now + richDay/4)
	}
	if want, got := days[len(days)-1].Closing, m.cash(0)[seller.ID]; want.Cmp(got) != 0 || got.Int64() != 1e12+2e6-500 {
		t.Errorf("the seller was to have %v, and has %v", want, got)
	}
}

// Bugs 1963 and 1964. The repayment is recorded a day before the coupon.
func TestTheForecastHoldsOfACouponThatIsRecordedAfterARepayment(t *testing.T) {
	for _, paidOn := range []instruction.Date{104, 105, 106} {
		for _, sale := range []struct {
			buyer        uint64
			waits, isFOP bool
		}{{2, true, false}, {2, false, false}, {0, true, false}, {2, true, true}} {
			m := newRichMarket(0)
			start := m.calendar.Start
			coupon := instruction.Instruction{Kind: instruction.Coupon, From: instruction.Account{Member: 1, ID: payingAccount}, ISIN: ledgertest.Bonds[0], Quantity: 1, Currency: "USD", Amount: 1, Record: start(105)}
			repayment := coupon
			repayment.Kind, repayment.Record, repayment.Schedule.Due = instruction.Repay, start(104), start(paidOn)
			trade := instruction.Instruction{Kind: instruction.DVP, From: instruction.Account{ID: "A"}, To: instruction.Account{Member: sale.buyer, ID: "B"}, ISIN: coupon.ISIN, Quantity: 500, Currency: "USD", Amount: 9,
				Schedule: instruction.Schedule{Due: start(104), Wait: sale.waits}}
			if sale.isFOP {
				trade.Kind, trade.Currency, trade.Amount = instruction.FOP, "", 0
			}
			m.block(start(102), trade, coupon, repayment)
			expected := map[uint64]map[string]*big.Int{}
			for _, member := range richMembers {
				days, _ := m.forecast(t, member, 1000)
				expected[member] = m.cash(member)
				for _, day := range days {
					expected[member][day.Account] = day.Closing
				}
			}
			for m.now < start(110) {
				m.block(m.now + richDay/4)
			}
			for member, want := range expected {
				if got := m.cash(member); fmt.Sprint(got) != fmt.Sprint(want) {
					t.Errorf("repaid on day %d, with the sale %+v, member %d was to have\n%v, and has\n%v", paidOn, sale, member, want, got)
				}
			}
		}
	}
}
