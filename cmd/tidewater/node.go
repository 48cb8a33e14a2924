//go:build cgo && unix

package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/keyfile"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

func newNodeCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a validator or an observer",
		Long: `Run the validator or observer whose home directory "tidewater init" made, until it is interrupted.

A validator that is among the largest also runs a ledger node, as a second process. It starts that
whenever the table calls for one, starts it again if it ends, and goes on voting meanwhile.

After every start it catches up before it answers, and a validator sits out a few heights before it votes.`,
		Example: "  tidewater node --home /var/lib/tidewater",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			home, err := config.Load(directory)
			if err != nil {
				return err
			}
			if err := keyfile.HideMemory(); err != nil {
				return err
			}
			program, err := os.Executable()
			if err != nil {
				return err
			}
			options := nodeOptions(command, home)
			options.LedgerCommand = func(ctx context.Context) (*exec.Cmd, error) {
				child := exec.CommandContext(ctx, program, "ledger-node", "--home", directory)
				if runtime.GOOS == "linux" { // A new program may have been put at that path. This is the one that runs.
					child.Path = "/proc/self/exe"
				}
				child.Stderr = command.ErrOrStderr()
				return child, nil
			}
			return node.Run(command.Context(), options)
		},
	}
	command.Flags().StringVar(&directory, "home", ".", "the node's home directory")
	return cli.AsService(command)
}

func nodeOptions(command *cobra.Command, home config.Home) node.Options {
	return node.Options{Home: home, FS: disk.OS{}, Now: time.Now, Log: command.ErrOrStderr(), OwnsProcess: true, Mistakes: mistakes}
}

func newLedgerNodeCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "ledger-node",
		Short: "Run a validator's ledger node on a machine of its own",
		Long: `"tidewater node" starts a validator's ledger node by itself, so you need this only to put the two on separate machines.

Give this machine a copy of the validator's config.toml with ledger.link and ledger.link_key set, the link's key, the
genesis and the opening positions. It needs no other key. It then waits for the validator to call, until it is interrupted.`,
		Example: "  tidewater ledger-node --home /var/lib/tidewater",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			home, err := config.Load(directory)
			if err != nil {
				return err
			}
			if home.Ledger.IsRemote() {
				return node.ServeLedgerNodes(command.Context(), nodeOptions(command, home))
			}
			return node.RunLedgerNode(command.Context(), nodeOptions(command, home))
		},
	}
	command.Flags().StringVar(&directory, "home", ".", "the directory that has config.toml")
	return cli.AsService(command)
}

// loadStoppedHome reads a home in which a command is to write. The history knows only the genesis.
func loadStoppedHome(directory string) (config.Home, *epoch.History, error) {
	home, err := config.Load(directory)
	if err = cmp.Or(err, refuseRoot(directory)); err != nil {
		return home, nil, err
	}
	history, err := loadOrigin(home.Paths.Genesis)
	if err == nil {
		history.ResolveForks(home.History.ForksResolvedTo)
	}
	return home, history, err
}

// refuseRoot fails if root is about to write in another user's home, since that user could not open the files.
func refuseRoot(home string) error {
	directory, err := os.Stat(home)
	if err == nil && os.Geteuid() == 0 && directory.Sys().(*syscall.Stat_t).Uid != 0 {
		return fmt.Errorf("%s belongs to another user: run this as that user, or the validator could not read its record", home)
	}
	return err
}
