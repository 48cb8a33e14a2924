package main

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/gateway"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/internal/desk/shell"
)

func newGatewayCommand() *cobra.Command {
	var d memberDesk
	var settings iso20022.Settings
	var replayFrom instruction.Date
	var admin string
	command := &cobra.Command{
		Use:   "gateway DIR --key FILE",
		Short: "Act on the messages in DIR/inbox, and write replies in DIR/outbox",
		Long: `Act on each message that arrives in DIR/inbox, and write a reply in DIR/outbox at each change of
status, until interrupted. Write a message under another name, and rename it to end in .xml.

It may be killed at any moment: started again, it loses nothing and settles nothing twice. Its
record is DIR/state. If that is lost, --replay-from writes the confirmations and statements again.`,
		Example: "  tidewater iso20022 gateway /srv/settlement --key desk.key --their-account BRCHUS33=BIRCH-MAIN",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			file, err := d.loadGenesis()
			if err != nil {
				return err
			}
			return d.run(command, func(_ context.Context, c *client.Client, signer instruction.Signer) error {
				log, flush := shell.Log(command.ErrOrStderr())
				defer flush()
				g, err := gateway.Open(gateway.Options{Directory: paths[0], Genesis: file, Signer: signer, Settings: settings, Network: c, Aliases: d.names, Log: log, ReplayFrom: replayFrom})
				if err != nil {
					return err
				}
				return errors.Join(runGateway(command.Context(), g, admin), g.Close())
			})
		},
	}
	d.addDispatchKey(command)
	d.addFlags(command)
	addStandingData(command, &settings)
	command.Flags().BoolVar(&settings.Headers, "headers", false, "put a head.001 header on the messages that answer none, such as allegements")
	command.Flags().Func("replay-from", "if DIR has no state, report all that has happened since the start of this `DATE`", func(text string) (err error) {
		replayFrom, err = instruction.ParseDate(text)
		return err
	})
	command.Flags().StringVar(&admin, "admin", "", "serve /health and /metrics, in plain HTTP, at this `HOST:PORT`")
	for _, unused := range []string{"timeout", "json"} {
		command.Flags().MarkHidden(unused)
	}
	return command
}

func runGateway(ctx context.Context, g *gateway.Gateway, admin string) error {
	if admin != "" {
		listener, err := net.Listen("tcp", admin)
		if err != nil {
			return fmt.Errorf("--admin: %w", err)
		}
		g.Log.Info("serving /health and /metrics", "admin", listener.Addr())
		serving, stop := context.WithCancel(ctx)
		defer stop()
		go shell.Serve(serving, listener, g.Monitoring())
	}
	return g.Run(ctx)
}
