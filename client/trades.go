package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/tradepage"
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

// A TradeFilter chooses among a member's open trades. The zero value takes all.
type TradeFilter struct {
	// Counterparty, unless it is nil, takes only the trades with that member.
	Counterparty *uint64
	// Refs, if there are any, take only the instructions that have one of them, whoever has sent those. Nodes find them
	// without reading the book. There may be MaxFilterRefs.
	Refs []string
	// UnmatchedDueOn, if there are any, take only the unmatched sides with a leg that is due on one of these dates.
	UnmatchedDueOn []instruction.Date
}

// MaxFilterRefs bounds a TradeFilter's Refs.
const MaxFilterRefs = tradepage.MaxRefs

// OpenTrades returns the open trades that the signer is a party to, including those that it is
// asked to match: all of them, or if counterparty is not nil, those with that member.
// They are never older than a block that this client has already seen final.
//
// Each takes about 700 bytes, and other members can add to them. For a book of any size use ReadOpenTrades.
func (c *Client) OpenTrades(ctx context.Context, signer instruction.Signer, counterparty *uint64) (OpenTrades, error) {
	return c.FindOpenTrades(ctx, signer, TradeFilter{Counterparty: counterparty})
}

// FindOpenTrades is OpenTrades for any filter.
func (c *Client) FindOpenTrades(ctx context.Context, signer instruction.Signer, filter TradeFilter) (OpenTrades, error) {
	for {
		var all OpenTrades
		err := c.ReadOpenTrades(ctx, signer, filter, func(page OpenTrades) error {
			all = OpenTrades{page.Height, append(all.Trades, page.Trades...)}
			return nil
		})
		if err == nil {
			return all, nil
		} else if !errors.Is(err, ErrListingLost) {
			return OpenTrades{}, err
		}
	}
}

// ErrListingLost means that too few of the nodes that began a listing can go on with it. Start it again.
var ErrListingLost = errors.New("the listing broke off")

// ReadOpenTrades is FindOpenTrades a page at a time, in bounded memory. It calls each at least once, and always with the same
// Height. Credible nodes agree on each page before it is passed on. A page may be empty.
func (c *Client) ReadOpenTrades(ctx context.Context, signer instruction.Signer, filter TradeFilter, each func(OpenTrades) error) error {
	if len(filter.Refs) > MaxFilterRefs || len(filter.UnmatchedDueOn) > tradepage.MaxDates {
		return &RejectedError{"filter", fmt.Sprintf("may have at most %d refs and %d dates", MaxFilterRefs, tradepage.MaxDates)}
	}
	return (&tradeListing{client: c, signer: signer, filter: filter}).read(ctx, func(height uint64, listed []*v1.OpenTrade) (err error) {
		page := OpenTrades{Height: height, Trades: slices.Grow([]OpenTrade(nil), len(listed))[:len(listed)]}
		for i := range listed {
			if page.Trades[i], err = readOpenTrade(listed[i], signer.Member); err != nil {
				return err
			}
		}
		return each(page)
	})
}

var allSteps = slices.DeleteFunc(instruction.Outcomes(), instruction.Outcome.Ended)

func readOpenTrade(t *v1.OpenTrade, member uint64) (OpenTrade, error) {
	in, err := instruction.DecodeBody(t.GetBody())
	step := slices.IndexFunc(allSteps, func(step instruction.Outcome) bool { return step.String() == t.GetStep() })
	isBadCash := func(id string) bool { return id != "" && instruction.CheckAccountID(id) != nil }
	if err != nil || !in.Concerns(member) || step < 0 || isBadCash(t.GetFromCashAccount()) || isBadCash(t.GetToCashAccount()) {
		return OpenTrade{}, errors.Join(ErrForged, err)
	}
	progress := instruction.Progress{Total: instruction.Movement{Quantity: t.SettledQuantity, Amount: t.SettledAmount},
		Held: instruction.Sides(t.HeldBy), Cancelling: instruction.Sides(t.CancellationRequestedBy), Closing: t.Closing,
		FromCash: t.FromCashAccount, ToCash: t.ToCashAccount}
	return OpenTrade{in, allSteps[step], progress, t.LapseMs, t.SellersAmount}, nil
}
