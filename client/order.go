package client

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// DefaultLife is the time to an instruction's expiry, unless it has one. An instruction that expires has used its ref, so
// this outlasts an outage.
const DefaultLife = 24 * time.Hour

// An order is what all the copies of one submitted instruction share.
type order struct {
	sender, refHash uint64
	class           class
	// signers are the keys that the caller gave.
	signers []instruction.Signer
	// fixed says that the instruction bears a signature whose key the client lacks, or one under a cosigner's ref, so that it can't be signed again.
	fixed bool
	// gathered says that it was submitted with SignWith. wasRegathered says that it has been gathered again: see regather.
	gathered, wasRegathered bool
	passage
	// submittedAt, in Unix milliseconds, is what each copy's signatures give as their time. A later one would keep a desk
	// with a fast clock waiting afresh for each copy.
	submittedAt int64
	// checked is the height up to which an inquiry has found the ref unused.
	checked uint64
}

func (o *order) signerOf(member uint64) (instruction.Signer, bool) {
	if at := slices.IndexFunc(o.signers, func(s instruction.Signer) bool { return s.Member == member }); at >= 0 {
		return o.signers[at], true
	}
	return instruction.Signer{}, false
}

// cosigner returns a member besides the sender whose key the caller gave, or else the sender.
func (o *order) cosigner() uint64 {
	for _, signer := range o.signers {
		if signer.Member != o.sender {
			return signer.Member
		}
	}
	return o.sender
}

// reader returns a key whose member's history has the instruction's outcomes: the sender's, if the client has that.
func (o *order) reader(in *instruction.Instruction) (instruction.Signer, bool) {
	if sender, has := o.signerOf(in.Sender()); has {
		return sender, !instruction.IsPetitioner(sender.Member)
	}
	for _, signer := range o.signers {
		if in.Concerns(signer.Member) {
			return signer, true
		}
	}
	return instruction.Signer{}, false
}

// prepare readies a copy of the caller's instruction for signing, and returns those who have yet to sign it.
func (c *Client) prepare(ctx context.Context, o *order, in *instruction.Instruction) (unsigned []instruction.Signer, _ error) {
	o.fixed = len(o.signers) == 0 || slices.ContainsFunc(in.Signatures, func(s instruction.Signature) bool {
		_, has := o.signerOf(s.Member)
		return !has || s.Ref != "" // To sign that afresh would take it out of its Void's reach.
	})
	if !o.fixed {
		if in.Expiry == 0 {
			in.Expiry = o.submittedAt + DefaultLife.Milliseconds()
		}
		// The ledger gives a trade one try however late it enters, so only its expiry can keep it out.
		in.Expiry, in.Signatures = in.Deadline(), nil
	}
	if fault := in.ValidateUnsigned(); fault != nil {
		return nil, rejected(fault)
	} else if in.Kind == instruction.Unlock && in.Unpaid != (in.Secret == nil) {
		return nil, &RejectedError{"secret", "give either a secret, or Unpaid to deliver the bonds whether or not they have been paid for"}
	}
	o.sender, o.refHash, o.class.alone = in.Sender(), hashOfRef(in.Ref), o.fixed || len(o.signers) > 2
	o.passage = passageOf(in)
	if max(in.Expiry-o.submittedAt, o.submittedAt-in.Expiry) < nearDeadline.Milliseconds() {
		o.class.deadline = in.Expiry / deadlineGrain.Milliseconds()
	}
	if !o.fixed {
		o.class.keyVersion = o.signers[0].KeyVersion
		return o.signers, nil
	}
	if in.Deadline() < o.submittedAt && o.submittedAt <= in.Expiry {
		return nil, &RejectedError{"expiry", "is after the give-up time, which has passed, so this copy could still settle: sign it again with no later expiry, or ask for the ref's status"}
	}
	for _, signer := range o.signers {
		ref, checked := signer.Ref()
		isTheirs := func(s instruction.Signature) bool { // One that lacks the signer's ref would be out of reach of its Void.
			return s.Member == signer.Member && s.KeyVersion == signer.KeyVersion && (ref == "" || s.Ref == ref && s.Checked >= checked)
		}
		if slices.ContainsFunc(in.Signatures, isTheirs) {
			continue
		}
		if err := c.VerifyChecked(ctx, signer, in); err != nil {
			return nil, err
		}
		unsigned = append(unsigned, signer)
	}
	return unsigned, nil
}

// setChecked gives an instruction the highest Checked that the client can vouch for, just before it is signed.
func (c *Client) setChecked(o *order, in *instruction.Instruction) {
	if o.fixed {
		return
	}
	in.Checked = max(o.checked, c.refs.checked(in))
	if signer, has := o.signerOf(o.sender); has && c.simulation == nil && isUUID(in.Ref) {
		c.refs.keysOf(o.sender).foresee(signer)
	}
}
