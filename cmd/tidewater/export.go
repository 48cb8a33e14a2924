package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
)

const exportHelp = `Print your movements in the ledger's order, for your own database. The columns are those of "tidewater statement",
and a cursor. Each movement is proven, and so is that none is missing, unless your key reads only some accounts.

To go on from an earlier export, give --since the cursor of the last row that you have stored. It has a hash of your
history, so the export fails if a restart of the network has given up any of what you have. --since also takes a date,
"today" or "yesterday". Without it the export starts at your first movement.`

func newExportCommand() *cobra.Command {
	var r exportRequest
	command := &cobra.Command{
		Use:     "export --key FILE [--since CURSOR]",
		Short:   "Export every movement after the last that you have, as CSV or JSON Lines",
		Long:    exportHelp,
		Example: "  tidewater export --key desk.key --since 2027-01-05 > new.csv",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := r.runUntimed(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				return r.export(ctx, command, c, signer)
			})
			if r.follow && errors.Is(err, context.Canceled) && command.Context().Err() != nil { // A signal is how it ends.
				return nil
			}
			return err
		},
	}
	command.Flags().StringVar(&r.since, "since", "", "the `CURSOR` of the last movement that you have, or the first date that you want")
	command.Flags().Bool("cursors", true, "")
	command.Flags().MarkHidden("cursors") // Scripts still give it, and every export has them.
	// --follow saves starting the command again for each block, which takes a few tenths of a second. It is off by
	// default, because the command then never ends. Turn it on to feed a program. See journal/history.md.
	command.Flags().BoolVar(&r.follow, "follow", false, "go on printing movements as they become final")
	r.addFlags(command)
	r.addStale(command)
	return command
}

type exportRequest struct {
	memberDesk
	since  string
	follow bool
}

func (r *exportRequest) export(ctx context.Context, command *cobra.Command, c *client.Client, signer instruction.Signer) error {
	export, isPlace := exportSince(c, r.since)
	if export.Follow = r.follow; !isPlace && command.Flags().Changed("since") {
		return fmt.Errorf("--since: %q is neither a value of the column \"cursor\" nor a date, such as 2027-01-05. "+
			"If you have stored only ids, export once from the date of your last row, skip the ids that you have, and store the cursor", r.since)
	}
	if export.Show = r.names.Receipt; r.json {
		return export.Run(ctx, c, signer, &movementLines{output: bufio.NewWriter(command.OutOrStdout())})
	}
	return export.Run(ctx, c, signer, statement.NewExportTable(command.OutOrStdout()))
}

// exportSince reads a cursor or a date.
func exportSince(c *client.Client, since string) (_ statement.Export, ok bool) {
	if id, err := statement.ParseCursor(since); err == nil {
		return statement.Export{After: &id}, true
	} else if start, _, err := boundsOfDay(calendarOf(c), since); err == nil {
		return statement.Export{Since: uint64(max(start, 0))}, true
	}
	return statement.Export{}, false
}

// movementLines writes each movement as a line of JSON.
type movementLines struct {
	output *bufio.Writer
	err    error
}

func (l *movementLines) AddMovement(entry string, m *statement.Movement) {
	l.err = cmp.Or(l.err, json.NewEncoder(l.output).Encode(struct {
		Entry string `json:"entry"`
		*statement.Movement
		Cursor string `json:"cursor"`
	}{entry, m, m.ID.Cursor()}))
}

func (l *movementLines) Flush() error { return cmp.Or(l.err, l.output.Flush()) }
