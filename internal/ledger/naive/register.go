package naive

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// This file is docs/specification/register.md.

// A bond is what the register says of one, beyond its owner.
type bond struct {
	instruction.BondTerms
	// isFixed says that it has had a REGISTER since it was last assigned, and isAssigned the reverse.
	isFixed, isAssigned, isRepaid bool
	repayment                     *payout
}

func (n *Ledger) isRegistered(asset string) bool {
	_, registered := n.owners[asset]
	return registered
}

func (n *Ledger) checkAssets(in instruction.Instruction) (refusal instruction.Outcome) {
	b, isSized := n.bonds[in.ISIN], in.ISIN != "" && (in.Kind.IsTrade() || in.Kind == instruction.Issue)
	switch {
	case in.ISIN != "" && !n.isRegistered(in.ISIN) && in.Kind != instruction.Issue:
		return instruction.UnknownBond
	case in.Currency != "" && !n.isRegistered(in.Currency) && in.Kind != instruction.Fund:
		return instruction.UnknownCurrency
	case b.isRepaid:
		return instruction.Repaid
	case isSized && in.Quantity < b.Minimum:
		return instruction.BelowMinimum
	case isSized && in.Quantity%max(b.Multiple, 1) != 0:
		return instruction.NotAMultiple
	}
	return 0
}

func (n *Ledger) register(in instruction.Instruction) instruction.Outcome {
	isBond, office := len(in.Asset) > 3, n.roles.CashAgents
	if isBond {
		office = n.roles.Issuers
	}
	owner, exists := n.owners[in.Asset]
	switch b := n.bonds[in.Asset]; {
	case !slices.Contains(office, in.By) || exists && owner != in.By:
		return instruction.NotPermitted
	case n.Members[in.By].Suspended:
		return instruction.MemberSuspended
	case isBond && n.protocol < 4 && !n.isRegistered(in.BondTerms.Currency):
		return instruction.UnknownCurrency
	case b.isRepaid:
		return instruction.Repaid
	case !isBond && exists, isBond && (b.isFixed || !b.isAssigned && in.BondTerms.Minimum > 1 && n.protocol >= 3) && n.supplyOf(in.Asset).Sign() > 0:
		return instruction.AlreadyRegistered
	case isBond && exists && !b.isAssigned && b.FaceDecimals != in.BondTerms.FaceDecimals:
		return instruction.AlreadyRegistered
	case !exists && !n.mayMakeAsset(in.By):
		return instruction.LimitReached
	case !exists:
		n.owners[in.Asset] = in.By
		n.made[in.By]++
	}
	if isBond {
		n.bonds[in.Asset] = bond{BondTerms: *in.BondTerms, isFixed: true}
	}
	return instruction.Settled
}

func (n *Ledger) mayMakeAsset(member uint64) bool {
	made := n.made[member]
	return len(n.owners) < n.limits.Assets && made < 32_768 && (made < n.limits.AssetsMade || len(n.owners) < n.limits.SpareAssets)
}

func (n *Ledger) changeBond(isin string, change func(*bond)) {
	b := n.bonds[isin]
	change(&b)
	n.bonds[isin] = b
}

func (n *Ledger) endTradesInRepaidBonds() {
	for _, t := range n.where(func(t *trade) bool { return n.bonds[t.transfer().ISIN].isRepaid }) {
		if t.isLocked() {
			n.noteRepayment(t)
		} else if n.step(t, instruction.Repaid); t.progress.Closing && t.terms().From != t.terms().To {
			n.closeInCash(t, n.bonds[t.terms().ISIN].repayment)
		}
	}
}
