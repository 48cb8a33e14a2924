package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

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
	command := &cobra.Command{
		Use:   "rotate-keys --home DIR",
		Short: "Replace a validator's keys or its addresses, while it runs",
		Long: `Make new keys beside the validator's present ones, ask the network to use them, and wait until it does.
Run it on the validator's machine, as its user or as root. The node finds the new file by itself, and keeps voting.

Back up the new file at once. Destroy the old one only when this has said that the new keys are in force.
If it was interrupted before that, run it again: it finishes that rotation, and makes no new keys.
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
				e := errand{filepath.Join(dir, "rotation.json"), fmt.Sprintf("%t %q", keepKeys, addresses), operator, func() (*epoch.Amendment, instruction.Signer, error) {
					return rotate(ctx, command, c, home.Paths.Key, operator, !keepKeys, addresses)
				}, unfinishedRotation(command, home.Paths.Key), abandonedRotation(home.Paths.Key)}
				return d.amendAndForget(ctx, command, c, e)
			})
		},
	}
	command.Flags().StringVar(&dir, "home", "", "the validator's home `DIR`")
	command.Flags().BoolVar(&keepKeys, "keep-keys", false, "change only the addresses")
	command.Flags().StringVar(&key, "key", "", "send it as the operator with this key `FILE`")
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
	return verifier.SaveHandovers(d.handoversPath())
}

// rotate returns a validator's amendment, and who sends it.
func rotate(ctx context.Context, command *cobra.Command, c *client.Client, keyring string, operator instruction.Signer, newKeys bool, to epoch.Addresses) (*epoch.Amendment, instruction.Signer, error) {
	now, err := governance.Read(ctx, c)
	if err != nil {
		return nil, operator, err
	}
	rotation, err := governance.Rotate(now, keyring, newKeys, to)
	if err != nil {
		return nil, operator, err
	}
	if operator.Secret != nil {
		rotation.Sender = operator
	}
	if newKeys {
		command.PrintErrf("The new keys of validator %d are in %s.\n", rotation.Validator, rotation.KeyFile)
	}
	return rotation.Amendment, rotation.Sender, nil
}

// unfinishedRotation returns the test of whether an earlier run's rotation has yet to be finished. Destroying the old
// keys is its last step, so once they are gone the command is meant to make new ones. To finish that rotation again
// would have the operator destroy the only keys that are left. So it would after a later rotation, if the home has come
// from a backup.
func unfinishedRotation(command *cobra.Command, keyring string) func(*governance.State, *epoch.Amendment, *epoch.Epoch) (bool, error) {
	return func(now *governance.State, amendment *epoch.Amendment, amended *epoch.Epoch) (bool, error) {
		keys, rotates := amendment.Terms.(*epoch.RotateKeys)
		files, err := config.KeyFiles(keyring)
		if err != nil || !rotates || areReplaced(keys, now) {
			return false, err
		}
		file, found := files[keys.VoteKey]
		if !found {
			return false, fmt.Errorf("an earlier run's rotation has been accepted, but its keys are missing from %s and the files beside it. Restore them from a backup, and until then don't stop the node: it may have the only copy", keyring)
		}
		if amended != nil && files[amended.Validators[keys.Validator].VoteKey] == "" {
			return false, nil
		}
		command.PrintErrf("Keep %s: it has the keys that an earlier run put forward.\n", file)
		return true, nil
	}
}

// areReplaced reports whether the validator's last accepted rotation is to other keys or addresses than these.
func areReplaced(keys *epoch.RotateKeys, now *governance.State) bool {
	for _, amendment := range slices.Backward(now.Accepted()) {
		if last, rotates := amendment.Terms.(*epoch.RotateKeys); rotates && last.Validator == keys.Validator {
			return last.VoteKey != keys.VoteKey || last.Addresses != keys.Addresses
		}
	}
	return false
}

// abandonedRotation returns the test of whether the new keys of an earlier run's rotation have left the keyring. To send
// it then would cost the validator its seat.
func abandonedRotation(keyring string) func(*epoch.Amendment) bool {
	return func(amendment *epoch.Amendment) bool {
		keys, rotates := amendment.Terms.(*epoch.RotateKeys)
		files, err := config.KeyFiles(keyring)
		return err != nil || rotates && files[keys.VoteKey] == ""
	}
}

func newConvictCommand() *cobra.Command {
	var d delivery
	var validator uint32
	var key, votes string
	command := &cobra.Command{
		Use:   "convict --validator NUMBER [--votes HEX] [--key FILE]",
		Short: "Submit the evidence that a validator broke a signing rule, so that it loses its stake",
		Long: `Submit two votes of one validator that no honest validator signs both of, and wait until it has lost its
stake. Without --votes, they are fetched from the nodes. Anyone may do this, with no key at all. But those
without one share a few places in each block, so a member does better to give its own.`,
		Example: "  tidewater convict --validator 17 --key desk.key",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			sender := governance.Anyone()
			if key != "" {
				if sender, err = readSigner(key); err != nil {
					return err
				}
			}
			return d.run(command, func(ctx context.Context, c *client.Client) error {
				path := filepath.Join(filepath.Dir(d.handoversPath()), fmt.Sprintf("conviction-%d.json", validator))
				return d.amendAndWait(ctx, command, c, errand{path, c.ChainID().String(), sender, func() (*epoch.Amendment, instruction.Signer, error) {
					amendment, err := governance.Accuse(ctx, c, validator, votes)
					if err != nil {
						err = fmt.Errorf("validator %d: %w", validator, err)
					}
					return amendment, sender, err
				}, nil, nil})
			})
		},
	}
	command.Flags().Uint32Var(&validator, "validator", 0, "the validator's `NUMBER`")
	command.Flags().StringVar(&votes, "votes", "", "the two votes as the API's ListEvidence gives them, in `HEX`adecimal")
	command.Flags().StringVar(&key, "key", "", "send it as the member with this key `FILE`")
	cli.Require(command, "validator")
	d.addFlags(command)
	return command
}
