package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// govern carries out the kinds by which the network is governed.
func (x *execution) govern(p *prepared) instruction.Outcome {
	if p.Kind.HasSubject() && x.members.find(p.Subject) == nil {
		return instruction.UnknownMember
	}
	switch p.Kind {
	case instruction.Amend, instruction.Petition:
		return x.amending.Amend(&p.Instruction)
	case instruction.Retract:
		return x.amending.Retract(p.Serial)
	case instruction.Appoint, instruction.Dismiss:
		return x.setRole(p.Subject, p.Role, p.Kind == instruction.Appoint)
	case instruction.Assign:
		return x.assign(p.Asset, p.Subject)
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

func holdersOf(roles *genesis.Roles, role instruction.Role) *[]uint64 {
	if role == instruction.Issuer {
		return &roles.Issuers
	}
	return &roles.CashAgents
}

// setRole leaves a dismissed member's assets as they are. Nobody can change their supply until they are assigned.
func (x *execution) setRole(subject uint64, role instruction.Role, held bool) instruction.Outcome {
	holders := holdersOf(&x.ownMembers().roles, role)
	*holders = slices.DeleteFunc(slices.Clone(*holders), func(holder uint64) bool { return holder == subject })
	if held {
		*holders = append(*holders, subject)
	}
	x.endPayoutsOutOfOffice()
	return instruction.Settled
}

func (x *execution) assign(asset string, subject uint64) instruction.Outcome {
	role := instruction.Issuer
	if instruction.CheckCurrency(asset) == nil {
		role = instruction.CashAgent
	}
	index := x.assets.index(assetCode(asset))
	if index == unknownAsset || !slices.Contains(*holdersOf(&x.members.roles, role), subject) {
		return instruction.NotPermitted
	}
	own := x.ownAssets()
	own.owners = slices.Clone(own.owners)
	own.owners[index] = subject
	x.endPayoutsOutOfOffice()
	return instruction.Settled
}

func (e encoder) roles(roles genesis.Roles) {
	for _, holders := range [][]uint64{roles.Issuers, roles.CashAgents, roles.Operators} {
		e.number(len(holders))
		e.numbers(holders...)
	}
	e.numbers(uint64(roles.OperatorThreshold), uint64(roles.RecoveryDelay))
}

func (d *decoder) roles() (roles genesis.Roles) {
	for _, holders := range []*[]uint64{&roles.Issuers, &roles.CashAgents, &roles.Operators} {
		for count := d.count(unlimited); count > 0 && d.err == nil; count-- {
			*holders = append(*holders, d.number())
		}
	}
	roles.OperatorThreshold, roles.RecoveryDelay = uint32(d.number()), genesis.Milliseconds(d.number())
	return roles
}
