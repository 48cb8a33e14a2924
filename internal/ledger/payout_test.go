package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/payouts"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var (
	payingBond = ledgertest.Bonds[0]
	treasury   = instruction.Account{Member: 1, ID: "treasury"}
)

func holder(number int) instruction.Account {
	return instruction.Account{Member: ledgertest.Members[number%ledgertest.Founders], ID: fmt.Sprint(number)}
}

// An issue is a ledger with one bond, and an issuer who has cash.
type issue struct {
	*Ledger
	file *genesis.File
	now  int64
	refs int
	// paid is what each ref's proceeds have said, and outcomes its own leaves.
	paid     map[string]map[instruction.Account]instruction.Movement
	outcomes map[string][]instruction.Outcome
}

// newIssue gives holder n a quantity of n%7, and the issuer that much cash.
func newIssue(holders int, cash uint64, more ...Holding) *issue {
	holdings, accounts := append(more, Holding{treasury, "USD", cash}), []Account{}
	for number := range holders {
		holdings, accounts = append(holdings, Holding{holder(number), payingBond, uint64(number % 7)}), append(accounts, Account{Account: holder(number), Unsolicited: true})
	}
	var opening bytes.Buffer
	file := &genesis.File{Opening: must.Get(WriteOpening(&opening, holdings, accounts...)), Parameters: genesis.DefaultParameters()}
	file.Settlement.DayLength = 500
	ledgertest.Found(file)
	seatValidators(file)
	return &issue{Ledger: must.Get(Open(file, &opening, int64(opening.Len()))), file: file, now: 1_000_000,
		paid: map[string]map[instruction.Account]instruction.Movement{}, outcomes: map[string][]instruction.Outcome{}}
}

// coupon pays 5 for every 3.
func coupon(ref string, record int64) instruction.Instruction {
	return instruction.Instruction{Kind: instruction.Coupon, Ref: ref, From: treasury, ISIN: payingBond, Quantity: 3, Currency: "USD", Amount: 5, Record: record}
}

func (s *issue) bodies(all ...instruction.Instruction) (bodies [][]byte) {
	for _, in := range all {
		s.refs++
		if in.Expiry = 1 << 50; in.Ref == "" {
			in.Ref = fmt.Sprint(s.refs)
		}
		var others []uint64
		if in.Kind.ByOperators() || in.Kind == instruction.Repay {
			others = []uint64{3}
		}
		bodies = append(bodies, ledgertest.Body(in, nil, others...))
	}
	return bodies
}

// block commits one, a second after the last, and returns its leaves.
func (s *issue) block(t testing.TB, all ...instruction.Instruction) []Leaf {
	s.now += 1000
	leaves := s.Apply(Block{Time: s.now, Bodies: s.bodies(all...)}).Leaves
	s.Commit()
	for _, leaf := range leaves {
		in := must.Get(instruction.DecodeBody(leaf.Body))
		if !in.Kind.IsProceeds() {
			s.outcomes[in.Ref] = append(s.outcomes[in.Ref], leaf.Outcome)
			continue
		}
		if s.paid[in.Ref] == nil {
			s.paid[in.Ref] = map[instruction.Account]instruction.Movement{}
		}
		if _, twice := s.paid[in.Ref][in.To]; twice {
			t.Fatalf("%s paid %v twice", in.Ref, in.To)
		}
		s.paid[in.Ref][in.To] = instruction.Movement{Quantity: in.Quantity, Amount: in.Amount}
	}
	return leaves
}

func (s *issue) holdersOf(asset string) map[instruction.Account]uint64 {
	held := map[instruction.Account]uint64{}
	for _, member := range ledgertest.Members {
		_, positions := s.Positions(member)
		for _, position := range positions {
			if position.Asset == asset {
				held[position.Account] = position.Quantity
			}
		}
	}
	return held
}

func (s *issue) expect(t *testing.T, ref string, want ...instruction.Outcome) {
	t.Helper()
	if !slices.Equal(s.outcomes[ref], want) {
		t.Fatalf("%s: got %v, want %v", ref, s.outcomes[ref], want)
	}
}

// disturb executes and undoes a block, and sometimes restarts from a checkpoint.
func (s *issue) disturb(random *rand.Rand, trades []instruction.Instruction) {
	s.Apply(Block{Time: s.now + 1000, Bodies: s.bodies(trades[:random.IntN(2)*len(trades)]...)})
	s.Undo()
	if random.IntN(4) == 0 {
		snapshot, limits := encode(s.Snapshot()), s.Limits
		s.Ledger = must.Get(restore(s.file, s.tip().Height, snapshot))
		s.Limits = limits
	}
}

