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
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const amendmentHelp = operatorsHelp + `

The receipt says that the amendment was accepted. It takes effect once enough stake is ready for it,
and until it starts the operators can retract it. "tidewater governance" shows how far it has come.`

// proposal is the flags of every command by which the operators amend the network.
type proposal struct {
	delivery
	keys  []string
	draft string
}

// command returns a command that signs and proposes an amendment. It calls terms, after the flags have been parsed, to
// get what the amendment says.
func (p *proposal) command(help cobra.Command, terms func(command *cobra.Command, arguments []string) (epoch.Terms, error)) *cobra.Command {
	help.RunE = func(command *cobra.Command, arguments []string) error {
		made, err := terms(command, arguments)
		if err != nil {
			return err
		}
		return p.propose(command, governance.New(made))
	}
	return &help
}

func (p *proposal) addFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&p.keys, "key", nil, "your key `FILE`; repeat it for each other operator that signs here")
	command.Flags().StringVar(&p.draft, "draft", "", "send nothing, but write this `FILE` for the others to cosign within a day")
	p.delivery.addFlags(command)
	cli.Require(command, "key")
	command.MarkFlagsMutuallyExclusive("draft", "receipt")
}

func (p *proposal) propose(command *cobra.Command, amendment *epoch.Amendment) error {
	signers, err := readSigners(p.keys)
	if err != nil {
		return err
	}
	draft, err := p.signDraft(governance.Carry(amendment, signers[0], time.Now().Add(waitsForOthers)), signers)
	switch {
	case err != nil:
		return err
	case p.draft != "":
		return errors.Join(saveJSON(p.draft, draft), printDraft(command.OutOrStdout(), draft, p.json))
	case draft.Lacks() != "":
		return fmt.Errorf("%s must sign too: write a --draft for them to cosign, or give another --key", draft.Lacks())
	}
	return p.send(command, &draft.Instruction)
}

// loadEpoch returns the latest epoch that the file of handovers proves.
func (d *desk) loadEpoch() (*epoch.Epoch, error) {
	file, err := d.loadGenesis()
	if err != nil {
		return nil, err
	}
	verifier, err := receipt.NewVerifier(file)
	if err != nil {
		return nil, err
	}
	err = verifier.LoadHandovers(d.handoversPath())
	return verifier.History().Latest(), err
}

func (d *desk) signDraft(in instruction.Instruction, signers []instruction.Signer) (*drafts.Draft, error) {
	latest, err := d.loadEpoch()
	if err != nil {
		return nil, err
	}
	draft := &drafts.Draft{Instruction: in, Epoch: latest}
	for _, signer := range signers {
		if err := draft.Sign(signer); err != nil {
			return nil, fmt.Errorf("--key: %w", err)
		}
	}
	return draft, draft.ValidateUnsigned()
}

// inPlainWords returns a receipt's fields, with the bytes of any amendment replaced by its serial and a description of
// what it does.
func inPlainWords(fields []receipt.Field, in *instruction.Instruction, base *epoch.Epoch) (plain []receipt.Field) {
	amendment, err := epoch.DecodeAmendment([]byte(in.Amendment))
	for _, field := range fields {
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

// amendAndWait submits an amendment that needs no operators, and waits until it is in force.
func (d *delivery) amendAndWait(ctx context.Context, command *cobra.Command, c *client.Client, amendment *epoch.Amendment, sender instruction.Signer) error {
	r, err := governance.Submit(ctx, c, amendment, sender)
	if err == nil {
		err = d.conclude(command, c, r.Receipt)
	}
	if err != nil {
		return err
	}
	return awaitInForce(ctx, command, c, amendment)
}

func awaitInForce(ctx context.Context, command *cobra.Command, c *client.Client, amendment *epoch.Amendment) error {
	number, err := governance.Await(ctx, c, amendment)
	if err != nil {
		return fmt.Errorf("it was accepted, and is not in force; see `tidewater governance`: %w", err)
	}
	command.PrintErrf("In force, as epoch %d.\n", number)
	return nil
}
