package main

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/founding"
)

func newKeygenCommand() *cobra.Command {
	var out string
	var asJSON bool
	command := &cobra.Command{
		Use:   "keygen",
		Short: "Make a validator's, a member's, an observer's or a link's secret key, and print its public key",
		Long: `Write a new secret key to a file that only you can read, and print the public key, which is all
that anyone else needs. An existing file is never replaced.`,
	}
	command.PersistentFlags().StringVar(&out, "out", "", "file for the secret key")
	command.PersistentFlags().BoolVar(&asJSON, "json", false, "print JSON")
	command.MarkPersistentFlagRequired("out")
	save := func(command *cobra.Command, write func(path string) error, public string) error {
		if err := write(out); err != nil {
			return err
		}
		if asJSON {
			return cli.PrintJSON(command.OutOrStdout(), map[string]string{"file": out, "public_key": public})
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), public)
		return err
	}
	command.AddCommand(newValidatorKeyCommand(save), newMemberKeyCommand(save), newObserverKeyCommand(save), newLinkKeyCommand(save))
	return command
}

// A keySaver writes a secret key, and prints its public one.
type keySaver func(command *cobra.Command, write func(path string) error, public string) error

func newValidatorKeyCommand(save keySaver) *cobra.Command {
	return &cobra.Command{
		Use: "validator --out FILE", Short: "Make the keys with which a validator votes and connects", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key := config.ValidatorKey{Vote: config.NewSeed(), Network: config.NewSeed()}
			return save(command, key.Write, founding.PublicKey(founding.Validator("", 0, key)))
		},
	}
}

func newMemberKeyCommand(save keySaver) *cobra.Command {
	var key config.MemberKey
	member := &cobra.Command{
		Use: "member --member NUMBER --out FILE", Short: "Make the key with which a member signs instructions", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key.Signing = config.NewSeed()
			public := founding.Member("", key).Key
			return save(command, key.Write, hex.EncodeToString(public[:]))
		},
	}
	member.Flags().Uint64Var(&key.Member, "member", 0, "the member's number")
	member.Flags().Uint64Var(&key.Version, "version", 0, "for a replacement, one more than the version of the key that it replaces")
	cli.Require(member, "member")
	return member
}

func newObserverKeyCommand(save keySaver) *cobra.Command {
	return &cobra.Command{
		Use: "observer --out FILE", Short: "Make the key by which relays and desks know an observer", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key := config.ObserverKey{Network: config.NewSeed()}
			public := key.Public()
			return save(command, key.Write, hex.EncodeToString(public[:]))
		},
	}
}

func newLinkKeyCommand(save keySaver) *cobra.Command {
	return &cobra.Command{
		Use: "link --out FILE", Short: "Make the key that a validator shares with a ledger node on another machine", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key := config.LinkKey{Network: config.NewSeed()}
			return save(command, key.Write, hex.EncodeToString(key.Network.Ed25519()[ed25519.SeedSize:]))
		},
	}
}
