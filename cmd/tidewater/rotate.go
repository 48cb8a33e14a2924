//go:build cgo && unix

package main

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func newRotateKeysCommand() *cobra.Command {
	var d delivery
	var dir, key string
	var keepKeys bool
	var addresses epoch.Addresses
	var after uint64
	command := &cobra.Command{
		Use:   "rotate-keys --home DIR",
		Short: "Replace a validator's keys or its addresses, while it runs",
		Long: `Make new keys beside the validator's present ones, ask the network to use them, and wait until it does.
Run it on the validator's machine, as its user or as root. The node finds the new file by itself, and keeps voting.

Back up the new file at once. Destroy the old one only when this has said that the new keys are in force.
If it was interrupted, run it again: while that rotation is under way, it waits for it and makes no new keys.
A validator can do this eight times in a row, and then once a day. If a thief has its network key, and
sends so much in its name that this is refused, have an operator send it with --key.`,
		Example: "  tidewater rotate-keys --home /var/lib/tidewater\n  tidewater rotate-keys --home /var/lib/tidewater --keep-keys --peer north2.example:7400",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			home, err := config.Load(dir)
			if err != nil {
				return err
			}
			if keepKeys && addresses == (epoch.Addresses{}) {
				return errors.New("--keep-keys: give an address to change")
			}
			var operator instruction.Signer
			if key != "" {
				if operator, err = readSigner(key); err != nil {
					return err
				}
			}
			d.findFrom(command, dir, home)
			return d.run(command, func(ctx context.Context, c *client.Client) error {
				return d.rotate(ctx, command, c, home.Paths.Key, operator, !keepKeys, addresses, after)
			})
		},
	}
	command.Flags().StringVar(&dir, "home", "", "the validator's home `DIR`")
	command.Flags().BoolVar(&keepKeys, "keep-keys", false, "change only the addresses")
	command.Flags().StringVar(&key, "key", "", "send it as the operator with this key `FILE`")
	command.Flags().Uint64Var(&after, "after", 0, "to go back to earlier addresses: the `SERIAL` of the last rotation, which the refusal names")
	addAddressFlags(command, &addresses)
	cli.Require(command, "home")
	d.addFlags(command)
	return command
}

// findFrom takes from a validator's home whatever the flags have not said about the network.
func (d *desk) findFrom(command *cobra.Command, dir string, home config.Home) {
	if !command.Flags().Changed("genesis") {
		d.genesis, d.handovers = home.Paths.Genesis, cmp.Or(d.handovers, filepath.Join(dir, "handovers.json"))
		if err := d.copyHandovers(home.Paths.Data); err != nil && !errors.Is(err, fs.ErrNotExist) {
			command.PrintErrf("warning: the validator's own handovers are not used: %v\n", err)
		}
	}
	if len(d.nodes) == 0 && d.addresses == "" {
		d.addresses = home.Paths.Addresses
	}
}

// copyHandovers adds a node's handovers to the desk's file. They say where the relays are now, when none may be left at
// the founders' addresses.
func (d *desk) copyHandovers(data string) error {
	file, err := d.loadGenesis()
	if err != nil {
		return err
	}
	verifier, err := receipt.NewVerifier(file)
	if err != nil {
		return err
	}
	if _, err := roster.ReadHandovers(disk.OS{}, data, verifier.History(), slog.New(slog.DiscardHandler)); err != nil {
		return err
	}
	for _, restart := range verifier.History().Restarts() { // The validator goes by them already, and has no receipts to lose.
		d.confirming = append(d.confirming, restart.Change.Hash())
	}
	return verifier.SaveHandovers(d.handoversPath())
}

// rotate replaces a validator's keys or addresses, unless an earlier run's rotation to the same end is under way, and
// waits until that is in force. operator sends it, if it has a key.
func (d *delivery) rotate(ctx context.Context, command *cobra.Command, c *client.Client, keyring string, operator instruction.Signer, newKeys bool, to epoch.Addresses, after uint64) error {
	now, err := governance.Read(ctx, c)
	if err != nil {
		return err
	}
	if err := governance.CheckNoReturn(now, keyring, to, after); err != nil {
		return err
	}
	rotation, err := governance.Rotate(now, keyring, newKeys, to)
	if errors.Is(err, governance.ErrNothingNew) {
		command.PrintErrf("This makes nothing new: %v.\n", err)
		return nil
	} else if err != nil {
		return err
	}
	if newKeys {
		command.PrintErrf("The new keys of validator %d are in %s.\n", rotation.Validator, rotation.KeyFile)
	}
	if rotation.UnderWay {
		command.PrintErrf("This makes nothing new, but waits for the rotation of %s.\n", formatTime(int64(rotation.Amendment.Serial)))
		return awaitInForce(ctx, command, c, rotation.Amendment)
	}
	if operator.Secret != nil {
		rotation.Sender = operator
	}
	return d.amendAndWait(ctx, command, c, rotation.Amendment, rotation.Sender)
}
