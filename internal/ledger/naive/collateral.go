package naive

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// This file is the repos and pledges of docs/collateral.md.

func (t *trade) isOpening() bool { return t.terms().Schedule.Repo.Due != 0 && !t.progress.Closing }

// transfer returns the terms of the leg that is to settle.
func (t *trade) transfer() instruction.Instruction {
	in := *t.terms()
	if t.progress.Closing {
		in.From, in.To, in.Amount = in.To, in.From, in.Schedule.Repo.Amount
	}
	return in
}

// beginClosing follows the step "repo opened".
func (n *Ledger) beginClosing(t *trade) {
	t.park()
	t.links, t.progress, t.step = links{}, instruction.Progress{Closing: true}, instruction.AwaitingDate
	t.due = n.onBusinessDay(t.terms().Schedule.Repo.Due)
	t.day = n.file.Calendar().DateAt(t.due)
	n.roll(t)
}

// partiesOf returns the members on a trade's two sides. A pledge's are its sender, and then the other.
func partiesOf(in *instruction.Instruction) (from, to uint64) {
	switch in.Kind {
	case instruction.Pledge:
		return in.From.Member, in.Subject
	case instruction.EndPledge:
		return in.By, in.From.Member
	}
	return in.From.Member, in.To.Member
}

func (n *Ledger) openPledgeAccount(in instruction.Instruction) (refusal instruction.Outcome) {
	if in.Kind != instruction.Pledge || !n.isOpen(in.From) || n.isOpen(in.To) {
		return 0
	}
	if outcome := n.open(in); outcome != instruction.Settled {
		return outcome
	}
	n.opened = append(slices.Clip(n.opened), in.To)
	return 0
}
