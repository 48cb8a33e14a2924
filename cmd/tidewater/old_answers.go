package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
)

// warnUnlessPresent comes before a read of the present. Once the client has a block of this moment, no older answer counts.
// Without one it only warns, and leaves the read half of its time: a cut looks like a stall, in which reads must work.
func (d *desk) warnUnlessPresent(ctx context.Context, command *cobra.Command, c *client.Client) {
	asked := time.Now()
	if c.Ready(ctx) != nil {
		return // The read fails, and says why.
	}
	ctx, cancel := context.WithTimeout(ctx, min(presentPatience, d.timeout-time.Since(asked))/2)
	defer cancel()
	if err := awaitBlockOf(ctx, c, asked); err != nil {
		command.PrintErrln("warning: the nodes' answer may be out of date, since", printable(err.Error()))
	}
}
