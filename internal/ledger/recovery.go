package ledger

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Giving a member a new key gives away all that it holds. So the operators must first put up a notice, which anyone can
// read, and wait out a delay. Meanwhile the member can take the notice down by objecting: a member that can sign an
// objection has not lost its key. After the delay a second instruction brings the new key in. Authorisations use that
// instruction's receipt as the proof that the key is the member's.

// A Notice says that the operators mean to give a member a new key.
type Notice struct {
	Member  uint64
	Key     instruction.Key
	Version uint64
	// Until is the last block time, in Unix milliseconds, at which the key can't yet be restored.
	Until int64
}

// announceKey puts up the operators' notice of a new key for a member. It replaces any earlier notice for that member,
// and so starts the delay afresh.
func (x *execution) announceKey(p *prepared) instruction.Outcome {
	if p.Version != uint64(len(x.members.find(p.Subject).keys)) {
		return instruction.NotPermitted
	}
	until := x.block.Time + x.members.roles.KeyRecoveryDelay().Milliseconds()
	x.ownMembers().find(p.Subject).notice = &Notice{p.Subject, p.Key, p.Version, until}
	return instruction.Settled
}

func (x *execution) object(member uint64) instruction.Outcome {
	if x.members.find(member).notice == nil {
		return instruction.NotAnnounced
	}
	x.ownMembers().find(member).notice = nil
	return instruction.Settled
}

func (x *execution) restoreKey(p *prepared) instruction.Outcome {
	switch notice := x.members.find(p.Subject).notice; {
	case notice == nil || notice.Key != p.Key || notice.Version != p.Version:
		return instruction.NotAnnounced
	case x.block.Time <= notice.Until:
		return instruction.TooSoon
	}
	return x.addKey(p.Subject, p)
}

// revokeKey replaces a key that was stolen. It also stops whatever the thief may have signed and left waiting: the
// member's payouts, its open trades, and its approvals of amendments.
func (x *execution) revokeKey(p *prepared) instruction.Outcome {
	outcome := x.addKey(p.By, p)
	if outcome == instruction.Settled {
		x.cancelPayoutsSignedBy(p.By)
		x.disownAllOf(p.By)
		x.amending.Disown(p.By)
	}
	return outcome
}

func (m *members) notices() (notices []Notice) {
	for _, each := range m.list {
		if each.notice != nil {
			notices = append(notices, *each.notice)
		}
	}
	return notices
}

func (e encoder) notice(n *Notice) {
	e.Write(wire.AppendBool(e.AvailableBuffer(), n != nil))
	if n != nil {
		e.Write(n.Key[:])
		e.numbers(uint64(n.Until))
	}
}

func (d *decoder) notice(of *member) *Notice {
	if d.take(1)[0] == 0 {
		return nil
	}
	return &Notice{of.id, instruction.Key(d.take(len(instruction.Key{}))), uint64(len(of.keys)), int64(d.number())}
}
