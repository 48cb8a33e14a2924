package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

type replacement struct {
	submission
	newKey                     string
	cancelWaiting, keepWaiting bool
	operatorOnly               bool
}

func newReplaceKeyCommand() *cobra.Command {
	var r replacement
	command := &cobra.Command{
		Use:   "replace-key --key FILE --new-key FILE --ref REF (--cancel-waiting | --keep-waiting)",
		Short: "Replace your key with a new one",
		Long: `Replace your key with one that keygen made for the next version. Getting a lost key back takes the
operators and a long delay, so this takes the new secret, to be sure that you hold it; back it up first.
Say what is to become of the trades and payouts that wait on the old key's signature. If it
may have been stolen, give --cancel-waiting, since some may be the thief's. Otherwise give --keep-waiting.

Once it has settled the old key can neither sign nor read, not even to repeat this command. If you
were interrupted, ask with the new one: tidewater status REF --key NEW.

An operator's key is also in the table, and this goes on to replace it there. Keep the old key until
that is in force. If you were interrupted, or did not send from here, run it again with --operator-only.
If you have replaced the key again meanwhile, give the table's key as --key and your newest as --new-key.

An amendment that waits can't go ahead if it needs the old key's approval, or would appoint the old key. This names any such
amendment, and with --keep-waiting replaces nothing unless you give --drop-amendments.`,
		Example: `  tidewater keygen member --member 7 --version 1 --out desk-1.key
  tidewater replace-key --key desk.key --new-key desk-1.key --ref K-1 --cancel-waiting`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return r.replace(command) },
	}
	command.Flags().StringVar(&r.newKey, "new-key", "", "the new key's `FILE`")
	command.Flags().BoolVar(&r.cancelWaiting, "cancel-waiting", false, "also cancel what waits on your signature, but only hold a trade that the other side has agreed to")
	command.Flags().BoolVar(&r.keepWaiting, "keep-waiting", false, "let what waits on your signature go ahead: you vouch that nobody else has had the old key")
	command.Flags().BoolVar(&r.operatorOnly, "operator-only", false, "the member's key has been replaced already")
	cli.Require(command, "new-key")
	r.addFlags(command)
	r.addDropFlag(command)
	command.MarkFlagsMutuallyExclusive("operator-only", "draft", "sign-only") // An operator's new key is always sent at once.
	return command
}

func (r *replacement) replace(command *cobra.Command) error {
	if r.cancelWaiting == r.keepWaiting && !r.operatorOnly {
		return errors.New("give either --cancel-waiting, if someone else may have had the old key, or --keep-waiting, to let what it has signed go ahead")
	}
	signers, err := readSigners([]string{r.keys[0], r.newKey})
	if err != nil {
		return err
	}
	old, next, started := signers[0], signers[1], time.Now()
	// The table may be several keys behind, if the member has replaced its key again before the second step.
	if next.Member != old.Member || next.KeyVersion <= old.KeyVersion || next.KeyVersion > old.KeyVersion+1 && !r.operatorOnly {
		return fmt.Errorf("--new-key: make it with `tidewater keygen member --member %d --version %d`", old.Member, old.KeyVersion+1)
	}
	in := instruction.Instruction{Kind: instruction.ReplaceKey, Key: instruction.Key(publicKeyOf(next))}
	if r.cancelWaiting {
		in.Kind, r.dropsAmendments = instruction.RevokeKey, true
	}
	if !r.operatorOnly && r.draft == "" && !r.signOnly {
		if now := r.glance(command); now != nil {
			if err := r.checkDropped(command, now, now.DroppedByNewKey(old.Member, publicKeyOf(old))); err != nil {
				return fmt.Errorf("nothing was sent: %w", err)
			}
		}
	}
	if !r.operatorOnly {
		err := r.run(command, in)
		if errors.Is(err, errUndecided) { // A repeat's receipt may take the history, which only the new key can read.
			if first, _ := r.newestReceipt(command, next, next.Member, r.ref); first != nil && first.Instruction.Kind == in.Kind && first.Instruction.Key == in.Key {
				err = r.desk.run(command, func(_ context.Context, c *client.Client) error { return r.conclude(command, c, first) })
			}
		}
		if err != nil || r.draft != "" || r.signOnly {
			return err
		}
	}
	r.alsoRelays = true // An observer's permit has ended with the old key.
	return r.desk.run(command, func(ctx context.Context, c *client.Client) error {
		if r.operatorOnly { // Only the member's present key can read.
			if _, err := c.Users(ctx, next); err != nil {
				return fmt.Errorf("the key may not have been replaced, so keep the old key, and run this again without --operator-only: the new one can't read: %w", err)
			}
		}
		if err := r.replaceInTable(ctx, command, c, old, next, started); err != nil {
			return fmt.Errorf("unless the member is sure that it is no operator and is not being made one, keep the old key, and run this again with --operator-only: %w", err)
		}
		return nil
	})
}

