package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/aliases"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// concealing is a Network that speaks in the desk's names. So the rest of the gateway, and its state, know of no alias.
type concealing struct {
	Network
	names *aliases.Names
}

func (c concealing) SubmitForFirst(ctx context.Context, in *instruction.Instruction, done func(*receipt.Receipt, error), options ...client.SubmitOption) error {
	concealed := *in
	if err := c.names.Conceal(&concealed); err != nil {
		return err
	}
	return c.Network.SubmitForFirst(ctx, &concealed, func(r *receipt.Receipt, err error) {
		if used, is := errors.AsType[*client.RefUsedError](err); is {
			err = &client.RefUsedError{First: c.names.Receipt(used.First), Fields: used.Fields}
		}
		done(c.names.Receipt(r), err)
	}, options...)
}

func (c concealing) Feed(ctx context.Context, signer instruction.Signer, request client.FeedRequest, each func(*receipt.FeedPage) error) error {
	return c.Network.Feed(ctx, signer, request, func(page *receipt.FeedPage) error {
		shown := *page
		shown.Outcomes = slices.Clone(page.Outcomes)
		for i := range shown.Outcomes {
			shown.Outcomes[i].Receipt = c.names.Receipt(shown.Outcomes[i].Receipt)
		}
		return each(&shown)
	})
}

func (c concealing) CashAccount(ctx context.Context, signer instruction.Signer, account string) (string, error) {
	id, err := c.names.ConcealAccount(instruction.Account{Member: signer.Member, ID: account})
	if err != nil {
		return "", nil // No such account can have been opened.
	}
	id, err = c.Network.CashAccount(ctx, signer, id)
	return c.names.ShowAccount(instruction.Account{Member: signer.Member, ID: id}), err
}

func (c concealing) Status(ctx context.Context, signer instruction.Signer, ref string) (client.Status, error) {
	status, err := c.Network.Status(ctx, signer, ref)
	status.Receipt = c.names.Receipt(status.Receipt)
	return status, err
}

func (c concealing) Statement(ctx context.Context, signer instruction.Signer, atLeast uint64) (*receipt.Statement, error) {
	s, err := c.Network.Statement(ctx, signer, atLeast)
	if err != nil {
		return nil, err
	}
	return s.Showing(c.names.Positions(s.Member, s.Positions)), nil
}

func (c concealing) ReadOpenTrades(ctx context.Context, signer instruction.Signer, filter client.TradeFilter, each func(client.OpenTrades) error) error {
	return c.Network.ReadOpenTrades(ctx, signer, filter, func(page client.OpenTrades) error {
		for i := range page.Trades {
			page.Trades[i] = c.names.Trade(page.Trades[i])
		}
		return each(page)
	})
}

// adoptAliases refuses settings under which an open instruction would have other terms. The gateway would take its receipts
// for those of another use of its ref, and could reject a message whose trade then settles.
func (g *Gateway) adoptAliases() error {
	rules, earlier := g.Aliases.Rules(), g.Progress.AliasRules
	if g.Progress.AliasRules = rules; earlier == rules || earlier == "" {
		return nil
	}
	before, err := g.Aliases.Under(earlier)
	if err != nil {
		return err
	}
	check := func(name string, e *entry) {
		was, is := *e.instruction(), *e.instruction()
		if before.Conceal(&was) == nil && (g.Aliases.Conceal(&is) != nil || !was.SameTerms(&is)) {
			err = fmt.Errorf("%q is open, and the aliases' new settings would change its terms: use a new directory with --replay-from, or until it has ended keep %s", name, earlier)
		}
	}
	for name, e := range g.Entries.rows {
		check(name, e)
	}
	for name, packed := range g.Resting.rows {
		check(name, unpack(*packed))
	}
	return err
}
