package ledger

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// These tests count the clock's work by whether a small budget is enough for it. Protocol version 4 keeps each fault.

var hasFaultIn = map[genesis.Version]bool{genesis.Version4: true, genesis.NewestVersion: false}

func TestARefusedCouponWakesNoTradeOfAFrozenBond(t *testing.T) {
	for version, hasFault := range hasFaultIn {
		s := newScriptIn(t, version, math.MaxInt)
		s.block("1s", "admit ADMIT by=1 subject=5 key=supervisor\nappoint APPOINT by=1 subject=5 office=supervisor")
		s.block("4s", "freeze FREEZE_BOND by=5 asset=bond\n500x frozen# DVP 0>2 bond=1 EUR=1 wait")
		s.play.Limits.Budget = 2_000_000
		if s.block("6s", "dear COUPON 1> bond=1 EUR=9000_00"); !strings.HasPrefix(s.play.fates["dear"], "short of cash") || s.play.last.Behind != hasFault {
			t.Errorf("in protocol version %d the coupon has had %q, and the clock is behind: %v", version, s.play.fates["dear"], s.play.last.Behind)
		}
	}
}

// A sweep may come after a millisecond for every five trades. So 2,000 groups of eight leave every other cycle without one.
func TestSweepsCountEveryTradeOfALinkedGroup(t *testing.T) {
	for version, hasFault := range hasFaultIn {
		s := newScriptIn(t, version, math.MaxInt)
		lines := "2000x a# PAY 0>2 EUR=9000_00 wait\n"
		for link := 'b'; link <= 'h'; link++ {
			lines += fmt.Sprintf("2000x %c# PAY 0>2 EUR=1 wait with=a#\n", link)
		}
		s.block("1s", lines)
		s.play.Limits.Budget = 80_000_000
		if s.play.apply(Block{Time: parseTime("3s")}); s.play.last.Behind != hasFault {
			t.Errorf("in protocol version %d the clock is behind: %v", version, s.play.last.Behind)
		}
	}
}

// The own key's trades stay open, and each takes a turn of the pass.
func TestRevokingKeysAgainAndAgainPutsOffNoOutcome(t *testing.T) {
	for version, hasFault := range hasFaultIn {
		s := newScriptIn(t, version, math.MaxInt)
		s.play.Limits.Work = 2
		s.block("1s", "20x add# ADD_USER by=2 user=u# role=instruct unlimited\nolder FOP 2>0 bond=1 due=1h as=u#1\n10x own# FOP 2>0 bond=1 due=1h\nnewer FOP 2>0 bond=1 due=1h as=u#0")
		for i := range 20 {
			s.block("2s", fmt.Sprintf("stop%d REVOKE_USER by=2 user=u#%[1]d", i))
			s.play.upset(i%2 == 0)
		}
		if fates := s.play.fates; fates["older"] == "" || (fates["newer"] == "") != hasFault {
			t.Errorf("in protocol version %d the trades have had %q and %q", version, fates["older"], fates["newer"])
		}
	}
}
