package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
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
To stop a trade that is open, use cancel.`,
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
		if r.Instruction.Kind == instruction.Void {
			if err := v.checkNothingGoesOn(ctx, c, signer); err != nil {
				return err
			}
		}
		if err := v.show(command, c, r); err != nil || r.Instruction.Kind == instruction.Void || r.Outcome == instruction.Cancelled && r.Progress.Total == (instruction.Movement{}) {
			return err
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
