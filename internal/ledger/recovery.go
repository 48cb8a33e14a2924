package ledger

import (
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// Giving a member a new key gives away all that it holds. So the operators must first put up a notice, which anyone can
// read, and wait out a delay. Meanwhile the member can take the notice down by objecting: a member that can sign an
// objection has not lost its key. After the delay a second instruction brings the new key in. Authorisations use that
// instruction's receipt as the proof that the key is the member's.

// announceKey puts up the operators' notice of a new key for a member. It replaces any earlier notice for that member,
// and so starts the delay afresh.
func (x *execution) announceKey(p *state.Prepared) instruction.Outcome {
	if p.Version != uint64(len(x.Members.Find(p.Subject).Keys)) {
		return instruction.NotPermitted
	}
	x.OwnMembers().Find(p.Subject).Notice = &Notice{Member: p.Subject, Key: p.Key, Version: p.Version, Until: x.noticeUntil()}
	if x.amendments.HoldsBackLists() { // One may have an earlier notice's key.
		x.amending.RetractOutdatedLists()
	}
	if x.Protocol >= 3 {
		x.retractListsThatNeedLostKey(p.Subject, p.Key)
	}
	return instruction.Settled
}

// retractListsThatNeedLostKey keeps a list from coming into force that could not amend without a member's lost key.
func (x *execution) retractListsThatNeedLostKey(member uint64, successor instruction.Key) {
	x.amending.RetractListsUnless(func(list *epoch.Epoch) bool {
		listed, names := list.Operator(member)
		isReplaced := listed.Key == genesis.Key(successor) && x.amendments.HoldsBackLists()
		return !names || isReplaced || x.canSpare(x.withPresentKeys(list), member)
	})
}

func (x *execution) object(member uint64) instruction.Outcome {
	if x.Members.Find(member).Notice == nil {
		return instruction.NotAnnounced
	}
	x.OwnMembers().Find(member).Notice = nil
	if x.Protocol >= 3 { // One may have the notice's key.
		x.amending.RetractOutdatedLists()
	}
	return instruction.Settled
}

func (x *execution) restoreKey(p *state.Prepared) instruction.Outcome {
	switch notice := x.Members.Find(p.Subject).Notice; {
	case notice == nil || notice.Key != p.Key || notice.Version != p.Version:
		return instruction.NotAnnounced
	case x.block.Time <= notice.Until:
		return instruction.TooSoon
	case x.present().lacksOnlyASeat(&p.Instruction, x.amending.Pending, &x.ledger.Limits, x.block.Time): // It has waited for a user's approval.
		return instruction.NotPermitted
	}
	outcome := x.addKey(p.Subject, p)
	if outcome == instruction.Settled {
		x.vetting.OwnKeyRestored(p.Subject)
		switch {
		case x.amendments.HoldsBackLists():
			x.retractListsThatNeedLostKey(p.Subject, p.Key)
		case x.Protocol >= 3: // Such a list has the lost key.
			x.amending.RetractListsWith(p.Subject)
		}
	}
	return outcome
}

// awaitsTable reports whether an instruction is an operator's restoration that lacks only a list with its key. The ledger
// can't put it there, since leaves take only the operators' own approvals. If that could be left undone, the lost key would
// stay, and after a few restorations nobody could amend. So such an instruction gets no outcome and keeps its ref, and
// relays say why. That is all that a desk needs to know: it sends the list when it is told to, and never for a
// restoration that would be refused.
func (p presentMembers) awaitsTable(in *instruction.Instruction, pending *amendments.Pending, limits *Limits, now int64) bool {
	return in.Kind == instruction.RestoreKey && now <= in.Expiry && p.lacksOnlyASeat(in, pending, limits, now)
}

func (p presentMembers) lacksOnlyASeat(in *instruction.Instruction, pending *amendments.Pending, limits *Limits, now int64) bool {
	if !pending.Epoch.GuardsAmendments() {
		return false
	}
	key, isDue := p.DueKey(in.Subject, now)
	wouldSettle := isDue && key == genesis.Key(in.Key) && (*p.at).Find(in.Subject).Notice.Version == in.Version &&
		p.checkNextKey(in.Subject, in.Key, limits) == instruction.Settled
	table := pending.Base()
	if pending.HoldsBackLists() {
		table = pending.LastList()
	}
	listed, sits := table.Operator(in.Subject)
	// If too few can approve the list, that must not cost a member its assets too.
	return wouldSettle && sits && listed.Key != key && amendments.Approvers(p, table.Operators, now) >= int(table.Threshold)
}

// revokeKey replaces a key that was stolen. It also stops whatever the thief may have signed and left waiting: the
// member's payouts, its open trades, and its approvals of amendments.
func (x *execution) revokeKey(p *state.Prepared) instruction.Outcome {
	outcome := x.addKey(p.By, p)
	if outcome == instruction.Settled {
		x.vetting.OwnKeyStolen(p.By)
		x.paying.CancelSignedBy(p.By)
		x.trading.DisownAllOf(p.By)
		x.amending.Disown(p.By)
	}
	return outcome
}
