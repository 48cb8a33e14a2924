package statement

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A statement's file is verified by drawing it up again. The first programs of format 2 had faults in the rows of what
// failed or waited, so their files verify only if those are drawn as they were.

// unsettledAsAtFirst is unsettled, with those faults.
func unsettledAsAtFirst(open receipt.OpenInstruction, member uint64, calendar genesis.Calendar) Unsettled {
	open.SellersAmount = 0
	u := unsettled(open, member, calendar)
	if u.Rate != nil {
		u.Quantity, u.Amount, u.Rate = u.Rate.Amount, u.Rate.Amount, nil
	}
	if giveUp := open.Instruction.Schedule.GiveUp; giveUp != 0 {
		u.Time = timeAt(uint64(giveUp))
	}
	open = AsItSettles(open)
	side := sideOf(&open.Instruction, member)
	blamed, _ := awaitedSides(open)
	u.AtFault = map[instruction.Sides]string{side: "us", instruction.BothSides ^ side: "counterparty", instruction.BothSides: "both", 0: ""}[blamed]
	return u
}

// withFewerTerms returns a statement as release 0.2 wrote it. That said less of shared cash and of claims, but nothing false.
func (s *AccountStatement) withFewerTerms() *AccountStatement {
	earlier := *s
	earlier.Movements, earlier.Failed, earlier.Waiting = slices.Clone(s.Movements), slices.Clone(s.Failed), slices.Clone(s.Waiting)
	for i := range earlier.Movements {
		earlier.Movements[i].SecuritiesAccount, earlier.Movements[i].ClaimFor = "", ""
	}
	for _, rows := range [][]Unsettled{earlier.Failed, earlier.Waiting} {
		for i := range rows {
			rows[i].ClaimFor = ""
		}
	}
	return &earlier
}

// asInRelease03 returns a statement as releases up to 0.3 wrote it: with no supply for a repayment, and see withTurnedSender.
func (s *AccountStatement) asInRelease03() *AccountStatement {
	earlier := *s
	earlier.Movements = slices.Clone(s.Movements)
	for i, m := range earlier.Movements {
		earlier.Movements[i] = m.withTurnedSender()
	}
	earlier.Supply = slices.DeleteFunc(slices.Clone(s.Supply), func(m Movement) bool { return m.Counterparty == s.Member })
	return &earlier
}

// withTurnedSender names a repo's cosigner as the sender of its closing leg, as those releases did.
func (m Movement) withTurnedSender() Movement {
	if m.isTurned && m.Sender == m.ID.Member {
		m.Sender = m.Counterparty
	} else if m.isTurned {
		m.Sender = m.ID.Member
	}
	return m
}

// begunRepayments keeps an export from a cursor of release 0.3 from giving half of a repayment's supply. That release gave
// none, and they lie in several outcomes. So a repayment that began before the cursor has none at all, like those that ended before it.
type begunRepayments struct {
	// later has the refs of those that began after the cursor. It is nil for a cursor of any other release.
	later map[string]bool
	// isUnderWay says that an earlier one has been met, and its ending has not.
	isUnderWay bool
}

// judge takes each page from the cursor on, and says which outcomes are of a repayment that began before that. It also says
// how many at the page's start must have cursors of the old form, because more of such a repayment may follow them.
func (b *begunRepayments) judge(page *receipt.FeedPage, issuer uint64) (beganEarlier []bool, unsure int) {
	beganEarlier, beforeLater := make([]bool, len(page.Outcomes)), 0
	for i, o := range page.Outcomes {
		if o.Receipt == nil { // What is withheld may be a repayment's start.
			b.later = nil
		}
		if b.later == nil {
			return beganEarlier, unsure
		}
		if in := &o.Instruction; in.Sender() == issuer && (in.Kind == instruction.Repay || in.Kind == instruction.Principal) {
			if in.Kind == instruction.Repay && !o.Outcome.Ended() {
				b.later[in.Ref] = true
			}
			if beganEarlier[i] = !b.later[in.Ref]; beganEarlier[i] {
				b.isUnderWay = in.Kind == instruction.Principal
			}
		}
		if len(b.later) == 0 { // After a later one's start, an old cursor would lose the rest of that.
			beforeLater = i + 1
		}
		if beganEarlier[i] || b.isUnderWay {
			unsure = beforeLater
		}
	}
	return beganEarlier, unsure
}
