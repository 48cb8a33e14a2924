//go:build cgo && unix

package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/founding"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
)

func newInitCommand() *cobra.Command {
	var dir string
	var neverVoted bool
	home := config.Default()
	home.Paths.Opening, home.Paths.Addresses = "", ""
	command := &cobra.Command{
		Use:   "init --home DIR --key FILE --genesis FILE [--opening FILE] (--addresses FILE | --join HOST:PORT)",
		Short: "Make a home directory for a validator that has never voted, or for an observer",
		Long: `Check the files, then write a commented config.toml and an empty signing record.

The empty record asserts that this key has never signed a vote on this network. So run init once
for each key, and never to replace a lost disk: for that, keep config.toml and just start the node.

With --join, the key need not be in the genesis: the validator waits until the operators add it.

With --permit, make the home of a member's observer instead. That signs nothing, and has no record.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			home.Ledger.Peer = cmp.Or(home.Ledger.Peer, roster.PortsAbove(home.Listen.Peer, roster.LedgerPortOffset))
			home.Ledger.Admin = cmp.Or(home.Ledger.Admin, roster.PortsAbove(home.Listen.Admin, 2))
			home.History.ArchiveByStake = home.History.Archive || !command.Flags().Changed("archive")
			name, err := initHome(dir, home, neverVoted)
			if err != nil {
				return err
			}
			return describeHome(command.OutOrStdout(), dir, name, home)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&dir, "home", "", "directory to make")
	addHomeFlags(flags, &home)
	flags.BoolVar(&neverVoted, "never-voted", false, "for a key whose directory is read-only, and which so can't be marked as used: you vouch that it has never run on this network")
	cli.Require(command, "home", "key", "genesis")
	command.MarkFlagsOneRequired("addresses", "join")
	return command
}

// describeHome says what has been made, and where that differs from what was asked for.
func describeHome(output io.Writer, dir, name string, asked config.Home) error {
	home, err := config.Load(dir)
	if err != nil {
		return err
	}
	file, err := genesis.Load(home.Paths.Genesis)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "%s is the home of %s. Start it with: tidewater node --home %[1]s\n", dir, name)
	fmt.Fprintln(output, "Chain id", file.ChainID())
	if home.History.Archive {
		fmt.Fprintln(output, "It is an archive: it keeps every block, so its disk fills for ever.")
	}
	if asked.Paths.Opening != "" && home.Paths.Opening == "" {
		fmt.Fprintf(output, "It is a leaf, and has no use for %s, which shows every member's positions. Delete this machine's copy.\n", asked.Paths.Opening)
	}
	return nil
}

func addHomeFlags(flags *pflag.FlagSet, home *config.Home) {
	flags.StringVar(&home.Paths.Key, "key", "", "the node's secret key, from keygen")
	flags.StringVar(&home.Paths.Permit, "permit", "", "for an observer: its member's permit, from the permit command")
	flags.StringVar(&home.Paths.Genesis, "genesis", "", "the network's genesis.json")
	flags.StringVar(&home.Paths.Opening, "opening", "", "the network's opening.state, for a founding relay or an observer")
	flags.StringVar(&home.Paths.Addresses, "addresses", "", "CSV file with the columns validator,peer,api[,region[,ledger]], in the order of genesis")
	flags.StringSliceVar(&home.Peers.Join, "join", nil, "for a newcomer: the peer address of a running validator; --addresses is then optional, if you trust that validator for them")
	flags.StringVar(&home.Listen.Peer, "listen-peer", home.Listen.Peer, "where other validators connect")
	flags.StringVar(&home.Listen.API, "listen-api", home.Listen.API, "where desks connect")
	flags.StringVar(&home.Listen.Admin, "listen-admin", home.Listen.Admin, "loopback address for metrics and profiling")
	flags.StringVar(&home.Ledger.Peer, "listen-ledger", "", "where other ledger nodes connect to this validator's, when it has one (default: three ports above --listen-peer)")
	flags.StringVar(&home.Ledger.Admin, "listen-ledger-admin", "", "loopback address for that ledger node's console, metrics and profiling (default: two ports above --listen-admin)")
	flags.BoolVar(&home.History.Archive, "archive", false, "keep every block; this has no effect on a leaf (default: the largest validators do, until they hold over a third of stake)")
	flags.BoolVar(&home.Observers.Serve, "serve-observers", false, "as a relay, send the chain to members' observers, if the network's operators allow them")
}

// initHome makes a validator's or an observer's home, and returns in words whose it is.
func initHome(dir string, home config.Home, neverVoted bool) (string, error) {
	if file, err := genesis.LoadCurrent(home.Paths.Genesis); err == nil && home.Paths.Opening != "" { // What follows reports a bad genesis.
		if err := replica.CheckOpening(file, home.Paths.Opening); err != nil {
			return "", fmt.Errorf("--opening: %w", err)
		}
	}
	if home.IsObserver() {
		permit, err := founding.InitObserver(dir, home)
		return fmt.Sprintf("an observer of member %d", permit.Member), err
	}
	validator, err := founding.Init(dir, home, neverVoted)
	return cmp.Or(validator.Name, "a newcomer"), err
}
