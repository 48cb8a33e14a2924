package statement

import (
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// Terms are what a row says of its instruction, from one side of it.
type Terms struct {
	Sender uint64 `json:"sender,string"`
	// Direction is "deliver" for the side of the account From, which for cash alone pays, and "receive" for the other.
	Direction string `json:"direction,omitempty"`
	// ISIN is the bond that the instruction is about, also on a row of cash.
	ISIN string `json:"isin,omitempty"`
	// Amount is the cash that a movement's outcome moved, or that an unsettled instruction has yet to.
	Currency string `json:"currency,omitempty"`
	Amount   uint64 `json:"amount,string,omitempty"`
	// Rate takes the place of the amount for a payout that has not been paid. Its sum depends on what is held.
	Rate *Rate `json:"rate,omitempty"`
	// Outside is the payment of a trade that is paid outside the ledger.
	Outside *Outside `json:"outside,omitempty"`

	TradeDate      instruction.Date `json:"trade_date,omitzero"`
	SettlementDate instruction.Date `json:"settlement_date,omitzero"`
	CommonRef      string           `json:"common_ref,omitempty"`
	// Client is whom this side acts for.
	Client              string `json:"client,omitempty"`
	CounterpartyAccount string `json:"counterparty_account,omitempty"`
	CounterpartyClient  string `json:"counterparty_client,omitempty"`
	// SecuritiesAccount is the one for which a movement of cash was made, if that shares another's cash.
	SecuritiesAccount string `json:"securities_account,omitempty"`
	// ClaimFor is the ref of the deliverer's instruction that has raised a market claim.
	ClaimFor string `json:"claim_for,omitempty"`
}

// An Outside payment moves nothing here.
type Outside struct {
	Agent    uint64 `json:"agent,string"`
	Currency string `json:"currency"`
	Amount   uint64 `json:"amount,string"`
}

// A Rate is so many minor units for so many bonds.
type Rate struct {
	Amount uint64 `json:"amount,string"`
	Per    uint64 `json:"per,string"`
}

// termsOf leaves the settlement date to setDate, since that takes a calendar. side may be neither.
func termsOf(in *instruction.Instruction, side instruction.Sides, amount uint64) Terms {
	matching := in.Schedule.Matching
	t := Terms{Sender: in.Sender(), ISIN: in.ISIN, Currency: in.Currency, Amount: amount, TradeDate: in.Schedule.Traded, CommonRef: matching.CommonRef}
	if in.Kind == instruction.Claim {
		t.ClaimFor = in.Target
	}
	if l := in.Lock; l != nil {
		t.Outside = &Outside{l.Agent, l.Currency, l.Amount}
	}
	switch side {
	case instruction.FromSide:
		t.Direction, t.Client, t.CounterpartyAccount, t.CounterpartyClient = "deliver", matching.FromClient, in.To.ID, matching.ToClient
	case instruction.ToSide:
		t.Direction, t.Client, t.CounterpartyAccount, t.CounterpartyClient = "receive", matching.ToClient, in.From.ID, matching.FromClient
	}
	return t
}

func (t *Terms) setDate(in *instruction.Instruction, calendar genesis.Calendar) {
	if in.Schedule.Due != 0 {
		t.SettlementDate = calendar.DateAt(in.Schedule.Due)
	}
}