func TestARecordTimeMustBeTheEndOfADayThatIsStillToCome(t *testing.T) {
	s := newIssue(7, 1000)
	s.block(t, coupon("passed", s.now+1000), coupon("early", s.now+1499), coupon("tonight", s.now+1500), coupon("late", s.now+1501))
	s.expect(t, "passed", instruction.RecordPassed)
	s.expect(t, "early", instruction.RecordWithinDay)
	s.expect(t, "tonight", instruction.AwaitingDate)
	s.expect(t, "late", instruction.RecordWithinDay)
}

// Blocks here have time for four payments, so the bond changes hands ahead of the sweep and behind it.
func TestHoldersOfRecordArePaidOnceWhileTheBondTrades(t *testing.T) {
	const holders, cash = 60, 1000
	for seed := range uint64(20) {
		s, random := newIssue(holders, cash), rand.New(rand.NewPCG(seed, 0))
		s.Limits.Work = 1
		records := map[string]int64{"first": s.now + 4500, "second": s.now + 8500}
		s.block(t, coupon("first", records["first"]), coupon("second", records["second"]))
		owed := map[string]map[instruction.Account]uint64{}
		for s.tip().payouts.Len() > 0 {
			trades := make([]instruction.Instruction, 8)
			for i := range trades {
				trades[i] = instruction.Instruction{Kind: instruction.FOP, From: holder(random.IntN(holders)), To: holder(random.IntN(holders)), ISIN: payingBond, Quantity: 1 + random.Uint64N(4)}
			}
			for _, instructions := range [][]instruction.Instruction{trades, nil} {
				for ref, record := range records {
					if s.now < record {
						owed[ref] = s.holdersOf(payingBond)
					}
				}
				s.disturb(random, trades)
				if leaves := s.block(t, instructions...); len(leaves) > len(instructions)+payouts.PaidHolders+3 {
					t.Fatalf("one block has %d leaves", len(leaves))
				}
			}
		}
		want := map[instruction.Account]uint64{treasury: cash}
		for ref := range records {
			s.expect(t, ref, instruction.AwaitingDate, instruction.Paying, instruction.Settled)
			for account, held := range owed[ref] {
				want[account], want[treasury] = want[account]+held*5/3, want[treasury]-held*5/3
			}
			if !maps.EqualFunc(s.paid[ref], owed[ref], func(said instruction.Movement, held uint64) bool {
				return said.Quantity == held && said.Amount == held*5/3
			}) {
				t.Fatalf("seed %d: %s paid\n%v\nfor\n%v", seed, ref, s.paid[ref], owed[ref])
			}
		}
		if got := s.holdersOf("USD"); !maps.Equal(got, want) {
			t.Fatalf("seed %d: the cash is\n%v, not\n%v", seed, got, want)
		}
	}
}

// An issuer can give its own bond as many holders as it likes. Blocks here have time for four payments.
func TestOneIssuersHoldersDoNotDelayAnothers(t *testing.T) {
	payer, small := instruction.Account{Member: 3, ID: "payer"}, ledgertest.Bonds[2]
	s := newIssue(400, 1e6, Holding{payer, "USD", 5})
	s.Limits.Work = 1
	modest := coupon("modest", 0)
	modest.From, modest.ISIN = payer, small
	s.block(t, coupon("vast", 0), instruction.Instruction{Kind: instruction.Issue, By: 3, To: holder(4), ISIN: small, Quantity: 3})
	s.block(t)
	s.block(t, modest)
	for range 3 {
		s.disturb(rand.New(rand.NewPCG(1, 0)), nil)
		s.block(t)
	}
	s.expect(t, "modest", instruction.Paying, instruction.Settled)
	s.expect(t, "vast", instruction.Paying)
}

