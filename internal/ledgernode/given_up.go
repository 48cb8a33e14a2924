package ledgernode

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
)

// leaveGivenUpChain sets aside whatever the store has that a restart has given up, and any alarm that was raised on that
// chain. It comes before the ledger is opened, so no desk or peer is ever given those blocks. If it fails, the store is closed.
func (n *Node) leaveGivenUpChain() error {
	c := &n.config
	retreat, isNeeded, err := replica.RetreatFor(n.store, n.network)
	if err != nil {
		return errors.Join(err, n.store.Close())
	} else if !isNeeded {
		return nil
	}
	c.Log.Warn("this ledger has blocks of a chain that was given up, and sets them aside", "above", retreat.Height, "directory", filepath.Join(c.Data, retreat.Aside))
	if err := errors.Join(datadir.SetAlarmAside(c.Files, c.Data), n.store.GoBack(retreat)); err != nil {
		return fmt.Errorf("setting aside the blocks above height %d: %w", retreat.Height, err)
	}
	n.store, err = store.Open(c.Files, c.Data, c.Store)
	return err
}
