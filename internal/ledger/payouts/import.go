package payouts

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// An ImportedPayout is an open coupon or repayment.
type ImportedPayout struct {
	Terms      *instruction.Instruction
	Step       instruction.Outcome
	Due, Lapse int64
	// Reserved is the cash that it has taken from its payer, and Paid what has gone to holders.
	Reserved uint64
	Paid     instruction.Movement
	// Holders has each account that holds the bond, or has yet to be paid for it.
	Holders []ImportedHolder
}

// An ImportedHolder names its member and its account by the order in which they were added.
type ImportedHolder struct {
	Member, Account uint32
	// Unpaid is the quantity for which it has yet to be paid. Before the record time, that is what it Holds.
	Holds, Unpaid uint64
}

// Import adds the next open payout. One that was paying begins its sweep afresh, and passes over those who were paid.
func (all *Register) Import(open ImportedPayout, from state.Origin) {
	all.numbered++
	p := &payout{
		OpenInstruction: from.OpenInstruction(open.Terms), terms: *open.Terms, number: all.numbered, payer: from.Party(open.Terms.From),
		bond: from.Assets.Index(state.AssetCode(open.Terms.ISIN)), step: open.Step, due: open.Due, lapse: open.Lapse,
		supply: state.Supply{}.Plus(open.Paid.Quantity), reserved: open.Reserved, paid: open.Paid,
	}
	for _, holder := range open.Holders {
		if p.supply = p.supply.Plus(holder.Unpaid); holder.Unpaid != holder.Holds {
			p.saved.Put([1]uint64{state.Party{Member: holder.Member, Account: uint64(holder.Account)}.Word()}, holder.Unpaid)
		}
	}
	if cash := from.Assets.Index(state.AssetCode(open.Terms.Currency)); cash != state.UnknownAsset {
		from.Supplies[cash] = from.Supplies[cash].Plus(p.reserved - p.paid.Amount) // It is in no position.
	}
	all.add(p)
}
