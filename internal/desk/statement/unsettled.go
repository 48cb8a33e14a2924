package statement

import (
	"context"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// An Unsettled is an instruction that has failed or still waits. It may be another member's, with this one as a party.
type Unsettled struct {
	Kind   string `json:"kind"`
	Sender uint64 `json:"sender,string"`
	Ref    string `json:"ref"`
	// Reason is its ending, or the step that it waits at.
	Reason string `json:"reason"`
	// Account is the member's own, if the instruction names one.
	Account string `json:"account,omitempty"`
	// Quantity is how much of Asset has not moved. Asset is the bond, or the currency for a payout or an instruction
	// without a bond.
	Asset        string `json:"asset,omitempty"`
	Quantity     uint64 `json:"quantity,string"`
	Counterparty uint64 `json:"counterparty,string"`
	// Height and Time say when the instruction failed. For one that still waits, Time is when it will lapse.
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`

	// terms are the instruction's encoded terms, without its signing time. They are kept only if it expired or found
	// its ref taken, to recognise a later copy that got in.
	terms string
}

func unsettled(in *instruction.Instruction, member uint64, reason instruction.Outcome, progress instruction.Progress) Unsettled {
	u := Unsettled{Kind: in.Kind.String(), Sender: in.Sender(), Ref: in.Ref, Reason: reason.String(), Counterparty: in.Sender()}
	u.Asset, u.Quantity = in.ISIN, in.Quantity-progress.Total.Quantity
	if in.ISIN == "" || in.Kind.IsPayout() {
		u.Asset, u.Quantity = in.Currency, in.Amount
	}
	own, other := in.From, in.To
	if !in.Kind.HasFrom() || in.Kind.HasTo() && in.From.Member != member {
		own, other = other, own
	}
	if own.Member == member {
		u.Account = own.ID
	}
	if in.Kind.IsTrade() {
		u.Counterparty = other.Member
	}
	return u
}

func (s *AccountStatement) listWaiting(ctx context.Context, c *client.Client, signer instruction.Signer) error {
	open, err := c.OpenTrades(ctx, signer, nil)
	s.Waiting, s.WaitingHeight = []Unsettled{}, open.Height
	for _, trade := range open.Trades {
		waiting := unsettled(&trade.Instruction, s.Member, trade.Step, trade.Progress)
		waiting.Height, waiting.Time = open.Height, time.UnixMilli(trade.Lapse).UTC()
		s.Waiting = append(s.Waiting, waiting)
	}
	return err
}
