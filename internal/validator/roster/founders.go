package roster

import (
	"encoding/binary"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/record"
)

const (
	// foundersFile is in the data directory of a validator that was given no list of addresses.
	foundersFile     = "founders"
	maxAddressLength = 1024
)

// WithFounders returns the roster with the founders' addresses.
func (r *Roster) WithFounders(founders []epoch.Addresses) *Roster {
	copied := *r
	copied.founders = founders
	return &copied
}

// WriteFounders saves the addresses that an introduction brought, so that the next start doesn't depend on who gave it.
func WriteFounders(files disk.FS, data string, founders []epoch.Addresses) error {
	return disk.WriteFile(files, filepath.Join(data, foundersFile), record.AppendChecksum(appendAddresses(nil, founders), 0, 0))
}

// ReadFounders returns what WriteFounders saved, or nil if that is missing or damaged. It can be asked for again.
func ReadFounders(files disk.FS, data string) []epoch.Addresses {
	contents, err := disk.ReadFile(files, filepath.Join(data, foundersFile))
	if err == nil {
		contents, err = record.CheckPage(contents, 0)
	}
	r := wire.NewReader(contents)
	if founders := readAddresses(r); err == nil && r.Finish() == nil {
		return founders
	}
	return nil
}

func appendAddresses(out []byte, all []epoch.Addresses) []byte {
	out = binary.AppendUvarint(out, uint64(len(all)))
	for _, each := range all {
		out = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(out, each.Peer), each.API), each.Region)
	}
	return out
}

func readAddresses(r *wire.Reader) (all []epoch.Addresses) {
	text := func() string { return string(r.Bytes(maxAddressLength)) }
	for range r.Count(stake.MaxValidators) {
		all = append(all, epoch.Addresses{Peer: text(), API: text(), Region: text()})
	}
	return all
}
