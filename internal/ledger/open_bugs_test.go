package ledger

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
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

func TestCouponsCannotTakeAMemberPastItsQuotaOfPositions(t *testing.T) {
	if openbug.Fails(t, 1453, "over its quota") {
		return
	}
	s := newScript(t, math.MaxInt)
	s.play.Limits.Positions, s.play.Limits.Unsolicited = 8, 4
	s.block("0s", "agent APPOINT by=0 subject=1 office=cash-agent")
	for i, currency := range []string{"USD", "GBP", "JPY", "CHF", "SEK", "NOK", "DKK", "PLN", "CZK", "CAD"} {
		s.block(fmt.Sprint(1+i, "s"), fmt.Sprintf("fund%d FUND by=1 >1 %s=500\ncoupon%[1]d COUPON 1> bond=1 %s=1", i, currency))
	}
	if _, held := s.play.Positions(0); len(held) > s.play.Limits.Positions {
		t.Errorf("a holder has %d positions, which is over its quota", len(held))
	}
}

func TestASuspendedMembersTransferIsTurnedAwayAtTheDoor(t *testing.T) {
	if openbug.Fails(t, 1453, "is admitted") {
		return
	}
	s := newScript(t, math.MaxInt)
	s.block("1s", "suspend SUSPEND by=1 subject=2")
	transfer := must.Get(instruction.DecodeBody(s.parseInstruction(strings.Fields("vain PAY 2>0 EUR=1"), parseTime("2s"))))
	if s.play.Membership().CheckParties(&transfer) == nil {
		t.Error("it is admitted, and every archive will keep its refusal")
	}
}

func TestATradeMayComeAfterOneThatSettledLongAgo(t *testing.T) {
	if openbug.Fails(t, 1454, "the linked instruction is not open") {
		return
	}
	s := newScript(t, math.MaxInt)
	s.block("1s", "first PAY 0>2 EUR=1")
	if s.block("20s", "second PAY 0>2 EUR=1 after=first"); !strings.HasPrefix(s.play.fates["second"], "settled") {
		t.Errorf("it has had %q", s.play.fates["second"])
	}
}

func TestALinkedTradeWithinOneCashAccountNeedsItsCover(t *testing.T) {
	const sale = "sale DVP 0>0/client bond=1 EUR=9000000000_00 wait"
	fate := func(lines string) string {
		s := newScript(t, math.MaxInt)
		s.block("1s", "open OPEN >0/client\nshare SHARE_CASH 0/client>0")
		s.block("2s", lines)
		return s.play.fates["sale"]
	}
	if alone, linked := fate(sale), fate(sale+" with=fee\nfee PAY 0>2 EUR=1 wait with=sale"); alone != "" {
		t.Errorf("even alone it has had %q", alone)
	} else if linked != "" {
		t.Errorf("alone it waits for cash, but with its link it has had %q", linked)
	}
	if covered := fate("sale DVP 0>0/client bond=1 EUR=1500_00 wait with=cover\ncover PAY 0>2 EUR=1 wait with=sale\nin PAY 3>0 EUR=600_00 due=2s wait"); !strings.HasPrefix(covered, "settled") {
		t.Errorf("once its cash has come it has had %q", covered)
	}
}
