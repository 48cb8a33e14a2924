package agent

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A Wallet is a member's account on the network that has the cash.
type Wallet struct {
	Account instruction.Account
	// Signer may pay from it. It is nil for a member that only sells.
	Signer *instruction.Signer

	// testing is held, by a send, while the Signer is tried. tested is when it was last found to work.
	testing  chan struct{}
	makeOnce sync.Once
	tested   time.Time
}

// A Network is the Connector to a second Tidewater network. That ledger uses each of a member's refs once, and gives a repeat
// the first one's receipt.
type Network struct {
	Ledger Ledger
	// Wallets are by the member's number on the network that has the bonds.
	Wallets map[uint64]*Wallet
}

// questionTimeout bounds a read of the second network.
const questionTimeout = 30 * time.Second

func (n *Network) booksOf(payer instruction.Account) string {
	return fmt.Sprintf("an account of member %d on the chain %v", payer.Member, n.Ledger.ChainID())
}

// Route is between the two members' wallets.
func (n *Network) Route(p Payment) (Route, error) {
	payer, payee := n.Wallets[p.Payer], n.Wallets[p.Payee]
	switch {
	case payee == nil:
		return Route{}, fmt.Errorf("member %d has no account for cash", p.Payee)
	case payer == nil || payer.Signer == nil:
		return Route{}, fmt.Errorf("member %d has given no key to pay with", p.Payer)
	}
	return Route{Books: n.booksOf(payer.Account), From: payer.Account, To: payee.Account}, nil
}

// walletFor returns the payer's, if its key is for the books in which the payment has started.
func (n *Network) walletFor(p Payment) (*Wallet, error) {
	if payer := n.Wallets[p.Payer]; payer != nil && payer.Signer != nil && n.booksOf(payer.Account) == p.Route.Books {
		return payer, nil
	} else if p.Route.Books == "" {
		return nil, fmt.Errorf("member %d or member %d has no account for cash", p.Payer, p.Payee)
	}
	return nil, fmt.Errorf("member %d's payment belongs in %s, for which the agent now has no key", p.Payer, p.Route.Books)
}

// Prepare tries the payer's key. With one that has been revoked, nothing could prove that a payment was not made.
func (n *Network) Prepare(ctx context.Context, p Payment) error {
	payer, err := n.walletFor(p)
	if err != nil {
		return err
	}
	payer.makeOnce.Do(func() { payer.testing = make(chan struct{}, 1) })
	select {
	case payer.testing <- struct{}{}:
		defer func() { <-payer.testing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if time.Since(payer.tested) < 10*time.Second {
		return nil
	}
	ctx, cancel := context.WithTimeout(client.AllowStale(ctx), questionTimeout)
	defer cancel()
	if _, err := n.Ledger.CashAccount(ctx, *payer.Signer, p.Route.From.ID); err != nil {
		return fmt.Errorf("the key for %v: %w", p.Route.From, err)
	}
	if err := n.checkMayPay(ctx, *payer.Signer); err != nil {
		return fmt.Errorf("the key for %v: %w", p.Route.From, err)
	}
	payer.tested = time.Now()
	return nil
}

// checkMayPay fails for a user whose payment would get no outcome, and so leave a lock being paid.
func (n *Network) checkMayPay(ctx context.Context, signer instruction.Signer) error {
	if signer.KeyVersion < instruction.FirstUser {
		return nil
	}
	listed, err := n.Ledger.Users(ctx, signer)
	for _, user := range listed.Users {
		if user.Key == signer.Public() && (user.Role < instruction.Instructor || !strings.HasPrefix(refPrefix, user.Prefix)) {
			return fmt.Errorf("the user %q may not pay under refs that begin with %s", user.Name, refPrefix)
		}
	}
	return err
}

func refOf(p Payment) string { return refPrefix + string(p.key()) }

// Pay sends a plain payment, which is tried once.
func (n *Network) Pay(ctx context.Context, p Payment) (Finding, error) {
	payer, err := n.walletFor(p)
	if err != nil {
		return Finding{}, err
	}
	in := instruction.Instruction{Kind: instruction.Pay, Ref: refOf(p), From: p.Route.From, To: p.Route.To, Currency: p.Currency, Amount: p.Amount}
	ending, err := n.Ledger.Settle(ctx, &in, *payer.Signer)
	if used, isUsed := errors.AsType[*client.RefUsedError](err); isUsed && used.Voided() {
		return Finding{refused, "the payer has voided it", n.placeOf(used.First)}, nil
	} else if err != nil {
		return Finding{}, fmt.Errorf("%s of %v: %w", in.Ref, in.From, err)
	}
	return n.findingOf(ending), nil
}

// Find looks up the payment's ref. It counts only if it was used for that amount, and for the seller's account.
func (n *Network) Find(ctx context.Context, p Payment) (Finding, error) {
	payer, err := n.walletFor(p)
	if err != nil {
		return Finding{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, questionTimeout)
	defer cancel()
	status, err := n.Ledger.Status(ctx, *payer.Signer, refOf(p))
	if err != nil || status.Receipt == nil {
		return Finding{}, err
	}
	if in := &status.Receipt.Instruction; in.Kind != instruction.Pay || in.To != p.Route.To || in.Currency != p.Currency || in.Amount != p.Amount {
		return Finding{}, fmt.Errorf("%s of %v has been used for a %v with other terms", refOf(p), p.Route.From, in.Kind)
	}
	return n.findingOf(status.Receipt), nil
}

func (n *Network) findingOf(r *receipt.Receipt) Finding {
	switch {
	case r.Outcome == instruction.Settled:
		return Finding{Stage: paid, At: n.placeOf(r)}
	case r.Outcome.Ended():
		return Finding{refused, r.Outcome.String(), n.placeOf(r)}
	}
	return Finding{Stage: ordered}
}

func (n *Network) placeOf(r *receipt.Receipt) place { return place{r.Height, len(n.Ledger.Restarts())} }

// Stands goes by the network's restarts. Of a payment on another network it can learn nothing.
func (n *Network) Stands(ctx context.Context, p Payment, at place) (bool, error) {
	if p.Route.Books != n.booksOf(p.Route.From) {
		return false, errElsewhere
	}
	if _, err := n.Ledger.Newest(ctx); err != nil { // Only then are all the restarts known.
		return false, err
	}
	return restarts(n.Ledger.Restarts()).keep(at), nil
}

// Present is above every block.
func (n *Network) Present(p Payment) place {
	if p.Route.Books != n.booksOf(p.Route.From) {
		return place{}
	}
	return place{math.MaxUint64 - 1, len(n.Ledger.Restarts())}
}

// Forget does nothing.
func (*Network) Forget(Payment) error { return nil }

// Decide does nothing, since only that ledger has a record.
func (*Network) Decide(Payment, stage) error { return nil }

// Doubts are none, since a ledger's answers are clear.
func (*Network) Doubts() []Doubt { return nil }
