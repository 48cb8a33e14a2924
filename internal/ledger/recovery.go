package ledger

import (
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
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
	until := x.block.Time + x.Members.Roles.KeyRecoveryDelay().Milliseconds()
	x.OwnMembers().Find(p.Subject).Notice = &Notice{Member: p.Subject, Key: p.Key, Version: p.Version, Until: until}
	if !x.OldRules { // A list that needs a lost key must not come into force while the notice stands.
		x.amending.RetractListsUnless(func(list *epoch.Epoch) bool {
			_, names := list.Operator(p.Subject)
			return !names || x.canSpare(x.withPresentKeys(list), p.Subject)
		})
	}
	return instruction.Settled
}

func (x *execution) object(member uint64) instruction.Outcome {
	if x.Members.Find(member).Notice == nil {
		return instruction.NotAnnounced
	}
	x.OwnMembers().Find(member).Notice = nil
	return instruction.Settled
}

func (x *execution) restoreKey(p *state.Prepared) instruction.Outcome {
	switch notice := x.Members.Find(p.Subject).Notice; {
	case notice == nil || notice.Key != p.Key || notice.Version != p.Version:
		return instruction.NotAnnounced
	case x.block.Time <= notice.Until:
		return instruction.TooSoon
	case !x.OldRules && x.awaitsTable(notice):
		return instruction.NotPermitted
	}
	outcome := x.addKey(p.Subject, p)
	if outcome == instruction.Settled {
		x.vetting.OwnKeyRestored(p.Subject)
		if !x.OldRules { // Such a list has the lost key.
			x.amending.RetractListsWith(p.Subject)
		}
	}
	return outcome
}

// awaitsTable reports whether an operator's new key must first be put in the table. The ledger can't do that itself, since
// leaves take only the operators' own approvals. If it could be left undone, the lost key would stay there, and after a few
// restorations nobody could amend. The exception is for a table that has lost too many keys already: that must not
// cost a member its assets too.
func (x *execution) awaitsTable(notice *Notice) bool {
	table := x.amendments.Base()
	if listed, sits := table.Operator(notice.Member); !sits || listed.Key == genesis.Key(notice.Key) {
		return false
	}
	var kept uint32
	for _, operator := range table.Operators {
		_, isKept := x.ownKey(operator.Member)
		if key, isDue := x.amending.Members.DueKey(operator.Member, x.block.Time); isDue {
			isKept = key == operator.Key
		}
		if isKept {
			kept++
		}
	}
	return kept >= table.Threshold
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
