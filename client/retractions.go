package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// ErrNoRetractions means that the network or the key can't take a cosignature back.
var ErrNoRetractions = errors.New("a cosignature can be retracted only from protocol version 3, and by a user only under its prefix")

// Retract takes back what the signer's member has cosigned so far under some refs, whoever their sender is. Any of that
// which has yet to reach the ledger will end as cancelled. A trade that is open stays open: cancel it.
func (c *Client) Retract(ctx context.Context, signer instruction.Signer, refs ...string) (failure error) {
	if _, err := c.freshFloor(ctx); err != nil {
		return err
	} else if c.ProtocolVersion() == genesis.OldestVersion {
		return ErrNoRetractions
	}
	answers := make(chan error, len(refs))
	done := func(r *receipt.Ending, err error) {
		if err == nil && r.Outcome == instruction.NotPermitted {
			err = ErrNoRetractions
		} else if err == nil && r.Outcome != instruction.Settled {
			err = fmt.Errorf("the retraction was refused: %v", r.Outcome)
		}
		answers <- err
	}
	for _, target := range refs {
		ref, err := c.NewRef(ctx)
		if err != nil {
			return err
		}
		in := instruction.Instruction{Kind: instruction.Cancel, By: signer.Member, Ref: signer.OwnRef(ref), Target: target,
			TargetSender: new(uint64(instruction.Anyone)), Expiry: time.Now().Add(DefaultLife).UnixMilli()}
		if err := c.Submit(ctx, &in, done, SignWith(signer)); err != nil {
			return err
		}
	}
	for range refs {
		if err := <-answers; failure == nil || failure == ErrNoRetractions {
			failure = cmp.Or(err, failure)
		}
	}
	return failure
}
