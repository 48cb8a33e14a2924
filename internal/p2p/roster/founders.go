package roster

import (
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// foundersFile is in the data directory of a validator that was given no list of addresses.
const foundersFile = "founders"

// WithFounders returns a copy of the roster that has these addresses for the founders, who are the validators in the
// genesis file.
func (r *Roster) WithFounders(founders []epoch.Addresses) *Roster {
	copied := *r
	copied.founders = founders
	return &copied
}

// WriteFounders saves the addresses that an introduction brought, so that the next start doesn't depend on the
// validator that gave the introduction.
func WriteFounders(files disk.FS, data string, founders []epoch.Addresses) error {
	return disk.WriteFile(files, filepath.Join(data, foundersFile), record.AppendChecksum(epoch.AppendAddresses(nil, founders), 0, 0))
}

// ReadFounders returns what WriteFounders saved, or nil if that is missing or damaged. That is no error, since another
// introduction can bring the addresses again.
func ReadFounders(files disk.FS, data string) []epoch.Addresses {
	contents, err := disk.ReadFile(files, filepath.Join(data, foundersFile))
	if err == nil {
		contents, err = record.CheckPage(contents, 0)
	}
	r := wire.NewReader(contents)
	if founders := epoch.ReadAddresses(r); err == nil && r.Finish() == nil {
		return founders
	}
	return nil
}
