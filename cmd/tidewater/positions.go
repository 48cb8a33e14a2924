package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

func newPositionsCommand() *cobra.Command {
	var d memberDesk
	var account string
	command := &cobra.Command{
		Use:   "positions --key FILE",
		Short: "List a member's final positions",
		Long: `List what the key's member holds, as of the newest final block. With --json, cash is in minor units.

Unlike a receipt, the list comes with no proof: it is the word of the validator that it names.`,
		Example: "  tidewater positions --key alice.key --account 10",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return d.run(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				statement, err := c.Positions(ctx, signer)
				if err != nil {
					return err
				}
				if command.Flags().Changed("account") {
					statement.Positions = slices.DeleteFunc(statement.Positions, func(p client.Position) bool { return p.Account != account })
				}
				if d.json {
					return cli.PrintJSON(command.OutOrStdout(), statement)
				}
				return printPositions(command.OutOrStdout(), signer.Member, statement)
			})
		},
	}
	command.Flags().StringVar(&account, "account", "", "list only this account")
	d.addFlags(command)
	return command
}

func printPositions(output io.Writer, member uint64, statement client.AccountStatement) error {
	fmt.Fprintf(output, "Member %d at final height %d, according to %s\n", member, statement.Height, statement.Validator)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "account\tasset\tquantity\t")
	for _, position := range statement.Positions {
		fmt.Fprintf(table, "%s\t%s\t%s\t\n", position.Account, position.Asset, instruction.FormatAmount(position.Asset, position.Quantity))
	}
	return table.Flush()
}
