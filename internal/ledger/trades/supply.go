package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// ChangeSupply is Issue, Fund, Redeem and Withdraw. Like a transfer, each awaits its turn if it contests a position.
func (x *Run) ChangeSupply(p *state.Prepared, body []byte) instruction.Outcome {
	if x.Overtaking && x.Protocol >= 3 {
		at, refusal := x.LocateSupply(p)
		t := tradeOfSupply(&p.Instruction, body, x.Members, at.Party())
		isPermitted := refusal == state.Unrefused && at.Asset != state.UnknownAsset // Later instructions must find a new asset.
		if refusal == instruction.BeingRepaid || isPermitted && x.supplyContests(&t) {
			return x.enterLater(p, new(t), state.Lot{})
		}
	}
	if p.Kind.HasFrom() {
		return x.Destroy(p)
	}
	return x.Create(p)
}

// supplyContests is contests for a change of supply. Funding and payouts are refused by a currency's supply too.
func (x *Run) supplyContests(t *trade) bool {
	if t.cash != 0 && x.maySupplyExceed(t.cash, t.whole.Amount, state.MaxPosition) {
		return true
	}
	if t.kind.HasFrom() {
		return x.contests(t)
	}
	return x.contestsLimits(t)
}

// IsBeingIssued reports whether an instruction that would add to an asset's supply awaits its turn.
func (x *Run) IsBeingIssued(asset uint64) bool {
	return x.queues.debts.unmade.Get(asset) != state.Supply{}
}

func changesSupply(kind instruction.Kind) bool {
	return kind == instruction.Issue || kind == instruction.Fund || kind == instruction.Redeem || kind == instruction.Withdraw
}

// tradeOfSupply returns the form in which such an instruction waits. What it would make or destroy is a leg within its account.
func tradeOfSupply(in *instruction.Instruction, body []byte, members *state.Members, account state.Party) trade {
	t := tradeOfRequest(in, body, members)
	t.members[1], t.seller, t.buyer, t.immediate = account.Member, account, account, true
	t.bond, t.cash, t.whole = state.AssetCode(in.ISIN), state.AssetCode(in.Currency), instruction.Movement{Quantity: in.Quantity, Amount: in.Amount}
	if in.Kind.HasFrom() { // The holder has signed too.
		t.agreed = instruction.BothSides
	}
	return t
}
