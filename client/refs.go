package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// randomBytes is how much of a made-up ref is random.
const randomBytes = 16

// NewRef makes up a ref: ~, the Checked of a final height, a dot and 22 random characters. No block up to that height can have used it,
// and any client can tell that from the ref. So it goes through without the member's older history.
// Keep the ref until you have its answer, to send it again. For a user, pass it through Signer.OwnRef.
func (c *Client) NewRef(ctx context.Context) (string, error) {
	height, err := c.recentHeight(ctx)
	if err != nil {
		return "", err
	}
	random := make([]byte, randomBytes)
	rand.Read(random)
	return instruction.MadeUpPrefix(c.refs.checkedAt(height)) + "." + base64.RawURLEncoding.EncodeToString(random), nil
}

// recentHeight returns the highest height that the client has verified, once the relays have had a moment to show theirs.
func (c *Client) recentHeight(ctx context.Context) (uint64, error) {
	for {
		if err := c.Ready(ctx); err != nil {
			return 0, err
		}
		c.mutex.Lock()
		awaited := slices.ContainsFunc(c.links, func(l *link) bool {
			return l.working && l.height == 0 && l.node.redialAt.IsZero() && time.Since(l.dialled) < 2*queryStagger
		})
		height := c.floor()
		c.mutex.Unlock()
		if !awaited {
			return height, nil
		}
		c.wait(linger)
	}
}

// MadeUpAt returns the number in a ref from NewRef, or 0 for any other ref. It is the Checked to sign if the history has not
// been read. Signing no less is what makes it true: no block up to a copy's Checked carries that copy out.
func MadeUpAt(ref string) uint64 {
	if prefix, random, _ := strings.Cut(ref, "."); len(random) == base64.RawURLEncoding.EncodedLen(randomBytes) {
		return instruction.CheckedIn(prefix)
	}
	return 0
}

// VoidOwn is Void without the search for what the signer has signed together with another sender. StopJoint does the rest.
func (c *Client) VoidOwn(ctx context.Context, signer instruction.Signer, ref string) (*receipt.Receipt, error) {
	r, err := c.Instruct(ctx, &instruction.Instruction{Kind: instruction.Void, By: signer.Member, Ref: ref}, signer)
	if used, is := errors.AsType[*RefUsedError](err); is {
		r, err = used.First, nil
	}
	// An approver's prefix may keep it from sending under a colleague's ref, though it may cancel that instruction.
	if rejection, is := errors.AsType[*UndecidedError](err); is && rejection.Reason == instruction.SignerNotPermitted {
		if status, _ := c.Status(ctx, signer, ref); status.Receipt != nil {
			r, err = status.Receipt, nil
		}
	}
	if err != nil || r.Outcome != instruction.AwaitingApproval {
		return r, err
	}
	// The ledger lets an approver stop the ref's joint signatures only while it can cancel. StopJoint will say whether that has worked.
	if signer.KeyVersion >= instruction.FirstUser && rule.AVoidCoversJointSignatures.HoldsIn(c.ProtocolVersion()) {
		c.standInForVoids(ctx, signer, instruction.UntilStopsJoint, ref)
	}
	cancel := instruction.Instruction{Kind: instruction.Cancel, By: signer.Member, Target: r.Instruction.Ref}
	if sender := r.Instruction.Sender(); sender != signer.Member {
		cancel.TargetSender = &sender
	}
	if cancel.Ref, err = c.NewRef(ctx); err != nil {
		return nil, err
	}
	cancel.Ref = signer.OwnRef(cancel.Ref)
	switch answer, err := c.Instruct(ctx, &cancel, signer); {
	case err != nil:
		return nil, err
	case answer.Outcome == instruction.Settled:
		ending, err := c.Await(ctx, signer, ref)
		return ending.AsReceipt(), err
	}
	status, err := c.Status(ctx, signer, ref)
	return cmp.Or(status.Receipt, r), err
}

