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

// curlSettings ask for the server name under which a node shows its network key. curl checks a pin even where it checks no
// authority, and before it sends anything.
const curlSettings = `connect-to = "%s:443:%s"
pinnedpubkey = "%s"
# The pin takes the place of a certificate authority.
insecure
header = "Authorization: Bearer %s"
`

func newTokenCommand() *cobra.Command {
	var d memberDesk
	var life time.Duration
	var forCurl bool
	command := &cobra.Command{
		Use:   "token --key FILE --node HOST:PORT [--curl]",
		Short: "Make a token with which curl can read a member's positions and history",
		Long: `Make a bearer token for the API's private calls. It is good only at the one node, only until it
expires, and only for reading. The other commands make their own.

Whoever gets the token can read your affairs, so send it only to the holder of the node's key. --curl
prints settings for curl that pin that key, as well as the token. --json has the pin for other programs.`,
		Example: `  (umask 077; tidewater token --curl --key alice.key --node 127.0.0.1:7401 > node.curl)
  curl --config node.curl --json '{}' https://` + access.GenesisName + `/tidewater.v1.DeskService/ListPositions`,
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
				pass, err := c.NewPass(ctx, nodes[0], signer, life)
				if err != nil {
					return err
				}
				switch output := command.OutOrStdout(); {
				case d.json:
					return cli.PrintJSON(output, pass)
				case forCurl:
					_, err = fmt.Fprintf(output, curlSettings, pass.ServerName, pass.Address, pass.Pin, pass.Token)
				default:
					_, err = fmt.Fprintln(output, pass.Token)
				}
				return err
			})
		},
	}
	command.Flags().DurationVar(&life, "expires-in", time.Hour, "how long the token lasts")
	command.Flags().BoolVar(&forCurl, "curl", false, "print a file for curl --config, which sends the token to that node alone")
	d.addFlags(command)
	command.MarkFlagsMutuallyExclusive("curl", "json")
	command.Flags().MarkHidden("addresses")
	command.Flags().Lookup("node").Usage = "the node's `HOST:PORT`"
	return command
}
