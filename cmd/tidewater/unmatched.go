package main

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

func newUnmatchedCommand() *cobra.Command {
	var d memberDesk
	var counterparty uint64
	command := &cobra.Command{
		Use:   "unmatched --key FILE",
		Short: "List your instructions that wait for a match, and others' that wait for you",
		Long: `List the one-sided instructions that you are a party to and that have no match yet, oldest first.

The list is one node's word. Check the terms against your own record before you match them.`,
		Example: "  tidewater unmatched --key desk.key --counterparty 2",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			only := &counterparty
			if !command.Flags().Changed("counterparty") {
				only = nil
			}
			return d.run(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				waiting, err := c.Unmatched(ctx, signer, only)
				if err != nil {
					return err
				}
				if d.json {
					return cli.PrintJSON(command.OutOrStdout(), describeWaiting(waiting))
				}
				return printWaiting(command.OutOrStdout(), signer.Member, waiting)
			})
		},
	}
	command.Flags().Uint64Var(&counterparty, "counterparty", 0, "list only those with this `MEMBER`")
	d.addFlags(command)
	return command
}

func describeWaiting(waiting client.Waiting) map[string]any {
	instructions := []map[string]string{}
	for _, in := range waiting.Instructions {
		instructions = append(instructions, asObject(describeUnsettled(&in)))
	}
	return map[string]any{"final_height": waiting.Height, "instructions": instructions}
}

func printWaiting(output io.Writer, member uint64, waiting client.Waiting) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d unmatched at final height %d\n", len(waiting.Instructions), waiting.Height)
	for i, in := range waiting.Instructions {
		if i == 0 {
			fmt.Fprintln(table, "waits for\tref\tfrom\tto\tisin\tquantity\tcurrency\tamount\texpiry")
		}
		awaited, action := in.To.Member, "receive"
		if in.Kind == instruction.Receive {
			awaited, action = in.From.Member, "deliver"
		}
		who := fmt.Sprint("member ", awaited)
		if awaited == member {
			who = "you"
		}
		fmt.Fprintf(table, "%s to %s\t%s\t%v\t%v\t%s\t%d\t%s\t%s\t%s\n", who, action, printable(in.Ref),
			in.From, in.To, in.ISIN, in.Quantity, in.Currency, instruction.FormatAmount(in.Currency, in.Amount), formatTime(in.Expiry))
	}
	return table.Flush()
}
