package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newRestartConfirmCommand() *cobra.Command {
	var d desk
	command := &cobra.Command{
		Use:   "confirm ID",
		Short: "Accept a restart for this desk or observer",
		Long: `Accept a restart of the network. A restart may undo receipts, so every command, client, gateway and observer stops at one
until its owner has confirmed it. Take the id from the operators' announcement, and never only from an error message.

The id is saved in handovers.confirmed, beside handovers.json. It counts for every program that uses those handovers, from
when that next starts. No node is asked if handovers.json has the restart already.`,
		Example: "  tidewater restart confirm 9f2c…",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var id genesis.Hash
			if id.UnmarshalText([]byte(arguments[0])) != nil {
				return fmt.Errorf("%q is not the id of a restart, which has 64 hexadecimal digits", arguments[0])
			}
			restart, err := d.findRestart(command, id)
			if err != nil {
				return err
			}
			if err := receipt.SaveConfirmed(receipt.ConfirmedBeside(d.handoversPath()), id); err != nil {
				return err
			}
			return printConfirmed(command, restart, d.json)
		},
	}
	d.addFlags(command)
	return command
}

// withOwnFiles completes the command that an error advises for confirming a restart, unless the desk's files are the usual ones.
func (d *desk) withOwnFiles(err error) error {
	if !errors.As(err, new(*receipt.UnconfirmedRestartError)) || d.genesis == "genesis.json" && d.handovers == "" {
		return err
	}
	return fmt.Errorf("%w --genesis %s --handovers %s", err, d.genesis, d.handoversPath())
}

// findRestart returns a restart that is in the file of handovers, where it puts it if it must.
func (d *desk) findRestart(command *cobra.Command, id genesis.Hash) (receipt.Restart, error) {
	d.confirming = []genesis.Hash{id}
	restart, found, err := d.savedRestart(id)
	if found || err != nil {
		return restart, err
	}
	trouble := d.run(command, func(ctx context.Context, c *client.Client) error { return c.FetchHandovers(ctx) })
	if restart, found, err = d.savedRestart(id); found || err != nil {
		return restart, err
	} else if trouble != nil {
		return restart, fmt.Errorf("no restart with that id was found: %w", trouble)
	}
	return restart, fmt.Errorf("no restart with that id is in %s, and no node that answered has one", d.handoversPath())
}

func (d *desk) savedRestart(id genesis.Hash) (_ receipt.Restart, found bool, _ error) {
	verifier, err := d.loadVerifier()
	if err != nil {
		return receipt.Restart{}, false, err
	}
	restarts := verifier.Restarts()
	if at := slices.IndexFunc(restarts, func(r receipt.Restart) bool { return r.ID == id }); at >= 0 {
		return restarts[at], true, nil
	}
	return receipt.Restart{}, false, nil
}

func printConfirmed(command *cobra.Command, r receipt.Restart, asJSON bool) error {
	fields := []receipt.Field{
		{Name: "confirmed", Value: r.ID.String()}, {Name: "epoch", Value: fmt.Sprint(r.Epoch)}, {Name: "drafted", Value: formatTime(int64(r.Time))},
		{Name: "common_height", Value: fmt.Sprint(r.Common)}, {Name: "base_height", Value: fmt.Sprint(r.Base)}, {Name: "trust", Value: r.Trust.String()},
	}
	if asJSON {
		return cli.PrintJSON(command.OutOrStdout(), asObject(fields))
	}
	return printFields(command.OutOrStdout(), append(fields, receipt.Field{Name: "next", Value: "give your receipts or exports to `tidewater restart lost`"}))
}
