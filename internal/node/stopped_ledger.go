package node

import (
	"log/slog"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/bucket"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// StoppedLedger returns the configuration with which a command opens the ledger of a relay or an observer that is not running.
func StoppedLedger(home config.Home, history *epoch.History) (ledgernode.Config, error) {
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
	settings, err := StoppedLedger(home, history)
	if err != nil {
		return ledgernode.Holdings{}, err
	}
	return ledgernode.Inspect(settings, heights)
}
