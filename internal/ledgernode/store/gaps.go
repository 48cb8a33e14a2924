package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

const (
	// One call of Scrub reads about this much. At one call a second, that is
	// several times as fast as the chain grows.
	scrubBytes, scrubHeights = 4 << 20, 64
	// scrubSaveHeights is how many heights Scrub reads between the times at which it saves its progress to disk.
	scrubSaveHeights = 4096
)

// A Gap is a range of heights, both ends included, that the store should be able
// to read and can't, or has reason to doubt.
type Gap struct{ First, Last uint64 }

// A gapList is a set of heights, as ranges. It is kept in a file, so that a restart doesn't make the store look whole.
type gapList struct {
	name   string     // of the file
	saving sync.Mutex // taken before mutex

	mutex    sync.Mutex
	gaps     []Gap  // in order, and never adjacent
	scrubbed uint64 // the height that Scrub has reached
	unsaved  bool
}

func (l *gapList) add(added Gap) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if added.First > added.Last {
		return
	}
	var before, after []Gap
	for _, gap := range l.gaps {
		switch {
		case gap.Last+1 < added.First:
			before = append(before, gap)
		case gap.First > added.Last+1:
			after = append(after, gap)
		default:
			added = Gap{min(gap.First, added.First), max(gap.Last, added.Last)}
		}
	}
	l.replace(slices.Concat(before, []Gap{added}, after))
}

func (l *gapList) remove(removed Gap) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var kept []Gap
	for _, gap := range l.gaps {
		if gap.First < removed.First {
			kept = append(kept, Gap{gap.First, min(gap.Last, removed.First-1)})
		}
		if gap.Last > removed.Last {
			kept = append(kept, Gap{max(gap.First, removed.Last+1), gap.Last})
		}
	}
	l.replace(kept)
}

func (l *gapList) replace(gaps []Gap) {
	l.gaps, l.unsaved = gaps, l.unsaved || !slices.Equal(gaps, l.gaps)
}

func (l *gapList) firstUpTo(limit uint64) Gap {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.gaps) == 0 || l.gaps[0].First > limit {
		return Gap{}
	}
	return Gap{l.gaps[0].First, min(l.gaps[0].Last, limit)}
}

func (l *gapList) overlaps(heights Gap) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.gaps, func(gap Gap) bool { return gap.First <= heights.Last && heights.First <= gap.Last })
}

func (l *gapList) progress() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.scrubbed
}

func (l *gapList) advance(scrubbed uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.scrubbed, l.unsaved = scrubbed, l.unsaved || scrubbed/scrubSaveHeights != l.scrubbed/scrubSaveHeights
}

// takeUnsaved returns the list's encoding, or nil if that is on disk already.
func (l *gapList) takeUnsaved() []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.unsaved {
		return nil
	}
	l.unsaved = false
	out := binary.AppendUvarint(binary.AppendUvarint(nil, l.scrubbed), uint64(len(l.gaps)))
	for _, gap := range l.gaps {
		out = binary.AppendUvarint(binary.AppendUvarint(out, gap.First), gap.Last)
	}
	return out
}

func (s *Store) saveGaps() error { return s.saveList(&s.gaps) }

func (s *Store) saveList(list *gapList) error {
	list.saving.Lock()
	defer list.saving.Unlock()
	contents := list.takeUnsaved()
	if err := s.Err(); err != nil || contents == nil {
		return err
	}
	return s.fail(disk.WriteFile(s.fs, filepath.Join(s.directory, list.name), record.Append(nil, kindGaps, contents)))
}

// loadGaps reads the list of gaps and the list of unsigned heights, and gets by if either file is corrupt or missing. If
// the gaps are lost, Scrub starts from the oldest height and finds them again. If the unsigned heights are lost, every
// height is taken to lack its signatures. So is every height of a store that has just become an archive, since only an
// archive keeps that list, and every height of a copy.
func (s *Store) loadGaps() error {
	if err := s.loadList(&s.gaps); err != nil && !isLost(err) {
		return err
	}
	if !s.options.Archive {
		return s.removeList(&s.unsigned)
	}
	if err := s.doubtIfCopied(); err != nil {
		return err
	}
	if err := s.loadList(&s.unsigned); !isLost(err) {
		return err
	}
	s.unsigned.add(Gap{s.options.Origin + 1, EndOfTime})
	return nil
}

func isLost(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) }

func (s *Store) removeList(list *gapList) error { return s.removeFile(list.name) }

