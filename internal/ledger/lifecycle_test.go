package ledger

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A depository plays trades on a ledger with real days, one block after another. Each founder's
// account "A" starts with 100 of the bond and EUR 1,000.00.
type depository struct {
	*testing.T
	*Ledger
	file *genesis.File
	now  int64
}

const (
	friday instruction.Date = 20_826 // 8 January 2027
	monday                  = friday + 3
)

var bond = ledgertest.Bonds[0]

func accountOf(member uint64) instruction.Account {
	return instruction.Account{Member: member, ID: "A"}
}

func newDepository(t *testing.T) *depository {
	return foundDepository(t, nil, nil, func(*genesis.File) {})
}

// foundDepository adds further positions and accounts, and lets adjust change the genesis file.
func foundDepository(t *testing.T, holdings []Holding, accounts []Account, adjust func(*genesis.File)) *depository {
	for _, member := range ledgertest.Members[:ledgertest.Founders] {
		holdings = append(holdings, Holding{accountOf(member), bond, 100}, Holding{accountOf(member), "EUR", 1000_00})
		accounts = append(accounts, Account{Account: accountOf(member), Unsolicited: true})
	}
	var opening bytes.Buffer
	file := &genesis.File{Opening: must.Get(WriteOpening(&opening, holdings, accounts...))}
	file.Settlement = genesis.Settlement{ClosedAtWeekends: true, Tolerances: []genesis.Tolerance{genesis.EuroTolerance}}
	ledgertest.Found(file)
	seatValidators(file)
	adjust(file)
	return &depository{t, must.Get(Open(file, &opening, int64(opening.Len()))), file, file.Calendar().Start(friday)}
}

// block returns each leaf as its ref and outcome, and what it moved.
func (d *depository) block(instructions ...instruction.Instruction) (leaves []string) {
	d.now += 1000
	block := Block{Time: d.now}
	for _, in := range instructions {
		in.Expiry = d.now + 60_000
		var others []uint64
		if in.Kind.ByOperators() {
			others = []uint64{1}
		}
		block.Bodies = append(block.Bodies, ledgertest.Body(in, nil, others...))
	}
	for _, leaf := range d.Apply(block).Leaves {
		text := must.Get(instruction.DecodeBody(leaf.Body)).Ref + " " + leaf.Outcome.String()
		if moved := leaf.Said().Moved; moved != (instruction.Movement{}) {
			text += fmt.Sprintf(" %d for %d", moved.Quantity, moved.Amount)
		}
		leaves = append(leaves, text)
	}
	d.Commit()
	return leaves
}

func (d *depository) expect(want string, instructions ...instruction.Instruction) {
	d.Helper()
	if got := strings.Join(d.block(instructions...), ", "); got != want {
		d.Fatalf("\n got %s\nwant %s", got, want)
	}
}

func hasLeaf(leaves []string, prefix string) bool {
	return slices.ContainsFunc(leaves, func(leaf string) bool { return strings.HasPrefix(leaf, prefix) })
}

func (d *depository) skipTo(date instruction.Date) { d.now = d.store.Calendar.Start(date) - 1000 }

func sale(kind instruction.Kind, ref string, seller, buyer, quantity, amount uint64, schedule instruction.Schedule) instruction.Instruction {
	in := instruction.Instruction{Kind: kind, Ref: ref, From: accountOf(seller), To: accountOf(buyer), Quantity: quantity, Amount: amount, Schedule: schedule}
	if quantity > 0 {
		in.ISIN = bond
	}
	if amount > 0 {
		in.Currency = "EUR"
	}
	return in
}

func gift(ref string, from, to, quantity uint64) instruction.Instruction {
	return sale(instruction.FOP, ref, from, to, quantity, 0, instruction.Schedule{})
}

func request(kind instruction.Kind, ref string, by uint64, target string) instruction.Instruction {
	return instruction.Instruction{Kind: kind, Ref: ref, By: by, Target: target}
}

