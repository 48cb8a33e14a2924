package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/keyfile"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

type approving struct {
	delivery
	key, terms, step, draft string
	sender                  uint64
}

func newApproveCommand() *cobra.Command {
	var a approving
	command := &cobra.Command{
		Use:   "approve REF --key FILE",
		Short: "Approve a colleague's instruction that awaits it",
		Long: `Show the terms of an instruction that is awaiting approval, and sign those very terms. At a terminal it asks first.
"tidewater trades" lists what is waiting, and "tidewater void" turns one down.

The receipt is that of your approval. The instruction itself may still be refused, or stay open: see "tidewater status".
On a machine with no network, give --step the instruction's receipt, and --draft a file for "tidewater cosign --submit".`,
		Example: "  tidewater approve A-1001 --key ben.key",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, refs []string) error { return a.approve(command, refs[0]) },
	}
	flags := command.Flags()
	flags.StringVar(&a.key, "key", "", "your key `FILE`")
	flags.Uint64Var(&a.sender, "sender", 0, "the `MEMBER` whose ref it is, if your colleague has only cosigned it (default: you)")
	flags.StringVar(&a.terms, "terms-hash", "", "approve only if the terms have this `HASH`, and don't ask")
	flags.StringVar(&a.step, "step", "", "take the terms from the receipt in this `FILE`, and not from the network")
	flags.StringVar(&a.draft, "draft", "", "send nothing, but write the signed approval to this `FILE`")
	a.addFlags(command)
	cli.Require(command, "key")
	return command
}

func (a *approving) approve(command *cobra.Command, ref string) error {
	signer, err := readSigner(a.key)
	if err == nil {
		err = a.openAliases()
	}
	if err != nil {
		return err
	}
	if !command.Flags().Changed("sender") {
		a.sender = signer.Member
	}
	step, err := a.findStep(command, signer, ref)
	if err != nil {
		return err
	}
	switch in := &step.Instruction; {
	case a.step == "" && (in.Ref != ref || in.Sender() != a.sender):
		return fmt.Errorf("that ref is of a signature on member %d's instruction %q: approve that ref, with --sender %[1]d", in.Sender(), in.Ref)
	case in.Ref != ref || in.Sender() != a.sender:
		return fmt.Errorf("--step: the receipt is of member %d's ref %q", in.Sender(), in.Ref)
	case step.Outcome != instruction.AwaitingApproval:
		return a.showEarlierApproval(command, signer, step)
	case in.IsSignedWith(signer.Member, signer.KeyVersion):
		return errors.New("this key has instructed it, so another must approve it")
	}
	if err := a.showNamed(command, signer, &step.Instruction); err != nil {
		return err
	}
	if step.Instruction.Kind.IsPayout() && a.step == "" {
		a.showRate(command, &step.Instruction)
	}
	if err := a.confirm(command, &step.Instruction); err != nil {
		return fmt.Errorf("nothing was signed: %w", err)
	}
	approval := step.Instruction.Approval(step.Height, signer)
	if a.draft == "" {
		return a.send(command, approval, signer)
	}
	draft, err := a.signDraft(approval, notSignedBefore, []instruction.Signer{signer})
	if err != nil {
		return err
	}
	return errors.Join(saveJSON(a.draft, draft), a.printDraft(command.OutOrStdout(), draft))
}

// showEarlierApproval gives a command that is run again its first receipt. newest is that of the instruction.
func (a *approving) showEarlierApproval(command *cobra.Command, signer instruction.Signer, newest *receipt.Receipt) error {
	in, hash := &newest.Instruction, newest.Instruction.HashTerms()
	notAwaited := fmt.Errorf("it awaits no approval: at height %d it is %q", newest.Height, newest.Outcome.String())
	if a.step != "" || a.draft != "" || a.terms != "" && !strings.EqualFold(a.terms, hex.EncodeToString(hash[:])) {
		return notAwaited
	}
	return a.run(command, func(ctx context.Context, c *client.Client) error {
		var approval *receipt.Receipt
		since := in.Signatures[0].SignedAt - int64(c.Verifier().History().Latest().Parameters.ClockTolerance)
		err := c.Feed(ctx, signer, client.FeedRequest{From: receipt.Cursor{Time: uint64(max(since, 0))}, OfThisChain: true, AllowWithheld: true, AllowGivenUp: true}, func(page *receipt.FeedPage) error {
			for _, o := range page.Outcomes {
				if o.Receipt != nil && o.Outcome == instruction.Settled && o.Instruction.TermsHash == hash && o.Instruction.IsSignedWith(signer.Member, signer.KeyVersion) {
					approval = o.Receipt
				}
			}
			if approval != nil || page.Complete.Height >= newest.Height {
				return notAwaited
			}
			return nil
		})
		if approval == nil {
			return cmp.Or(err, notAwaited)
		}
		return a.show(command, c, approval)
	})
}

