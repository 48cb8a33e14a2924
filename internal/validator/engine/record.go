package engine

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/signing"
)

// SigningDirectory holds the signing record, inside the data directory. A backup must leave it out, since an old copy
// would lack the validator's later votes. A copy that is noticed loses its Floor, and so counts as lost.
const SigningDirectory = "signing"

// NotePath returns that of the signing record's note, which lies beside the data directory.
func NotePath(data string) string { return filepath.Clean(data) + ".signing-note" }

// HasRecord reports whether a data directory has a signing record, sound or not.
func HasRecord(files disk.FS, data string) bool {
	names, _ := files.List(filepath.Join(data, SigningDirectory)) // Opening the record reports any error.
	return len(names) > 0
}

// signingRecord keeps the core's records on disk. Once the engine is open, only jobs of the Record lane use it.
type signingRecord struct {
	log *signing.Log
	// final is the height of the newest final block that has been saved. Votes may be forgotten only below that height.
	// After a restart the block's proof gives the core a higher tip, which stops it from signing at their heights again.
	final uint64
}

func openSigningRecord(files disk.FS, data string) (*signingRecord, []consensus.Record, signing.Condition, error) {
	log, found, err := signing.Open(files, filepath.Join(data, SigningDirectory), NotePath(data))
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

func (s *signingRecord) save(records []consensus.Record, dispensable uint64) error {
	s.log.Forget(min(s.final, dispensable))
	for _, record := range records {
		if record.Handover != nil {
			continue // Handovers are kept apart from this record, for ever.
		}
		s.log.Append(signing.Record{Height: record.Height(), Pinned: record.Floor != nil, Data: record.Append(nil)})
		if record.Final != nil {
			s.final = record.Height()
		}
	}
	return s.log.Sync()
}

// Found gives a validator that has never run its first signing record.
func Found(files disk.FS, data string) error {
	return editRecord(files, data, func(record *signingRecord, _ []consensus.Record, condition signing.Condition) error {
		if condition != signing.Missing {
			return fmt.Errorf("%s: this validator has run before", data)
		}
		return record.save([]consensus.Record{consensus.FirstRecord()}, 0)
	})
}

// OverrideRecord lets a stopped validator vote on a stalled chain although its
// signing record is missing, corrupt, copied or contradicted. It may then contradict its
// earlier votes, so its stake counts within the faulty third. It is for tests, which start recorded networks and make forks with it.
func OverrideRecord(files disk.FS, data string) error {
	return editRecord(files, data, func(record *signingRecord, _ []consensus.Record, _ signing.Condition) error {
		return record.save([]consensus.Record{consensus.OverrideRecord()}, 0)
	})
}

func editRecord(files disk.FS, data string, edit func(*signingRecord, []consensus.Record, signing.Condition) error) error {
	lock, err := datadir.Lock(files, data)
	if err != nil {
		return err
	}
	defer lock.Close()
	record, records, condition, err := openSigningRecord(files, data)
	if err != nil {
		return err
	}
	defer record.log.Close()
	return edit(record, records, condition)
}
