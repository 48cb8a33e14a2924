package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/restart"
)

func newRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restart",
		Short: "Bring the network back after a fork, or a stall that waiting can't end",
		Long: `Bring the network back after a fork, the loss of signing records or ledgers, or the loss of a third of stake.

  1. halt      Each surviving validator stops voting for good, and writes down what it knows.
  2. draft     One operator finds the best block to go on from. Desks then have time to show later receipts.
  3. sign      The operators sign, each only once.
  4. install   One validator is given the restart, and those that have halted learn it from that one.
  5. confirm   Each desk confirms the restart's id. Its commands stop until it has.
  6. lost      Each desk lists what was undone, and sends that again.

"A restart" in docs/recovery.md has the whole procedure, and says what it trusts.`,
	}
	halt, install := restartNodeCommands()
	command.AddCommand(halt...)
	command.AddCommand(newRestartDraftCommand(), newRestartSignCommand())
	command.AddCommand(append(install, newRestartConfirmCommand(), newRestartLostCommand())...)
	return command
}

// loadOrigin returns a history that knows only the genesis file at a path.
func loadOrigin(path string) (*epoch.History, error) {
	file, err := genesis.LoadCurrent(path)
	if err != nil {
		return nil, err
	}
	return epoch.NewHistory(file, chain.BLS())
}

// A checkedRestart is a restart's file, of which all is verified but the operators' signatures.
type checkedRestart struct {
	*restart.File
	from, next *epoch.Epoch
}

func readRestart(path string, origin *epoch.History) (*checkedRestart, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	checked := new(checkedRestart)
	if checked.File, err = restart.ParseFile(text, origin.First().ID); err == nil {
		checked.from, checked.next, err = checked.Check(origin)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return checked, nil
}

// signers returns the epoch whose operators sign.
func (r *checkedRestart) signers() *epoch.Epoch {
	last, _ := r.from.LastBefore(r.Restart().Change.Restart) // Check has done that.
	return last
}

func (r *checkedRestart) print(output io.Writer) (err error) {
	for _, line := range restart.Describe(r.Restart(), r.from, r.next) {
		_, failed := fmt.Fprintln(output, line)
		err = errors.Join(err, failed)
	}
	return err
}