// The unit goes through 200 empty accounts between the record time and the payment. Blocks here have time for four payments.
func TestAUnitThatPassesThroughManyAccountsLeavesNothingBehind(t *testing.T) {
	s, later := newIssue(4, 1000), coupon("coupon", 0)
	s.Limits.Work, later.Schedule.Due = 1, s.now+2500
	route, from := []instruction.Instruction{}, holder(2)
	for number := range 200 {
		to := instruction.Account{Member: from.Member, ID: fmt.Sprint("stop ", number)}
		route = append(route, instruction.Instruction{Kind: instruction.Open, To: to}, instruction.Instruction{Kind: instruction.FOP, From: from, To: to, ISIN: payingBond, Quantity: 1})
		from = to
	}
	s.block(t, later)
	s.block(t, route...)
	if saved := s.tip().payouts.Saved(); saved != 2 {
		t.Errorf("%d quantities are saved, though only two positions differ from the record time's", saved)
	}
	s.block(t)
	s.block(t)
	s.expect(t, "coupon", instruction.AwaitingDate, instruction.Paying, instruction.Settled)
	want := map[instruction.Account]instruction.Movement{holder(1): {Quantity: 1, Amount: 1}, holder(2): {Quantity: 2, Amount: 3}, holder(3): {Quantity: 3, Amount: 5}}
	if !maps.Equal(s.paid["coupon"], want) {
		t.Errorf("it paid %v", s.paid["coupon"])
	}
}

// A block has time for four of the five units, and before each they all move on to empty accounts ahead of the sweep.
func TestUnitsThatRunAheadOfTheSweepLeaveNothingBehind(t *testing.T) {
	const units, rounds = payouts.PaidHolders + 1, 2
	stop := func(number int) instruction.Account {
		return instruction.Account{Member: 0, ID: fmt.Sprintf("stop %02d", number)}
	}
	var start []Holding
	for number := range units {
		start = append(start, Holding{stop(number), payingBond, 1})
	}
	s := newIssue(0, 1000, start...)
	s.Limits.Work = 1
	s.block(t)
	s.block(t, coupon("coupon", 0))
	for first := 0; first < rounds*units; first += units {
		for number := first; number < first+units; number++ {
			s.now -= 990 // Five seconds without a closing block would be a stall, in which the clock pays.
			s.block(t, instruction.Instruction{Kind: instruction.Open, To: stop(number + units)},
				instruction.Instruction{Kind: instruction.FOP, From: stop(number), To: stop(number + units), ISIN: payingBond, Quantity: 1})
		}
		if saved := s.tip().payouts.Saved(); saved != 2*units {
			t.Errorf("%d quantities are saved, for %d holders of record and as many positions", saved, units)
		}
		s.block(t)
	}
	s.expect(t, "coupon", instruction.Paying, instruction.Settled)
}

// Holder 2 is suspended, holder 3 has all the cash that there can be, and no member has room for a position.
func TestNoHolderCanBlockAPayout(t *testing.T) {
	s := newIssue(7, 35, Holding{holder(3), "USD", MaxPosition - 35})
	s.Limits.Positions, s.Limits.Unsolicited = 1, 1
	more := instruction.Instruction{Kind: instruction.Fund, Ref: "more", By: 2, To: holder(3), Currency: "USD", Amount: 35}
	s.block(t, more, instruction.Instruction{Kind: instruction.Suspend, Subject: 2}, coupon("coupon", 0))
	s.block(t)
	s.expect(t, "more", instruction.Overflow)
	s.expect(t, "coupon", instruction.Paying, instruction.Settled)
	want := map[instruction.Account]uint64{holder(1): 1, holder(2): 3, holder(3): MaxPosition - 30, holder(4): 6, holder(5): 8, holder(6): 10, treasury: 2}
	if got := s.holdersOf("USD"); !maps.Equal(got, want) {
		t.Errorf("the cash is %v", got)
	}
}

func TestARepaymentPaysAllOrNoneAndEndsTheBond(t *testing.T) {
	s := newIssue(7, 34)
	repayment := func(ref string, operator uint64, wait bool) instruction.Instruction {
		in := coupon(ref, 0)
		in.Kind, in.Subject, in.Schedule.Wait = instruction.Repay, operator, wait
		return in
	}
	sale := instruction.Instruction{Kind: instruction.FOP, Ref: "sale", From: holder(1), To: holder(2), ISIN: payingBond, Quantity: 1}
	s.block(t, repayment("unapproved", 2, true), repayment("self-approved", 1, true), repayment("short", 0, false), repayment("waits", 0, true), sale)
	s.block(t)
	s.expect(t, "unapproved")
	s.expect(t, "self-approved")
	s.expect(t, "short", instruction.ShortOfCash)
	s.expect(t, "sale", instruction.BeingRepaid)
	if len(s.paid) > 0 {
		t.Fatalf("an issuer who was one cent short paid %v", s.paid)
	}
	s.block(t, instruction.Instruction{Kind: instruction.Fund, By: 2, To: treasury, Currency: "USD", Amount: 1})
	s.block(t, instruction.Instruction{Kind: instruction.Cancel, Ref: "too late", By: 1, Target: "waits"})
	s.block(t)
	s.expect(t, "too late", instruction.NothingToCancel)
	s.expect(t, "waits", instruction.AwaitingCash, instruction.Paying, instruction.Settled)
	if left := s.holdersOf(payingBond); len(left) > 0 || len(s.paid["waits"]) != 6 || s.tip().SupplyOf(s.tip().Assets.Index(state.AssetCode(payingBond))) != (state.Supply{}) {
		t.Errorf("%v are left, and %v were paid", left, s.paid)
	}
}

