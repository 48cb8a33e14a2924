package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/receipt"
)

type voiding struct {
	delivery
	key, ref string
}

func newVoidCommand() *cobra.Command {
	var v voiding
	command := &cobra.Command{
		Use:   "void --key FILE --ref REF",
		Short: "Force an answer for a ref that is undecided",
		Long: `Use up one of your refs, so that nothing can ever settle under it: no copy that a node is holding,
and no draft that is on its way round. After that it is safe to instruct anew under another ref.

If an instruction has used the ref first, this changes nothing, and prints that instruction's receipt.
The exit status is 0 only if the ref is void or cancelled. It also ends an instruction that awaits approval.
To stop a trade that is open, use cancel. For the draft of an amendment, it withdraws your approval
of that draft, and of any earlier one.

A trade that you have only cosigned has its sender's ref, and not yours. Only the sender can void
that. This neither stops its draft, nor tells you whether it has settled.`,
		Example: "  tidewater void --key desk.key --ref T-1001 --receipt T-1001.json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return v.void(command) },
	}
	command.Flags().StringVar(&v.key, "key", "", "your key `FILE`")
	command.Flags().StringVar(&v.ref, "ref", "", "the `REF` to void")
	v.addFlags(command)
	cli.Require(command, "key", "ref")
	return command
}

func (v *voiding) void(command *cobra.Command) error {
	signer, err := readSigner(v.key)
	if err != nil {
		return err
	}
	return v.run(command, func(ctx context.Context, c *client.Client) error {
		r, err := c.Void(ctx, signer, v.ref)
		if client.IsUndecided(err) {
			return fmt.Errorf("the ref may not be void, so run the same command again: %s", printable(err.Error()))
		} else if err != nil {
			return err
		}
		if serial, isDraft := epoch.SerialOfDraft(v.ref); isDraft {
			if err := checkWithdrawn(ctx, c, signer, serial, r); err != nil {
				return err
			}
		} else if r.Instruction.Kind == instruction.Void {
			if err := v.checkNothingGoesOn(ctx, c, signer); err != nil {
				return err
			}
		}
		if err := v.show(command, c, r); err != nil || r.Instruction.Kind == instruction.Void {
			return err
		}
		switch {
		case r.Progress.Closing:
			return fmt.Errorf("not voided: a repo has opened under the ref, and its closing leg is %q", r.Outcome.String())
		case r.Outcome == instruction.Cancelled && r.Progress.Total == (instruction.Movement{}):
			return nil
		}
		return fmt.Errorf("not voided: a %v has used the ref, and is %q", r.Instruction.Kind, r.Outcome.String())
	})
}

// checkNothingGoesOn fails if the member has cosigned an open trade that another has sent under the same ref. That is
// most likely what was meant, and voiding the member's own ref leaves it open.
func (v *voiding) checkNothingGoesOn(ctx context.Context, c *client.Client, signer instruction.Signer) error {
	open, err := c.OpenTrades(ctx, signer, nil)
	if err != nil {
		return fmt.Errorf("your own ref is void, but it is not known whether you have cosigned another member's trade of that ref, so run the same command again: %w", err)
	}
	for _, trade := range open.Trades {
		if in := &trade.Instruction; in.Ref == v.ref && in.Sender() != signer.Member && in.IsSignedBy(signer.Member) {
			return fmt.Errorf("only your own ref is void: member %d's %v of that ref, which you have cosigned, is still %q. To stop it, use cancel with --target-sender %[1]d", in.Sender(), in.Kind, trade.Step.String())
		}
	}
	return nil
}

// checkWithdrawn fails unless a Void's receipt means that the signer's approval of an amendment can no longer take effect.
// Each cosigner sends the amendment under a ref of its own, so it may have been accepted though this ref was unused.
func checkWithdrawn(ctx context.Context, c *client.Client, signer instruction.Signer, serial uint64, r *receipt.Receipt) error {
	now, err := governance.ReadPresent(ctx, c)
	if err != nil {
		return fmt.Errorf("the amendment may have been accepted, so run the same command again: %w", err)
	}
	switch {
	case slices.ContainsFunc(now.Accepted(), func(a *epoch.Amendment) bool { return a.Serial == serial && governance.IsOperators(a) }):
		return fmt.Errorf("not voided: the amendment has been accepted. Until it starts, the operators can use retract --serial %d", serial)
	case signer.KeyVersion >= instruction.FirstUser || !r.Instruction.IsSignedWith(signer.Member, signer.KeyVersion):
		return errors.New("not voided: only the operator's own key withdraws its approval. With that key, void the same ref with another last digit")
	case !c.Verifier().History().InForceAt(r.Height).GuardsAmendments():
		return errors.New("not voided: a void from before protocol version 3 withdraws no approval. Have another amendment overtake the draft")
	case r.Outcome != instruction.Cancelled:
		return fmt.Errorf("not voided: a %v has used the ref, and is %q. Void the same ref with another last digit", r.Instruction.Kind, r.Outcome.String())
	}
	return nil
}
