package observer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A restart may give up blocks that the observer has served, and rests on the operators' word. So the observer treats it as
// a desk does. Its client meets the restart and stops. The observer then saves the restart and ends, and opens only once its
// owner has confirmed that. Its ledger node sets aside what was given up as it opens.

// ErrRestarted ends Run, once a new restart is on disk. Open the observer again, with a new history.
var ErrRestarted = errors.New("the network has been restarted")

// takeConfirmed adds the confirmed restarts that the observer lacks, and fails unless it then has just the confirmed ones.
// One that has halted for a fork meets no restart, and gets it only from the file that its owner has confirmed it by.
func (o *Observer) takeConfirmed() (confirmed []genesis.Hash, err error) {
	path := o.config.DeskHandovers
	if confirmed, err = receipt.ReadConfirmed(receipt.ConfirmedBeside(path)); err != nil {
		return nil, err
	}
	isMissing := func(id genesis.Hash) bool { return !o.history.Knows(id) }
	if slices.ContainsFunc(confirmed, isMissing) {
		desk, err := receipt.NewVerifier(o.history.First().Genesis)
		if err == nil {
			err = desk.LoadHandovers(path)
		}
		if err == nil {
			err = takeRestarts(o.history, desk.History(), o.handovers)
		}
		if err != nil {
			return nil, err
		}
	}
	if at := slices.IndexFunc(confirmed, isMissing); at >= 0 {
		return nil, fmt.Errorf("the restart %v is confirmed, and is not in %s: confirm it again", confirmed[at], path)
	}
	for _, restart := range o.history.Restarts() {
		if !slices.Contains(confirmed, restart.Change.Hash()) {
			return nil, &receipt.UnconfirmedRestartError{Restart: receipt.RestartOf(o.history, restart)}
		}
	}
	return confirmed, nil
}

// takeRestarts gives a history the restarts of another, and saves them.
func takeRestarts(history, from *epoch.History, files *roster.Handovers) error {
	for range from.Restarts() {
		if err := history.TakeRestart(from.Handovers(0, math.MaxInt)); err != nil {
			return err
		}
	}
	return files.Save()
}

// awaitRestart returns ErrRestarted once the observer's client has stopped, which it does for nothing else.
func (o *Observer) awaitRestart(ctx context.Context) error {
	select {
	case <-o.client.Done():
		return ErrRestarted
	case <-ctx.Done():
		return nil
	}
}

// saveRestart saves what the client has stopped at. The ledger node is still open, so its history must not change.
func (o *Observer) saveRestart() error {
	history, ledger := o.history.Fork(), o.config.Ledger
	files, err := roster.OpenHandovers(ledger.Files, ledger.Data, history, o.log)
	if err == nil {
		err = takeRestarts(history, o.client.Verifier().History(), files)
	}
	if err != nil {
		return fmt.Errorf("saving the network's restart: %w", err)
	}
	return ErrRestarted
}