var waits = instruction.Schedule{Wait: true}

func naming(terms [3]string) instruction.Schedule {
	return instruction.Schedule{Wait: true, Matching: instruction.Matching{CommonRef: terms[0], FromClient: terms[1], ToClient: terms[2]}}
}

func TestAnOptionalTermKeepsTwoSidesApartOnlyIfBothGiveIt(t *testing.T) {
	var all [][3]string
	for i, names := 0, []string{"", "X", "Y"}; i < 27; i++ {
		all = append(all, [3]string{names[i%3], names[i/3%3], names[i/9]})
	}
	for _, sellers := range all {
		for _, buyers := range all {
			want := "D unmatched, D settled 1 for 0, R settled 1 for 0"
			for i := range sellers {
				if both := sellers[i] + buyers[i]; both == "XY" || both == "YX" {
					want = "D unmatched, R unmatched"
				}
			}
			got := newDepository(t).block(sale(instruction.DeliverFree, "D", 0, 1, 1, 0, naming(sellers)), sale(instruction.ReceiveFree, "R", 0, 1, 1, 0, naming(buyers)))
			if strings.Join(got, ", ") != want {
				t.Fatalf("%q with %q: %v", sellers, buyers, got)
			}
		}
	}
}

func TestATradeIsFoundAmongManyForOtherClients(t *testing.T) {
	d := newDepository(t)
	for i := range 160 {
		d.block(sale(instruction.DeliverFree, fmt.Sprint("D", i), 0, 1, 1, 0, naming([3]string{fmt.Sprint("deal ", i), "", fmt.Sprint("client ", i)})))
	}
	d.block(sale(instruction.DeliverFree, "anyone", 0, 1, 1, 0, waits))
	for i, want := range []string{"D99", "anyone"} {
		ref := fmt.Sprint("R", i)
		d.expect(want+" settled 1 for 0, "+ref+" settled 1 for 0", sale(instruction.ReceiveFree, ref, 0, 1, 1, 0, naming([3]string{"", "theirs", "client 99"})))
	}
	d.expect("crossed unmatched", sale(instruction.ReceiveFree, "crossed", 0, 1, 1, 0, naming([3]string{"deal 5", "", "client 6"})))
	d.expect("D0 settled 1 for 0, oldest settled 1 for 0", sale(instruction.ReceiveFree, "oldest", 0, 1, 1, 0, waits))
}

func TestATradeIsMatchedAheadWaitsAndSettlesAtTheSellersAmount(t *testing.T) {
	d := newDepository(t)
	saturday := instruction.Schedule{Traded: friday, Due: d.store.Calendar.Start(friday + 1), Wait: true}
	d.expect("sell unmatched", sale(instruction.Deliver, "sell", 0, 1, 150, 1200_00, saturday))
	d.expect("far unmatched", sale(instruction.Receive, "far", 0, 1, 150, 1197_99, saturday))
	d.expect("undated unmatched", sale(instruction.Receive, "undated", 0, 1, 150, 1200_00, waits))
	d.expect("sell awaiting date, buy awaiting date", sale(instruction.Receive, "buy", 0, 1, 150, 1198_00, saturday))
	d.skipTo(friday + 1)
	d.expect("")
	d.skipTo(monday)
	d.expect("sell awaiting securities, buy awaiting securities")
	d.expect("some settled", gift("some", 2, 0, 49))
	d.expect("rest settled, sell awaiting cash, buy awaiting cash", gift("rest", 2, 0, 1))
	d.expect("loan settled, sell settled 150 for 120000, buy settled 150 for 120000", sale(instruction.Pay, "loan", 2, 1, 0, 200_00, instruction.Schedule{}))
}

