package client

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// OpenTrades lists the trades that a final block left open. It has no proof, but credible nodes agree on it.
type OpenTrades struct {
	Height uint64
	// Trades are oldest first. If the member has instructed both sides of a matched trade, they follow each other, the
	// deliverer's first.
	Trades []OpenTrade
}

// An OpenTrade is an instruction that has had a step and no ending.
type OpenTrade struct {
	// Instruction is the member's own instruction, if it has sent one for this trade, and otherwise the counterparty's.
	Instruction instruction.Instruction
	// Step is why the trade is open, such as Unmatched or AwaitingCash.
	Step     instruction.Outcome
	Progress instruction.Progress
	// Lapse is the last time at which the trade is open, in Unix milliseconds. A match may make that time later.
	Lapse int64
	// SellersAmount is what settles, if this is a buyer's side that was matched with another amount. Otherwise it is 0.
	SellersAmount uint64
}

// OpenTrades returns the open trades that the signer is a party to, including those that it is
// asked to match: all of them, or if counterparty is not nil, those with that member.
// They are never older than a block that this client has already seen final.
func (c *Client) OpenTrades(ctx context.Context, signer instruction.Signer, counterparty *uint64) (OpenTrades, error) {
	found, err := agreed(ctx, c, func(ctx context.Context, n *Connection, allowance int) (OpenTrades, uint64, error) {
		open, err := n.openTrades(ctx, signer, counterparty, allowance)
		return open, open.Height, err
	}, func(a, b OpenTrades) bool { return reflect.DeepEqual(a, b) })
	return found.answer, err
}

func (n *Connection) openTrades(ctx context.Context, signer instruction.Signer, counterparty *uint64, allowance int) (OpenTrades, error) {
	ctx, err := n.as(ctx, signer)
	if err != nil {
		return OpenTrades{}, err
	}
	var trades []OpenTrade
	height, err := readPages(allowance, func(token []byte) (page, int, error) {
		response, err := n.service().ListOpenTrades(ctx, &v1.ListOpenTradesRequest{Counterparty: counterparty, PageToken: token})
		for _, listed := range response.GetTrades() {
			trade, err := readOpenTrade(listed, signer.Member)
			if err != nil {
				return nil, 0, err
			}
			trades = append(trades, trade)
		}
		return response, len(trades), err
	})
	if err != nil {
		return OpenTrades{}, err
	}
	return OpenTrades{height, trades}, nil
}

var allSteps = slices.DeleteFunc(instruction.Outcomes(), instruction.Outcome.Ended)

func readOpenTrade(t *v1.OpenTrade, member uint64) (OpenTrade, error) {
	in, err := instruction.DecodeBody(t.GetBody())
	step := slices.IndexFunc(allSteps, func(step instruction.Outcome) bool { return step.String() == t.GetStep() })
	if err != nil || !in.Concerns(member) || step < 0 {
		return OpenTrade{}, errors.Join(ErrForged, err)
	}
	progress := instruction.Progress{Total: instruction.Movement{Quantity: t.SettledQuantity, Amount: t.SettledAmount},
		Held: instruction.Sides(t.HeldBy), Cancelling: instruction.Sides(t.CancellationRequestedBy), Closing: t.Closing}
	return OpenTrade{in, allSteps[step], progress, t.LapseMs, t.SellersAmount}, nil
}
