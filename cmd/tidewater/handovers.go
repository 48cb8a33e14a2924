package main

import (
	"context"
	"fmt"
	"math"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

// A handoverLine is what the command prints of one change of the table.
type handoverLine struct {
	Epoch      uint32 `json:"epoch"`
	ID         string `json:"id"`
	Height     uint64 `json:"height"`
	Time       string `json:"time"`
	Amendments int    `json:"amendments"`
	// Restart says what a restart rests on, and is empty for any other handover.
	Restart string `json:"restart,omitempty"`
}

func newHandoversCommand() *cobra.Command {
	var d desk
	command := &cobra.Command{
		Use:   "handovers",
		Short: "Bring the file of handovers up to date, and list them",
		Long: `Fetch the proofs of every change of the validators' table, check them, and save them in handovers.json beside the genesis file.

With that file and the genesis, "tidewater verify" checks any receipt offline. Every other command that talks
to nodes extends the file too, when it needs to. There is none until the table first changes.`,
		Example: "  tidewater handovers --genesis genesis.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return d.run(command, func(ctx context.Context, c *client.Client) error {
				if err := c.FetchHandovers(ctx); err != nil {
					return err
				}
				if err := c.Verifier().SaveHandovers(d.handoversPath()); err != nil {
					return err
				}
				return printHandovers(command, c, &d)
			})
		},
	}
	d.addFlags(command)
	return command
}

func printHandovers(command *cobra.Command, c *client.Client, d *desk) error {
	lines, output := []handoverLine{}, command.OutOrStdout()
	for _, h := range c.Verifier().History().Handovers(0, math.MaxInt) {
		at := time.UnixMilli(int64(h.Header.Time)).UTC().Format(time.RFC3339)
		line := handoverLine{h.Change.Number, h.Change.Hash().String(), h.Header.Height, at, len(h.Change.Steps()), ""}
		if h.Change.Restart != nil {
			line.Restart = c.Verifier().History().Trust(h).String()
		}
		lines = append(lines, line)
	}
	if d.json {
		return cli.PrintJSON(output, lines)
	}
	if len(lines) == 0 {
		_, err := fmt.Fprintln(output, "The table is still that of the genesis file.")
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "EPOCH\tHEIGHT\tTIME\tAMENDMENTS\tID")
	for _, line := range lines {
		fmt.Fprintf(table, "%d\t%d\t%s\t%d\t%s\n", line.Epoch, line.Height, line.Time, line.Amendments, line.ID)
	}
	for _, line := range lines {
		if line.Restart != "" {
			fmt.Fprintf(table, "Epoch %d began with a restart. %s\n", line.Epoch, line.Restart)
		}
	}
	fmt.Fprintf(table, "%s reaches epoch %d.\n", d.handoversPath(), lines[len(lines)-1].Epoch)
	return table.Flush()
}
