package naive

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

func (n *Ledger) isOpen(account instruction.Account) bool {
	_, open := n.accounts[account]
	return open
}

func (n *Ledger) open(in instruction.Instruction) instruction.Outcome {
	if n.isNamedSupervisor(in.To.Member) {
		return instruction.NotPermitted
	}
	others := 0
	for account := range n.accounts {
		if account.Member == in.To.Member && account != in.To {
			others++
		}
	}
	if others >= n.limits.Accounts {
		return instruction.LimitReached
	}
	n.accounts[in.To] = in.Unsolicited
	return instruction.Settled
}

// openIfNew opens the account that a pledge or a withdrawal credits.
func (n *Ledger) openIfNew(in instruction.Instruction) (refusal instruction.Outcome) {
	if n.isOpen(in.To) {
		return 0
	}
	if outcome := n.open(in); outcome != instruction.Settled {
		return outcome
	}
	n.opened = append(slices.Clip(n.opened), in.To)
	return 0
}

// isUnsolicited reports whether an instruction credits a member who has not signed for it.
func isUnsolicited(in instruction.Instruction) bool {
	oneSided := in.Kind == instruction.FOP || in.Kind == instruction.Pay || in.Kind == instruction.Issue || in.Kind == instruction.Fund
	return oneSided && in.Sender() != in.To.Member
}

func (n *Ledger) refuseDust(in instruction.Instruction) instruction.Outcome {
	switch {
	case !isUnsolicited(in):
		return 0
	case in.ISIN != "" && !n.accounts[in.To]:
		return instruction.NotAccepted
	case n.positions[position{in.To, in.ISIN + in.Currency}] == 0 && len(n.Holdings(in.To.Member)) >= n.limits.Unsolicited:
		return instruction.LimitReached
	case n.frozen[position{account: in.To}] && rule.ReceiversFreezeComesLast.HoldsIn(n.protocol):
		return instruction.AccountFrozen
	}
	return 0
}
