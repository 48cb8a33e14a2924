package main

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/keyfile"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
	"github.com/tidewater-clearing/tidewater/keys"
)

// keyMaking is the flags of keygen.
type keyMaking struct {
	out         string
	plain, json bool
}

func newKeygenCommand() *cobra.Command {
	var k keyMaking
	command := &cobra.Command{
		Use:   "keygen",
		Short: "Make a secret key, and print its public key",
		Long: `Write a new secret key to a file that only you can read, and print the public key, which is all
that anyone else needs. An existing key is never replaced.

The file is encrypted with the passphrase from --passphrase-file, from systemd's credentials, or
from you at the terminal. With none of those it takes --plain, unless it is a link key.`,
	}
	flags := command.PersistentFlags()
	flags.StringVar(&k.out, "out", "", "`FILE` for the secret key")
	// --plain saves a third of a second each time that the key is read. It is off by default, because whoever copies
	// the file then has the key. Give it for a trial. See journal/keys.md.
	flags.BoolVar(&k.plain, "plain", false, "don't encrypt the file")
	flags.BoolVar(&k.json, "json", false, "print JSON")
	command.MarkPersistentFlagRequired("out")
	command.AddCommand(k.memberCommand(), k.userCommand(), k.aliasesCommand())
	command.AddCommand(k.nodeCommands()...)
	return command
}

// save writes a secret key, and prints its public one.
func (k *keyMaking) save(command *cobra.Command, key config.Key, public string) (err error) {
	var passphrase string
	if !k.plain {
		passphrase, err = keyfile.Process.New(k.out)
	}
	if err != nil {
		return err
	}
	// A link key guards no assets and no votes.
	if _, isLink := key.(config.LinkKey); passphrase == "" && !k.plain && !isLink {
		return errors.New("no key was made, since there is no terminal at which to ask for a passphrase: give --passphrase-file, or --plain")
	}
	if err := config.WriteKey(key, k.out, passphrase); err != nil {
		return err
	}
	if passphrase == "" && !k.plain {
		command.PrintErrf("warning: %s is not encrypted, since there is no --passphrase-file and no terminal to ask at\n", k.out)
	}
	return k.print(command, public)
}

func (k *keyMaking) print(command *cobra.Command, public string) error {
	fields := map[string]string{"public_key": public}
	if !keys.InHSM(k.out) { // A URI may hold a PIN.
		fields["file"] = k.out
	}
	if k.json {
		return cli.PrintJSON(command.OutOrStdout(), fields)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), public)
	return err
}

func (k *keyMaking) memberCommand() *cobra.Command {
	var key config.MemberKey
	member := &cobra.Command{
		Use: "member (--member NUMBER --out FILE | --out pkcs11:URI)", Short: "Make the key with which a member signs instructions", Args: cobra.NoArgs,
		Example: `  tidewater keygen member --member 7 --out desk.key
  tidewater keygen member --out 'pkcs11:token=desk;object=root?module-path=/usr/lib/softhsm/libsofthsm2.so&x-member=7'`,
		RunE: func(command *cobra.Command, _ []string) error {
			key.Signing = config.NewSeed()
			return k.saveSigningKey(command, key)
		},
	}
	member.Flags().Uint64Var(&key.Member, "member", 0, "the member's number")
	member.Flags().Uint64Var(&key.Version, "version", 0, "for a replacement, one more than the version of the key that it replaces")
	return member
}

func (k *keyMaking) userCommand() *cobra.Command {
	var key config.MemberKey
	user := &cobra.Command{
		Use: "user (--member NUMBER --out FILE | --out pkcs11:URI)", Short: `Make a key for one of a member's people or programs, for "user add"`, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if keys.InHSM(k.out) && !strings.Contains(k.out, "x-version=user") {
				return errors.New("the URI of a user's key must have x-version=user")
			}
			key.Signing = config.NewSeed()
			key.Version = instruction.Signer{Secret: key.Signing.Ed25519()}.Public().UserNumber()
			return k.saveSigningKey(command, key)
		},
	}
	user.Flags().Uint64Var(&key.Member, "member", 0, "the member's number")
	return user
}

// saveSigningKey saves a key, or has an HSM make one in its place.
func (k *keyMaking) saveSigningKey(command *cobra.Command, key config.MemberKey) error {
	switch named := command.Flags().Changed("member"); {
	case !keys.InHSM(k.out) && !named:
		return errors.New(`required flag "member" not set`)
	case !keys.InHSM(k.out):
		return k.save(command, key, hex.EncodeToString(key.Signing.Ed25519()[ed25519.SeedSize:]))
	case named || command.Flags().Changed("version"):
		return errors.New("for a key in an HSM, give the member and the version in the URI, as x-member and x-version")
	}
	signer, err := keys.GenerateInHSM(k.out)
	if err != nil {
		return err
	}
	return k.print(command, publicText(signer))
}

func publicText(signer instruction.Signer) string {
	public := signer.Public()
	return hex.EncodeToString(public[:])
}

func newPublicKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "public-key (FILE | pkcs11:URI)", Short: "Print the public half of a member's or a user's key", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			signer, err := keys.Open(names[0])
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), publicText(signer))
			}
			return err
		},
	}
}

func newEncryptKeyCommand() *cobra.Command {
	var passphraseFile string
	command := &cobra.Command{
		Use:   "encrypt-key FILE",
		Short: "Encrypt a key file of any kind, or change its passphrase",
		Long: `Replace a key file with one that is encrypted under a new passphrase. The key stays the same, so
older copies and backups still hold it. If one may have been stolen, replace the key itself.
A running node reads its --passphrase-file again. Restart one that got its passphrase in any other way.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error { return encryptKey(paths[0], passphraseFile) },
	}
	command.Flags().StringVar(&passphraseFile, "new-passphrase-file", "", "`FILE` whose first line is the new passphrase (default: ask)")
	return command
}

func encryptKey(path, passphraseFile string) error {
	text, _, err := keyfile.Process.Open(path)
	if err != nil {
		return err
	}
	if !config.IsKey(text) {
		return fmt.Errorf("%s: not a key file made by `tidewater keygen`", path)
	}
	var next keyfile.Passphrases
	if passphraseFile != "" {
		next.Files = []string{passphraseFile}
	}
	passphrase, err := next.New(path)
	if err != nil || passphrase == "" {
		return cmp.Or(err, errors.New("give --new-passphrase-file, or run this at a terminal"))
	}
	if text, err = keyfile.Encrypt(text, passphrase); err != nil {
		return err
	}
	return durable.WriteFile(path, text)
}
