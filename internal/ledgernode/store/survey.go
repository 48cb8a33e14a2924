package store

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// A Survey looks at the ends of some of an archive's files. That shows at once if one has been emptied, cut short or removed,
// as by a restore that failed, where the scrub would take hours.
type Survey struct {
	Count int
	// Look takes a number below Count, and has whatever is lacking there repaired.
	Look func(number int)
}

// Surveys returns those of the segments and of the bundles. They mark the heights that may be lost as unsigned, so that a repair
// reads each. Only one may be looking at a time.
func (s *Store) Surveys() []Survey {
	reader := s.newReader()
	oldest, firstBundled := reader.oldest.segment, heightsOfBundle(reader.oldest.height).First
	return []Survey{
		{int(reader.tail.segment - oldest), func(number int) { s.surveySegment(oldest + uint64(number)) }},
		{int((reader.tail.end-firstBundled)/bundleHeights + 1), func(number int) { s.surveyBundle(firstBundled + uint64(number)*bundleHeights) }},
	}
}

// A suspect is a file that doesn't end as it should. Nothing is ever rewritten, so it stays so after its repair.
type suspect struct {
	path string
	size int64
}

// isNewSuspect reports whether a file has changed since the last call for it, or since the store was opened.
func (s *Store) isNewSuspect(path string) bool {
	_, size := s.endOfRecord(path, 0)
	isNew := !s.suspects[suspect{path, size}]
	s.suspects[suspect{path, size}] = true
	return isNew
}

// endOfRecord returns -1 for the end unless the file has all of the record.
func (s *Store) endOfRecord(path string, offset int64) (end, fileSize int64) {
	file, err := s.fs.Open(path)
	if err != nil {
		return -1, 0
	}
	defer file.Close()
	if end, err = record.End(file, offset); err != nil {
		end = -1
	}
	return end, file.Size()
}

func (r *segmentReader) hasLastBlock(segment uint64) bool {
	_, offsets, err := r.readTable(segment)
	end, _ := r.store.endOfRecord(r.store.path(segmentFolder, segment), slices.Max(append(offsets, 0)))
	return err == nil && end > 0
}

func (s *Store) surveySegment(first uint64) {
	reader := s.newReader()
	defer reader.close()
	end := first
	for first >= reader.oldest.segment && end < reader.tail.segment && !reader.hasLastBlock(end) && s.isNewSuspect(s.path(segmentFolder, end)) {
		end++
	}
	if end == first {
		return
	}
	touched, err := s.heightsTouching(first, end-1)
	if err != nil {
		touched = Gap{reader.oldest.height, reader.tail.end - 1}
	}
	// Those that have been repaired are left out, or each start would read them all again.
	for from := touched.First; from <= touched.Last; from = heightsOfBundle(from).Last + 1 {
		repaired, _ := s.bundleOf(from).survey()
		for height := from; height <= min(heightsOfBundle(from).Last, touched.Last); height++ {
			if !repaired[height] {
				s.doubt(Gap{height, height})
			}
		}
	}
}

func (s *Store) surveyBundle(first uint64) {
	if heights := heightsOfBundle(first); s.bundled.overlaps(heights) {
		_, suspects := s.bundleOf(first).survey()
		for _, path := range suspects {
			if s.isNewSuspect(path) {
				s.doubt(heights)
			}
		}
	}
}

// survey returns the heights that a first bundle's series lists, and its files that don't end with their last block.
func (b bundle) survey() (listed map[uint64]bool, suspects []string) {
	b.store.repairing.Lock()
	defer b.store.repairing.Unlock()
	listed = map[uint64]bool{}
	series, err := b.series()
	if err != nil {
		return nil, []string{b.path}
	}
	for _, each := range series {
		places, _ := each.places() // A failure leaves none.
		var last place
		for _, last = range places {
			listed[last.height] = true
		}
		if end, size := b.store.endOfRecord(each.path, last.offset); len(places) == 0 || end != size {
			suspects = append(suspects, each.path)
		} else {
			delete(b.store.suspects, suspect{each.path, 0}) // It has been filled again.
		}
	}
	return listed, suspects
}

func (s *Store) doubt(heights Gap) {
	s.unsigned.add(Gap{max(heights.First, s.Oldest()), min(heights.Last, s.Height())})
}