func TestTradesLapseAfterTheirBusinessDays(t *testing.T) {
	d := newDepository(t)
	d.expect("alone unmatched, short awaiting securities", sale(instruction.DeliverFree, "alone", 0, 1, 1, 0, waits), sale(instruction.FOP, "short", 0, 1, 101, 0, waits))
	for i, last := range []instruction.Date{friday + 4*7, friday + 12*7} {
		d.skipTo(last)
		d.expect("")
		d.skipTo(last + 1)
		d.expect([]string{"alone lapsed", "short lapsed"}[i])
	}
}

// The desk has overlooked that its settlement date is a Saturday, and gives up that afternoon.
func TestNothingSettlesWhoseDateMovesPastItsGiveUp(t *testing.T) {
	const hour = 3_600_000
	d := newDepository(t)
	saturday := d.store.Calendar.Start(friday + 1)
	brief := instruction.Schedule{Due: saturday, GiveUp: saturday + 16*hour, Wait: true}
	patient := instruction.Schedule{Due: saturday, GiveUp: d.store.Calendar.Start(monday), Wait: true}
	d.expect("T lapsed, C lapsed, R unmatched, D lapsed, P awaiting date",
		sale(instruction.DVP, "T", 0, 1, 10, 100_00, brief),
		instruction.Instruction{Kind: instruction.Coupon, Ref: "C", From: accountOf(1), ISIN: bond, Quantity: 100, Currency: "EUR", Amount: 1, Schedule: brief},
		sale(instruction.Receive, "R", 0, 1, 10, 100_00, patient), sale(instruction.Deliver, "D", 0, 1, 10, 100_00, brief),
		sale(instruction.DVP, "P", 0, 1, 10, 100_00, patient))
	d.skipTo(monday)
	d.expect("P settled 10 for 10000")
	d.expect("late lapsed, R lapsed", sale(instruction.DVP, "late", 0, 1, 10, 100_00, brief))
}

// The script dead-sides has this for later protocol versions.
func TestInstructionsThatWaitForTheirEndingsHideNoMatch(t *testing.T) {
	d := foundDepository(t, nil, nil, func(file *genesis.File) { file.Version = genesis.OldestVersion })
	var earlier []instruction.Instruction
	for i := range 100 {
		earlier = append(earlier, sale(instruction.Deliver, fmt.Sprint("earlier ", i), 0, 1, 1, 10_00, instruction.Schedule{}))
	}
	d.block(earlier...)
	receipt := sale(instruction.Receive, "R", 0, 1, 1, 10_00, waits)
	receipt.Expiry = math.MaxInt64

	// They have expired in a block that is undone, and so can still match in its rival. The clock has no time to end them.
	d.Limits.Budget = 1
	d.Apply(Block{Time: d.now + 120_000, Bodies: [][]byte{ledgertest.Body(receipt, nil)}})
	if left := d.queues.Keys() - d.tip().register.Len(); left != 1 {
		t.Errorf("the next search would pass %d keys again", left-1)
	}
	d.Undo()
	d.Limits.Budget = state.StandardLimits.Budget
	d.expect("earlier 0 settled 1 for 1000, first settled 1 for 1000", sale(instruction.Receive, "first", 0, 1, 1, 10_00, waits))

	d.now += 120_000
	got := d.block(sale(instruction.Deliver, "D", 0, 1, 1, 10_00, waits), receipt)
	if want := []string{"D unmatched", "D settled 1 for 1000", "R settled 1 for 1000", "earlier 1 lapsed"}; !slices.Equal(got[:len(want)], want) {
		t.Errorf("%q", got)
	}
}

