package naive

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// oversight is docs/specification/supervision.md. Its maps are copied before they are changed.
type oversight struct {
	// supervisors has the last block time of each one's notice.
	supervisors map[uint64]int64
	// frozen has accounts without an asset, and bonds without an account.
	frozen   map[position]bool
	mandates []instruction.Instruction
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

func (n *Ledger) handleDefault(in instruction.Instruction) instruction.Outcome {
	n.frozen = copyOf(n.frozen)
	defaulter := map[bool]uint64{true: in.From.Member, false: in.Subject}[in.Kind == instruction.MoveAccounts]
	isUnknown := func(member uint64) bool { return n.Members[member] == Member{} }
	switch {
	case in.Kind.HasSubject() && isUnknown(in.Subject):
		return instruction.UnknownMember
	case n.blockTime <= n.supervisors[in.By]:
		return instruction.TooSoon
	case !n.supervises(in.By):
		return instruction.NotPermitted
	case in.Kind.HasTo() && isUnknown(in.To.Member), in.Kind.HasFrom() && isUnknown(in.From.Member):
		return instruction.UnknownMember
	case in.Kind.HasTo() && !n.isOpen(in.To):
		return instruction.UnknownAccount
	case in.Asset != "" && !n.isRegistered(in.Asset):
		return instruction.UnknownBond
	case in.Kind == instruction.Freeze || in.Kind == instruction.FreezeBond:
		n.frozen[position{in.To, in.Asset}] = true
	case !in.Kind.HasSubject() && !n.frozen[position{in.To, in.Asset}]:
	case in.Kind == instruction.Thaw:
		delete(n.frozen, position{account: in.To})
		n.lift(obstacle{refusal: instruction.MemberSuspended, member: in.To.Member})
	case in.Kind == instruction.ThawBond:
		delete(n.frozen, position{asset: in.Asset})
		n.lift(obstacle{refusal: instruction.BeingRepaid, bond: in.Asset})
	case !n.Members[defaulter].Suspended:
		return instruction.NotSuspended
	case in.Kind == instruction.MoveAccounts:
		n.mandates = append(slices.Clip(n.mandates), in)
	case rule.CloseOutIsAReview.HoldsIn(n.protocol):
		n.closeOut(defaulter)
	default:
		n.noteRevocation(defaulter)
		for _, t := range n.trades {
			t.revoked, t.isClosedOut = t.revoked|t.sidesOf(defaulter), t.isClosedOut || t.sidesOf(defaulter) != 0
		}
	}
	return instruction.Settled
}

func (n *Ledger) closeOut(member uint64) {
	others := []instruction.Kind{instruction.AskWithdrawal, instruction.Sweep, instruction.Redeem, instruction.Withdraw}
	n.endWaiters(n.waiters(func(in instruction.Instruction) bool {
		return in.IsSignedBy(member) && (in.Kind.IsTrade() || slices.Contains(others, in.Kind))
	}), instruction.ClosedOut)
	for _, t := range n.where(func(t *trade) bool { return t.sidesOf(member) != 0 }) {
		t.revoked, t.isClosedOut = t.revoked|t.sidesOf(member), true
		n.catchUp(t)
	}
}

// freezeOn returns the refusal that a freeze gives a transfer, or 0.
func (n *Ledger) freezeOn(in instruction.Instruction, cash cashAccounts) instruction.Outcome {
	accounts := []instruction.Account{in.From, in.To}
	if source, _ := in.From.Source(); in.Kind == instruction.EndPledge && rule.FreezeCoversPledges.HoldsIn(n.protocol) {
		accounts = append(accounts, source)
	}
	if in.Amount > 0 {
		accounts = append(accounts, cash[:]...)
	}
	if isUnsolicited(in) && in.Kind.HasFrom() && rule.ReceiversFreezeComesLast.HoldsIn(n.protocol) {
		accounts = []instruction.Account{in.From}
	}
	switch {
	case slices.ContainsFunc(accounts, func(account instruction.Account) bool { return n.frozen[position{account: account}] }):
		return instruction.AccountFrozen
	case n.frozen[position{asset: in.ISIN}]:
		return instruction.BondFrozen
	}
	return 0
}

func (n *Ledger) takeOver(in instruction.Instruction) instruction.Outcome {
	successor := instruction.Anyone
	for _, mandate := range n.mandates {
		if mandate.From.Member == in.From.Member && instruction.AccountFitsIn(n.protocol, mandate.From.ID, in.From.ID) {
			successor = mandate.Subject
		}
	}
	switch {
	case successor != in.By || n.isNamedSupervisor(in.By):
		return instruction.NotPermitted
	case n.Members[in.By].Suspended:
		return instruction.MemberSuspended
	case !n.isOpen(in.From):
		return instruction.UnknownAccount
	}
	if refusal := cmp.Or(n.openIfNew(in), n.checkAssets(in)); refusal != 0 {
		return refusal
	} else if n.isClosed(in, n.now) {
		return instruction.MissedCutOff
	}
	return n.settlePlain(in)
}
