//go:build cgo && unix

package main

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/founding"
	"github.com/tidewater-clearing/tidewater/keys"
)

// addNodeCommands adds what takes a Unix system, and cgo to sign votes with. Other builds have only the desk's commands.
func addNodeCommands(root *cobra.Command) {
	cli.AddGroup(root, "Found a network and run a node:", newGenesisCommand(), newInitCommand(), newNodeCommand(), newLedgerNodeCommand(),
		newRotateKeysCommand(), newMigrateCommand(), newBucketCommand())
	cli.AddGroup(root, "Try it:", newDevnetCommand(), newVersionCommand())
}

func (k *keyMaking) nodeCommands() []*cobra.Command {
	validator, network := config.ValidatorKey{Vote: config.NewSeed(), Network: config.NewSeed()}, config.NewSeed()
	networkPublic := func() string { return hex.EncodeToString(network.Ed25519()[ed25519.SeedSize:]) }
	return []*cobra.Command{
		k.nodeCommand("validator", "Make the keys with which a validator votes and connects", validator, func() string { return founding.PublicKey(founding.Validator("", 0, validator)) }),
		k.nodeCommand("observer", "Make the key by which relays and desks know an observer", config.ObserverKey{Network: network}, networkPublic),
		k.nodeCommand("link", "Make the key that a validator shares with a ledger node on another machine", config.LinkKey{Network: network}, networkPublic),
	}
}

func (k *keyMaking) nodeCommand(kind, short string, key config.Key, public func() string) *cobra.Command {
	return &cobra.Command{
		Use: kind + " --out FILE", Short: short, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if keys.InHSM(k.out) {
				return errors.New("--out: only a member's or a user's key can be kept in an HSM")
			}
			return k.save(command, key, public())
		},
	}
}