// findStep returns the newest receipt of the instruction.
func (a *approving) findStep(command *cobra.Command, signer instruction.Signer, ref string) (step *receipt.Receipt, err error) {
	if a.step != "" {
		return a.readReceipt(a.step)
	}
	return a.newestReceipt(command, signer, a.sender, ref)
}

func (d *desk) newestReceipt(command *cobra.Command, signer instruction.Signer, sender uint64, ref string) (step *receipt.Receipt, err error) {
	err = d.run(command, func(ctx context.Context, c *client.Client) error {
		step, err = newestReceipt(ctx, c, signer, sender, ref)
		return err
	})
	return step, err
}

func newestReceipt(ctx context.Context, c *client.Client, signer instruction.Signer, sender uint64, ref string) (*receipt.Receipt, error) {
	if sender != signer.Member && !instruction.IsClaimRef(ref) { // Either member has a claim's status.
		proof, err := c.Authorisation(ctx, signer, sender, ref)
		if err != nil {
			return nil, err
		}
		return c.NewestReceipt(ctx, signer, proof.Receipt)
	}
	status, err := c.Status(ctx, signer, ref)
	if err == nil && status.Receipt == nil && (status.Stage == v1.Stage_STAGE_OPEN || status.Stage == v1.Stage_STAGE_FINAL) {
		return nil, errors.New("that ref is used, but no node in reach gives this key its receipt: list an archive")
	} else if err == nil && status.Receipt == nil {
		return nil, errors.New("no final instruction has that ref")
	}
	return status.Receipt, err
}

func (d *desk) readReceipt(path string) (*receipt.Receipt, error) {
	verifier, err := d.loadVerifier()
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return verifier.Verify(text)
}

func (a *approving) confirm(command *cobra.Command, in *instruction.Instruction) error {
	hash, fields := in.HashTerms(), describeUnsettled(new(a.names.Instruction(*in)))
	for _, signer := range in.Signatures {
		fields = append(fields, receipt.Field{Name: "signed_by", Value: instruction.DescribeKey(signer.Member, signer.KeyVersion)})
	}
	switch err := printFields(command.ErrOrStderr(), append(fields, receipt.Field{Name: "terms_hash", Value: hex.EncodeToString(hash[:])})); {
	case a.terms != "" && !strings.EqualFold(a.terms, hex.EncodeToString(hash[:])):
		return errors.New("the terms have another hash")
	case err != nil || a.terms != "" || !keyfile.CanAsk():
		return err
	}
	if answer, _ := keyfile.AskOpenly("Approve these terms? Type yes"); answer != "yes" {
		return errors.New("you did not type yes")
	}
	return nil
}

// showNamed prints the trades of which an instruction's own terms say only the ref.
func (a *approving) showNamed(command *cobra.Command, signer instruction.Signer, in *instruction.Instruction) error {
	if verb := in.Kind.Effect().Does; verb != "" {
		if in.Kind == instruction.Unlock && in.Secret == nil {
			command.PrintErrln("It delivers the bonds unpaid: the buyer gets them whether or not it has paid.")
		}
		sender, ref := in.TargetName()
		return a.showTrade(command, signer, verb, sender, ref)
	}
	if in.Sender() != signer.Member { // Its links are the other member's own business.
		return nil
	}
	return errors.Join(a.showTrade(command, signer, "settles with", signer.Member, in.Schedule.With), a.showTrade(command, signer, "settles after", signer.Member, in.Schedule.After))
}

func (a *approving) showTrade(command *cobra.Command, signer instruction.Signer, verb string, sender uint64, ref string) error {
	if ref == "" {
		return nil
	}
	if a.step != "" {
		command.PrintErrf("This %s a trade that can't be shown without the network. Verify the receipt of %q first.\n", verb, ref)
		return nil
	}
	trade, err := a.newestReceipt(command, signer, sender, ref)
	if err != nil {
		return fmt.Errorf("nothing was signed, since %q, the trade that it %s, can't be shown: %w", ref, verb, err)
	}
	command.PrintErrf("It %s this trade, which is %v:\n", verb, trade.Outcome)
	return printFields(command.ErrOrStderr(), append(describeUnsettled(&a.names.Receipt(trade).Instruction), receipt.Field{}))
}
