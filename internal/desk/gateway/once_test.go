package gateway

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/storage/refindex"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestABlockThatFormat1HadBegunToReportIsReportedOnce(t *testing.T) {
	var whole string
	for reported := range 11 {
		o := inMemory(t)
		for i := range 2 {
			short, waiting := o.gift(fmt.Sprint("SHORT", i), 5000), o.purchase(fmt.Sprint("WAITS", i), 5)
			short.From, short.To, waiting.Kind = short.To, short.From, instruction.Deliver
			o.offer(short)
			o.offer(waiting)
			o.offer(o.gift(fmt.Sprint(i), uint64(1+i)))
			alleged := o.purchase(fmt.Sprint("ALLEGED", i), 7)
			alleged.Amount, alleged.Schedule = 1, instruction.Schedule{}
			o.offer(alleged)
		}
		sale := o.purchase("MATCHED", 5000)
		sale.Kind, sale.Schedule.Partial = instruction.Deliver, false
		o.offer(o.purchase("LATER", 5000))
		o.offer(sale)
		o.step()
		g, span, outcomes := o.gateway, endedSpan{Newest: 1}, o.histories[1]
		index := must.Get(refindex.Open(o.fs, g.folders.path(endedFolder), refindex.Options{Random: rand.New(rand.NewPCG(0, 0))}))
		for _, outcome := range outcomes[:reported] {
			g.note(outcome)
		}
		for name, e := range g.Entries.rows {
			if e.Outcome.Ended() {
				must.Do(index.Append([]refindex.Entry{{Key: keyOfEnding(name), Terms: [16]byte{9: 1}}}))
				span.End++
			}
		}
		must.Do(index.Close())
		g.Progress.Cursor = receipt.Cursor{Height: outcomes[0].Height}
		g.noteSplitBlock(must.Get(g.folders.lastEndings(span)))
		must.Do(g.commit())
		o.migrate()
		o.restart()
		o.now = midnight
		if o.settle(); reported == 0 {
			whole = o.summary()
		}
		o.expect(whole)
	}
}

// afterASplitHold has the buyer hold a sale, and migrates a gateway that has or hasn't reported that yet. It returns the replies since.
func afterASplitHold(t *testing.T, wasHeld, isReported bool) string {
	o := inMemory(t)
	purchase := o.purchase("P", 5000)
	purchase.Schedule.Partial = false
	o.offerAndSettle(purchase)
	if o.sendAndSettle("a", o.sale("S", "500.00", "5000")); wasHeld {
		o.sendAndSettle("b", o.request(hold, "S"))
	}
	before, written := len(o.histories[1]), len(o.received)
	o.offer(instruction.Instruction{Kind: instruction.Hold, Ref: "H", By: 2, Target: "P"})
	o.step()
	g, outcomes := o.gateway, o.histories[1][before:]
	for _, outcome := range outcomes {
		if isReported {
			g.note(outcome)
		}
	}
	g.Entries.rows["S"].Held = 0 // Format 1 kept only the step.
	g.Entries.set("S", g.Entries.rows["S"])
	g.Progress.Cursor = receipt.Cursor{Height: outcomes[0].Height}
	g.noteSplitBlock(nil)
	must.Do(g.commit())
	o.migrate()
	o.restart()
	o.settle()
	o.received = o.received[written:]
	return o.summary()
}

func TestAHoldThatFormat1HadYetToReportIsReported(t *testing.T) {
	for _, wasHeld := range []bool{false, true} {
		if replies := afterASplitHold(t, wasHeld, false); strings.Count(replies, "sese.024") != 1 {
			t.Errorf("held before: %t. The replies are %q", wasHeld, replies)
		}
	}
}

func TestAHoldThatFormat1HadReportedIsNotReportedAgain(t *testing.T) {
	if openbug.Fails(t, 693, "comes 2 times") {
		return
	}
	if count := strings.Count(afterASplitHold(t, false, true), "sese.024"); count != 1 {
		t.Errorf("the status comes %d times", count)
	}
}