// A custodian instructs both sides of a trade between two of its clients.
func TestReleasingOneInstructionLeavesTheOtherOnHold(t *testing.T) {
	for _, order := range [][2]string{{"alice", "bob"}, {"bob", "alice"}} {
		buyers := instruction.Account{Member: 0, ID: "B"}
		d := foundDepository(t, []Holding{{buyers, "EUR", 500_00}}, nil, func(*genesis.File) {})
		held := instruction.Schedule{Wait: true, Hold: true, Matching: instruction.Matching{FromClient: "ALICE", ToClient: "BOB"}}
		deliver, receive := sale(instruction.Deliver, "alice", 0, 0, 50, 500_00, held), sale(instruction.Receive, "bob", 0, 0, 50, 500_00, held)
		deliver.To, receive.To = buyers, buyers
		d.expect("alice unmatched, alice on hold, bob on hold", deliver, receive)
		d.expect("1 settled", request(instruction.Hold, "1", 0, order[0]))
		d.expect("alice on hold, bob on hold, 2 settled", request(instruction.Release, "2", 0, order[0]))
		d.expect("alice settled 50 for 50000, bob settled 50 for 50000, 3 settled", request(instruction.Release, "3", 0, order[1]))
	}
}

func TestEachSideHoldsAndCancelsOnlyForItself(t *testing.T) {
	d := newDepository(t)
	held := instruction.Schedule{Hold: true}
	d.expect("D unmatched, D on hold, R on hold", sale(instruction.DeliverFree, "D", 0, 1, 5, 0, held), sale(instruction.ReceiveFree, "R", 0, 1, 5, 0, waits))
	d.expect("1 settled", request(instruction.Release, "1", 1, "R"))
	d.expect("2 cancellation requested, D cancellation requested, R cancellation requested", request(instruction.Cancel, "2", 1, "R"))
	d.expect("3 cancellation already requested", request(instruction.Cancel, "3", 1, "R"))
	meddling := request(instruction.Release, "4", 2, "D")
	meddling.TargetSender = new(uint64(0))
	d.expect("4 not open", meddling)
	d.expect("D settled 5 for 0, R settled 5 for 0, 2 nothing to cancel, 5 settled", request(instruction.Release, "5", 0, "D"))

	d.expect("T on hold", sale(instruction.DVP, "T", 0, 1, 5, 5, held))
	cosigners := request(instruction.Cancel, "6", 1, "T")
	cosigners.TargetSender = new(uint64(0))
	d.expect("6 cancellation requested, T cancellation requested", cosigners)
	d.expect("T cancelled, 6 settled, 7 settled", request(instruction.Cancel, "7", 0, "T"))
}

func TestARevokedKeyIsNoWayOutOfAMatchedTrade(t *testing.T) {
	d := newDepository(t)
	d.block(sale(instruction.DVP, "agreed", 0, 1, 101, 5, waits), sale(instruction.FOP, "own", 0, 1, 101, 0, waits))
	d.expect("revoke settled, more settled, agreed on hold, own cancelled",
		instruction.Instruction{Kind: instruction.RevokeKey, Ref: "revoke", Key: ledgertest.Key(0, 1)}, gift("more", 2, 0, 1))
}

func TestPartsAddUpToThePrice(t *testing.T) {
	d := newDepository(t)
	d.expect("T partly settled 100 for 33", sale(instruction.DVP, "T", 0, 1, 300, 100, instruction.Schedule{Wait: true, Partial: true}))
	d.expect("1 settled", gift("1", 2, 0, 2)) // under a hundredth
	d.expect("2 settled, T partly settled 100 for 33", gift("2", 2, 0, 98))
	d.expect("3 settled, T settled 100 for 34", gift("3", 3, 0, 100))
}

func TestRetriesGoByPriorityThenAgeThenSize(t *testing.T) {
	d := newDepository(t)
	d.block(gift("all", 0, 1, 100), sale(instruction.FOP, "old", 0, 1, 1, 0, waits))
	d.skipTo(monday)
	d.block(sale(instruction.FOP, "small", 0, 1, 2, 0, waits), sale(instruction.FOP, "large", 0, 1, 3, 0, waits), sale(instruction.FOP, "huge", 0, 1, 99, 0, waits),
		sale(instruction.FOP, "high", 0, 1, 1, 0, instruction.Schedule{Wait: true, Priority: instruction.High}))
	d.expect("some settled, high settled 1 for 0, old settled 1 for 0, large settled 3 for 0, small settled 2 for 0", gift("some", 2, 0, 7))
}

