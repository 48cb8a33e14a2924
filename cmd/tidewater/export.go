package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
)

const exportHelp = `Print your movements in the ledger's order, for your own database. The columns are those of "tidewater statement".
Each movement is proven, and so is that none is missing, unless your key reads only some accounts.

Each has an id that never changes. To go on from an earlier export, give --since the id of the last row that you
have stored. --since also takes a date, "today" or "yesterday". Without it the export starts at your first movement.

After a fork, an id may name another movement. The export then stops, if this machine has exported from the chain that
was given up, or if a node knows of the fork. Otherwise it can't tell, so it warns of every id. A cursor needs neither:
give --cursors, and go on from the last of those.`

func newExportCommand() *cobra.Command {
	var r exportRequest
	command := &cobra.Command{
		Use:     "export --key FILE [--since CURSOR]",
		Short:   "Export every movement after the last that you have, as CSV or JSON Lines",
		Long:    exportHelp,
		Example: "  tidewater export --key desk.key --since 2-1507-1 > new.csv",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return r.runUntimed(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				return r.export(ctx, command, c, signer)
			})
		},
	}
	command.Flags().StringVar(&r.since, "since", "", "a `CURSOR`: the id or cursor of the last movement that you have, or the first date that you want")
	// --cursors lets any machine tell that a row is of a chain that was given up. It is off by default, because it adds a
	// column. Turn it on for a new database, or after a fork. See journal/bugs/bug-442-after-a-fork-settlements-were-omitted.md.
	command.Flags().BoolVar(&r.cursors, "cursors", false, "add each movement's cursor for --since: its id, with a hash of your history up to it")
	// --follow saves starting the command again for each block, which takes a few tenths of a second. It is off by
	// default, because the command then never ends. Turn it on to feed a program. See journal/history.md.
	command.Flags().BoolVar(&r.follow, "follow", false, "go on printing movements as they become final")
	r.addFlags(command)
	return command
}

type exportRequest struct {
	memberDesk
	since   string
	cursors bool
	follow  bool
}

func (r *exportRequest) export(ctx context.Context, command *cobra.Command, c *client.Client, signer instruction.Signer) error {
	export := statement.Export{Follow: r.follow, Bookmarks: statement.Bookmarks{
		Directory: cacheDirectory(), Warn: func(err error) { fmt.Fprintln(command.ErrOrStderr(), "warning:", err) },
	}}
	if id, isCursor := statement.ParseCursor(r.since); isCursor {
		export.After = &id
	} else if start, _, err := boundsOfDay(calendarOf(c), r.since); err == nil {
		export.Since = uint64(max(start, 0))
	} else if command.Flags().Changed("since") {
		return fmt.Errorf("--since: %q is neither the id of a movement, such as 2-1507-1, nor a date, such as 2027-01-05", r.since)
	}
	r.warnUnlessPresent(ctx, command, c)
	if r.json {
		return export.Run(ctx, c, signer, &movementLines{output: bufio.NewWriter(command.OutOrStdout()), cursors: r.cursors})
	} else if r.cursors {
		return export.Run(ctx, c, signer, statement.NewTableWithCursors(command.OutOrStdout()))
	}
	return export.Run(ctx, c, signer, statement.NewTable(command.OutOrStdout()))
}

// movementLines writes each movement as a line of JSON.
type movementLines struct {
	output  *bufio.Writer
	cursors bool
	err     error
}

func (l *movementLines) AddMovement(entry string, m *statement.Movement) {
	var cursor string
	if l.cursors {
		cursor = m.ID.Cursor()
	}
	l.err = cmp.Or(l.err, json.NewEncoder(l.output).Encode(struct {
		Entry string `json:"entry"`
		*statement.Movement
		Cursor string `json:"cursor,omitempty"`
	}{entry, m, cursor}))
}

func (l *movementLines) Flush() error { return cmp.Or(l.err, l.output.Flush()) }