// replaceInTable sees to it that a member which has replaced its key is no operator, or one with the new key in force.
func (r *replacement) replaceInTable(ctx context.Context, command *cobra.Command, c *client.Client, old, next instruction.Signer, started time.Time) error {
	// A node that is behind may not know that the member has been appointed. The replacement's own block will do, and may be
	// the last that an observer gets with the old key's permit.
	now, err := governance.ReadSince(ctx, c, started)
	if err != nil {
		return err
	}
	operator, err := awaitSettledKey(ctx, c, old)
	switch {
	case err != nil || operator == nil || operator.Key == publicKeyOf(next):
		return err
	case operator.Key != publicKeyOf(old):
		return fmt.Errorf("the table has another key for operator %d, %x: give that one's file as --key", old.Member, operator.Key[:])
	}
	if r.operatorOnly || !r.dropsAmendments { // One may have got in since the first look.
		if err := r.checkDropped(command, now, now.DroppedByNewKey(old.Member, publicKeyOf(old))); err != nil {
			return err
		}
	}
	amendment := &epoch.Amendment{Terms: &epoch.ReplaceOperatorKey{Member: old.Member, Key: publicKeyOf(next)}}
	amendment.Serial = max(uint64(time.Now().UnixMilli()), operator.Serial+1) // The last may be ahead of this clock.
	if err := amendment.Approve(c.ChainID(), old.Member, old.Secret); err != nil {
		return err
	}
	failure := followUp(ctx, command, c, amendment, next)
	if failure != nil { // An earlier run's amendment may have got in first.
		if operator, _ := awaitSettledKey(ctx, c, old); operator != nil && operator.Key == publicKeyOf(next) {
			return nil
		}
	}
	return failure
}

// awaitSettledKey returns a member as an operator, or nil, once nothing waits that would give it another key.
func awaitSettledKey(ctx context.Context, c *client.Client, old instruction.Signer) (*epoch.Operator, error) {
	// The ledger has retracted any list that would appoint the old key, unless it had started. So a state in which
	// one still waits is from before the replacement.
	state, err := governance.ReadUntil(ctx, c, func(s *governance.State) bool {
		return !s.MayAppoint(old.Member, publicKeyOf(old)) && !s.Rekeying(old.Member)
	})
	if err != nil {
		return nil, err
	}
	if operator, is := state.Base().Operator(old.Member); is {
		return &operator, nil
	}
	return nil, nil
}

func publicKeyOf(signer instruction.Signer) genesis.Key {
	return genesis.Key(signer.Public())
}

// followUp submits the amendment that replaces an operator's key in the stake table too, after the member has replaced
// its key on the ledger, and waits until that is in force. It prints no receipt, since the command has already printed
// the receipt that was asked for.
func followUp(ctx context.Context, command *cobra.Command, c *client.Client, amendment *epoch.Amendment, sender instruction.Signer) error {
	command.PrintErrf("Member %d is an operator, so its key in the table is being replaced too.\n", sender.Member)
	r, err := governance.Submit(ctx, c, amendment, sender)
	if err != nil {
		return err
	}
	if r.Outcome.Refused() {
		return fmt.Errorf("refused: %v", r.Outcome)
	}
	return awaitInForce(ctx, command, c, amendment)
}