func TestOnlyAsManyInstructionsGetAHolidayAsSidesHaveIt(t *testing.T) {
	for _, apart := range []bool{false, true} {
		o, holiday := inMemory(t), must.Get(instruction.ParseDate("2027-01-05"))
		for _, ref := range []string{"P", "Q"} {
			theirs := o.purchase(ref, 500)
			theirs.Schedule.Due = o.network.file.Calendar().Start(holiday)
			o.offerAndSettle(theirs)
		}
		o.offer(instruction.Instruction{Kind: instruction.AddHoliday, Ref: "H", Date: holiday}, 3)
		o.settle()
		for _, id := range []string{"a", "b", "c"} {
			if o.send(id, o.sale(id, "2026-12-31", "2027-01-05")); apart {
				o.turn()
			}
		}
		o.settle()
		o.expectOnLedger("a", instruction.AwaitingDate)
		o.expectOnLedger("b", instruction.AwaitingDate)
		o.expectLast("sese.024.c DDAT")
	}
}

func TestAPartIsConfirmedAfterItsAcceptance(t *testing.T) {
	o := inMemory(t)
	o.offerAndSettle(o.purchase("P", 5000))
	o.sendAndSettle("a", o.sale("S", "500.00", "5000", "NPAR", "PART"))
	o.expect("sese.028\nsese.024.a Mtchd\nsese.025.a 1000\nsese.024.a Mtchd PART LACK")
	o.expectIn(2, "AckdAccptd")
	o.validate()
}

func TestAReplayAnnouncesOnlyTheClaimsThatWereRaisedInIt(t *testing.T) {
	for day, announced := range map[string]int{"2027-01-01": 1, "2027-01-05": 0} {
		o := inMemory(t)
		sale := o.purchase("T", 5000)
		sale.Kind, sale.Schedule.Partial = instruction.DVP, false
		o.offer(sale)
		o.offerAndSettle(instruction.Instruction{Kind: instruction.Coupon, Ref: "C", From: sale.From, ISIN: bond, Quantity: 100, Currency: "USD", Amount: 1_00,
			Record: midnight.UnixMilli(), Schedule: instruction.Schedule{Due: midnight.AddDate(0, 0, 6).UnixMilli()}})
		o.now = midnight
		o.settle()
		claim := regexp.MustCompile("~claim-[0-9a-f]+").FindString(fmt.Sprintf("%s", o.received))
		o.now = midnight.AddDate(0, 0, 4)
		o.offerAndSettle(instruction.Instruction{Kind: instruction.Hold, Ref: "H", By: 1, Target: claim})
		o.replayFrom = must.Get(instruction.ParseDate(day))
		o.loseState()
		if o.settle(); strings.Count(o.summary(), "sese.032") != announced || !strings.Contains(o.summary(), "sese.024 Mtchd PREA") {
			t.Errorf("from %s:\n%s", day, o.summary())
		}
	}
}

func TestAClaimSaysThatTheBondIsRepaidOnlyIfItIs(t *testing.T) {
	for kind, want := range map[instruction.Kind]string{instruction.Coupon: "CLAI", instruction.Repay: "TRAN TRAN"} {
		for _, record := range []int64{0, midnight.UnixMilli()} {
			o := inMemory(t)
			repo := o.purchase("R", 500)
			repo.Kind, repo.Schedule.Partial, repo.Schedule.Repo = instruction.DVP, false, instruction.Repo{Due: midnight.AddDate(0, 0, 6).UnixMilli(), Amount: 501_30}
			o.offerAndSettle(repo)
			o.offer(instruction.Instruction{Kind: kind, Ref: "P", From: repo.From, ISIN: bond, Quantity: 100, Currency: "USD", Amount: 1_00, Record: record}, 0, 3)
			o.settle()
			o.now = midnight
			o.settle()
			if got := strings.Join(regexp.MustCompile("CLAI|TRAN").FindAllString(o.summary(), -1), " "); got != want {
				t.Errorf("a %v with the record time %d gives\n%s", kind, record, o.summary())
			}
		}
	}
}

// Bug 1962. The principal rounds down to nothing, so the only claim has no other to wait for.
func TestAClaimThatSettlesAsItIsRaisedIsAnnounced(t *testing.T) {
	o := inMemory(t)
	repo := o.purchase("R", 500)
	repo.Kind, repo.Schedule.Partial, repo.Schedule.Repo = instruction.DVP, false, instruction.Repo{Due: midnight.AddDate(0, 0, 6).UnixMilli(), Amount: 1}
	o.offerAndSettle(repo)
	o.offer(instruction.Instruction{Kind: instruction.Repay, Ref: "P", From: repo.From, ISIN: bond, Quantity: 1000, Currency: "USD", Amount: 1}, 0, 3)
	o.settle()
	if !strings.Contains(o.summary(), "sese.032 TRAN\nsese.025 0") {
		t.Errorf("it gives\n%s", o.summary())
	}
	o.validate()
}
