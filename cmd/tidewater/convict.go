package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// convict has a validator lose its stake, unless evidence against it has been accepted already, and waits until it has.
func (d *delivery) convict(ctx context.Context, command *cobra.Command, c *client.Client, validator uint32, votes string, sender instruction.Signer) error {
	now, err := governance.Glance(ctx, c)
	if err != nil {
		return err
	}
	if accepted := now.ConvictionOf(validator); accepted != nil {
		command.PrintErrf("Evidence against validator %d has been accepted already.\n", validator)
		return awaitInForce(ctx, command, c, accepted)
	}
	amendment, err := governance.Accuse(ctx, c, validator, votes)
	if err != nil {
		return fmt.Errorf("validator %d: %w", validator, err)
	}
	return d.amendAndWait(ctx, command, c, amendment, sender)
}

// amendAndWait submits an amendment that needs no operators, prints its receipt, and waits until it is in force.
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

func newConvictCommand() *cobra.Command {
	var d delivery
	var validator uint32
	var key, votes string
	command := &cobra.Command{
		Use:   "convict --validator NUMBER [--votes HEX] [--key FILE]",
		Short: "Submit the evidence that a validator broke a signing rule, so that it loses its stake",
		Long: `Submit two votes of one validator that no honest validator signs both of, and wait until it has lost its
stake. Without --votes, they are fetched from the nodes. Anyone may do this, with no key at all. But those
without one share a few places in each block, so a member does better to give its own.`,
		Example: "  tidewater convict --validator 17 --key desk.key",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			sender := governance.Anyone()
			if key != "" {
				if sender, err = readSigner(key); err != nil {
					return err
				}
			}
			return d.run(command, func(ctx context.Context, c *client.Client) error {
				return d.convict(ctx, command, c, validator, votes, sender)
			})
		},
	}
	command.Flags().Uint32Var(&validator, "validator", 0, "the validator's `NUMBER`")
	command.Flags().StringVar(&votes, "votes", "", "the two votes as the API's ListEvidence gives them, in `HEX`adecimal")
	command.Flags().StringVar(&key, "key", "", "send it as the member with this key `FILE`")
	cli.Require(command, "validator")
	d.addFlags(command)
	return command
}