// The issuer is member 1.
func TestARepaymentNeedsTheOperatorsThreshold(t *testing.T) {
	for _, test := range []struct {
		operators []uint64
		threshold uint32
		approvers []uint64
		enough    bool
	}{
		{[]uint64{0, 2, 3}, 2, []uint64{3}, false},
		{[]uint64{0, 2, 3}, 2, []uint64{3, 77}, false},
		{[]uint64{0, 2, 3}, 2, []uint64{2, 3}, true},
		{[]uint64{0, 1, 3}, 2, []uint64{3}, false},
		{[]uint64{0, 1}, 1, nil, false},
		{[]uint64{0, 1}, 2, []uint64{0}, true},
		{[]uint64{1}, 1, nil, true},
		{nil, 0, nil, false},
	} {
		s := newIssue(7, 1)
		s.tip().Members.Roles.Operators, s.tip().Members.Roles.OperatorThreshold = test.operators, test.threshold
		seizure := coupon("seizure", 0)
		seizure.Kind, seizure.Expiry, seizure.Quantity, seizure.Amount = instruction.Repay, 1, 1_000_000, 1
		seizure.Subject = append(test.approvers, 1)[0]
		body := ledgertest.Body(seizure, nil, test.approvers...)
		admitted := s.Membership().CheckParties(new(must.Get(instruction.DecodeBody(body)))) == nil
		outcomes := tally(s.Ledger, Block{Bodies: [][]byte{body}})
		s.Commit()
		s.block(t)
		if repaid := len(s.holdersOf(payingBond)) == 0; repaid != test.enough || admitted != test.enough || !test.enough && len(outcomes) > 0 {
			t.Errorf("%+v: admitted: %t, repaid: %t, outcomes %v", test, admitted, repaid, outcomes)
		}
	}
}

// Netting writes positions by itself, so the check in a plain transfer doesn't cover it.
func TestABondThatIsBeingRepaidIsNotNetted(t *testing.T) {
	there := instruction.Instruction{Kind: instruction.FOP, From: accountZero(2), To: accountZero(77), ISIN: tradedBond, Quantity: 9, Schedule: waits}
	back := there
	back.From, back.To, back.Quantity = there.To, there.From, 7
	c := newCouncil(t, 4)
	c.run(Block{}, there, back, distantRepayment(0))
	repayment := fmt.Sprint(c.serial)
	c.now += 2000
	c.expectLeaves(Block{}, nil)
	c.run(Block{}, request(instruction.Cancel, "", 1, repayment), oneBond)
	c.now += 2000
	c.expectLeaves(Block{}, nil, instruction.Settled, instruction.Settled)
}

func TestNobodyCanSubmitProceeds(t *testing.T) {
	forged := coupon("forged", 0)
	forged.Expiry = 1 << 50
	proceeds := forged.Proceeds(holder(1), 3)
	if _, err := instruction.Decode(proceeds.Encode()); err == nil {
		t.Error("the admission check would take them")
	}
	if got := tally(newIssue(7, 35).Ledger, Block{Bodies: [][]byte{proceeds.AppendBody(nil)}}); len(got) > 0 {
		t.Errorf("a block with them gave %v", got)
	}
}

// BenchmarkCoupon pays 100,000 holders among three million positions.
func BenchmarkCoupon(b *testing.B) {
	var others []Holding
	for number := range 1_450_000 {
		others = append(others, Holding{holder(number), "EUR", 1e9}, Holding{holder(number), ledgertest.Bonds[1], 1e9})
	}
	s := newIssue(100_000*7/6, 1e15, others...)
	others = nil
	runtime.GC()
	var worst time.Duration
	blocks := 0
	for b.Loop() {
		s.block(b, coupon("", 0))
		for ; s.tip().payouts.Len() > 0; blocks++ {
			began := time.Now()
			s.Apply(Block{Time: s.now})
			worst = max(worst, time.Since(began))
			s.Commit()
		}
	}
	b.ReportMetric(float64(blocks)/float64(b.N), "blocks")
	b.ReportMetric(worst.Seconds()*1000, "worst-block-ms")
}
