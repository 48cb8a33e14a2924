package main

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const statementHelp = `Print your opening positions, every movement of a period, and your closing positions. Then come what you created
or destroyed in others' accounts as an issuer or a cash agent, the instructions that failed, and the trades that were
open at the period's close, each with the reason.

A date is one of the network's calendar, "today" or "yesterday". Without --to it runs to the newest final block.

All of it is proven, and so is that nothing is missing. --proof also saves it in a file for "tidewater verify".
A day that relays have pruned takes a node that keeps the archive, which is looked for among the nodes that you list.`

func newStatementCommand() *cobra.Command {
	var r statementRequest
	command := &cobra.Command{
		Use:     "statement --key FILE [--from DATE] [--to DATE]",
		Short:   "Print the proven statement of a period as CSV, with what failed and what was open",
		Long:    statementHelp,
		Example: "  tidewater statement --key desk.key --from 2027-01-05 --to 2027-01-05 > tuesday.csv",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return r.runUntimed(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				return r.export(ctx, command, c, signer)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&r.from, "from", "", "the first `DATE` whose movements are listed")
	flags.StringVar(&r.to, "to", "", "the last `DATE`")
	flags.Uint64Var(&r.fromHeight, "from-height", 1, "instead of dates, the first block")
	flags.Uint64Var(&r.toHeight, "to-height", 0, "and the last")
	flags.StringVar(&r.proof, "proof", "", "also save the statement with its proof in this `FILE`")
	r.addFlags(command)
	r.addStale(command)
	r.addOf(command)
	for _, date := range []string{"from", "to"} {
		command.MarkFlagsMutuallyExclusive(date, "from-height")
		command.MarkFlagsMutuallyExclusive(date, "to-height")
	}
	return command
}

// thriftyGC is by what percentage the heap may outgrow what is in use. By default a large book would take twice its size.
const thriftyGC = 25

type statementRequest struct {
	memberDesk
	from, to, proof      string
	fromHeight, toHeight uint64
}

// runUntimed is like run, but the usual time limit is only for reaching the network: a long history may take minutes.
func (d *memberDesk) runUntimed(command *cobra.Command, act func(context.Context, *client.Client, instruction.Signer) error) error {
	return d.run(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
		if err := c.Ready(ctx); err != nil {
			return err
		}
		if !command.Flags().Changed("timeout") {
			ctx = command.Context()
		}
		return act(ctx, c, signer)
	})
}

func (r *statementRequest) export(ctx context.Context, command *cobra.Command, c *client.Client, signer instruction.Signer) error {
	if r.proof == "" {
		ctx = statement.OnlyToPrint(ctx)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(thriftyGC))
	drawn, err := r.draw(ctx, c, signer)
	if err != nil {
		return err
	}
	if err := r.saveProof(drawn); err != nil {
		return fmt.Errorf("--proof: %w", err)
	}
	if r.names.Statement(drawn); r.json {
		return cli.PrintLongJSON(command.OutOrStdout(), drawn, cli.Long("opening", &drawn.Opening), cli.Long("movements", &drawn.Movements),
			cli.Long("closing", &drawn.Closing), cli.Long("failed", &drawn.Failed), cli.Long("waiting", &drawn.Waiting, drawn.PackedWaiting))
	}
	command.PrintErrf("Member %d, heights %d to %d, proven\n", drawn.Member, drawn.FromHeight, drawn.ToHeight)
	if drawn.Provisional {
		command.PrintErrln("The period has not ended, so more may come.")
	}
	return drawn.WriteCSV(command.OutOrStdout())
}

func (r *statementRequest) saveProof(drawn *statement.AccountStatement) error {
	if r.proof == "" {
		return nil
	}
	file, err := drawn.MarshalProven()
	if err != nil {
		return err
	} else if len(file) >= receipt.MaxStatementSize {
		return errors.New("the file would be too large to verify: choose a shorter period")
	}
	return save(r.proof, file)
}

func (r *statementRequest) draw(ctx context.Context, c *client.Client, signer instruction.Signer) (*statement.AccountStatement, error) {
	if r.from == "" && r.to == "" {
		return statement.Draw(ctx, c, signer, r.fromHeight, r.toHeight)
	}
	var from, until time.Time
	if r.from != "" {
		start, _, err := boundsOfDay(calendarOf(c), r.from)
		if err != nil {
			return nil, fmt.Errorf("--from: %w", err)
		}
		from = time.UnixMilli(start)
	}
	if r.to != "" {
		_, end, err := boundsOfDay(calendarOf(c), r.to)
		if err != nil {
			return nil, fmt.Errorf("--to: %w", err)
		}
		if until = time.UnixMilli(end); !until.After(from) {
			return nil, errors.New("--to: is before --from")
		}
	}
	return statement.DrawBetween(ctx, c, signer, from, until)
}

func calendarOf(c *client.Client) genesis.Calendar { return c.Verifier().Genesis().Calendar() }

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
