package migration

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/format1/stored"
)

// check finds any reason not to convert the site from a bundle, before anything is changed.
//
// A receipt is given only by a ledger node that has its block on disk. So a bundle that was made from the homes of all
// validators has everything that was confirmed. Otherwise validators' signing records must bear the bundle out as well.
func (s *site) check(b *bundle, whole bool) error {
	for path, file := range s.genesisFiles {
		if id := file.ChainID(); id != b.network.ID && id != b.genesis.Predecessor.ChainID {
			return fmt.Errorf("%s is of chain %v, but the bundle leads from chain %v to %v", path, id, b.genesis.Predecessor.ChainID, b.network.ID)
		}
	}
	if slices.ContainsFunc(s.homes, b.givesLedger) {
		if err := b.checkOpening(); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(s.homes, b.givesArchive) {
		if err := b.checkArchive(); err != nil {
			return err
		}
	}
	if whole {
		return nil
	}
	end, quietTo := b.genesis.Predecessor, b.quietTo()
	return sideBySide(s.homes, func(h *home) error {
		return cmp.Or(h.data.checkNothingAfter(end, quietTo), h.ledger.checkNothingAfter(end, quietTo))
	})
}

func (d dataDirectory) checkNothingAfter(old *genesis.Predecessor, quietTo uint64) error {
	if !d.isOld() || d.hasBegun() {
		return nil
	}
	const advice = "Nothing has been changed here. Convert no further home, and follow \"If a home refuses the bundle\" in docs/compatibility.md"
	switch later, err := stored.LaterIn(string(d), old, quietTo); {
	case err != nil:
		return err
	case later.Event > 0:
		return fmt.Errorf("%s shows that something happened at height %d, or lacks that block, which is after the bundle's last block. %s", d, later.Event, advice)
	case later.Final > old.Height:
		return fmt.Errorf("%s has height %d as final, and the new chain would use the heights after %d again. %s", d, later.Final, old.Height, advice)
	}
	return nil
}
