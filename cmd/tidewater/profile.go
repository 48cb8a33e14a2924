package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/keyfile"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/keys"
)

// A profile has a desk's usual values for some flags.
type profile struct {
	Key            string   `toml:"key"`
	PassphraseFile string   `toml:"passphrase-file"`
	Aliases        string   `toml:"aliases"`
	Genesis        string   `toml:"genesis"`
	Handovers      string   `toml:"handovers"`
	Addresses      string   `toml:"addresses"`
	Nodes          []string `toml:"node"`
	OwnNodes       []string `toml:"own-node"`
}

// addSharedFlags gives every command --passphrase-file and --profile.
func addSharedFlags(root *cobra.Command) {
	var path string
	flags := root.PersistentFlags()
	var passphraseFiles []string
	flags.StringArrayVar(&passphraseFiles, "passphrase-file", nil, "`FILE` whose first line is a key's passphrase, or - for the standard input (default: ask)")
	flags.StringVar(&path, "profile", "", "`FILE` with a desk's usual key and network (default: $TIDEWATER_PROFILE, or tidewater/profile.toml among your settings)")
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := applyProfile(command, cmp.Or(path, os.Getenv("TIDEWATER_PROFILE")))
		if len(passphraseFiles) > 0 {
			keyfile.Process.Files = passphraseFiles
		}
		return err
	}
}

func isForDesks(command *cobra.Command) bool {
	handlesKeys := slices.Contains([]string{"member", "user", "aliases", "public-key", "encrypt-key"}, command.Name())
	return handlesKeys || command.Flag("genesis") != nil && command.Flag("home") == nil
}

func applyProfile(command *cobra.Command, path string) error {
	if !isForDesks(command) {
		return nil
	}
	named := path != ""
	if settings, err := os.UserConfigDir(); !named && err == nil {
		path = filepath.Join(settings, "tidewater", "profile.toml")
	}
	text, err := os.ReadFile(path)
	if !named && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)) { // A service may have no way into its home.
		return nil
	} else if err != nil {
		return fmt.Errorf("the profile: %w", err)
	}
	p, err := parseProfile(text, filepath.Dir(path))
	if err == nil {
		err = p.fillIn(command)
	}
	if err != nil {
		return fmt.Errorf("the profile %s: %w", path, err)
	}
	return nil
}

func parseProfile(text []byte, dir string) (p profile, err error) {
	if err := config.DecodeTOML(text, &p); err != nil {
		return p, err
	}
	if p.Addresses != "" && len(p.Nodes) > 0 {
		return p, errors.New("give node or addresses, and not both")
	}
	for _, path := range []*string{&p.Key, &p.Aliases, &p.PassphraseFile, &p.Genesis, &p.Handovers, &p.Addresses} {
		if *path != "" && *path != "-" && !keys.InHSM(*path) && !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
	return p, nil
}

// fillIn sets the flags that the command line has left open.
func (p profile) fillIn(command *cobra.Command) (err error) {
	flags := command.Flags()
	set := func(name string, values ...string) {
		if flags.Lookup(name) == nil || flags.Changed(name) {
			return
		}
		for _, value := range values {
			if value != "" {
				err = errors.Join(err, flags.Set(name, value))
			}
		}
	}
	// With a key, cosign signs what it would otherwise only show. The network's status takes none.
	if command.Name() != "cosign" && (command.Name() != "status" || flags.NArg() > 0) {
		set("key", p.Key)
	}
	set("aliases", p.Aliases)
	set("passphrase-file", p.PassphraseFile)
	if flags.Changed("genesis") { // The rest may be of another network.
		return err
	}
	set("genesis", p.Genesis)
	set("handovers", p.Handovers)
	if !slices.ContainsFunc([]string{"node", "own-node", "addresses"}, flags.Changed) {
		set("addresses", p.Addresses)
		set("node", p.Nodes...)
		set("own-node", p.OwnNodes...)
	}
	return err
}
