// Package resending finds the instructions that would end wrongly if a desk sent them as they are after a restart. Those are held
// back with an error that names the step to take, and their refs stay free.
package resending

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// An Order is an instruction that is about to be sent, with the keys at hand.
type Order struct {
	*instruction.Instruction
	Signers []instruction.Signer
}

func (o Order) signerFor(member uint64) (_ instruction.Signer, isAtHand bool) {
	for _, signer := range o.Signers {
		if signer.Member == member {
			return signer, true
		}
	}
	return instruction.Signer{}, false
}

// newAmong returns the orders whose refs the kept chain has not used. Only a key of the sender's can ask that, so it leaves out
// any without one.
func newAmong(ctx context.Context, c *client.Client, orders []Order) (unused []Order, _ error) {
	for len(orders) > 0 {
		sender := orders[0].Sender()
		signer, isAtHand := orders[0].signerFor(sender)
		own := slices.DeleteFunc(slices.Clone(orders), func(o Order) bool { return o.Sender() != sender })
		if orders = slices.DeleteFunc(slices.Clone(orders), func(o Order) bool { return o.Sender() == sender }); !isAtHand {
			continue
		}
		refs := make([]string, len(own))
		for i, o := range own {
			refs[i] = o.Ref
		}
		if used, err := c.Used(ctx, signer, refs); err == nil {
			unused = append(unused, slices.DeleteFunc(own, func(o Order) bool { return used[o.Ref] })...)
		} else if connect.CodeOf(err) != connect.CodeUnauthenticated { // Such a key can only repeat what it has sent.
			return nil, err
		}
	}
	return unused, nil
}

// isBarred reports whether a read has failed because it is not for that key.
func isBarred(err error) bool {
	code := connect.CodeOf(err)
	return errors.Is(err, client.ErrSomeAccounts) || code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied
}