// circle has members 1, 2 and 3 pass round more of the bond than any of them holds.
func circle(lastPrice uint64) []instruction.Instruction {
	return []instruction.Instruction{
		sale(instruction.DVP, "a", 1, 2, 500, 5000_00, waits), sale(instruction.DVP, "b", 2, 3, 500, 5000_00, waits), sale(instruction.DVP, "c", 3, 1, 500, lastPrice, waits),
	}
}

func TestJunkDoesNotHideACircle(t *testing.T) {
	for _, fundedLater := range []bool{false, true} {
		d := newDepository(t)
		d.Limits.Window = 128
		var junk []instruction.Instruction
		for i := range uint64(600) { // They lack the very positions that the circle does.
			junk = append(junk, sale(instruction.DVP, fmt.Sprint("junk", i), 1+i%3, 0, 10_000+i, 1, waits))
		}
		d.block(junk...)
		d.block()
		if fundedLater {
			d.block(circle(6500_00)...)
			for range 50 {
				d.expect("")
			}
			d.block(sale(instruction.Pay, "loan", 0, 1, 0, 500_00, instruction.Schedule{}))
		} else {
			d.block(circle(5000_00)...)
		}
		settled := d.block()
		for cycles := 0; fundedLater && settled == nil && cycles < 50; cycles++ {
			settled = d.block()
		}
		if len(settled) != 3 || !strings.Contains(settled[0], "settled") {
			t.Errorf("funded later: %t; got %v", fundedLater, settled)
		}
	}
}

// The naive ledger has no allowances. So with tiny ones, a ledger is held to a copy of itself that is restored
// at every block, and to the rules that allowances must not bend.
func TestWorkThatIsLeftOverSurvivesACheckpointAndGetsDone(t *testing.T) {
	for seed := range uint64(6) {
		l, source := opened(), ledgertest.NewSource(seed)
		l.Limits.Work, l.Limits.Window, l.Limits.Budget, source.Schedules = 1+int(seed%2), 8, 200_000, true
		for height := range uint64(260) {
			snapshot := encode(l.Snapshot())
			twin := must.Get(restore(founding(), height, snapshot))
			twin.Limits = l.Limits
			block := Block{Time: 1_000_000 + 1000*int64(height)}
			if height < 60 {
				block.Bodies = source.Block(150, block.Time, nil)
			}
			want, got := l.Apply(block), twin.Apply(block)
			if !reflect.DeepEqual(got.Leaves, want.Leaves) || !bytes.Equal(encode(l.Snapshot()), encode(twin.Snapshot())) {
				t.Fatalf("seed %d: a restored ledger goes another way at height %d", seed, height+1)
			}
			l.Commit()
		}
		if r := l.tip().register; r.Len()+l.queues.Keys() > 0 {
			t.Errorf("seed %d: %d trades never ended, or an index has kept some", seed, r.Len())
		}
	}
}

// Trades of every priority compete, and cycles leave due ones behind. The ledger also takes back a cycle before each block.
func TestALedgerThatUndoesBlocksKeepsToOneThatIsRestoredInABacklog(t *testing.T) {
	for seed := range uint64(6) {
		l, source := opened(), ledgertest.NewSource(seed)
		l.Limits.Window, l.Limits.Budget, source.Schedules, source.Crowded = 8<<(seed%3), 100_000, true, true
		for height := range uint64(50) {
			twin, block := must.Get(restore(founding(), height, encode(l.Snapshot()))), Block{Time: 1_000_000 + 500*int64(height)}
			twin.Limits = l.Limits
			if height%2 == 0 {
				block.Bodies = source.Block(120, block.Time, nil)
			}
			l.Apply(Block{Time: block.Time + 4000})
			l.Undo()
			want, got := l.Apply(block), twin.Apply(block)
			if !reflect.DeepEqual(got.Leaves, want.Leaves) || !bytes.Equal(encode(l.Snapshot()), encode(twin.Snapshot())) {
				t.Fatalf("seed %d: they go different ways at height %d", seed, height+1)
			}
			l.Commit()
		}
	}
}

