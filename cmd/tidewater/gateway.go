package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/gateway"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
)

func newGatewayCommand() *cobra.Command {
	var d memberDesk
	var settings iso20022.Settings
	var newSince time.Time
	command := &cobra.Command{
		Use:   "gateway DIR --key FILE",
		Short: "Act on the messages in DIR/inbox, and write replies in DIR/outbox",
		Long: `Act on each message that arrives in DIR/inbox, and write a reply in DIR/outbox at each change of
status, until interrupted. Write a message under another name, and rename it to end in .xml.

It may be killed at any moment: started again, it loses nothing and settles nothing twice. Its
record is DIR/state, which must never be deleted, copied to a second gateway or set back. It also asks
nodes whether each TxId is new, which for its first 92 days takes an archive on a busy network.`,
		Example: "  tidewater iso20022 gateway /srv/settlement --key desk.key --their-account BRCHUS33=BIRCH-MAIN",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			file, err := d.loadGenesis()
			if err != nil {
				return err
			}
			return d.run(command, func(_ context.Context, c *client.Client, signer instruction.Signer) error {
				log := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
				g, err := gateway.Open(gateway.Options{Directory: paths[0], Genesis: file, Signer: signer, Settings: settings, Network: c, Log: log, NewSince: newSince})
				if err != nil {
					return err
				}
				return errors.Join(g.Run(command.Context()), g.Close())
			})
		},
	}
	d.addFlags(command)
	addStandingData(command, &settings)
	command.Flags().BoolVar(&settings.Headers, "headers", false, "put a head.001 header on the messages that answer none, such as allegements")
	command.Flags().TimeVar(&newSince, "new-since", time.Time{}, []string{time.RFC3339}, "your word that no TxId was sent before this `TIME`; if the first start was no later, it takes no archive to show that one is new")
	for _, unused := range []string{"timeout", "json"} {
		command.Flags().MarkHidden(unused)
	}
	return command
}
