package ledger

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// A longNight has 4,000 trades that fall due at 10 s. Over 8 instructions make a large block, and 8 trades a night.
type longNight struct {
	*script
	pairs int
}

func newLongNight(t *testing.T) *longNight {
	s := newScript(t, math.MaxInt)
	s.play.Limits.Window, s.play.Limits.Open, s.play.Limits.Owed = 8, math.MaxInt, 0
	s.block("1s", "4000x night# PAY 0>1 EUR=1 due=10s")
	s.block("9s", "")
	s.play.Limits.Budget = 1_600_000
	return &longNight{script: s}
}

// yields plays a pair of blocks, and reports whether the second had next to no budget. Before each block the ledger is restored
// from its checkpoint, or another is undone.
func (n *longNight) yields(gap int64, transfers int) bool {
	n.pairs++
	block := Block{Time: n.play.now + gap, Hurried: true}
	for i := range transfers {
		block.Bodies = append(block.Bodies, n.parseInstruction(strings.Fields(fmt.Sprintf("T%d-%d PAY 2>3 EUR=1", n.pairs, i)), block.Time))
	}
	n.play.upset(n.pairs%2 == 0)
	n.play.apply(block)
	n.play.upset(n.pairs%3 == 0)
	defer n.play.apply(Block{Time: block.Time})
	defer n.play.Undo()
	return n.play.begin(Block{Time: block.Time}).Budget.Left() == n.play.Limits.Budget/1024
}

func TestTheClockYieldsToABacklogOfTransfers(t *testing.T) {
	n := newLongNight(t)
	for i, pair := range []struct {
		gap       int64
		transfers int
		yields    bool
	}{
		{6001, 0, true}, {1000, 0, true}, // After a stall, whatever the blocks hold.
		{5000, 9, true}, {2000, 9, true}, {2000, 8, false}, // The backlog is gone.
		{2600, 9, false}, {6000, 8, false}, // A busy day, and a slow one.
		{2601, 9, true}, {1600, 9, false},
	} {
		if yields := n.yields(pair.gap, pair.transfers); yields != pair.yields {
			t.Errorf("pair %d, %+v: the opposite", i, pair)
		}
	}
}

func TestTheClockYieldsOnlyInANightAndFromVersion5(t *testing.T) {
	n := newLongNight(t)
	if n.play.Limits.Window = 4001; n.yields(30_000, 0) {
		t.Error("the clock has put off less than a night")
	}
	s := newScriptIn(t, genesis.Version4, math.MaxInt)
	s.play.Limits.Window, s.play.Limits.Owed = 8, 0
	s.block("1s", "100x night# PAY 0>1 EUR=1 due=10s")
	if s.play.Limits.Budget = 1024; (&longNight{script: s}).yields(30_000, 0) {
		t.Error("the clock of version 4 has yielded")
	}
}

// The first block after this stall was dated before it, and the next is nearly empty. The backlog comes only in the third.
func TestTheClockYieldsThoughAStallIsSplitBetweenTwoGaps(t *testing.T) {
	n := newLongNight(t)
	if got := [...]bool{n.yields(2000, 9), n.yields(9366, 1), n.yields(182, 9)}; got != [...]bool{false, true, true} {
		t.Errorf("the clock has yielded in %v", got)
	}
}

func TestEmergencyBlocksAfterAStallDoNotStopTheClock(t *testing.T) {
	n := newLongNight(t)
	for pairs := 0; n.play.tip().register.Len() == 4000; pairs++ {
		if pairs == 1000 {
			t.Fatal("the night has not begun to settle")
		}
		n.play.apply(Block{Time: n.play.now + 7000, Hurried: true})
		if left := n.play.begin(Block{Time: n.play.now, Hurried: true}).Budget.Left(); left != n.play.Limits.Budget/16 {
			t.Fatalf("a closing block has a budget of %d", left)
		}
		n.play.Undo()
		n.play.apply(Block{Time: n.play.now, Hurried: true})
	}
}

func TestNeitherAFloodNorFalseStallsKeepTheClockFromItsNight(t *testing.T) {
	for name, pair := range map[string][2]int{"flood": {3000, 9}, "stalls": {11_000, 0}} {
		n := newLongNight(t)
		var yielded []bool
		for range 41 {
			yielded = append(yielded, n.yields(int64(pair[0]), pair[1]))
		}
		if want := slices.Concat(slices.Repeat([]bool{true}, 16), slices.Repeat([]bool{false, false, false, false, true}, 5)); !slices.Equal(yielded, want) {
			t.Errorf("%s: the clock has yielded in %v", name, yielded)
		}
	}
}
