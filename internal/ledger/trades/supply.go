package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// ChangeSupply is Issue, Fund, Redeem and Withdraw. Like a transfer, each awaits its turn if it contests a position.
func (x *Run) ChangeSupply(p *state.Prepared, body []byte) instruction.Outcome {
	if x.Overtaking && !x.OldRules {
		at, refusal := x.LocateSupply(p)
		t := tradeOfSupply(&p.Instruction, body, x.Members, at.Party())
		if refusal == instruction.BeingRepaid || refusal == state.Unrefused && (x.contests(&t) || p.Kind.HasTo() && x.contestsRoom(at, p.By != p.To.Member)) {
			return x.enterLater(p, new(t), state.Lot{})
		}
	}
	if p.Kind.HasFrom() {
		return x.Destroy(p)
	}
	return x.Create(p)
}

func changesSupply(kind instruction.Kind) bool {
	return kind == instruction.Issue || kind == instruction.Fund || kind == instruction.Redeem || kind == instruction.Withdraw
}

// tradeOfSupply returns the form in which such an instruction waits. What it would destroy is a leg within its account.
func tradeOfSupply(in *instruction.Instruction, body []byte, members *state.Members, account state.Party) trade {
	t := tradeOfRequest(in, body, members)
	if t.members[1], t.seller, t.buyer, t.immediate = account.Member, account, account, true; in.Kind.HasFrom() {
		t.bond, t.cash, t.whole = state.AssetCode(in.ISIN), state.AssetCode(in.Currency), instruction.Movement{Quantity: in.Quantity, Amount: in.Amount}
	}
	return t
}
