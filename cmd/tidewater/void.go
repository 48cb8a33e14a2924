package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/receiptfile"
)

type voiding struct {
	delivery
	key, ref string
	ownRefs  bool
}

func newVoidCommand() *cobra.Command {
	var v voiding
	command := &cobra.Command{
		Use:   "void --key FILE --ref REF",
		Short: "Force an answer for a ref that is undecided",
		Long: `Use up one of your refs, so that nothing can ever settle under it: no copy that a node is holding,
and no draft that is on its way round. After that it is safe to instruct anew under another ref.

If an instruction has used the ref first, this prints that instruction's receipt.
The exit status is 0 only if the ref is void, or was cancelled with nothing moved, which a sweep's
receipt can't show. It also ends an instruction that awaits approval.
To stop a trade that is open, use cancel. For the draft of an amendment, it withdraws your approval
of that draft, and of any earlier one.

If your key has signed together with the sender's, void the sender's ref. That trade can then no
longer enter the ledger, unless one of your own under that ref is open or has moved anything.
This fails if either has, or is open, or if your key may not use the ref. If the ledger can't
rule such a trade out, your history is searched. The status is 3 if that lacks an archive or the
time, or if part of it is withheld from your key. --own-refs leaves the search out. A network that
began before protocol version 5 always needs it, and before that version only the sender can stop
such a trade.

To withdraw your signature from another member's draft, void the ref that you gave to cosign. Before
protocol version 4 a cosigner has no ref, so until a day after that upgrade this says so, and fails.
Your own ref is void all the same, and --receipt saves the proof.`,
		Example: "  tidewater void --key desk.key --ref T-1001 --receipt T-1001.json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return v.void(command) },
	}
	command.Flags().StringVar(&v.key, "key", "", "your key `FILE`")
	command.Flags().StringVar(&v.ref, "ref", "", "the `REF` to void")
	command.Flags().BoolVar(&v.ownRefs, "own-refs", false, ownRefsUsage)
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
		began := time.Now()
		r, err := c.VoidOwn(ctx, signer, v.ref)
		if client.IsUndecided(err) {
			return undecided(v.ref, fmt.Errorf("the ref may not be void, so run the same command again: %s", printable(err.Error())))
		} else if err != nil {
			return err
		}
		j := newJudge(ctx, v.timeout, c, signer, v.ref)
		j.meansOwnRefs = v.ownRefs
		joint, noted := c.StopJoint(ctx, signer, began, r)[0], receiptfile.Batch{}
		verdict := j.void(ctx, r, joint)
		if !errors.Is(verdict, errNotVoided) {
			v.refusals.NoteStandIn(noted, joint.StandIn)
			v.saveRefusals(noted)
		}
		if verdict != nil && !errors.Is(verdict, errNotVoided) { // To print its "cancelled" would mislead.
			return errors.Join(verdict, saveJSON(v.receipt, r))
		}
		if verdict == nil && r.Outcome == instruction.NotPermitted {
			known := "none has moved anything"
			if v.ownRefs {
				known = "with --own-refs your history was not searched for it"
			}
			command.PrintErrf("The ref is void. This outcome says that you may have signed another member's instruction of that ref, and %s.\n", known)
		}
		return errors.Join(v.show(command, c, r), verdict)
	})
}
