package ledger

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// The huge payments come to 2^64. If that counted as nothing, the small one would be funded, and settle as of its due time.
func TestAPositionThatOwesMoreThanAWordFundsNothing(t *testing.T) {
	s := newScript(t, math.MaxInt)
	s.block("1s", fmt.Sprintf("%dx huge# PAY 0>0 EUR=%d due=10s\nsmall PAY 0>1 EUR=1 due=2s", 1<<17, 1<<47))
	if s.block("3s", ""); s.play.fates["small"] != "settled at 3s; " {
		t.Fatalf("got %q, and not a settlement in the block's own cycle", s.play.fates["small"])
	}
}

func TestAnOlderTradesPartGoesBeforeAYoungerTrade(t *testing.T) {
	s := newScript(t, math.MaxInt)
	s.block("1s", "out FOP 0>2 bond=100\nold FOP 0>3 bond=150 wait partial\nyoung FOP 0>3 bond=100 wait due=Mon0:00\n"+
		"cover FOP 1>0 bond=100 due=Mon0:00\nlater FOP 1>2 bond=1 due=Wed0:00")
	if s.block("Mon0:00", ""); s.play.fates["young"] == s.play.fates["cover"] {
		t.Fatal("the younger trade has taken the cover")
	}
}

func TestARestEndsDuringAStall(t *testing.T) {
	s := newScript(t, math.MaxInt)
	s.play.Limits.Misses = 0
	s.block("1s", "out FOP 0>3 bond=100\nresting FOP 0>2 bond=100 partial\nlater FOP 0>3 bond=96 wait due=10m top")
	for i := range 4 {
		s.block("2s", fmt.Sprint("drop", i, " FOP 3>0 bond=1"))
	}
	s.block("3s", "cover FOP 1>0 bond=96")
	if s.block("20m", ""); s.play.fates["later"] != "" {
		t.Fatal("the later trade has taken the cover")
	}
}

func TestATradeThatAHolidayHasSparedGetsItsLastCallInAStall(t *testing.T) {
	s := newScript(t, math.MaxInt)
	s.block("1s", "short FOP 0>2 bond=110 wait\nholiday ADD_HOLIDAY by=0 date=Mon\ncover FOP 1>0 bond=10 due=2040h9.9s")
	s.block("2016h5s", "")
	if s.block("2200h", ""); !strings.HasPrefix(s.play.fates["short"], "settled") {
		t.Fatalf("a trade that was covered in time has had %q", s.play.fates["short"])
	}
}

func newScript(t *testing.T, budget int) *script {
	return newScriptIn(t, genesis.NewestVersion, budget)
}

func newScriptIn(t *testing.T, version genesis.Version, budget int) *script {
	s := &script{T: t, play: newPlay(foundDepository(t, nil, nil, func(file *genesis.File) { file.Version = version })), sent: map[string]sent{}}
	s.play.Limits.Budget = budget
	return s
}

// block executes some lines of the scripts' language, and then a closing block.
func (s *script) block(at, lines string) {
	block := Block{Time: parseTime(at)}
	for _, words := range linesOf(lines) {
		block.Bodies = append(block.Bodies, s.parseInstruction(words, block.Time))
	}
	s.play.apply(block)
	s.play.apply(Block{Time: block.Time})
}
