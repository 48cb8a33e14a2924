//go:build cgo && unix

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/restart"
)

// restartNodeCommands returns the steps of a restart that are taken on a node, before the operators' and after them.
func restartNodeCommands() (before, after []*cobra.Command) {
	return []*cobra.Command{newRestartHaltCommand()}, []*cobra.Command{newRestartInstallCommand()}
}

func newRestartHaltCommand() *cobra.Command {
	var directory, out string
	var heights int
	command := &cobra.Command{
		Use:   "halt --home DIR --out FILE",
		Short: "Stop a validator voting until a restart, and write down what it knows",
		Long: `Sign Halt for a stopped validator, and write a file for "tidewater restart draft". That has no secrets and no instructions.

The validator votes again only after a restart; docs/recovery.md says what to do after a mistake. You may start it
meanwhile, and it then learns the restart from its peers. A validator without a sound signing record signs no Halt, and begins a new record.`,
		Example: "  sudo -u tidewater tidewater restart halt --home /var/lib/tidewater --out /tmp/bank-a.halt",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if heights < 1 || heights > epoch.MaxKept {
				return fmt.Errorf("--heights: %d is not between 1 and %d", heights, epoch.MaxKept)
			}
			home, history, err := loadStoppedHome(directory)
			if err != nil {
				return err
			}
			if err := checkReplaceable(out, "halt"); err != nil {
				return err
			}
			report, ledgerErr, err := node.Halt(home, history, heights)
			if err != nil {
				return err
			}
			if ledgerErr != nil {
				command.PrintErrln("warning: its ledger is left out:", ledgerErr)
			} else if home.Ledger.IsRemote() && len(report.Ledger) == 0 {
				command.PrintErrf("warning: its ledger is on another machine. If the draft lacks blocks, copy it to %s, and run this again.\n", home.Ledger.Data)
			}
			if err := save(out, report.Marshal(history.First().ID)); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s\nWrote %s. Send it to the operators.\n", describeReport(report), out)
			return err
		},
	}
	command.Flags().StringVar(&directory, "home", ".", "the validator's home directory")
	command.Flags().StringVar(&out, "out", "", "the `FILE` to write")
	command.Flags().IntVar(&heights, "heights", 2000, "how far back to list the ledger's blocks; after a fork, to before the chains parted")
	cli.Require(command, "out")
	return command
}

func describeReport(report *restart.Report) string {
	text := "Halted. Its signing record is not sound, so it has signed no Halt."
	if report.Halt != nil {
		text = fmt.Sprintf("Halted, and signed Halt at height %d.", report.Halt.Height)
	}
	if count := len(report.Ledger); count > 0 {
		text += fmt.Sprintf(" Its ledger ends with block %v of height %d.", report.Ledger[count-1].Hash(), report.Ledger[count-1].Height)
	}
	return text
}

func newRestartInstallCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "install FILE --home DIR",
		Short: "Give a stopped node a restart that the operators have signed",
		Long: `Check a restart, and save it in the home of a stopped validator or observer.

One relay is enough: validators that have halted learn the restart from their peers, and so does one that is restored from a
backup. Any other gives up no final block on a peer's word: its status then asks for this command.`,
		Example: "  sudo -u tidewater tidewater restart install restart.json --home /var/lib/tidewater",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			home, history, err := loadStoppedHome(directory)
			if err != nil {
				return err
			}
			file, err := readRestart(paths[0], history)
			if err != nil {
				return err
			}
			if err := node.InstallRestart(home, history, file.Handovers); err != nil {
				return fmt.Errorf("nothing was installed: %w", err)
			}
			if err := file.print(command.OutOrStdout()); err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), "Installed. Start the node.")
			return err
		},
	}
	command.Flags().StringVar(&directory, "home", ".", "the node's home directory")
	return command
}
