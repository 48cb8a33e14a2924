package ledger

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

// Member 0 has 100 bonds. Each case names all the trades that move anything.
func TestARunLeavesItsCoverToASeniorThatComesAfterOneOfItsTrades(t *testing.T) {
	const lead, junior = "lead FOP 0>2 bond=10 due=5s\n", "junior FOP 0>1 bond=90 due=5s wait\n"
	for name, c := range map[string]struct{ trades, moved string }{
		"that is due with it":      {lead + junior + "senior FOP 0>3 bond=90 top after=lead due=5s", "lead senior"},
		"that has waited":          {lead + junior + "senior FOP 0>3 bond=90 top after=lead wait", "lead senior"},
		"that allows parts":        {lead + junior + "senior FOP 0>3 bond=500 top after=lead partial", "lead senior"},
		"in a group":               {lead + junior + "senior FOP 0>3 bond=90 top with=cash wait\ncash PAY 0>3 EUR=1 with=senior after=lead wait", "cash lead senior"},
		"after a group":            {"cash PAY 0>3 EUR=1 due=5s with=lead\nlead FOP 0>2 bond=10 due=5s with=cash\n" + junior + "senior FOP 0>3 bond=90 top after=lead wait", "cash lead senior"},
		"in a chain":               {lead + junior + "next PAY 0>3 EUR=1 top after=lead wait\nsenior FOP 0>3 bond=90 top after=next wait", "lead next senior"},
		"and the rest to a circle": {"lead FOP 0>2 bond=10 due=5s top\nsenior FOP 0>3 bond=80 top after=lead wait\n" + junior + "there FOP 0>77 bond=510 due=5s\nback FOP 77>0 bond=500 due=5s", "back lead senior there"},
		"behind a counterparty's": {"sale DELIVER 1>0 bond=10 EUR=10 due=5s\nlead RECEIVE 1>0 bond=10 EUR=10 due=5s\n8x idle# PAY 1>3 EUR=1 after=sale hold wait\n" +
			"junior PAY 0>2 EUR=900_00 due=5s wait\nsenior PAY 0>3 EUR=900_00 top after=lead wait", "lead sale senior"},
		"that is queued, and that a follower funds": {lead + "sale DVP 0>1 bond=1 EUR=500_00 top after=lead wait\nsenior PAY 0>3 EUR=1500_00 top wait\n" +
			"junior PAY 0>2 EUR=900_00 due=5s wait", "lead sale senior"},
		"that a later follower funds": {lead + "senior PAY 0>3 EUR=1500_00 top after=lead wait\nsale DVP 0>1 bond=1 EUR=500_00 top after=lead wait\n" +
			"junior PAY 0>2 EUR=900_00 due=5s wait", "lead sale senior"},
		"though the junior has a follower": {lead + junior + "senior FOP 0>3 bond=90 top after=lead wait\ntail PAY 0>3 EUR=1 after=junior wait", "lead senior"},
		"not if it is hopeless":            {lead + junior + "senior FOP 0>3 bond=91 top after=lead wait", "junior lead"},
		"not if it is held":                {lead + junior + "senior FOP 0>3 bond=90 top after=lead hold", "junior lead"},
		"not if its leader is short": {"lead PAY 0>2 EUR=9000_00 due=5s wait\nsenior FOP 0>3 bond=100 top after=lead wait\nthere FOP 0>1 bond=600 due=5s\nback FOP 1>0 bond=500 due=5s",
			"back there"},
		"not its leader's own": {lead + junior + "senior FOP 0>3 bond=100 top after=lead wait", "junior lead"},
		"not if its leader needs the junior": {"lead DVP 0>1 bond=10 EUR=5000_00 due=5s\njunior DVP 0>1 bond=90 EUR=1 due=5s\nfund PAY 0>1 EUR=4500_00 due=5s\nsenior PAY 0>3 EUR=1600_00 top after=lead wait",
			"fund junior lead"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, budget := range []int{math.MaxInt, 1} {
				s := newScript(t, budget)
				s.block("1s", c.trades+"\nowed FOP 0>1 bond=100 due=1h")
				s.block("5s", "")
				s.play.catchUp()
				var moved []string
				for ref, fate := range s.play.fates {
					if strings.Contains(fate, "settled") {
						moved = append(moved, ref)
					}
				}
				if slices.Sort(moved); strings.Join(moved, " ") != c.moved {
					t.Errorf("at a budget of %d: %v", budget, s.play.fates)
				}
			}
		})
	}
}

