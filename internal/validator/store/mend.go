package store

import (
	"errors"
	"io/fs"
	"math"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/record"
)

// maxDamaged bounds the corrupt heights that wait to be heard of.
const maxDamaged = 16

// Damaged gives the heights of blocks that a read has found corrupt.
func (s *Store) Damaged() <-chan uint64 { return s.damaged }

// Mend stores a sound copy of a corrupt or unfilled block. The log is never rewritten, so
// the copy gets a file of its own, which is read when the log fails.
func (s *Store) Mend(final chain.FinalBlock, batches [][]byte, outcomes []byte) error {
	if err := s.Err(); err != nil {
		return err
	}
	contents := wire.AppendBytes(final.Append(nil), outcomes)
	for _, data := range batches {
		contents = wire.AppendBytes(contents, data)
	}
	return s.fail(disk.WriteFile(s.fs, s.path(mendedShelf, final.Height), record.Append(nil, kindMended, contents)))
}

// readMended returns why the log failed if there is no copy. For a corrupt block it asks for one.
func (s *Store) readMended(height uint64, why error) (block storedBlock, batches [][]byte, err error) {
	file, err := s.fs.Open(s.path(mendedShelf, height))
	if err == nil {
		defer file.Close()
		var contents []byte
		if _, contents, err = record.Read(file, 0, nil); err == nil {
			block, batches, err = decodeMended(contents)
		}
	}
	if errors.Is(err, fs.ErrNotExist) && errors.Is(why, ErrUnfilled) {
		return block, nil, ErrUnfilled
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) {
		err = ErrCorrupt
		select {
		case s.damaged <- height:
		default:
		}
	}
	return block, batches, err
}

func decodeMended(data []byte) (block storedBlock, batches [][]byte, err error) {
	r := wire.NewReader(data)
	block = storedBlock{FinalBlock: chain.ReadFinalBlock(r), outcomes: r.Bytes(math.MaxInt)}
	for range block.Batches {
		batches = append(batches, r.Bytes(math.MaxInt))
	}
	return block, batches, finish(r)
}

// pruneMended removes the copies of blocks that have been pruned. They are so rare that once per start will do.
func (s *Store) pruneMended() error {
	heights, err := s.prepare(mendedShelf)
	for _, height := range heights {
		if height < s.oldest.height {
			err = errors.Join(err, s.remove(mendedShelf, height))
		}
	}
	return err
}
