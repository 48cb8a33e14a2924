package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

func newAuthorisationCommand() *cobra.Command {
	var d desk
	var key, out string
	var sender uint64
	command := &cobra.Command{
		Use:   "authorisation REF --key FILE",
		Short: "Fetch the proof of who signed an instruction",
		Long: `Fetch and verify the proof of who signed a final instruction that you are a party to: its receipt,
its signatures, and the keys that made them, even if those have been replaced since.
"tidewater verify" checks the saved file offline.

Only a node that keeps the archive is sure to have the proof. With one --node, that very node answers.`,
		Example: "  tidewater authorisation T-1001 --sender 1 --key bob.key --out T-1001.signed.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			signer, err := readSigner(key)
			if err != nil {
				return err
			}
			if !command.Flags().Changed("sender") {
				sender = signer.Member
			}
			return d.run(command, func(ctx context.Context, c *client.Client) error {
				ask := c.Authorisation
				if nodes := d.givenNodes(); len(nodes) == 1 {
					ask = c.Connect(nodes[0]).Authorisation
				}
				proof, err := ask(ctx, signer, sender, arguments[0])
				switch {
				case err != nil:
					return err
				case d.json:
					return errors.Join(cli.PrintJSON(command.OutOrStdout(), proof), saveJSON(out, proof))
				}
				return errors.Join(printFields(command.OutOrStdout(), proof.Fields()), saveJSON(out, proof))
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&key, "key", "", "your key `FILE`")
	flags.Uint64Var(&sender, "sender", 0, "the `MEMBER` whose ref it is (default: you)")
	flags.StringVar(&out, "out", "", "save the proof in this `FILE`")
	d.addFlags(command)
	return command
}
