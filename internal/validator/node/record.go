package node

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/validator/config"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/signing"
)

// signingDirectory is inside the data directory. A backup must leave it out.
const signingDirectory = "signing"

// signingRecord keeps the core's records on disk.
type signingRecord struct {
	log *signing.Log
	// tip is the height of the newest certificate saved. It must outlive the votes
	// below it, since it is what stops the core from signing there again.
	tip uint64
}

func openSigningRecord(files disk.FS, data string) (*signingRecord, []consensus.Record, signing.Condition, error) {
	log, found, err := signing.Open(files, filepath.Join(data, signingDirectory))
	if err != nil {
		return nil, nil, found.Condition, err
	}
	records := make([]consensus.Record, len(found.Records))
	for i, saved := range found.Records {
		if records[i], err = consensus.DecodeRecord(saved.Data); err != nil {
			return nil, nil, signing.Corrupt, errors.Join(fmt.Errorf("signing record: %w", err), log.Close())
		}
	}
	return &signingRecord{log: log}, records, found.Condition, nil
}

func (s *signingRecord) save(records []consensus.Record, final uint64) error {
	s.log.Forget(min(s.tip, final))
	for _, record := range records {
		s.log.Append(signing.Record{Height: record.Height(), Pinned: record.Floor != nil, Data: record.Append(nil)})
		if record.Tip != nil {
			s.tip = record.Height()
		}
	}
	return s.log.Sync()
}

// Found gives a validator that has never run its first signing record.
func Found(home config.Home) error { return vouchForRecord(home, false) }

// OverrideRecord lets a stopped validator vote on a stalled chain although its
// signing record is missing, corrupt or contradicted. It may then contradict its
// earlier votes, so its stake counts within the faulty third.
func OverrideRecord(home config.Home) error { return vouchForRecord(home, true) }

func vouchForRecord(home config.Home, override bool) error {
	data, err := store.Open(disk.OS{}, home.Paths.Data, store.Options{}) // For its lock.
	if err != nil {
		return err
	}
	defer data.Close()
	record, _, condition, err := openSigningRecord(disk.OS{}, home.Paths.Data)
	if err != nil {
		return err
	}
	defer record.log.Close()
	if !override && (condition != signing.Missing || data.Height() > 0) {
		return fmt.Errorf("%s: this validator has run before", home.Paths.Data)
	}
	first := consensus.FirstRecord()
	if override {
		first = consensus.OverrideRecord()
	}
	return record.save([]consensus.Record{first}, 0)
}