// Reserve prepares an instruction that is to be signed now and submitted later, such as one that goes round several
// signers. It sets the instruction's Checked, and has the ledger go on taking that until the Expiry, or for 32 days if
// that is sooner. The signer may be any member, but only the sender can check a ref that needs its history.
func (c *Client) Reserve(ctx context.Context, signer instruction.Signer, in *instruction.Instruction) error {
	ref, err := c.NewRef(ctx)
	if err != nil {
		return err
	}
	reserve := instruction.Instruction{Kind: instruction.Reserve, By: signer.Member, Ref: signer.OwnRef(ref), Target: in.Ref, Until: in.Expiry}
	if sender := in.Sender(); sender != signer.Member {
		reserve.TargetSender = &sender
	}
	if r, err := c.Transfer(ctx, &reserve, signer); err != nil {
		return err
	} else if r.Outcome != instruction.Settled {
		return fmt.Errorf("the reservation was refused: %v", r.Outcome)
	}
	return c.vouchFor(ctx, signer, in)
}

// vouchFor sets the Checked that the ledger needs for an instruction's ref, as far as the signer can know it.
func (c *Client) vouchFor(ctx context.Context, signer instruction.Signer, in *instruction.Instruction) error {
	if in.Checked = MadeUpAt(in.Ref); in.Sender() != signer.Member || !c.refs.needsHistory(ctx, signer, in) {
		return nil
	}
	use, err := c.LookUp(AllowStale(ctx), signer, in.Ref)
	in.Checked = max(in.Checked, use.Checked)
	return err
}

// Cosigner returns the signer with which to cosign another member's instruction, under one of the signer's own refs. Void of
// that ref then withdraws the signature. If the ref has been used for other terms, it fails with a *RefUsedError.
//
// With reserve, the signature lasts as an instruction does after Reserve. That takes a block, so leave it out if the
// instruction is about to be submitted. Offline, use signer.Under(ref, MadeUpAt(ref)).
func (c *Client) Cosigner(ctx context.Context, signer instruction.Signer, ref string, in *instruction.Instruction, reserve bool) (_ instruction.Signer, err error) {
	if fault := instruction.CheckCosignerRef(ref); fault != nil {
		return signer, rejected(fault)
	}
	own := instruction.Instruction{Kind: instruction.Void, By: signer.Member, Ref: ref, Expiry: in.Expiry}
	status, err := c.Status(AllowStale(ctx), signer, ref) // The ledger refuses a used ref in any case.
	switch first := status.Receipt; {
	case err != nil:
	case first != nil && !first.Instruction.SameTerms(in):
		err = refUsed(first, in)
	case first != nil: // This is a repeat, which gets the first receipt.
		own.Checked = MadeUpAt(ref)
	case reserve:
		err = c.Reserve(ctx, signer, &own)
	default:
		err = c.vouchFor(ctx, signer, &own)
	}
	return signer.Under(ref, own.Checked), err
}

// A Use is what a member's proven history says of a ref.
type Use struct {
	// Receipt is the newest that was found of the instruction that used the ref, or nil if none has.
	Receipt *receipt.Receipt
	// Checked is what the signer can sign as Instruction.Checked: see instruction.CheckedAt.
	Checked uint64
}

// LookUp looks for one of the signer's refs in its history, up to a fresh block unless it finds an ending. The
// first call reads the member's keys, from Options.Cache and then from the nodes. Later calls need no node for an
// unused ref.
func (c *Client) LookUp(ctx context.Context, signer instruction.Signer, ref string) (Use, error) {
	hasEnded := func(use Use) bool { return use.Receipt != nil && use.Receipt.Outcome.Ended() }
	return provenOrFresh(ctx, c, hasEnded, func(ctx context.Context) (Use, error) {
		height, err := c.recentHeight(ctx)
		if err != nil {
			return Use{}, err
		}
		return c.refs.lookUp(ctx, signer, ref, height)
	})
}

// VerifyChecked returns an error unless the signer can safely sign the Checked of an instruction that someone else has
// drafted. A false one could have the sender's ref used twice. Submit calls it where it must.
func (c *Client) VerifyChecked(ctx context.Context, signer instruction.Signer, in *instruction.Instruction) error {
	least := MadeUpAt(in.Ref)
	if signer.Member != in.Sender() || in.Checked == least {
		return nil
	}
	if in.Checked < least {
		return &RejectedError{"checked", fmt.Sprintf("must be at least %d, the height in the ref", least)}
	}
	use, err := c.LookUp(AllowStale(ctx), signer, in.Ref)
	if claimed, proven := c.refs.heightOf(in.Checked), c.refs.heightOf(use.Checked); err == nil && claimed > proven {
		return &RejectedError{"checked", fmt.Sprintf("claims that the ref was unused up to height %d, and your history shows that only up to %d", claimed, proven)}
	}
	return err
}
