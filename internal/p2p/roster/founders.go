package roster

import (
	"fmt"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// FoundersFile is in the data directory of a validator that was given no list of addresses.
const FoundersFile = "founders"

// WithFounders returns a copy of the roster that has these addresses for the founders, who are the validators in the
// genesis file.
func (r *Roster) WithFounders(founders []epoch.Addresses) *Roster {
	copied := *r
	copied.founders = founders
	return &copied
}

// WriteFounders saves the addresses that an introduction brought, so that the next start doesn't depend on the
// validator that gave the introduction. That one may be gone by the time the data directory is lost, so a second copy lies beside
// the directory, if that is writable.
func WriteFounders(files disk.FS, data string, chainID genesis.Hash, founders []epoch.Addresses) error {
	contents := record.AppendChecksum(epoch.AppendAddresses(nil, founders), 0, 0)
	_ = disk.WriteFile(files, spareFounders(data, chainID), contents)
	return disk.WriteFile(files, filepath.Join(data, FoundersFile), contents)
}

// spareFounders names the chain, since a home may be emptied of its data and used for another.
func spareFounders(data string, chainID genesis.Hash) string {
	return fmt.Sprintf("%s.%s-%x", filepath.Clean(data), FoundersFile, chainID[:4])
}

// ReadFounders returns what WriteFounders saved, or nil if both copies are missing or damaged. That is no error, since another
// introduction can bring the addresses again.
func ReadFounders(files disk.FS, data string, chainID genesis.Hash) []epoch.Addresses {
	for _, path := range []string{filepath.Join(data, FoundersFile), spareFounders(data, chainID)} {
		contents, err := disk.ReadFile(files, path)
		if err == nil {
			contents, err = record.CheckPage(contents, 0)
		}
		r := wire.NewReader(contents)
		if founders := epoch.ReadAddresses(r); err == nil && r.Finish() == nil {
			return founders
		}
	}
	return nil
}
