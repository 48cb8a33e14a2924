package naive

import (
	"github.com/tidewater-clearing/tidewater/instruction"
)

// This file is the repos and pledges of docs/specification/collateral.md.

func (t *trade) isOpening() bool { return t.terms().Schedule.Repo.Due != 0 && !t.progress.Closing }

// transfer returns the terms of the leg that is to settle.
func (t *trade) transfer() instruction.Instruction {
	in := *t.terms()
	if t.progress.Closing {
		in.From, in.To, in.Amount = in.To, in.From, in.Schedule.Repo.Amount
	}
	if t.isLocked() {
		in.From = in.From.Locked()
	} else if t.isLocking() {
		in.To = in.From.Locked()
	}
	if t.isClaim() {
		in.ISIN, in.Quantity = "", 0
	}
	return in
}

// cashOfLeg returns the cash accounts of transfer's From and To.
func (t *trade) cashOfLeg() cashAccounts {
	if t.progress.Closing {
		return cashAccounts{t.cash[1], t.cash[0]}
	}
	return t.cash
}

// beginClosing follows the step "repo opened".
func (n *Ledger) beginClosing(t *trade) {
	t.park()
	t.since = n.now
	t.openedIn = n.blockTime
	t.links, t.progress, t.step = links{}, instruction.Progress{Closing: true}, instruction.AwaitingDate
	t.due = n.onBusinessDay(t.terms().Schedule.Repo.Due)
	t.day = n.file.Calendar().DateAt(t.due)
	n.roll(t)
}

// partiesOf returns the members on a trade's two sides. A pledge's are its sender, and then the other.
func partiesOf(in *instruction.Instruction) (from, to uint64) {
	// The rest go by their accounts.
	//exhaustive:ignore
	switch in.Kind {
	case instruction.Pledge:
		return in.From.Member, in.Subject
	case instruction.EndPledge:
		return in.By, in.From.Member
	}
	return in.From.Member, in.To.Member
}
