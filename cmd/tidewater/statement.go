package main

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
)

const statementHelp = `Print your opening positions, every movement of a period, and your closing positions. Then come the instructions
that failed in that period, and the trades that still wait now, each with the reason.

A date is one of the network's calendar, "today" or "yesterday". Without --to it runs to the newest final block.

Each movement's and each failure's receipt is verified. The positions, what waits, and that nothing is missing are
the word of the nodes: check the opening against your last closing. For positions with a proof, see "tidewater positions --proof".

It reads every block from the start of the period to the newest. Only a node that keeps the archive has all of them.`

func newStatementCommand() *cobra.Command {
	var r statementRequest
	command := &cobra.Command{
		Use:     "statement --key FILE [--from DATE] [--to DATE]",
		Short:   "Export the movements of a period as CSV, with what failed and what waits",
		Long:    statementHelp,
		Example: "  tidewater statement --key desk.key --from 2027-01-05 --to 2027-01-05 > tuesday.csv",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return r.run(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				return r.export(ctx, command, c, signer)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&r.from, "from", "", "the first `DATE` whose movements are listed")
	flags.StringVar(&r.to, "to", "", "the last `DATE`")
	flags.Uint64Var(&r.fromHeight, "from-height", 1, "instead of dates, the first block")
	flags.Uint64Var(&r.toHeight, "to-height", 0, "and the last")
	r.addFlags(command)
	for _, date := range []string{"from", "to"} {
		command.MarkFlagsMutuallyExclusive(date, "from-height")
		command.MarkFlagsMutuallyExclusive(date, "to-height")
	}
	return command
}

type statementRequest struct {
	memberDesk
	from, to             string
	fromHeight, toHeight uint64
}

func (r *statementRequest) export(ctx context.Context, command *cobra.Command, c *client.Client, signer instruction.Signer) error {
	if err := c.Ready(ctx); err != nil {
		return err
	}
	if !command.Flags().Changed("timeout") {
		ctx = command.Context() // No time limit: reading a day's blocks takes minutes.
	}
	drawn, err := r.draw(ctx, c, signer)
	if err != nil {
		return err
	}
	if r.json {
		return cli.PrintJSON(command.OutOrStdout(), drawn)
	}
	command.PrintErrf("Member %d, heights %d to %d, according to %s\n", drawn.Member, drawn.FromHeight, drawn.ToHeight, drawn.Validator)
	return drawn.WriteCSV(command.OutOrStdout())
}

func (r *statementRequest) draw(ctx context.Context, c *client.Client, signer instruction.Signer) (*statement.AccountStatement, error) {
	if r.from == "" && r.to == "" {
		return statement.Draw(ctx, c, signer, r.fromHeight, r.toHeight)
	}
	file, err := r.loadGenesis()
	if err != nil {
		return nil, err
	}
	from, until := int64(0), int64(math.MaxInt64)
	if r.from != "" {
		if from, _, err = boundsOfDay(file.Calendar(), r.from); err != nil {
			return nil, fmt.Errorf("--from: %w", err)
		}
	}
	if r.to != "" {
		if _, until, err = boundsOfDay(file.Calendar(), r.to); err != nil {
			return nil, fmt.Errorf("--to: %w", err)
		}
	}
	return statement.DrawBetween(ctx, c, signer, time.UnixMilli(from), time.UnixMilli(until))
}

// boundsOfDay returns when a date starts, and when the next does, in Unix milliseconds.
func boundsOfDay(calendar genesis.Calendar, text string) (start, end int64, err error) {
	date := calendar.DateAt(time.Now().UnixMilli())
	if text == "yesterday" {
		date--
	} else if text != "today" {
		date, err = instruction.ParseDate(text)
	}
	return calendar.Start(date), calendar.Start(date + 1), err
}
