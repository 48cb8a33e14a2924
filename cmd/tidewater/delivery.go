package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/desk/resending"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// delivery is the flags of every command that submits one instruction.
type delivery struct {
	desk
	receipt string
	noWait  bool
	leeway  drafts.Leeway
	// meansOwnTarget says that the user has named itself as the sender of a request's target.
	meansOwnTarget bool
	// concluded is the receipt with which the sending has ended.
	concluded *receipt.Receipt
}

func (d *delivery) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&d.receipt, "receipt", "", "save the receipt in this `FILE`")
	// --send-later keeps a stranger from submitting a draft, which is no gain to measure. It is off by default, because
	// whoever submits the draft then needs a key. Give it if the file passes through other hands. See journal/signing-time.md.
	command.Flags().BoolVar(&d.sendLater, "send-later", false, "as the sender of a draft, sign so that it can be submitted only with a key of yours or a cosigner's")
	d.addDispatchKey(command)
	d.desk.addFlags(command)
}

func (d *delivery) addNoWait(command *cobra.Command) {
	// --no-wait saves waiting for a trade's ending, which may be days away; we have not measured it. It is off by
	// default, because a command that has ended well would then not mean that the trade has settled. Give it in a
	// script that asks for the ending later. See journal/lifecycle.md.
	command.Flags().BoolVar(&d.noWait, "no-wait", false, "if it stays open, print the receipt that says so and stop")
}

var errUndecided = errors.New("no proof")

// send submits an instruction with the keys at hand, and prints its receipt. It makes up a ref if there is none.
func (d *delivery) send(command *cobra.Command, in instruction.Instruction, signers ...instruction.Signer) error {
	return d.run(command, func(ctx context.Context, c *client.Client) error {
		drops := watchDrops(ctx, c, &in)
		var err error
		if in.Kind != instruction.Release { // That is signed at once, so that it lifts no hold that comes while no node is in reach.
			err = awaitRestarts(ctx, c)
		}
		again, makesUpRef := "run the same command again", in.Ref == ""
		if err == nil && makesUpRef {
			in.Ref, err = c.NewRef(ctx)
			in.Ref = signers[0].OwnRef(in.Ref)
			again += fmt.Sprintf(" with --ref '%s'", in.Ref)
		}
		if err != nil {
			return undecided(in.Ref, fmt.Errorf("nothing was sent: %w", err))
		}
		if err := d.voidIfUndone(ctx, c, &in, signers); err != nil {
			return err
		} else if err := d.checkResending(ctx, c, resending.Order{Instruction: &in, Signers: signers}); err != nil {
			return undecided(in.Ref, fmt.Errorf("nothing was sent: %w", err))
		}
		r, err := c.Instruct(ctx, &in, signers...)
		r, err = d.leeway.FirstAnswer(ctx, c, signers, &in, r, err)
		if old, is := errors.AsType[*client.StaleStepError](err); is && !d.noWait && old.Step.Instruction.SameTerms(&in) {
			r, err = old.Step, nil // Its ending needs no fresh read.
		} else if err == nil && !r.Outcome.Ended() && !d.noWait {
			err = saveJSON(d.receipt, r)
		}
		if err == nil && !r.Outcome.Ended() && !d.noWait {
			if !command.Flags().Changed("timeout") {
				ctx = command.Context()
			}
			r, err = d.follow(ctx, command, c, &in, r, signers)
		}
		if err == nil {
			defer drops.report(ctx, command, r)
		}
		used, isUsed := errors.AsType[*client.RefUsedError](err)
		switch {
		case err == nil && makesUpRef && mayBeRepeat(r):
			return d.concludeRepeat(command, c, r, signers[0])
		case err == nil:
			return d.conclude(command, c, r)
		case isUsed:
			return errors.Join(d.showFirstUse(command, used), fmt.Errorf("refused: %w", used))
		case ctx.Err() != nil:
			return undecided(in.Ref, fmt.Errorf("no ending yet, and it may still settle: %s to find out (%w)", again, ctx.Err()))
		case client.IsUndecided(err):
			return undecided(in.Ref, fmt.Errorf("%w. That has %w, so keep the ref: %s once that is mended, or void it", printableError{err}, errUndecided, again))
		}
		return err
	})
}

