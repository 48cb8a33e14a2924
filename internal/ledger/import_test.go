package ledger

import (
	"maps"
	"math"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/trades"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestImportedTradesEndAsThoseThatEnteredDo(t *testing.T) {
	steps := []instruction.Outcome{instruction.AwaitingSecurities, instruction.AwaitingCash, instruction.AwaitingDate, instruction.OnHold, instruction.Unmatched, instruction.AwaitingCash}
	fatesOf := func(isImported bool, budget int) map[string]string {
		s := newScript(t, math.MaxInt)
		s.block("1s", `failing DVP 2>3 bond=150 EUR=10 wait
parts DVP 77>3 bond=400 EUR=8000_00 wait partial
dated DVP 0>3 bond=10 EUR=5 due=Mon17:00 wait
held DVP 0>2 bond=10 EUR=5 wait hold
side DELIVER 0>77 bond=1 EUR=1 wait
hopeless PAY 0>2 EUR=9999_00 wait give-up=Mon20:00`)
		if tip, l := s.play.tip(), s.play.Ledger; isImported {
			im := &Importer{file: s.play.file, at: &layer{registry: tip.registry}, books: l.store.Books}
			im.at.register = trades.NewRegister()
			for i, ref := range []string{"failing", "parts", "dated", "held", "side", "hopeless"} {
				in := must.Get(instruction.DecodeBody(tip.register.OpenUnder(new(s.sent[ref]).RefKey()).Body))
				held := map[bool]instruction.Sides{true: instruction.FromSide}[in.Schedule.Hold]
				im.AddTrade(ImportedTrade{Sides: []*instruction.Instruction{&in}, Step: steps[i], Held: held, Day: im.file.Calendar().DateAt(max(in.Schedule.Due, tip.Time))})
			}
			s.play.Ledger = must.Get(restore(im.file, tip.Height, encode(im.Snapshot())))
		}
		s.play.Limits.Budget = budget
		s.block("1s", "")
		s.block("3s", "coupon COUPON 1> bond=1 EUR=1 record=10s\nstop SUSPEND by=0 subject=2\nhours SET_CUTOFFS by=0 date=Mon dvp=16:00 fop=18:00")
		s.block("Fri9:00", "lift REINSTATE by=0 subject=2\nbonds FOP 1>2 bond=50\ngo RELEASE by=0 target=held\nother RECEIVE 0>77 bond=1 EUR=1 wait\ncash FUND by=2 >3 EUR=1500_00")
		s.block("Tue9:00", "")
		s.play.catchUp()
		return s.play.fates
	}
	want := fatesOf(false, math.MaxInt)
	for _, name := range []string{"failing", "parts", "dated", "held", "side", "hopeless", "claim 2/A>3/A on failing"} {
		if want[name] == "" {
			t.Errorf("nothing has become of %s", name)
		}
	}
	for _, budget := range []int{1, math.MaxInt} {
		if got := fatesOf(true, budget); !maps.Equal(got, want) {
			t.Errorf("at the budget %d they have had\n%v, and not\n%v", budget, got, want)
		}
	}
}
