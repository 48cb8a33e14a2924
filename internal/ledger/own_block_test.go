package ledger

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Revocations, dismissals, registrations and refusals for lack of room act in their own block, also while the clock is behind.
// Each case has a block at 1 s, and one at 13 s. Its instruction "it" has its ending by the end of that one, though the clock
// hasn't got there. On an idle ledger it settles.
func TestWhatActsInItsOwnBlockDoesNotWaitForABacklog(t *testing.T) {
	const noRoom = "too many open instructions"
	for name, c := range map[string]struct {
		limit                 func(*Limits)
		first, second, ending string
	}{
		"revocation": {func(*Limits) {}, "anna ADD_USER by=1 user=anna role=instruct unlimited\nit FOP 1>0 bond=100 due=2s as=anna\nlater FOP 1>0 bond=1 due=1h",
			"stop REVOKE_USER by=1 user=anna", "cancelled"},
		"dismissal": {func(*Limits) {}, "it COUPON 1> bond=10 EUR=1 due=2s", "out DISMISS by=0 subject=1 office=issuer", "not permitted"},
		"no room to wait": {func(l *Limits) { l.Aside, l.Open = 1, 60 }, "cover FOP 1>0 bond=100 due=2s\nowed FOP 1>2 bond=1 due=1h\nfails FOP 77>0 bond=500 due=2s",
			"61x short# FOP 0>2 bond=500\nit FOP 0>2 bond=200", noRoom},
		"a ninth payout": {func(*Limits) {}, "4x early# COUPON 1> bond=10 EUR=1 due=2s",
			"4x late# COUPON 1> bond=10 EUR=9000_00\nit COUPON 1> bond=10 EUR=1", noRoom},
	} {
		t.Run(name, func(t *testing.T) {
			behind, idle := playBesideABacklog(t, 1, c.limit, c.first, c.second), playBesideABacklog(t, math.MaxInt, c.limit, c.first, c.second)
			ending := behind.play.fates["it"]
			if !behind.play.last.Behind || !strings.HasPrefix(ending, c.ending) {
				t.Fatalf("in its own block it has had %q, and not %q", ending, c.ending)
			}
			for _, s := range []*script{behind, idle} {
				s.block("21s", "")
				s.play.catchUp()
			}
			if behind.play.fates["it"] != ending || !strings.Contains(idle.play.fates["it"], "settled") {
				t.Fatalf("in the end it has had %q in a backlog, and %q without", behind.play.fates["it"], idle.play.fates["it"])
			}
			for i := range 50 {
				if ref := fmt.Sprint("busy#", i+1); behind.play.fates[ref] != idle.play.fates[ref] || idle.play.fates["busy#1"] == "" {
					t.Fatalf("a stranger's trade has had %q in a backlog, and %q without", behind.play.fates[ref], idle.play.fates[ref])
				}
			}
		})
	}
}

func playBesideABacklog(t *testing.T, budget int, limit func(*Limits), first, second string) *script {
	s := newScript(t, budget)
	limit(&s.play.Limits)
	s.block("1s", first+"\n50x busy# FOP 3>2 bond=500 due=1.5s give-up=1.6s")
	s.block("2s", "")
	s.block("12s", "")
	s.block("13s", second)
	return s
}

// The spare room is full as the side comes, though the backlog will free it. So the side takes its sender's share.
func TestAnImmediateSideTakesTheRoomThatItsOwnBlockHas(t *testing.T) {
	for budget, want := range map[int]string{1: "too many open instructions", math.MaxInt: "settled"} {
		s := playBesideABacklog(t, budget, func(l *Limits) { l.SpareOpen, l.Open = 1, 1 }, "spare DELIVER_FREE 1>2 bond=1 due=10s give-up=11s",
			"side DELIVER_FREE 0>2 bond=1\nit FOP 0>2 bond=1 due=20s")
		s.block("21s", "")
		if s.play.catchUp(); !strings.HasPrefix(s.play.fates["it"], want) {
			t.Errorf("at a budget of %d, the next trade has had %q", budget, s.play.fates["it"])
		}
	}
}

func TestARegistrationActsInItsOwnBlock(t *testing.T) {
	s := playBesideABacklog(t, 1, func(*Limits) {}, "nothing VOID by=77", "terms REGISTER by=1 asset=bond2 terms=EUR:10:10\nmade ISSUE by=1 >1 bond2=100\nodd FOP 1>0 bond2=15")
	if !s.play.last.Behind || !strings.HasPrefix(s.play.fates["terms"], "settled") || !strings.Contains(s.play.fates["odd"], "multiple") {
		t.Fatalf("the registration has had %q, and a trade against its terms %q", s.play.fates["terms"], s.play.fates["odd"])
	}
}

// A one-sided link binds only if it arrives before its target has settled. Otherwise it is refused, and nothing of it moves.
func TestALinkBindsOnlyATargetThatIsStillOpen(t *testing.T) {
	const short, covered = "second PAY 0>2 EUR=9000_00 wait with=first", "second PAY 0>2 EUR=1 with=first"
	for name, c := range map[string]struct {
		early, late, first, second string
		held                       int
	}{
		"in the same block":         {"", "first PAY 0>1 EUR=1\n" + covered, "settled", "the linked instruction is not open", 999_99},
		"in a later block":          {"first PAY 0>1 EUR=1", short, "settled", "the linked instruction is not open", 999_99},
		"before its target is due":  {"first PAY 0>1 EUR=1 due=13s wait", short, "", "", 1000_00},
		"while its target is held":  {"first PAY 0>1 EUR=1 hold", covered + "\ngo RELEASE by=0 target=first", "settled", "settled", 999_98},
		"if each names the other":   {"first PAY 0>1 EUR=1 wait with=second", short, "", "", 1000_00},
		"and both are then covered": {"first PAY 0>1 EUR=1 wait with=second", covered, "settled", "settled", 999_98},
	} {
		s := newScript(t, math.MaxInt)
		s.block("1s", cmp.Or(c.early, "nothing VOID by=77"))
		s.block("12s", c.late)
		s.block("14s", "")
		for ref, want := range map[string]string{"first": c.first, "second": c.second} {
			if got := s.play.fates[ref]; !strings.HasPrefix(got, want) || want == "" && got != "" {
				t.Errorf("%s: the %s has had %q, and not %q", name, ref, got, want)
			}
		}
		if held := s.play.holding(instruction.Account{ID: "A"}, "EUR"); held != uint64(c.held) {
			t.Errorf("%s: the payer is left with %d", name, held)
		}
	}
}
