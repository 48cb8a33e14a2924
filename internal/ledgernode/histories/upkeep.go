package histories

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
)

// One step of filling a hole reads this many blocks, or stops once it has read this many outcomes.
const blocksPerStep, outcomesPerStep = 256, 1 << 16

// IsUpkeepDue reports whether Upkeep has anything to do. It never waits for the disk.
func (l *Log) IsUpkeepDue() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.unwritten) > 0 || len(l.damaged) > 0 || slices.ContainsFunc(l.holes, l.isWorthTrying)
}

// HasHoles reports whether the entries of some blocks are yet to be made again. It never waits for the disk.
func (l *Log) HasHoles() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.holes) > 0
}

// isWorthTrying has a hole whose next block is being repaired tried once for each final height.
func (l *Log) isWorthTrying(hole span) bool {
	at, heldUp := l.heldUp[hole.after]
	return (!heldUp || at != l.final) && !l.mayWait(hole)
}

// PutOffMending leaves holes as they are, until it is called with false or a reader lacks an entry.
func (l *Log) PutOffMending(putOff bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isMissed, l.isPutOff = l.isMissed && l.isPutOff, putOff
}

// mayWait is false for a hole whose first block may soon be pruned, since it could never be filled after that.
func (l *Log) mayWait(hole span) bool {
	return l.isPutOff && !l.isMissed && (l.keptHeights == 0 || l.final < hole.after+l.keptHeights/2)
}

func (l *Log) noteFailure(ofRead error) {
	if errors.Is(ofRead, store.ErrMissing) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isMissed = true
	}
}

// Upkeep does one step of the log's work on the disk: it removes damaged files, and then writes a full segment, or fills
// some of the newest hole that it can. A proof needs hashes from after its entries, so the newest hole harms the most.
func (l *Log) Upkeep() error {
	l.mutex.Lock()
	damaged, unwritten, holes, next := l.damaged, l.unwritten, l.holes, slices.IndexFunc(l.holes, l.isWorthTrying)
	l.damaged, l.unwritten = nil, slices.Clone(unwritten[min(1, len(unwritten)):])
	l.mutex.Unlock()
	maps.DeleteFunc(l.mending, func(after uint64, _ *draft) bool {
		return !slices.ContainsFunc(holes, func(hole span) bool { return hole.after == after })
	})
	switch err := l.remove(damaged); {
	case err != nil:
		return err
	case len(unwritten) > 0:
		return l.write(unwritten[0])
	case next >= 0:
		return l.mend(holes[next])
	}
	return nil
}

func (l *Log) remove(files []span) error {
	for _, file := range files {
		if err := l.shelf.Remove(file.name()); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) write(d *draft) error {
	if err := l.shelf.Write(d.name(), d.write); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.heldUp, d.after)
	l.replace(d.span, segment{span: d.span})
	return nil
}

func (l *Log) mend(hole span) error {
	err := l.fill(hole)
	if !isLost(err) && !errors.Is(err, store.ErrPruned) {
		return err
	}
	oldest := l.config.Oldest()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.heldUp[hole.after], l.oldest = l.final, oldest
	l.findHoles()
	return nil
}

func isLost(err error) bool { return store.IsGap(err) || errors.Is(err, store.ErrNotFound) }

func (l *Log) fill(hole span) error {
	d, err := l.draftFor(hole)
	if err != nil {
		return err
	}
	l.mending[hole.after] = d
	cutter := NewCutter(d.closing)
	for blocks, outcomes := 0, 0; blocks < blocksPerStep && outcomes < outcomesPerStep; blocks++ {
		block, err := l.config.Block(d.last + 1)
		if err != nil {
			return err
		}
		if d.add(cutter.Extend(d.closing, block)); d.last == hole.last || l.isFull(d) {
			delete(l.mending, hole.after)
			return l.write(d)
		}
		outcomes += block.Count
	}
	return nil
}

// draftFor returns the draft that is filling a hole, or starts one from the heads of the segment before.
func (l *Log) draftFor(hole span) (*draft, error) {
	if d := l.mending[hole.after]; d != nil {
		return d, nil
	} else if hole.after == 0 {
		return newDraft(0, l.config.Founders), nil
	}
	l.mutex.Lock()
	segments, older := l.segments, l.older
	l.mutex.Unlock()
	if hole.after == older.height {
		return newDraft(hole.after, older.heads), nil
	}
	at := slices.IndexFunc(segments, func(s segment) bool { return s.last == hole.after })
	if at < 0 {
		return nil, store.ErrMissing // A reader has just found it damaged.
	}
	file, err := l.shelf.Open(segments[at].name())
	if err != nil {
		return nil, l.check(segments[at].span, err)
	}
	defer file.Close()
	heads, err := segmentFile{file}.closingHeads()
	return newDraft(hole.after, heads), l.check(segments[at].span, err)
}

// check takes the error from reading a segment's file. If the file is damaged or gone, its heights become a hole.
func (l *Log) check(file span, err error) error {
	if !isLost(err) {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if slices.Contains(l.segments, segment{span: file}) {
		l.damaged = append(l.damaged, file)
		l.replace(file)
	}
	return fmt.Errorf("the histories of heights %d to %d: %w", file.after+1, file.last, store.ErrMissing)
}

// Survey opens each segment's file, which checks its end.
func (l *Log) Survey() store.Survey {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	segments := l.segments
	return store.Survey{Count: len(segments), Look: func(number int) {
		if s := segments[number]; s.draft == nil {
			if file, err := l.shelf.Open(s.name()); l.check(s.span, err) == nil {
				file.Close()
			}
		}
	}}
}

// Prune removes the segments whose blocks the store has pruned. The newest stays, for its heads.
func (l *Log) Prune() error {
	oldest := l.config.Oldest()
	var pruned []span
	l.mutex.Lock()
	for len(l.segments) > 1 && l.segments[0].last+1 < oldest && l.segments[0].draft == nil {
		pruned, l.segments = append(pruned, l.segments[0].span), l.segments[1:]
	}
	l.oldest = oldest
	l.findHoles()
	l.mutex.Unlock()
	return l.remove(pruned)
}
