package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// An archive that has a bucket keeps only its recent blocks on disk. The store knows nothing of the bucket but its id: it
// is told which heights are safe there, and answers ErrPruned for those that it has dropped. It notes where its log then
// begins, under that id. Opened with another id or none, it counts the dropped heights as a gap, so they are fetched again.

const offloadedFile = "offloaded"

// A BucketID names a bucket. It is zero for none.
type BucketID [16]byte

// Bucket returns the id of the bucket that an archive's old blocks go to.
func (s *Store) Bucket() BucketID { return s.options.Bucket }

// Origin returns the height before the chain's first block.
func (s *Store) Origin() uint64 { return s.options.Origin }

// IsArchive reports whether the store answers for every height.
func (s *Store) IsArchive() bool { return s.options.Archive }

// Offloaded returns the highest height that has been left to the bucket, or 0. It never waits for the disk.
func (s *Store) Offloaded() uint64 { return s.offloaded.Load() }

// recoverOffloaded sets where an archive's log begins, and returns the segments from there on.
func (s *Store) recoverOffloaded(segments []uint64) ([]uint64, error) {
	s.oldest = boundary{1, s.options.Origin + 1}
	contents, err := s.readSingleRecord(filepath.Join(s.directory, offloadedFile))
	if isLost(err) {
		return segments, nil // Any segments that are gone become a gap, until the bucket is found to have them.
	} else if err != nil {
		return nil, err
	}
	r := wire.NewReader(contents)
	var bucket BucketID
	r.Fill(bucket[:])
	noted := boundary{r.Uvarint(), r.Uvarint()}
	if err := finish(r); err != nil {
		return nil, err
	}
	if bucket != s.options.Bucket || noted.segment > s.tail.segment || noted.height > s.tail.height()+1 {
		s.gaps.add(Gap{s.oldest.height, noted.height - 1})
		if err := s.saveGaps(); err != nil {
			return nil, err
		}
		return segments, s.removeFile(offloadedFile)
	}
	s.oldest = noted
	s.offloaded.Store(noted.height - 1)
	s.ForgetGaps(Gap{0, noted.height - 1})
	kept, _ := slices.BinarySearch(segments, noted.segment)
	if kept > 0 { // A crash came before these were removed.
		err = s.removeSegments(segments[0], noted.segment)
	}
	return segments[kept:], err
}

// removeSegments needs no sync, since the note says that they are no longer part of the log.
func (s *Store) removeSegments(first, end uint64) error {
	for segment := first; segment < end && s.Err() == nil; segment++ {
		if err := s.fs.Remove(s.path(segmentFolder, segment)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return s.fail(err)
		}
	}
	return s.Err()
}

// Offload drops the old blocks, of those up to a height that are safe in the bucket. It keeps KeepHeights of the newest,
// unless they begin with heights that it lacks: those up to lacking. It always keeps what follows its oldest checkpoint.
func (s *Store) Offload(safe, lacking uint64) error {
	old, next, err := s.raiseOldest(safe, lacking)
	if err != nil || next == old {
		return err
	}
	s.ForgetGaps(Gap{old.height, next.height - 1})
	return s.removeSegments(old.segment, next.segment)
}

func (s *Store) raiseOldest(safe, lacking uint64) (old, next boundary, _ error) {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	checkpoints, height := s.Checkpoints(), s.Height()
	if err := s.Err(); err != nil || len(checkpoints) == 0 {
		return old, old, err
	}
	reader := s.newReader()
	defer reader.close()
	old, last := reader.oldest, min(max(height-min(height, s.options.KeepHeights), lacking), safe, checkpoints[0], height)
	if last < old.height {
		return old, old, nil
	}
	keep, err := reader.firstNeededFrom(last + 1)
	if err != nil || keep == old.segment && lacking < old.height {
		return old, old, err
	}
	note := binary.AppendUvarint(binary.AppendUvarint(s.options.Bucket[:], keep), last+1)
	if err := disk.WriteFile(s.fs, filepath.Join(s.directory, offloadedFile), record.Append(nil, kindOffloaded, note)); err != nil {
		return old, old, s.fail(err)
	}
	s.offloaded.Store(last)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.oldest = boundary{keep, last + 1}
	return old, s.oldest, nil
}

// MarkLost makes a gap of heights that the bucket has lost, so that they are fetched from peers. They can be read once
// they have come, until DropRepaired is called. A restart forgets the gap.
func (s *Store) MarkLost(heights Gap) { s.gaps.add(heights) }

// ForgetGaps says that some heights need no repair, since the bucket has them.
func (s *Store) ForgetGaps(heights Gap) {
	s.gaps.remove(heights)
	s.unsigned.remove(heights)
}

// DropRepaired removes the repaired copies of the blocks that have been pruned, or left to the bucket.
func (s *Store) DropRepaired() error {
	s.repairing.Lock()
	defer s.repairing.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	return s.fail(s.pruneRepaired())
}

// readOffloaded reads a block that has been left to the bucket, if it has been fetched again since.
func (s *Store) readOffloaded(height uint64) (storedBlock, [][]byte, error) {
	block, batches, err := s.bundleOf(height).read(height)
	if IsGap(err) && !s.gaps.overlaps(Gap{height, height}) {
		err = ErrPruned
	}
	return block, batches, err
}
