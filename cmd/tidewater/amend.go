package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/sizing"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const amendmentHelp = operatorsHelp + `

The receipt says that the amendment was accepted. It takes effect once enough stake is ready for it,
and until it starts the operators can retract it. "tidewater governance" shows how far it has come.

A ref stands for one amendment, so the same command never makes a second, even if the first has been
retracted or undone. Each amendment names the one before it, so a draft is refused if another gets in first.`

// proposal is the flags of every command by which the operators amend the network.
type proposal struct {
	delivery
	keys  []string
	ref   string
	draft string
	after uint64
}

// command returns a command that signs and proposes an amendment. It calls read, after the flags have been parsed, to
// get what the amendment says.
func (p *proposal) command(help cobra.Command, read func(arguments []string) (epoch.Terms, error)) *cobra.Command {
	help.RunE = func(command *cobra.Command, arguments []string) error {
		terms, err := read(arguments)
		switch {
		case err != nil:
			return err
		case p.draft != "" && command.Flags().Changed("after"):
			return p.draftOffline(command, terms)
		}
		return p.propose(command, governance.Table{Terms: terms})
	}
	return &help
}

func (p *proposal) addFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&p.keys, "key", nil, "your key `FILE`; repeat it for each other operator that signs here")
	command.Flags().StringVar(&p.ref, "ref", "", refUsage)
	command.Flags().StringVar(&p.draft, "draft", "", "only use up the ref, and write this `FILE` for the others to cosign within a day")
	command.Flags().Uint64Var(&p.after, "after", 0, "in place of a ref, as for a draft that is written offline: the `SERIAL` of the last amendment, which \"tidewater governance\" shows")
	p.delivery.addFlags(command)
	cli.Require(command, "key")
	command.MarkFlagsOneRequired("ref", "after")
	command.MarkFlagsMutuallyExclusive("ref", "after")
	command.MarkFlagsMutuallyExclusive("draft", "receipt")
}

// propose signs the amendment that is asked for, and sends it or writes its draft.
func (p *proposal) propose(command *cobra.Command, request governance.Request) error {
	signers, err := readSigners(p.keys)
	if err != nil {
		return err
	}
	order := governance.Order{Request: request, Signers: signers, Ref: p.ref, Check: func(proposed *governance.Proposal) error {
		_, err := p.sign(proposed, signers)
		return err
	}}
	var proposed *governance.Proposal
	err = p.run(command, func(ctx context.Context, c *client.Client) (err error) {
		if p.ref == "" {
			proposed, err = governance.ProposeAfter(ctx, c, request, p.after)
		} else {
			proposed, err = order.Propose(ctx, c)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("no amendment was sent: %w", printableError{err})
	}
	if proposed.IsMade {
		command.PrintErrf("This makes nothing new: the amendment was accepted before, with the serial %d.\n", proposed.Serial)
	} else if p.draft != "" {
		if err := p.checkListDrops(command, proposed.Amendment); err != nil {
			return fmt.Errorf("no draft was written: %w", err)
		}
	}
	return p.signAndDeliver(command, proposed, signers)
}

func (p *proposal) draftOffline(command *cobra.Command, terms epoch.Terms) error {
	history, err := p.loadHistory()
	if err != nil {
		return err
	}
	signers, err := readSigners(p.keys)
	if err != nil {
		return err
	}
	assumed := governance.State{Epoch: history.Latest(), Last: epoch.Serials{Table: p.after}}
	return p.signAndDeliver(command, &governance.Proposal{Amendment: assumed.New(terms), Judge: assumed.Epoch}, signers)
}

// sign fails unless what it returns is fit to be sent, or is to be a draft.
func (p *proposal) sign(proposed *governance.Proposal, signers []instruction.Signer) (*drafts.Draft, error) {
	if _, err := epoch.DecodeAmendment(proposed.Append(nil)); err != nil {
		return nil, err
	}
	drafted := time.UnixMilli(max(time.Now().UnixMilli(), int64(proposed.Serial)))
	draft := &drafts.Draft{Instruction: governance.Carry(proposed.Amendment, signers[0], drafted.Add(epoch.ApprovalLife)), Epoch: proposed.Judge}
	if err := p.signAll(draft, signers); err != nil || p.draft != "" || draft.Lacks() == "" {
		return draft, err
	}
	return nil, p.explainSigners(draft, fmt.Errorf("%s must sign too: write a --draft for them to cosign, or give another --key", draft.Lacks()))
}

func (p *proposal) signAndDeliver(command *cobra.Command, proposed *governance.Proposal, signers []instruction.Signer) error {
	if terms, setsStakes := proposed.Terms.(*epoch.SetStakes); setsStakes && !proposed.IsMade {
		p.warnOfTable(command, proposed.Judge, terms)
	} else if terms, setsRelays := proposed.Terms.(*epoch.SetRelays); setsRelays && !proposed.IsMade {
		listed := *proposed.Judge
		listed.ApprovedRelays = terms.Approved
		p.warnOfTable(command, &listed, new(epoch.SetStakes))
	}
	switch draft, err := p.sign(proposed, signers); {
	case err != nil:
		return err
	case p.draft != "":
		return errors.Join(saveJSON(p.draft, draft), p.printDraft(command.OutOrStdout(), draft))
	default:
		return p.sendAmendment(command, draft, signers)
	}
}

// warnOfTable prints what the table would need once it has the new stakes. Whether they are valid is for others to say.
func (p *proposal) warnOfTable(command *cobra.Command, now *epoch.Epoch, terms *epoch.SetStakes) {
	founders, _ := config.ReadAddresses(p.addressesPath()) // Without it, only the regions that the chain has are known.
	var stakes []uint64
	var regions []string
	for i, validator := range now.Validators {
		stakes, regions = append(stakes, validator.Stake), append(regions, validator.Addresses.Region)
		if i < len(founders) {
			regions[i] = cmp.Or(regions[i], founders[i].Region)
		}
	}
	for _, newcomer := range terms.Newcomers {
		stakes, regions = append(stakes, newcomer.Stake), append(regions, newcomer.Addresses.Region)
	}
	for _, set := range terms.Stakes {
		if int(set.Validator) < len(stakes) {
			stakes[set.Validator] = set.Amount
		}
	}
	if table, err := stake.NewTable(stakes); err == nil && len(table.Approving(now.ApprovedRelays).Eligible()) > 0 {
		for _, doubt := range sizing.Doubts(table.Approving(now.ApprovedRelays), now.Parameters, now.Version, regions) {
			command.PrintErrln("warning:", doubt)
		}
		next := epoch.Epoch{Builds: now.Builds}
		for _, amount := range stakes {
			next.Validators = append(next.Validators, epoch.Validator{Stake: amount})
		}
		if ousted := now.OustedBy(&next); len(ousted) > 0 {
			command.PrintErrf("warning: the validators %v would stop being canaries, and are not ready for this while they run a build that is not approved\n", ousted)
		}
	}
}

// sendAmendment submits the draft of an amendment of the operators', and prints its receipt. keys are those at hand.
func (d *delivery) sendAmendment(command *cobra.Command, draft *drafts.Draft, keys []instruction.Signer) error {
	if err := d.checkListDrops(command, draft.Amendment()); err != nil {
		return fmt.Errorf("no amendment was sent: %w", err)
	}
	sender := slices.DeleteFunc(slices.Clone(keys), func(key instruction.Signer) bool { return key.Member != draft.Sender() })
	return d.run(command, func(ctx context.Context, c *client.Client) error {
		r, err := c.Instruct(ctx, &draft.Instruction, sender...)
		if err == nil {
			return d.conclude(command, c, r)
		}
		if rejection, is := errors.AsType[*client.UndecidedError](err); !is && !errors.As(err, new(*client.RefUsedError)) {
			return undecided(draft.Ref, fmt.Errorf("it may still be accepted: run the same command again to find out (%w)", err))
		} else if is && rejection.Reason != instruction.AmendmentOvertaken {
			return undecided(draft.Ref, printableError{err})
		}
		if now, _ := governance.Glance(ctx, c); now != nil && governance.Contains(now.Accepted(), draft.Amendment()) {
			for _, key := range keys { // It may have been sent with another of these first.
				if status, _ := c.Status(client.AllowStale(ctx), key, draft.Ref); status.Receipt != nil && status.Receipt.Outcome == instruction.Settled && status.Receipt.Instruction.Amendment == draft.Instruction.Amendment {
					return d.conclude(command, c, status.Receipt)
				}
			}
			return errors.New("the amendment has been accepted already, with other signatures, so this copy has no receipt")
		}
		return fmt.Errorf("%s. If it is still wanted, make it anew, under a new ref: see `tidewater governance`", printable(err.Error()))
	})
}

// askWhoSigns has a draft of an amendment judged by the operators whom the ledger will ask for. The handovers don't show
// a list of operators that waits. If no node answers, the draft stays as it is.
func (d *desk) askWhoSigns(command *cobra.Command, draft *drafts.Draft) {
	if now := d.glance(command); now != nil {
		draft.Epoch = now.JudgeOf(draft.Amendment())
	}
}

// loadHistory returns the epochs that the file of handovers proves.
func (d *desk) loadHistory() (*epoch.History, error) {
	verifier, err := d.loadVerifier()
	if err != nil {
		return nil, err
	}
	return verifier.History(), nil
}

func (d *desk) loadVerifier() (*receipt.Verifier, error) {
	file, err := d.loadGenesis()
	if err != nil {
		return nil, err
	}
	verifier, err := receipt.NewVerifier(file)
	if err != nil {
		return nil, err
	}
	verifier.Confirm(d.confirming...)
	return verifier, verifier.LoadHandovers(d.handoversPath())
}

// baseOf returns the epoch by which to judge and describe an instruction. That is the latest, unless it carries an
// amendment that is in force, which may itself have changed who must sign. Then it is the epoch that was amended.
func baseOf(history *epoch.History, in *instruction.Instruction) *epoch.Epoch {
	return cmp.Or(amendedBy(history, in), history.Latest())
}

// amendedBy returns the epoch that an instruction has amended, or nil if it carries no amendment that is in a handover.
func amendedBy(history *epoch.History, in *instruction.Instruction) *epoch.Epoch {
	amendment, err := epoch.DecodeAmendment([]byte(in.Amendment))
	if err != nil {
		return nil
	}
	return governance.AmendedBy(history, amendment)
}

// explainSigners returns a fault in who has signed a draft, unless its amendment is in a handover. That one is judged
// by the operators of its day, so the fault would mislead those of the present.
func (d *desk) explainSigners(draft *drafts.Draft, fault error) error {
	history, err := d.loadHistory()
	if err != nil || draft.Amendment() == nil || amendedBy(history, &draft.Instruction) == nil {
		return fault
	}
	return errors.New("nothing was sent: the amendment has been made already, and only the keys that made it get its receipt")
}

// signDraft signs an instruction. signed is as for judgeSince.
func (d *desk) signDraft(in instruction.Instruction, signed int64, signers []instruction.Signer) (*drafts.Draft, error) {
	history, err := d.loadHistory()
	if err != nil {
		return nil, err
	}
	draft := &drafts.Draft{Instruction: in, Epoch: judgeSince(history, signed, in, signers...)}
	return draft, d.signAll(draft, signers)
}

func (d *desk) signAll(draft *drafts.Draft, signers []instruction.Signer) error {
	draft.SendLater = d.sendLater
	for _, signer := range signers {
		if err := draft.Sign(signer); err != nil {
			return d.explainSigners(draft, fmt.Errorf("--key: %w", err))
		}
	}
	return draft.ValidateUnsigned()
}

// inPlainWords returns a receipt's fields, with the bytes of any amendment replaced by its serial and a description of
// what it does.
func inPlainWords(fields []receipt.Field, in *instruction.Instruction, base *epoch.Epoch) (plain []receipt.Field) {
	amendment, err := epoch.DecodeAmendment([]byte(in.Amendment))
	for _, field := range fields {
		if field.Name == "cutoff_zone" {
			field.Value = zoneInWords(field.Value)
		}
		if field.Name != "amendment" || err != nil {
			plain = append(plain, field)
			continue
		}
		plain = append(plain, receipt.Field{Name: "serial", Value: fmt.Sprint(amendment.Serial)})
		for _, line := range amendment.Describe(base) {
			plain = append(plain, receipt.Field{Name: "amendment", Value: line})
		}
	}
	return plain
}

func awaitInForce(ctx context.Context, command *cobra.Command, c *client.Client, amendment *epoch.Amendment) error {
	number, err := governance.Await(ctx, c, amendment)
	if err != nil {
		return fmt.Errorf("it was accepted, and is not in force; see `tidewater governance`: %w", err)
	}
	command.PrintErrf("In force, as epoch %d.\n", number)
	return nil
}
