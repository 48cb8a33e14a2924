package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// Supervisor is a member that may read every member's books once its notice has run.
type Supervisor = state.Supervisor

// noticeUntil returns the last block time of a notice that is given now.
func (x *execution) noticeUntil() int64 {
	return x.block.Time + x.Members.Roles.KeyRecoveryDelay().Milliseconds()
}

// appointSupervisor gives notice of a supervisor. It has no account and no other office, and can get neither.
func (x *execution) appointSupervisor(subject uint64) instruction.Outcome {
	index, _ := x.Members.Index(subject)
	roles, willOperate := &x.Members.Roles, false
	if x.amendments.Started {
		_, willOperate = x.amendments.Next.Operator(subject)
	}
	switch {
	case x.Members.IsNamedSupervisor(subject):
		return instruction.Settled
	case willOperate, x.Books[index].Accounts.Size() > 0, slices.Contains(roles.Operators, subject),
		roles.Has(subject, instruction.Issuer), roles.Has(subject, instruction.CashAgent):
		return instruction.NotPermitted
	}
	x.OwnMembers().NameSupervisor(Supervisor{Member: subject, NoticeUntil: x.noticeUntil()})
	x.amending.RetractListsWith(subject)
	return instruction.Settled
}

// Supervisors returns them all, also those whose notice is running.
func (m *Membership) Supervisors() []Supervisor { return m.members.Supervisors() }

// Supervises reports whether a member may read every member's books at a time. That is the node's own, since a quiet
// network's blocks have none.
func (m *Membership) Supervises(member uint64, now int64) bool {
	return m.members.Supervises(member, max(now, m.time))
}

// MaySeeHolders reports whether a member may be told how much of an asset each member holds.
func (m *Membership) MaySeeHolders(member uint64, name string, now int64) bool {
	asset, registered := m.Asset(name)
	isIssuer := asset.Owner == member && !instruction.IsCurrency(name) && m.HasRole(member, instruction.Issuer)
	return registered && (m.Supervises(member, now) || isIssuer && m.members.IsHandedOver(state.AssetCode(name), max(now, m.time)))
}
