package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
)

func newStatementCommand() *cobra.Command {
	var d memberDesk
	var from, to uint64
	command := &cobra.Command{
		Use:   "statement --key FILE [--from-height N] [--to-height N]",
		Short: "Export positions and movements as of a final height, as CSV",
		Long: `Print your opening positions, every movement in a range of final blocks, and your closing positions.

Each movement's receipt is verified. The positions, and that no movement is missing, are the word of
the nodes: check that the opening equals your last statement's closing.

It reads every block from --from-height to the newest, so start where your last statement ended.
Only a node that keeps the archive has all of them.`,
		Example: "  tidewater statement --key desk.key --from-height 43201 --to-height 86400 > tuesday.csv",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return d.run(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				if err := c.Ready(ctx); err != nil {
					return err
				}
				if !command.Flags().Changed("timeout") {
					ctx = command.Context() // A day's blocks take minutes.
				}
				drawn, err := statement.Draw(ctx, c, signer, from, to)
				if err != nil {
					return err
				}
				if d.json {
					return cli.PrintJSON(command.OutOrStdout(), drawn)
				}
				command.PrintErrf("Member %d, heights %d to %d, according to %s\n", drawn.Member, drawn.FromHeight, drawn.ToHeight, drawn.Validator)
				return drawn.WriteCSV(command.OutOrStdout())
			})
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&from, "from-height", 1, "the first block whose movements are listed")
	flags.Uint64Var(&to, "to-height", 0, "the last (default: the newest final block)")
	d.addFlags(command)
	return command
}
