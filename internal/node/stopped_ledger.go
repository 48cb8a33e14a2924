package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/bucket"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// stoppedLedger returns the configuration with which a command opens the ledger of a relay or an observer that is not running.
func stoppedLedger(home config.Home, history *epoch.History) (ledgernode.Config, error) {
	var id store.BucketID
	if home.Bucket.IsSet() {
		key, err := home.Bucket.ReadKey()
		if err != nil {
			return ledgernode.Config{}, err
		}
		id = bucket.IDOf(key)
	}
	settings := ledgerSettings(home, history, id)
	settings.Files, settings.Data, settings.Log = disk.OS{}, home.Ledger.Data, slog.New(slog.DiscardHandler)
	if settings.Observer = home.IsObserver(); settings.Observer {
		settings.Data = home.Paths.Data
	}
	return settings, nil
}

// InspectLedger is ledgernode.Inspect for a stopped node's home.
func InspectLedger(home config.Home, history *epoch.History, heights int) (ledgernode.Holdings, error) {
	settings, err := stoppedLedger(home, history)
	if err != nil {
		return ledgernode.Holdings{}, err
	}
	return ledgernode.Inspect(settings, heights)
}

// RestoreLedger brings a stopped node's ledger to the end of its bucket, and saves the handovers that the bucket has.
func RestoreLedger(home config.Home, from *bucket.Bucket, network *chain.Network, tell func(progress string)) (_ bucket.Restored, err error) {
	history := epoch.HistoryOf(network)
	settings, err := stoppedLedger(home, history)
	if err != nil {
		return bucket.Restored{}, err
	}
	if err := saveHandoversOf(from, home, history, settings.Log); err != nil {
		return bucket.Restored{}, err
	}
	into, err := ledgernode.OpenStore(settings)
	if err != nil {
		return bucket.Restored{}, err
	}
	defer func() { err = errors.Join(err, into.Close()) }()
	var opening *io.SectionReader
	if file, err := record.OpenFile(home.Paths.Opening); err == nil {
		defer file.Close()
		opening = file.SectionReader
	} else if !errors.Is(err, fs.ErrNotExist) {
		return bucket.Restored{}, err
	}
	return from.Restore(into, opening, tell)
}

func saveHandoversOf(from *bucket.Bucket, home config.Home, history *epoch.History, log *slog.Logger) error {
	lock, err := datadir.Lock(disk.OS{}, home.Paths.Data)
	if err != nil {
		return fmt.Errorf("%s: %w", home.Paths.Data, err)
	}
	defer lock.Close()
	handovers, err := roster.OpenHandovers(disk.OS{}, home.Paths.Data, history, log)
	if err != nil {
		return err
	} else if err := from.LearnHandovers(); err != nil {
		return err
	}
	return handovers.Save()
}
