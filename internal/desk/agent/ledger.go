package agent

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A Ledger is what the agent needs of a Tidewater network, whether that has the bonds or the cash. Most methods are a client's.
type Ledger interface {
	ChainID() genesis.Hash
	Newest(context.Context) (*receipt.Block, error)
	Restarts() []receipt.Restart
	Feed(context.Context, instruction.Signer, client.FeedRequest, func(*receipt.FeedPage) error) error
	NewRef(context.Context) (string, error)
	Status(ctx context.Context, _ instruction.Signer, ref string) (client.Status, error)
	CashAccount(ctx context.Context, _ instruction.Signer, account string) (string, error)
	Users(context.Context, instruction.Signer) (client.Users, error)
	// Settle returns an instruction's ending.
	Settle(context.Context, *instruction.Instruction, instruction.Signer) (*receipt.Receipt, error)
	// DateAt returns the business date at a block's time.
	DateAt(time uint64) instruction.Date
}

// Through returns the Ledger that a client reaches.
func Through(c *client.Client) Ledger { return &connected{Client: c} }

type connected struct {
	*client.Client
	// signers has the key that each member has last sent with.
	signers sync.Map
}

// followRefs has the client keep a member's used refs. The agent's don't rise, so each needs that list once the ledger has
// forgotten one. By then only an archive would have its start.
func (c *connected) followRefs(member uint64) {
	for {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		signer, _ := c.signers.Load(member)
		_, _ = c.LookUp(client.AllowStale(ctx), signer.(instruction.Signer), refPrefix) // A sending that needs the list reports a failure.
		select {
		case <-ctx.Done():
			cancel()
		case <-c.Done():
			cancel()
			return
		}
	}
}

// Settle is Client.Transfer, but shares a signature with the signer's other instructions.
func (c *connected) Settle(ctx context.Context, in *instruction.Instruction, signer instruction.Signer) (last *receipt.Receipt, _ error) {
	if _, isFollowed := c.signers.Swap(signer.Member, signer); !isFollowed {
		go c.followRefs(signer.Member)
	}
	done := make(chan error, 1)
	note := func(ending *receipt.Ending, err error) {
		if err == nil {
			last = ending.Receipt
		}
		done <- err
	}
	if err := c.Submit(ctx, in, note, client.SignWith(signer)); err != nil {
		return nil, err
	}
	err := <-done
	return last, err
}

func (c *connected) DateAt(time uint64) instruction.Date {
	return c.Verifier().Genesis().Calendar().DateAt(int64(time))
}

// A place is a height on the chain that a network had after so many restarts. The zero value is nowhere.
type place struct {
	Height   uint64
	Restarts int `json:",omitzero"`
}

// restarts are all of a network's, oldest first.
type restarts []receipt.Restart

// firstUnsure returns the lowest height whose outcomes a restart after the first few may have given up.
func (r restarts) firstUnsure(few int) uint64 {
	height := uint64(math.MaxUint64)
	for _, restart := range r[min(few, len(r)):] {
		height = min(height, restart.Common|1) // An odd block's results are in its child.
	}
	return height
}

// keep reports whether what happened at a place is sure to be on the present chain.
func (r restarts) keep(p place) bool { return p != (place{}) && p.Height < r.firstUnsure(p.Restarts) }
