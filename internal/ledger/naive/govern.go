package naive

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

type notice struct {
	key   instruction.Key
	until int64
}

// govern is docs/specification/governance.md.
func (n *Ledger) govern(in instruction.Instruction, now int64) instruction.Outcome {
	subject, known := n.Members[in.Subject]
	if in.Kind.HasSubject() && !known {
		return instruction.UnknownMember
	}
	n.notices = maps.Clone(n.notices)
	pending, announced := n.notices[in.Subject]
	// Only what the caller has left over comes here.
	//exhaustive:ignore
	switch in.Kind {
	case instruction.Amend, instruction.Petition:
		return n.amend(in, now)
	case instruction.AddUser:
		return n.addUser(in)
	case instruction.SetPolicy:
		return n.setPolicy(in)
	case instruction.RevokeUser:
		return n.revokeUser(keyName{in.By, in.Version})
	case instruction.Retract:
		return n.Amendments.retract(in.Serial)
	case instruction.Appoint, instruction.Dismiss, instruction.Assign:
		return n.changeOffices(in)
	case instruction.AnnounceKey:
		if in.Version != subject.KeyVersion+1 {
			return instruction.NotPermitted
		}
		n.notices[in.Subject] = notice{in.Key, now + n.roles.KeyRecoveryDelay().Milliseconds()}
		if n.Amendments.Epoch.Version >= 4 {
			n.retractReplacedKeys()
		}
		if n.protocol >= 3 {
			n.retractListsThatNeed(in.Subject, in.Key)
		}
	case instruction.Object:
		if _, announced := n.notices[in.By]; !announced {
			return instruction.NotAnnounced
		}
		delete(n.notices, in.By)
		if n.protocol >= 3 {
			n.retractReplacedKeys()
		}
	case instruction.RestoreKey:
		if !announced || pending.key != in.Key || in.Version != subject.KeyVersion+1 {
			return instruction.NotAnnounced
		}
		if now <= pending.until {
			return instruction.TooSoon
		}
		if n.awaitsTable(in) {
			return instruction.NotPermitted
		}
		outcome := n.giveKey(in.Subject, in.Key)
		if outcome == instruction.Settled {
			n.dropRoots(in.Subject)
			if n.Amendments.Epoch.Version >= 4 {
				n.retractListsThatNeed(in.Subject, in.Key)
			} else if n.protocol >= 3 {
				n.Amendments.retractListsWith(in.Subject)
			}
		}
		return outcome
	case instruction.ReplaceKey, instruction.RevokeKey:
		outcome := n.giveKey(in.By, in.Key)
		if outcome == instruction.Settled && in.Kind == instruction.RevokeKey {
			n.disownUsers(in.By)
			n.disown(in.By, func(open instruction.Instruction) bool {
				return open.IsSignedBy(in.By) || open.Kind == instruction.Claim
			})
			n.Amendments.disown(in.By)
		}
		return outcome
	}
	return instruction.Settled
}

func (n *Ledger) giveKey(id uint64, key instruction.Key) instruction.Outcome {
	member := n.Members[id]
	had := append(slices.Clip(n.pastKeys[id]), member.Key)
	member.Key, member.KeyVersion = key, member.KeyVersion+1
	if int(member.KeyVersion) == n.limits.KeyVersions {
		return instruction.LimitReached
	}
	if slices.Contains(had, key) || n.users[asUser(id, key)].key == key {
		return instruction.NotPermitted
	}
	n.Members[id], n.pastKeys[id] = member, had
	delete(n.notices, id)
	n.retractReplacedKeys()
	return instruction.Settled
}

func (n *Ledger) changeOffices(in instruction.Instruction) instruction.Outcome {
	holders := &n.roles.Issuers
	if in.Role == instruction.CashAgent || len(in.Asset) == 3 {
		holders = &n.roles.CashAgents
	}
	_, exists := n.owners[in.Asset]
	switch {
	case in.Role == instruction.Supervisor:
		return n.changeSupervisors(in)
	case in.Kind == instruction.Appoint && n.isNamedSupervisor(in.Subject):
		return instruction.NotPermitted
	case in.Kind == instruction.Appoint:
		*holders = append(slices.Clone(*holders), in.Subject)
	case in.Kind == instruction.Dismiss:
		*holders = slices.DeleteFunc(slices.Clone(*holders), func(holder uint64) bool { return holder == in.Subject })
	case !exists || !slices.Contains(*holders, in.Subject):
		return instruction.NotPermitted
	default:
		n.owners[in.Asset] = in.Subject
		n.changeBond(in.Asset, func(b *bond) { b.isFixed, b.isAssigned = false, n.protocol >= 3 })
	}
	n.checkOffices()
	return instruction.Settled
}
