package naive

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// oversight is docs/specification/supervision.md. Its maps are copied before they are changed.
type oversight struct {
	// supervisors has the last block time of each one's notice.
	supervisors map[uint64]int64
}

func newOversight(founders []uint64) oversight {
	o := oversight{supervisors: map[uint64]int64{}}
	for _, founder := range founders {
		o.supervisors[founder] = 0
	}
	return o
}

func (n *Ledger) isNamedSupervisor(member uint64) bool {
	_, named := n.supervisors[member]
	return named
}

func (n *Ledger) supervises(member uint64) bool {
	return n.isNamedSupervisor(member) && n.blockTime > n.supervisors[member] && !n.Members[member].Suspended && !slices.Contains(n.roles.Operators, member)
}

func (n *Ledger) changeSupervisors(in instruction.Instruction) instruction.Outcome {
	n.supervisors = maps.Clone(n.supervisors)
	offices := slices.Concat(n.roles.Issuers, n.roles.CashAgents, n.roles.Operators)
	if n.Amendments.started {
		offices = append(offices, n.Amendments.Next.OperatorMembers()...)
	}
	isOwn := func(account instruction.Account) bool { return account.Member == in.Subject }
	switch {
	case in.Kind == instruction.Dismiss:
		delete(n.supervisors, in.Subject)
	case n.isNamedSupervisor(in.Subject):
	case slices.Contains(offices, in.Subject), slices.ContainsFunc(slices.Collect(maps.Keys(n.accounts)), isOwn):
		return instruction.NotPermitted
	default:
		n.supervisors[in.Subject] = n.blockTime + n.roles.KeyRecoveryDelay().Milliseconds()
		n.Amendments.retractListsWith(in.Subject)
	}
	return instruction.Settled
}
