package statement

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// An Unsettled is an instruction that has failed or still waits. It may be another member's, with this one as a party.
type Unsettled struct {
	Kind string `json:"kind"`
	Ref  string `json:"ref"`
	// Reason is its ending, or the step that it waits at.
	Reason string `json:"reason"`
	// AtFault is "us", "counterparty" or "both", if the reason shows who lacks something, holds the trade, or has yet to
	// send its side.
	AtFault string `json:"at_fault,omitempty"`
	// Account is the member's own, if the instruction names one.
	Account string `json:"account,omitempty"`
	// Quantity is how much of Asset has not moved. Asset is the bond, or the currency for a payout or an instruction
	// without a bond.
	Asset        string `json:"asset,omitempty"`
	Quantity     uint64 `json:"quantity,string"`
	Counterparty uint64 `json:"counterparty,string"`
	// Height and Time say when the instruction failed. For one that still waits, Time is when it gives up, if it says.
	Height uint64    `json:"height"`
	Time   time.Time `json:"time,omitzero"`
	Terms
}

// unsettled takes an ending in place of the step too.
func unsettled(open receipt.OpenInstruction, member uint64, calendar genesis.Calendar) Unsettled {
	sender := open.Instruction.Sender()
	u := Unsettled{Kind: open.Instruction.Kind.String(), Ref: open.Instruction.Ref, Reason: open.Step.String(), Counterparty: sender}
	open = AsItSettles(open)
	in, settled := &open.Instruction, open.Progress.Total
	if in.Kind == instruction.Sweep { // Its amount is what stays.
		in.Amount = 0
	}
	u.Asset, u.Quantity = in.ISIN, in.Quantity-settled.Quantity
	if movesOnlyCash(in) {
		u.Asset, u.Quantity, settled = in.Currency, in.Amount, instruction.Movement{}
	}
	side, other := sideOf(in, member), in.From
	if side == instruction.FromSide {
		u.Account, other = in.From.ID, in.To
	} else if side == instruction.ToSide {
		u.Account = in.To.ID
	}
	if in.Kind.HasFrom() && in.Kind.HasTo() {
		u.Counterparty = other.Member
	}
	switch awaited := Awaited(open); {
	case len(awaited) > 1:
		u.AtFault = "both"
	case slices.Contains(awaited, member):
		u.AtFault = "us"
	case len(awaited) == 1:
		u.AtFault = "counterparty"
	}
	u.Terms = termsOf(in, side, in.Amount-min(settled.Amount, in.Amount))
	if in.Kind.IsPayout() {
		u.Quantity, u.Amount, u.Rate = 0, 0, &Rate{in.Amount, in.Quantity}
	}
	if in.Schedule.GiveUp != 0 {
		u.Time = timeAt(uint64(in.Schedule.GiveUp))
	}
	u.Sender = sender
	u.setDate(in, calendar)
	return u
}

func movesOnlyCash(in *instruction.Instruction) bool {
	return in.ISIN == "" || !in.Kind.Effect().Bonds.Moves() && in.Currency != ""
}

// sideOf returns the side of an instruction that is the member's, if either is. If both are, it is the sender's side.
func sideOf(in *instruction.Instruction, member uint64) instruction.Sides {
	receives := in.Kind.HasTo() && in.To.Member == member
	switch {
	case receives && (in.Kind == instruction.Receive || in.Kind == instruction.ReceiveFree):
	case in.Kind.HasFrom() && in.From.Member == member:
		return instruction.FromSide
	case !receives:
		return 0
	}
	return instruction.ToSide
}
