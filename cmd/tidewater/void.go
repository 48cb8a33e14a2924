package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

type voiding struct {
	delivery
	key, ref string
	sender   uint64
}

func newVoidCommand() *cobra.Command {
	var v voiding
	command := &cobra.Command{
		Use:   "void --key FILE --ref REF",
		Short: "Force an answer for a ref that is undecided",
		Long: `Use up one of your refs, so that nothing can ever settle under it: no copy that a node is holding,
and no draft that is on its way round. After that it is safe to instruct anew under another ref.

If an instruction has used the ref first, this changes nothing, and prints that instruction's receipt.
The exit status is 0 only if the ref is void, or was cancelled with nothing moved, which a sweep's
receipt can't show. It also ends an instruction that awaits approval.
To stop a trade that is open, use cancel. For the draft of an amendment, it withdraws your approval
of that draft, and of any earlier one.

A trade that you have only cosigned has its sender's ref, and not yours. Only the sender can void
that. So this fails if such a trade is open, has settled among your recent outcomes, or was
cosigned on this machine and may settle. It can't know of a draft that was cosigned elsewhere, so
have a script say whose ref it means, with --sender.`,
		Example: "  tidewater void --key desk.key --ref T-1001 --receipt T-1001.json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return v.void(command) },
	}
	command.Flags().StringVar(&v.key, "key", "", "your key `FILE`")
	command.Flags().StringVar(&v.ref, "ref", "", "the `REF` to void")
	command.Flags().Uint64Var(&v.sender, "sender", 0, "the `MEMBER` whose ref you mean; it fails unless that is you")
	v.addFlags(command)
	cli.Require(command, "key", "ref")
	return command
}

func (v *voiding) void(command *cobra.Command) error {
	signer, err := readSigner(v.key)
	if err != nil {
		return err
	}
	if command.Flags().Changed("sender") && v.sender != signer.Member {
		return fmt.Errorf("nothing was sent: only member %d can void its refs, and this key is member %d's. To stop its open trade, use cancel --target-sender %[1]d", v.sender, signer.Member)
	}
	return v.run(command, func(ctx context.Context, c *client.Client) error {
		r, err := c.Void(ctx, signer, v.ref)
		if client.IsUndecided(err) {
			return undecided(v.ref, fmt.Errorf("the ref may not be void, so run the same command again: %s", printable(err.Error())))
		} else if err != nil {
			return err
		}
		verdict := newJudge(ctx, command, c, signer).void(ctx, r)
		if verdict != nil && !errors.Is(verdict, errNotVoided) { // Its "cancelled" would mislead.
			return verdict
		}
		return errors.Join(v.show(command, c, r), verdict)
	})
}