// concludeRepeat is for a request that has found nothing to do. Each run makes up another ref, so an earlier one may have
// done the work. It then succeeds, with the target's receipt.
func (d *delivery) concludeRepeat(command *cobra.Command, c *client.Client, r *receipt.Receipt, signer instruction.Signer) error {
	ctx, cancel := context.WithTimeout(command.Context(), d.timeout)
	defer cancel()
	j := newJudge(ctx, d.timeout, c, signer, r.Instruction.Target)
	j.meansOwnRefs = d.meansOwnTarget
	target, err := j.repeat(ctx, r)
	if target == nil {
		return errors.Join(d.conclude(command, c, r), err)
	}
	if ref := printable(r.Instruction.Target); target.Outcome.Ended() {
		command.PrintErrf("%s was %v already. This is its receipt.\n", ref, target.Outcome)
	} else {
		command.PrintErrf("You have asked to cancel %s already. It can settle until the other side has asked too.\n", ref)
	}
	if !target.Outcome.Ended() && !d.noWait {
		if !command.Flags().Changed("timeout") {
			ctx = command.Context()
		}
		if target, err = j.awaitOtherSide(ctx, &r.Instruction, target); err != nil {
			return err
		}
	}
	return d.show(command, c, target)
}

// conclude prints and saves a receipt, and fails if it is of a refusal.
func (d *delivery) conclude(command *cobra.Command, c *client.Client, r *receipt.Receipt) error {
	d.concluded = r
	switch err := d.show(command, c, r); {
	case err != nil && !r.Outcome.Refused(): // To fail as a refusal does would have it paid again.
		return undecided(r.Instruction.Ref, fmt.Errorf("it is %q, but its receipt was not kept, so run the same command again: %w", r.Outcome.String(), err))
	case err != nil || !r.Outcome.Refused():
		return err
	}
	if links := r.Instruction.Schedule.Links; r.Outcome == instruction.NotPermitted && links != (instruction.Links{}) && !links.ToColleague {
		return fmt.Errorf("refused: %v. If another key has sent the linked trade, read that, and then give a new ref and --link-colleague", r.Outcome)
	}
	if in := &r.Instruction; instruction.IsClaimRef(in.Target) && in.TargetSender == nil && (r.Outcome == instruction.NotOpen || r.Outcome == instruction.NothingToCancel) {
		return fmt.Errorf("refused: %v. If another member is to pay the claim, name it with --target-sender", r.Outcome)
	}
	return fmt.Errorf("refused: %v%s", r.Outcome, settledPart(r))
}

func (d *delivery) show(command *cobra.Command, c *client.Client, r *receipt.Receipt) error {
	d.noteRefusal(r)
	var unprinted error
	if d.json {
		unprinted = cli.PrintJSON(command.OutOrStdout(), r)
	} else {
		unprinted = printFields(command.OutOrStdout(), inPlainWords(fieldsForPeople(d.names.Receipt(r)), &r.Instruction, baseOf(c.Verifier().History(), &r.Instruction)))
	}
	return errors.Join(unprinted, saveJSON(d.receipt, r))
}

// showFirstUse prints and saves the receipt of the other instruction that has used a ref. Its fields are set apart, so that
// no script takes its "settled" for that of the instruction that was sent.
func (d *delivery) showFirstUse(command *cobra.Command, used *client.RefUsedError) error {
	const outcome = "ref already used"
	ref, unsaved := used.First.Instruction.Ref, saveJSON(d.receipt, used.First)
	if d.json {
		answer := map[string]any{"status": "final", "outcome": outcome, "ref": ref, "differs_in": used.Fields, "first": used.First}
		return errors.Join(cli.PrintJSON(command.OutOrStdout(), answer), unsaved)
	}
	fields := []receipt.Field{{Name: "status", Value: "final"}, {Name: "outcome", Value: outcome}, {Name: "ref", Value: ref},
		{Name: "differs_in", Value: strings.Join(used.Fields, " ")}}
	return errors.Join(printFields(command.OutOrStdout(), append(fields, asFirstUse(d.names.Receipt(used.First))...)), unsaved)
}

func asFirstUse(r *receipt.Receipt) []receipt.Field {
	fields := fieldsOf(r)
	for i := range fields {
		fields[i].Name = firstUsePrefix + fields[i].Name
	}
	return fields
}

// follow shows the steps of an open instruction, from a first one, and returns its ending.
func (d *delivery) follow(ctx context.Context, command *cobra.Command, c *client.Client, in *instruction.Instruction, first *receipt.Receipt, signers []instruction.Signer) (*receipt.Receipt, error) {
	command.PrintErrf("Waiting for its ending; interrupting does not cancel it.\nheight %d: %v\n", first.Height, first.Outcome)
	var ending *receipt.Receipt
	failure := make(chan error, 1)
	done := func(r *receipt.Ending, err error) { ending = r.AsReceipt(); failure <- err }
	err := c.Submit(ctx, in, done, client.SignAlone(signers...), client.OnStep(func(step receipt.Step) {
		if step.Height > first.Height || step.Height == first.Height && step.Order > first.Order {
			command.PrintErrf("height %d: %v\n", step.Height, step.Outcome)
		}
	}))
	if err == nil {
		err = <-failure
	}
	return ending, err
}
