package ledger

import (
	"math"
	"testing"
)

func TestAnOlderTradeKeepsItsCoverBehindManyThatAreTooLarge(t *testing.T) {
	s := newScript(t, math.MaxInt)
	s.play.Limits.Window = 128
	s.block("1s", "set SET_CUTOFFS by=0 date=Fri dvp=16:00 fop=18:00\nout PAY 0>2 EUR=1000_00")
	s.block("Fri9:00", "64x large# DVP 3>0 bond=2 EUR=500 wait\nold DVP 3>0 bond=1 EUR=80 wait\n"+
		"young PAY 0>1 EUR=100 wait due=Mon0:00\n400x crowd# PAY 2>77 EUR=9000_00 wait due=Mon0:00")
	s.block("Fri17:00", "cover FUND by=2 >0 EUR=100")
	if s.block("Mon0:00", ""); s.play.fates["young"] != "" {
		t.Fatal("the younger trade has taken the cover")
	}
}

func TestAnOlderSaleInPartsGoesBeforeAYoungerTrade(t *testing.T) {
	s := newScript(t, math.MaxInt)
	s.block("1s", "out FOP 0>2 bond=100\nold DVP 0>3 bond=150 EUR=150 wait partial\nyoung FOP 0>3 bond=100 wait due=Mon0:00\n"+
		"cover FOP 1>0 bond=100 due=Mon0:00\nlater FOP 1>2 bond=1 due=Wed0:00")
	if s.block("Mon0:00", ""); s.play.fates["young"] == s.play.fates["cover"] {
		t.Fatal("the younger trade has taken the cover")
	}
}

func TestNettingLeavesAGroupWithPriorityAllItsCover(t *testing.T) {
	s := newScript(t, math.MaxInt)
	s.block("1s", "bonds FOP 0>3 bond=150 wait top with=cash\ncash PAY 0>3 EUR=80 wait top with=bonds\n"+
		"rival PAY 0>2 EUR=1000_00 wait due=5s\ncover FOP 1>0 bond=100 due=5s\nlater FOP 1>2 bond=1 due=1h")
	if s.block("5s", ""); s.play.fates["rival"] != "" {
		t.Fatal("the normal payment has taken the cash")
	}
}

func TestAnOlderGroupThatIsShortKeepsItsThirdDebit(t *testing.T) {
	s := newScript(t, math.MaxInt)
	s.block("1s", "one DVP 0>3 bond=75 EUR=80 wait with=two\ntwo DVP 0>2 bond=75 EUR=80 wait with=one\n"+
		"rival PAY 2>77 EUR=1000_00 wait due=Mon0:00\ncover FOP 1>0 bond=100 due=Mon0:00\nlater FOP 1>2 bond=1 due=Wed0:00")
	if s.block("Mon0:00", ""); s.play.fates["rival"] != "" {
		t.Fatal("the younger payment has taken the cash")
	}
}
