package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"

	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/restart"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// Halt is engine.Halt for a stopped validator's home. It adds what the ledger holds, with the headers of so many heights. If
// the ledger can't be opened, it returns the report without that, and the reason as ledgerErr.
func Halt(home config.Home, origin *epoch.History, heights int) (report *restart.Report, ledgerErr, err error) {
	if home.IsObserver() {
		return nil, nil, errors.New("that is the home of an observer, which has no vote")
	}
	keys, err := readKeys(home)
	if err != nil {
		return nil, nil, err
	}
	var nonce chain.Nonce
	rand.Read(nonce[:])
	if report, err = engine.Halt(disk.OS{}, home.Paths.Data, origin.Fork(), keys, nonce); err != nil {
		return nil, nil, err
	}
	err = report.OpenLedger(origin, func(history *epoch.History) error {
		held, err := InspectLedger(home, history, heights)
		if err == nil {
			report.AddLedger(held.Final, held.Headers, held.Blocks, held.Batches, held.Change)
			report.MayHaveOlder, report.Barred = len(held.Headers) == heights, held.Barred
		}
		return err
	})
	if err != nil {
		return report, fmt.Errorf("%s: %w", home.Ledger.Data, err), nil
	}
	return report, nil, nil
}

// InstallRestart is engine.Install for a stopped node's home. It refuses a restart that rests on an operator whom the node's
// own ledger bars. A ledger that can't be opened has no say, and nor has one from well before the base, since a suspension may have ended.
func InstallRestart(home config.Home, history *epoch.History, handovers []*epoch.Handover) error {
	own := history.Fork()
	if _, err := roster.ReadHandovers(disk.OS{}, home.Paths.Data, own, slog.New(slog.DiscardHandler)); err == nil && !home.IsObserver() {
		held, err := InspectLedger(home, own, 1)
		if err == nil && len(held.Barred) > 0 && held.Final.Height+usualLag >= handovers[len(handovers)-1].Header.Height {
			if err := own.CheckSigners(handovers, held.Barred); err != nil {
				return err
			}
		}
	}
	return engine.Install(disk.OS{}, home.Paths.Data, history, handovers)
}

// usualLag is well over the heights by which a running ledger is behind the best ratified block.
const usualLag = 64

// OverrideRecord is engine.OverrideRecord for a stopped validator's home. No command offers it.
func OverrideRecord(home config.Home) error { return engine.OverrideRecord(disk.OS{}, home.Paths.Data) }
