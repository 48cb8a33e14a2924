package node

import (
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/node/config"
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
			report.MayHaveOlder = len(held.Headers) == heights
		}
		return err
	})
	if err != nil {
		return report, fmt.Errorf("%s: %w", home.Ledger.Data, err), nil
	}
	return report, nil, nil
}

// InstallRestart is engine.Install for a stopped node's home.
func InstallRestart(home config.Home, history *epoch.History, handovers []*epoch.Handover) error {
	return engine.Install(disk.OS{}, home.Paths.Data, history, handovers)
}

// OverrideRecord is engine.OverrideRecord for a stopped validator's home. No command offers it.
func OverrideRecord(home config.Home) error { return engine.OverrideRecord(disk.OS{}, home.Paths.Data) }
