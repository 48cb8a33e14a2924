package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/aliases"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
)

const aliasesUsage = "`FILE` of the settings that keep your clients' names at the desk (default: aliases.toml beside the genesis file, if it is there)"

// openAliases sets d.names, which stays nil for a desk without aliases. It may ask for a passphrase.
func (d *desk) openAliases() error {
	if d.names != nil {
		return nil
	}
	path := cmp.Or(d.aliases, filepath.Join(filepath.Dir(d.genesis), "aliases.toml"))
	if _, err := os.Lstat(path); d.aliases == "" && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	names, err := readAliases(path)
	if d.names = names; err != nil {
		return fmt.Errorf("the aliases in %s: %w", path, err)
	}
	return nil
}

func readAliases(path string) (*aliases.Names, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var settings aliases.Settings
	if err := config.DecodeTOML(text, &settings); err != nil || settings.Key == "" {
		return nil, cmp.Or(err, errors.New("key: must name the file that `tidewater keygen aliases` has made"))
	}
	if !filepath.IsAbs(settings.Key) {
		settings.Key = filepath.Join(filepath.Dir(path), settings.Key)
	}
	key, err := config.ReadAliasKey(settings.Key)
	if err != nil {
		return nil, err
	}
	return aliases.New(key.Member, key.Secret, settings)
}

func (d *desk) conceal(in *instruction.Instruction) error {
	if err := d.openAliases(); err != nil {
		return err
	}
	return d.names.Conceal(in)
}

// concealLines names the first line that can't be concealed.
func (d *desk) concealLines(lines []bulk.Line) error {
	for i := range lines {
		if err := d.names.Conceal(&lines[i].Instruction); err != nil {
			return fmt.Errorf("line %d: %w", lines[i].Number, err)
		}
	}
	return nil
}

// concealAccountFlag takes one of a member's accounts, with or without MEMBER/, and keeps that form.
func concealAccountFlag(names *aliases.Names, member uint64, text string) (string, error) {
	account, before := instruction.Account{Member: member, ID: text}, ""
	if full := new(accountFlag); full.Set(text) == nil && full.Member == member {
		account, before = instruction.Account(*full), text[:len(text)-len(full.ID)]
	}
	id, err := names.ConcealAccount(account)
	if err != nil {
		return "", &instruction.FieldError{Field: "account", Problem: err.Error()}
	}
	return before + id, nil
}

func (k *keyMaking) aliasesCommand() *cobra.Command {
	var key config.AliasKey
	command := &cobra.Command{
		Use: "aliases --member NUMBER --out FILE", Short: "Make the key that keeps your clients' names at the desk", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key.Secret = config.NewSeed()
			return k.save(command, key, aliases.PublicKey(key.Secret))
		},
	}
	command.Flags().Uint64Var(&key.Member, "member", 0, "the member's number")
	cli.Require(command, "member")
	return command
}

func newAliasCommand() *cobra.Command {
	var d desk
	command := &cobra.Command{
		Use:   "alias [MEMBER/ACCOUNT...]",
		Short: "Print the aliases of your accounts, or the names behind them",
		Long: `Print each account's name at the desk and then on the ledger. Give either. Counterparties must instruct with the second.
Without an account, print the public key that they need to match on clients.`,
		Example: "  tidewater alias 11/PENSION-FUND-7",
		Args:    cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, accounts []string) error {
			if err := d.openAliases(); err != nil || d.names == nil {
				return cmp.Or(err, errors.New("there is no aliases.toml beside the genesis file: give --aliases"))
			} else if len(accounts) == 0 {
				fmt.Fprintln(command.OutOrStdout(), d.names.Fingerprint())
			}
			for _, text := range accounts {
				var account accountFlag
				if err := account.Set(text); err != nil {
					return fmt.Errorf("%q %w", text, err)
				} else if account.Member != d.names.Member() {
					return fmt.Errorf("%q is not member %d's, whose aliases these are", text, d.names.Member())
				}
				id, err := d.names.ConcealAccount(instruction.Account(account))
				if source, _ := instruction.Account(account).Source(); err != nil && !instruction.IsAlias(source.ID) {
					return err
				}
				account.ID = cmp.Or(id, account.ID)
				fmt.Fprintf(command.OutOrStdout(), "%d/%s\t%v\n", account.Member, d.names.ShowAccount(instruction.Account(account)), instruction.Account(account))
			}
			return nil
		},
	}
	command.Flags().StringVar(&d.genesis, "genesis", "genesis.json", "the network's genesis `FILE`")
	command.Flags().StringVar(&d.aliases, "aliases", "", aliasesUsage)
	return command
}