func TestANinthFollowerKeepsItsCover(t *testing.T) {
	checkTheJuniorWaits(t, "10x senior# FOP 0>3 bond=9 top after=lead wait\njunior FOP 0>1 bond=18 due=5s wait")
}

func TestAFollowerKeepsItsCoverIfAnEarlierOneBringsTheRest(t *testing.T) {
	checkTheJuniorWaits(t, "sale DVP 0>1 bond=1 EUR=500_00 top after=lead wait\nsenior PAY 0>3 EUR=1500_00 top after=sale wait\njunior PAY 0>2 EUR=900_00 due=5s wait")
}

// chainAfter returns so many payments of a cent, each after the one before. The last is called end.
func chainAfter(leader string, length int) (lines string) {
	for i := 1; i <= length; i++ {
		ref := fmt.Sprint("link", i)
		if i == length {
			ref = "end"
		}
		lines, leader = lines+fmt.Sprintf("%s PAY 0>3 EUR=1 top after=%s wait\n", ref, leader), ref
	}
	return lines
}

// Such a small window has the run guess at only a few links in each round.
func TestTheEndOfALongChainKeepsItsCover(t *testing.T) {
	for _, budget := range []int{math.MaxInt, 1} {
		s := newScript(t, budget)
		s.play.Limits.Window = 8
		s.block("1s", "lead FOP 0>2 bond=10 due=5s top\n"+chainAfter("lead", 300)+"senior FOP 0>3 bond=90 top after=end wait\njunior FOP 0>1 bond=18 due=5s wait")
		s.block("5s", "")
		for i := 0; s.play.fates["lead"] == ""; i++ {
			s.play.apply(Block{Time: parseTime("5s")})
			s.play.upset(i%2 == 0)
		}
		if s.play.catchUp(); s.play.fates["junior"] != "" || !strings.HasPrefix(s.play.fates["senior"], "settled") {
			t.Errorf("at a budget of %d the junior is %q, and the senior %q", budget, s.play.fates["junior"], s.play.fates["senior"])
		}
	}
}

// At a budget of one, a block does one piece of work.
func TestFollowersBehindAShortTradeCostARunNothing(t *testing.T) {
	blocksWith := func(parked int) (blocks int) {
		s := newScript(t, math.MaxInt)
		s.block("1s", fmt.Sprintf("lead FOP 0>2 bond=10 due=5s\nowed FOP 0>1 bond=100 due=1h\nshort PAY 0>3 EUR=9000_00 due=5s wait\n%dx wide# PAY 0>3 EUR=1 after=short wait\n", parked)+
			"stuck PAY 0>3 EUR=9000_00 after=lead wait\n"+chainAfter("stuck", parked))
		s.play.Limits.Window, s.play.Limits.Budget = 8, 1
		for ; s.play.fates["lead"] == ""; blocks++ {
			s.play.apply(Block{Time: parseTime("5s")})
		}
		return blocks
	}
	if few, many := blocksWith(20), blocksWith(200); many != few || few < 5 {
		t.Errorf("a run takes %d blocks beside 40 parked trades, and %d beside 400", few, many)
	}
}

func checkTheJuniorWaits(t *testing.T, trades string) {
	s := newScript(t, math.MaxInt)
	s.block("1s", "lead FOP 0>2 bond=10 due=5s top\n"+trades+"\nowed FOP 0>1 bond=100 due=1h")
	if s.block("5s", ""); s.play.fates["junior"] != "" {
		t.Fatalf("the junior has settled: %v", s.play.fates)
	}
}
