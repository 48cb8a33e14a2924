package ledger

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// New cut-offs stand in for a new zone, since no instruction asks for one. They can't move the day's start.
func TestTheBusinessDayCanFollowClocksThatGoForward(t *testing.T) {
	if openbug.Fails(t, 684, "the day has not begun") {
		return
	}
	s := newScript(t, math.MaxInt)
	s.block("1s", "summer SET_CUTOFFS by=0 date=Sat dvp=15:00 fop=17:00")
	if s.block("Mon23:30", "early PAY 0>2 EUR=1"); !strings.HasPrefix(s.play.fates["early"], "settled") {
		t.Fatal("the day has not begun at half past midnight, local time")
	}
}

// A fifth of the stake was 443 of 2,000 validators. Blocks come every 2 s, and each change is as quick as the protocol allows.
func TestABreachedFifthHasNewKeysWithinThirtySeconds(t *testing.T) {
	if openbug.Fails(t, 1260, "still have their old keys") {
		return
	}
	const breached, blocks = 443, 15
	c := newCouncil(t, breached)
	var unaccepted []instruction.Instruction
	for validator := range breached {
		unaccepted = append(unaccepted, c.rotate(validator))
	}
	var last Block
	for range blocks {
		var block Block
		if now := c.Membership().Succession(); now.Started {
			block.Retires = last.Starts == 0 // Both tables seal one block first.
		} else if now.Change != nil {
			block.Starts = now.Change.Number
		}
		c.now += 2000
		sent := unaccepted
		last, unaccepted = block, nil
		for i, outcome := range c.run(block, sent...) {
			if outcome != instruction.Settled {
				unaccepted = append(unaccepted, sent[i])
			}
		}
	}
	if old := slices.DeleteFunc(slices.Clone(c.Membership().Succession().Epoch.Validators), hasNewKeys); len(old) > 0 {
		t.Errorf("%d still have their old keys", len(old))
	}
}

// The only due trade on their positions is "brings". Member 3's trades keep the clock behind, and touch nobody else.
func TestWaitingTransfersEndOnceNoDueTradeIsLeftOnTheirPositions(t *testing.T) {
	if openbug.Fails(t, 1406, `(?s)rivals: still wait.*a chain: still wait.*matched: still wait`) {
		return
	}
	for _, c := range []struct{ name, transfers string }{
		{"rivals", "first FOP 0>77 bond=120\nsecond FOP 0>2 bond=120"},
		{"a chain", "first FOP 0>2 bond=120\nsecond FOP 2>77 bond=200"},
		{"matched", "side RECEIVE_FREE 0>2 bond=120\nfirst DELIVER_FREE 0>2 bond=120\nlater PAY 2>77 EUR=1 due=1h\nunrelated PAY 2>77 EUR=1 wait after=later"},
	} {
		s := newScript(t, 100_000)
		s.play.Limits.SpareOpen = 0 // So a side takes its member's share, as after a large night of that member's.
		s.block("1s", "300x own# PAY 3>3 EUR=10_00 due=2s\nbrings FOP 1>0 bond=50 due=2s")
		s.play.apply(Block{Time: parseTime("2s")})
		s.block("3s", c.transfers)
		for range 3 {
			s.block("3s", "")
		}
		if fates := s.play.fates; !strings.HasPrefix(fates["brings"], "settled") || s.play.last.Clock != parseTime("2s") {
			t.Fatalf("%s: the trade is %q, and the clock at %d", c.name, fates["brings"], s.play.last.Clock)
		} else if !strings.HasPrefix(fates["first"], "settled") {
			s.play.catchUp()
			t.Errorf("%s: still waits for the clock, and then ends as %q", c.name, s.play.fates["first"])
		}
	}
}
