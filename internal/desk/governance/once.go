package governance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// An amendment is accepted at most once, since it names the one before it. But a command that is run again would name a newer
// one, and so undo whatever was decided in between. The instruction that carries an amendment can't hold the operator's ref,
// since each cosigner sends it anew as its own. So the ref is first used by a RESERVE of the amendment's DraftRef. That has
// its serial and its hash, and so fixes for good which amendment the ref stands for.

// An Order is a Request under a ref. Each operator that signs it here uses that ref, so that a repeat finds it whoever comes first.
type Order struct {
	Request Request
	Signers []instruction.Signer
	Ref     string
	// Check finds the faults of a new amendment, before that uses up the ref.
	Check func(*Proposal) error
}

// Propose returns the one amendment that the order's ref stands for.
func (o Order) Propose(ctx context.Context, c *client.Client) (*Proposal, error) {
	now, err := o.Request.read(ctx, c)
	if err != nil {
		return nil, err
	}
	proposal, fault := now.propose(o.Request)
	if fault == nil {
		fault = o.Check(proposal)
	}
	if fault != nil { // What can't be made today may have been made before.
		first, err := o.firstUse(ctx, c)
		if first == nil {
			return nil, errors.Join(fault, err)
		}
		if proposal, err = o.recall(ctx, c, now, first); err != nil || proposal.IsMade {
			return proposal, err
		}
	}
	for i, signer := range o.Signers {
		r, err := o.reserve(ctx, c, signer, proposal)
		if err != nil {
			return nil, err
		} else if r.Outcome == instruction.Settled && r.Instruction.Target == proposal.DraftRef() {
			continue
		}
		if proposal, err = o.recall(ctx, c, now, r); err != nil || proposal.IsMade {
			return proposal, err
		} else if i > 0 { // The ref of those before it stands for another.
			return nil, fmt.Errorf("ref already used: member %d has it for the amendment with the serial %d, which has yet to be made", signer.Member, proposal.Serial)
		}
	}
	return proposal, nil
}

// firstUse returns the receipt of whatever has used the ref for any of the signers, or nil.
func (o Order) firstUse(ctx context.Context, c *client.Client) (_ *receipt.Receipt, failure error) {
	for _, signer := range o.Signers {
		status, err := c.Status(ctx, signer, o.Ref)
		if status.Receipt != nil {
			return status.Receipt, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}

// reserve uses a signer's ref for a proposal. It returns the receipt of whatever has used it.
func (o Order) reserve(ctx context.Context, c *client.Client, signer instruction.Signer, proposal *Proposal) (*receipt.Receipt, error) {
	until := time.UnixMilli(int64(proposal.Serial)).Add(epoch.ApprovalLife)
	r, err := c.Instruct(ctx, &instruction.Instruction{Kind: instruction.Reserve, By: signer.Member, Ref: o.Ref, Target: proposal.DraftRef(), Until: until.UnixMilli()}, signer)
	if used, is := errors.AsType[*client.RefUsedError](err); is {
		return used.First, nil
	}
	return r, err
}

// recall takes the receipt of whatever has used the ref.
func (o Order) recall(ctx context.Context, c *client.Client, now *State, first *receipt.Receipt) (_ *Proposal, err error) {
	serial, isDraft := epoch.SerialOfDraft(first.Instruction.Target)
	if !isDraft || first.Instruction.Kind != instruction.Reserve || first.Outcome != instruction.Settled {
		return nil, fmt.Errorf("ref already used: the %v that used it is %q at height %d", first.Instruction.Kind, first.Outcome.String(), first.Height)
	}
	if proposal := o.findIn(now, serial, first.Instruction.Target); proposal != nil {
		return proposal, nil
	}
	if now, err = ReadPresent(ctx, c); err != nil { // A node that is behind may not have it.
		return nil, fmt.Errorf("the ref is for the amendment with the serial %d, and it is not known whether that was made: %w", serial, err)
	}
	if proposal := o.findIn(now, serial, first.Instruction.Target); proposal != nil {
		return proposal, nil
	}
	return nil, fmt.Errorf("ref already used: it is for the amendment with the serial %d, which had other terms, or was retracted or overtaken. "+
		"See `tidewater governance`, and give a new ref only if this is still wanted", serial)
}

// findIn returns the amendment with a DraftRef if it has been made, or can still be, and otherwise nil.
func (o Order) findIn(now *State, serial uint64, draftRef string) *Proposal {
	proposal := now.made(o.Request, func(a *epoch.Amendment) bool { return a.Serial == serial })
	if proposal == nil {
		if proposal, _ = now.propose(o.Request); proposal == nil {
			return nil
		}
		proposal.Serial = serial
	}
	if proposal.DraftRef() != draftRef {
		return nil
	}
	return proposal
}
