package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// A signature that leaves the process unsent can be submitted by whoever gets it. So a cosigner signs under a ref of its
// own, which it can void.

// A cosignerRef is the flag that gives that ref.
type cosignerRef struct {
	flag, ref string
}

// isCosigner reports whether a key would sign under another member's ref. Each approver of an amendment becomes its sender.
func isCosigner(signer instruction.Signer, in *instruction.Instruction) bool {
	return signer.Member != in.Sender() && in.Amendment == ""
}

// check finds the flag's faults for a cosigner, given the newest protocol version that the desk knows of.
func (own cosignerRef) check(signer instruction.Signer, version uint32) error {
	if own.ref == "" && version >= genesis.Version4 {
		return fmt.Errorf("member %d cosigns, so give %s a new ref of its own. To void that ref withdraws the signature", signer.Member, own.flag)
	}
	if fault, is := errors.AsType[*instruction.FieldError](instruction.CheckCosignerRef(own.ref)); is && own.ref != "" {
		return fmt.Errorf("%s: %s", own.flag, fault.Problem)
	}
	return nil
}

// under returns the signer with the ref, if there is one. With reserve, its signature lasts until the instruction's expiry.
// A machine that is offline can still sign, which is as safe.
func (own cosignerRef) under(command *cobra.Command, d *desk, signer instruction.Signer, in *instruction.Instruction, reserve bool) (instruction.Signer, error) {
	if own.ref == "" {
		return signer, own.checkNotUpgraded(command, d, signer, in)
	}
	var checked instruction.Signer
	err := d.ifOnline(command, func(ctx context.Context, c *client.Client) (err error) {
		if err := checkNotSentBefore(ctx, c, signer, in); err != nil {
			return err
		}
		if checked, err = c.Cosigner(ctx, signer, own.ref, in, reserve); err == nil && c.ProtocolVersion() < genesis.Version4 {
			return errNoCosignerRefs
		}
		return err
	})
	switch {
	case err == nil:
		return checked, nil
	case errors.Is(err, errNoCosignerRefs), errors.As(err, new(*client.RefUsedError)):
		return signer, fmt.Errorf("%s: member %d's %w", own.flag, signer.Member, printableError{err})
	}
	command.PrintErrf("warning: member %d's ref is not checked or reserved (%s). If the draft is then turned away with COSIGN_AGAIN, cosign it again online.\n", signer.Member, printable(err.Error()))
	return signer.Under(own.ref, client.MadeUpAt(own.ref)), nil
}

// checkNotUpgraded is check by the network's version. The genesis file gives only the first, and the handovers may be missing.
func (own cosignerRef) checkNotUpgraded(command *cobra.Command, d *desk, signer instruction.Signer, in *instruction.Instruction) error {
	var version uint32
	err := d.ifOnline(command, func(ctx context.Context, c *client.Client) error {
		err := c.FetchHandovers(ctx)
		version = c.ProtocolVersion()
		return cmp.Or(err, checkNotSentBefore(ctx, c, signer, in))
	})
	if errors.As(err, new(*client.RefUsedError)) {
		return fmt.Errorf("member %d's %w", signer.Member, printableError{err})
	}
	if err != nil && version < genesis.Version4 {
		command.PrintErrf("warning: if the network is in protocol version 4, member %d's signature won't count without %s. No node has said (%s).\n", signer.Member, own.flag, printable(err.Error()))
	}
	return own.check(signer, version)
}

var errNoCosignerRefs = errors.New("own ref needs protocol version 4. Until the network is upgraded, leave it out: only the sender can then stop the draft")
