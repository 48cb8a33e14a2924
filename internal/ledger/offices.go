package ledger

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// govern carries out the kinds by which the network is governed.
func (x *execution) govern(p *state.Prepared) instruction.Outcome {
	if p.Kind.HasSubject() && x.Members.Find(p.Subject) == nil {
		return instruction.UnknownMember
	}
	if p.Kind.IsBySupervisor() {
		return x.handleDefault(p)
	}
	// Only what the caller has left over comes here.
	//exhaustive:ignore
	switch p.Kind {
	case instruction.Amend, instruction.Petition:
		return x.amending.Amend(&p.Instruction)
	case instruction.Retract:
		return x.amending.Retract(p.Serial)
	case instruction.Appoint, instruction.Dismiss:
		return x.setRole(p.Subject, p.Role, p.Kind == instruction.Appoint)
	case instruction.Assign:
		return x.assign(p.Asset, p.Subject)
	case instruction.AddHoliday:
		return x.AddHoliday(p.Date)
	case instruction.SetCutOffs:
		return x.SetCutOffs(&p.Instruction)
	case instruction.AnnounceKey:
		return x.announceKey(p)
	case instruction.Object:
		return x.object(p.By)
	case instruction.RestoreKey:
		return x.restoreKey(p)
	case instruction.RevokeKey:
		return x.revokeKey(p)
	}
	return instruction.NotPermitted
}

// setRole leaves a dismissed member's assets as they are. Nobody can change their supply until they are assigned.
func (x *execution) setRole(subject uint64, role instruction.Role, held bool) instruction.Outcome {
	switch {
	case role == instruction.Supervisor && held:
		return x.appointSupervisor(subject)
	case role == instruction.Supervisor:
		x.OwnMembers().DismissSupervisor(subject)
		return instruction.Settled
	case held && x.Members.IsNamedSupervisor(subject):
		return instruction.NotPermitted
	}
	if !held && role == instruction.Issuer && x.Members.Roles.Has(subject, role) {
		x.paying.EndDismissed(subject)
	}
	x.OwnMembers().Roles.Set(subject, role, held)
	return instruction.Settled
}

func (x *execution) assign(asset string, subject uint64) instruction.Outcome {
	role := instruction.Issuer
	if instruction.CheckCurrency(asset) == nil {
		role = instruction.CashAgent
	}
	index := x.Assets.Index(state.AssetCode(asset))
	if index == state.UnknownAsset || !x.Members.Roles.Has(subject, role) {
		return instruction.NotPermitted
	}
	if role == instruction.Issuer && x.Protocol >= 4 && x.Assets.Owners[index] != subject {
		x.OwnMembers().HandOver(state.Handover{Bond: state.AssetCode(asset), NoticeUntil: x.noticeUntil()}, x.block.Time)
	}
	if x.SetOwner(index, subject); role == instruction.Issuer {
		x.UnfixTerms(index)
	}
	x.paying.EndFormerIssuers(index)
	return instruction.Settled
}
