package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
)

// addStale is for a command that reads the present.
func (d *desk) addStale(command *cobra.Command) {
	// --stale gives an answer in a stall, and saves the wait for a block that is under way. It is off by default, because the answer
	// may then lack what has been confirmed. Give it for a dashboard. See journal/fresh-reads.md.
	command.Flags().BoolVar(&d.stale, "stale", false, "answer as of the newest block in reach, however old, and say how old that is")
}

// read runs a command's act. With --stale it first says how old the answer may be.
func (d *desk) read(ctx context.Context, command *cobra.Command, c *client.Client, act func(context.Context, *client.Client) error) error {
	if !d.stale {
		err := act(ctx, c)
		if errors.Is(err, client.ErrStale) && command.Flag("stale") != nil {
			return fmt.Errorf("%w. With --stale you get the old answer", err)
		}
		return err
	}
	reaching, cancel := context.WithTimeout(ctx, access.Patience)
	defer cancel()
	newest, err := c.Newest(reaching)
	if err != nil {
		return err
	}
	dated := time.UnixMilli(int64(newest.Time))
	command.PrintErrf("stale: this is as of block %d or later, which is dated %s, %v ago\n", newest.Height, dated.UTC().Format(time.RFC3339), max(time.Since(dated), 0).Round(time.Second))
	command.SetContext(client.AllowStale(command.Context())) // for what outlasts --timeout
	return act(client.AllowStale(ctx), c)
}
