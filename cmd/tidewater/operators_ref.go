package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Any of the operators who sign an operation could be its sender, and refs are each member's own. A repeat with another key
// first would so be a new instruction, and could undo a later decision. From protocol version 5 the ledger refuses it. Operators
// who sign together also all use the ref, so that a repeat gets the first receipt.

// cosignedSearch is how long an operator's history is searched for an operation that it has cosigned before the ledger kept them.
// A suspension must not wait for an archive, or for a large member's whole past.
const cosignedSearch = 3 * time.Second

// firstUseOfOperation returns the receipt of the same operation under the same ref that the signer has signed, whoever sent it, or nil.
func firstUseOfOperation(ctx context.Context, c *client.Client, signer instruction.Signer, in instruction.Instruction) (*receipt.Receipt, error) {
	status, err := c.Status(client.AllowStale(ctx), signer, in.Ref)
	isSame := func(r *receipt.Receipt) bool {
		in.By = r.Instruction.By
		return in.SameTerms(&r.Instruction)
	}
	if status.Receipt != nil && isSame(status.Receipt) {
		return status.Receipt, nil
	} else if status.Receipt != nil {
		err = nil
	} else if err != nil && !errors.Is(err, client.ErrPruned) {
		return nil, err
	}
	if c.Verifier().Genesis().HasAlwaysHad(rule.AnOperationIsDoneOnce) {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(client.AllowStale(ctx), cosignedSearch)
	defer cancel()
	cosigned, _ := c.FindCosigned(ctx, signer, in.Ref)
	if at := slices.IndexFunc(cosigned[in.Ref], func(r *receipt.Receipt) bool { return r.Outcome == instruction.Settled && isSame(r) }); at >= 0 {
		return cosigned[in.Ref][at], nil
	}
	return nil, err
}

// checkNotSentBefore is for an operator that is to draft, or to cosign under another ref.
func checkNotSentBefore(ctx context.Context, c *client.Client, signer instruction.Signer, in *instruction.Instruction) error {
	if !in.Kind.IsOperation() {
		return nil
	}
	first, err := firstUseOfOperation(ctx, c, signer, *in)
	if first != nil && first.Instruction.By != in.By {
		return &client.RefUsedError{First: first, Fields: []string{"by"}}
	} else if errors.Is(err, client.ErrPruned) { // The ref is another member's, so its cosigner needs no archive.
		return nil
	}
	return err
}

// shareRef readies an operation that is sent with the keys at hand. If it is a repeat, it gets its first sender again, or
// the first receipt is returned if that one's key is not at hand. Otherwise each of the other keys is put under its ref.
// It fails if it can't tell a repeat from a new operation.
func shareRef(ctx context.Context, c *client.Client, in *instruction.Instruction, signers []instruction.Signer) (*receipt.Receipt, error) {
	var unchecked, inDoubt error
	for _, signer := range signers {
		if errors.Is(unchecked, client.ErrUnconfirmed) { // The others would only wait for the same nodes.
			break
		}
		ownRef, _ := signer.Ref()
		switch first, err := firstUseOfOperation(ctx, c, signer, *in); {
		case first != nil && (first.Instruction.RefOf(signer.Member) != in.Ref || cmp.Or(ownRef, in.Ref) != in.Ref):
			// The ref was another member's then, or is now. Only a key that uses it both times shows that a repeat is meant.
			inDoubt = fmt.Errorf("ref already used: member %d has signed the same operation as member %d's %s, which was %q at height %d. To do it anew, give another --ref",
				signer.Member, first.Instruction.By, printable(in.Ref), first.Outcome.String(), first.Height)
		case first != nil && slices.ContainsFunc(signers, func(s instruction.Signer) bool { return s.Member == first.Instruction.By }):
			in.By = first.Instruction.By
			return nil, nil
		case first != nil:
			return first, nil
		case connect.CodeOf(err) != connect.CodeUnauthenticated: // A key that has been replaced can only repeat what it once signed.
			unchecked = cmp.Or(unchecked, err)
		}
	}
	if inDoubt != nil {
		return nil, inDoubt
	}
	if c.ProtocolVersion() < genesis.Version4 { // From then on the ledger itself refuses any signer's used ref.
		return nil, unchecked
	}
	for i, signer := range signers {
		if ref, _ := signer.Ref(); ref != "" || signer.Member == in.By {
			continue
		}
		signers[i] = signer.Under(in.Ref, client.MadeUpAt(in.Ref))
		if unchecked != nil {
			continue
		}
		if checked, err := c.Cosigner(ctx, signer, in.Ref, in, false); errors.As(err, new(*client.RefUsedError)) {
			return nil, fmt.Errorf("operators who sign together each use the ref, and member %d's %w", signer.Member, printableError{err})
		} else if err == nil {
			signers[i] = checked
		}
	}
	return nil, nil
}

// sendOperation is send for the keys of several operators.
func (s *submission) sendOperation(command *cobra.Command, in instruction.Instruction, signers []instruction.Signer) error {
	var first *receipt.Receipt
	err := s.desk.run(command, func(ctx context.Context, c *client.Client) (err error) {
		if err := c.Ready(ctx); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		if first, err = shareRef(ctx, c, &in, signers); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		} else if first == nil {
			return nil
		} else if !first.Outcome.Ended() {
			return undecided(in.Ref, fmt.Errorf("member %d has sent it, and it was %q at height %d: see `tidewater status`", first.Instruction.By, first.Outcome.String(), first.Height))
		}
		return s.conclude(command, c, first)
	})
	if err != nil || first != nil {
		return err
	}
	return s.sendSigned(command, in, signers)
}