func (s *Store) removeFile(name string) error {
	if err := s.fs.Remove(filepath.Join(s.directory, name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return s.fs.SyncDirectory(s.directory)
}

func (s *Store) loadList(list *gapList) error {
	contents, err := s.readSingleRecord(filepath.Join(s.directory, list.name))
	if err != nil {
		return err
	}
	r := wire.NewReader(contents)
	list.scrubbed = r.Uvarint()
	for range r.Count(math.MaxInt) {
		list.gaps = append(list.gaps, Gap{r.Uvarint(), r.Uvarint()})
	}
	return finish(r)
}

// SaveGaps writes the lists of gaps and of unsigned heights to disk. If it isn't called, the only harm is that heights
// which have been mended are checked again after a restart.
func (s *Store) SaveGaps() error {
	if err := s.Err(); err != nil {
		return err
	}
	return s.fail(errors.Join(s.saveList(&s.gaps), s.saveList(&s.unsigned)))
}

// EndOfTime is a height that will never be reached.
const EndOfTime = 1 << 62

// MarkUnsigned durably notes that some heights may lack desks' signatures. At the next start, the note is dropped for
// any heights that the store has not reached.
func (s *Store) MarkUnsigned(heights ...Gap) error {
	for _, some := range heights {
		s.unsigned.add(some)
	}
	return s.SaveGaps()
}

// MarkSigned notes that some heights have desks' signatures after all. It takes back MarkUnsigned.
func (s *Store) MarkSigned(heights Gap) { s.unsigned.remove(heights) }

// Unsigned returns the stored heights that are marked as unsigned, lowest first.
func (s *Store) Unsigned() (unsigned []Gap) {
	height := s.Height()
	s.unsigned.mutex.Lock()
	defer s.unsigned.mutex.Unlock()
	for _, gap := range s.unsigned.gaps {
		if gap.First <= height {
			unsigned = append(unsigned, Gap{gap.First, min(gap.Last, height)})
		}
	}
	return unsigned
}

// Gaps returns the gaps that are known, lowest first. A height stops being a gap when it is repaired, found sound by
// Check, or pruned.
func (s *Store) Gaps() []Gap {
	if !s.options.Archive { // An archive's gaps below its log are what its bucket has lost.
		s.gaps.remove(Gap{0, s.Oldest() - 1})
	}
	s.gaps.mutex.Lock()
	defer s.gaps.mutex.Unlock()
	return slices.Clone(s.gaps.gaps)
}

// FirstGap returns the lowest gap, or zero. Unlike Gaps it never waits for the disk, and so may name heights that have
// just been pruned.
func (s *Store) FirstGap() Gap { return s.gaps.firstUpTo(EndOfTime) }

// FirstUnsigned returns the lowest heights that are marked as unsigned, up to a limit, or zero. It never waits for the
// disk.
func (s *Store) FirstUnsigned(limit uint64) Gap { return s.unsigned.firstUpTo(limit) }

// Check reads a block and its batches. If they need repair, IsGap is true of the error.
func (s *Store) Check(height uint64) error {
	_, err := s.check(height)
	return cmp.Or(s.saveGaps(), err)
}

func (s *Store) check(height uint64) (size int, err error) {
	s.forgetTablesLacking(height)
	block, batches, err := s.readBlock(height, 0, math.MaxInt, anyBatch)
	if errors.Is(err, ErrPruned) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	if err := s.closeGap(block); err != nil {
		return 0, err
	}
	if s.options.Archive && slices.ContainsFunc(batches, s.isUnsigned) {
		// The signatures are in a repaired copy, or nowhere.
		if batches, err = s.RepairedBatches(height); err != nil || slices.ContainsFunc(batches, s.isUnsigned) {
			s.unsigned.add(Gap{height, height})
		}
	}
	for _, data := range batches {
		size += len(data)
	}
	return size + len(block.outcomes), nil
}

// Scrub reads the next few blocks of the history, so that damage is found while
// others still have a copy, and not when a desk asks for an old receipt. It
// reports whether it has come to the end; the next call then starts again.
func (s *Store) Scrub() (finished bool, err error) {
	height := max(s.gaps.progress(), s.Oldest()-1)
	last := min(s.Height(), height+scrubHeights)
	for budget := scrubBytes; height < last && budget > 0 && err == nil; height++ {
		var size int
		size, err = s.check(height + 1)
		if IsGap(err) {
			err = nil // The read has added it to the gaps.
		}
		budget -= size
	}
	finished = height >= s.Height()
	if finished {
		height = 0
	}
	s.gaps.advance(height)
	return finished, cmp.Or(s.saveGaps(), err)
}
