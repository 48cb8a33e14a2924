package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
)

func newTokenCommand() *cobra.Command {
	var d memberDesk
	var life time.Duration
	command := &cobra.Command{
		Use:   "token --key FILE --node HOST:PORT",
		Short: "Make a token with which curl can read a member's positions and history",
		Long: `Make a bearer token for the API's private calls. It is good only at the one node, only until it
expires, and only for reading. The other commands make their own.`,
		Example: `  curl --insecure --json '{}' -H "Authorization: Bearer $(tidewater token --key alice.key --node 127.0.0.1:7401)" \
    https://127.0.0.1:7401/tidewater.v1.DeskService/ListPositions`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			nodes := d.givenNodes()
			if len(nodes) != 1 {
				return errors.New("--node: give exactly one, since a token is good at only one")
			}
			if life <= 0 || life > access.MaxTokenLife {
				return fmt.Errorf("--expires-in: must be positive and at most %v", access.MaxTokenLife)
			}
			return d.run(command, func(ctx context.Context, c *client.Client, signer instruction.Signer) error {
				token, err := c.Connect(nodes[0]).Token(ctx, signer, life)
				if err != nil {
					return err
				}
				if d.json {
					return cli.PrintJSON(command.OutOrStdout(), map[string]string{"token": token})
				}
				_, err = fmt.Fprintln(command.OutOrStdout(), token)
				return err
			})
		},
	}
	command.Flags().DurationVar(&life, "expires-in", time.Hour, "how long the token lasts")
	d.addFlags(command)
	command.Flags().MarkHidden("addresses")
	command.Flags().Lookup("node").Usage = "the node's `HOST:PORT`"
	return command
}
