package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// A Wallet is a member's account on the network that has the cash.
type Wallet struct {
	Account instruction.Account
	// Signer may pay from it. It is nil for a member that only sells.
	Signer *instruction.Signer

	mutex sync.Mutex
	// tested is when the Signer was last found to work.
	tested time.Time
}

// A Network is the Connector to a second Tidewater network. It keeps nothing: that ledger uses each ref once, and gives a
// repeat the first one's receipt.
type Network struct {
	Client *client.Client
	// Wallets are by the member's number on the network that has the bonds.
	Wallets map[uint64]*Wallet
}

// Prepare tries the payer's key. With one that has been revoked, nothing could prove that a payment was not made.
func (n *Network) Prepare(ctx context.Context, p Payment) error {
	if err := n.check(p); err != nil {
		return Refusal(err.Error())
	}
	payer := n.Wallets[p.Payer]
	payer.mutex.Lock()
	defer payer.mutex.Unlock()
	if time.Since(payer.tested) < 10*time.Second {
		return nil
	}
	ctx, cancel := context.WithTimeout(client.AllowStale(ctx), 30*time.Second)
	defer cancel()
	if _, err := n.Client.CashAccount(ctx, *payer.Signer, payer.Account.ID); err != nil {
		return fmt.Errorf("the key for %v: %w", payer.Account, err)
	}
	payer.tested = time.Now()
	return nil
}

func (n *Network) check(p Payment) error {
	switch {
	case n.Wallets[p.Payee] == nil:
		return fmt.Errorf("member %d has no account for cash", p.Payee)
	case n.Wallets[p.Payer] == nil || n.Wallets[p.Payer].Signer == nil:
		return fmt.Errorf("member %d has given no key to pay with", p.Payer)
	}
	return nil
}

// Pay sends a plain payment, which is tried once.
func (n *Network) Pay(ctx context.Context, p Payment) error {
	if err := n.check(p); err != nil { // It had them when the payment started.
		return err
	}
	payer := n.Wallets[p.Payer]
	in := instruction.Instruction{Kind: instruction.Pay, Ref: fmt.Sprintf("%s%x", refPrefix, p.ID[:15]), From: payer.Account, To: n.Wallets[p.Payee].Account,
		Currency: p.Currency, Amount: p.Amount}
	outcome, err := settle(ctx, n.Client, &in, *payer.Signer)
	if used, isUsed := errors.AsType[*client.RefUsedError](err); isUsed && used.Voided() {
		return Refusal("the payer has voided it")
	} else if err == nil && outcome != instruction.Settled {
		return Refusal(outcome.String())
	} else if err != nil {
		return fmt.Errorf("%s of %v: %w", in.Ref, in.From, err)
	}
	return nil
}

// Books are a member's refs.
func (n *Network) Books() map[uint64]string {
	books := map[uint64]string{}
	for member, wallet := range n.Wallets {
		books[member] = fmt.Sprintf("an account of member %d on the chain %v", wallet.Account.Member, n.Client.ChainID())
	}
	return books
}

// Forget does nothing.
func (*Network) Forget(Payment) {}