// The buyer couldn't pay for 100 bonds. It can pay for the 40 that the seller has left later, whichever changes first.
func TestAPartSettlesOnceItHasBecomeSmallEnoughToPayFor(t *testing.T) {
	cash, away := payment("cash", 2, 1, 500_00, instruction.Schedule{}), gift("away", 0, 2, 60)
	for _, changes := range [][]instruction.Instruction{{away, cash}, {cash, away}} {
		for _, hopeless := range []int{0, 30} { // With so many, only the sweep finds it.
			d := newDepository(t)
			d.Limits.Window = 16
			trades := []instruction.Instruction{payment("all", 1, 2, 1000_00, instruction.Schedule{}), sale(instruction.DVP, "sale", 0, 1, 100, 1000_00, instruction.Schedule{Wait: true, Partial: true})}
			for i := range hopeless {
				trades = append(trades, payment(fmt.Sprint("hopeless ", i), 3, 2, 9999_00, waits))
			}
			d.block(trades...)
			var got []string
			for _, change := range changes {
				got = append(got, d.block(change)...)
				for range 20 {
					got = append(got, d.block()...)
				}
			}
			if !hasLeaf(got, "sale partly settled 40 for 40000") {
				t.Errorf("beside %d others: %q", hopeless, got)
			}
		}
	}
}

// Each part that is repriced moves back in the queue, to where the sweep has yet to come. Only the last is then covered.
func TestASweepThatRepricesManyPartsMissesNone(t *testing.T) {
	d, inParts := newDepository(t), instruction.Schedule{Wait: true, Partial: true}
	d.Limits.Window = 8
	var trades []instruction.Instruction
	for i := range uint64(20) {
		trades = append(trades, sale(instruction.DVP, fmt.Sprint("dear ", i), 0, 1, 100, 1300_00-i*10_00, inParts))
	}
	d.block(append(trades, sale(instruction.DVP, "cheap", 0, 1, 100, 1040_00, inParts))...)
	got := d.block(gift("away", 0, 2, 5))
	for range 40 {
		got = append(got, d.block()...)
	}
	if !hasLeaf(got, "cheap partly settled 95 for 98800") {
		t.Errorf("%q", got)
	}
}

func TestAnAgreedTradeIsOnlyHeldWhenBothSidesRevokeTheirKeysAtOnce(t *testing.T) {
	d := newDepository(t)
	d.expect("sale awaiting securities", sale(instruction.DVP, "sale", 2, 3, 101, 1, waits))
	d.expect("two settled, three settled, sale on hold", instruction.Instruction{Kind: instruction.RevokeKey, Ref: "two", By: 2, Key: ledgertest.Key(2, 1)},
		instruction.Instruction{Kind: instruction.RevokeKey, Ref: "three", By: 3, Key: ledgertest.Key(3, 1)})
}

func TestACircleIsNettedOnceItsSuspendedMemberIsBack(t *testing.T) {
	d := newDepository(t)
	d.block(payment("there", 2, 3, 5000_00, waits), payment("back", 3, 2, 3990_00, waits))
	d.expect("suspend settled, cash settled", instruction.Instruction{Kind: instruction.Suspend, Ref: "suspend", Subject: 3}, payment("cash", 0, 2, 10_00, instruction.Schedule{}))
	d.expect("")
	d.expect("reinstate settled", instruction.Instruction{Kind: instruction.Reinstate, Ref: "reinstate", Subject: 3})
	d.expect("there settled 0 for 500000, back settled 0 for 399000")
}
