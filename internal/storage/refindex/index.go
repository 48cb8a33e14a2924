// Package refindex finds refs among very many, in bounded memory.
//
// The truth is a log of entries in the order of their becoming final, which is the same on every validator. All else is
// derived from it, and is rebuilt if lost: a hash table over the newest entries, and files of sorted fingerprints,
// called runs, over the older entries. A fingerprint is a short hash of an entry's key, and a run's items each pair a
// fingerprint with an entry's number. Runs are merged, step by step, so that there are few. Nearly every lookup is of a
// new ref, so all but the very largest runs have a Bloom filter in memory that answers "no" without a read.
//
// The log's oldest entries can be forgotten. The log's files for them are removed at once, and the runs drop their
// items for them when they are next merged.
//
// Appends are not synced: after a crash the caller seeks back to its checkpoint, executes the later blocks again, and
// so appends the same entries again. Say that the log has 1,000 entries and the checkpoint counts 900. Seek(900) only
// hides the last 100 from lookups, and Append uncovers each one that it finds already there. So a restart rebuilds
// nothing.
package refindex

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

const (
	// maxFilteredEntries is the size of the largest run that has a Bloom filter. That filter takes 12 MiB. Each run is
	// at least twice as large as all newer runs together, so all filters take 18 MiB, and more only while a merge is
	// under way.
	maxFilteredEntries = 8 << 20
)

// ErrNotHeld means that some of the entries asked for are forgotten, or yet to come. It does the index no harm.
var ErrNotHeld = errors.New("the index doesn't hold these entries")

// limits are only changed by tests, which can't afford millions of entries.
type limits struct {
	tableEntries    int
	filteredEntries uint64
	stepItems       int
	segmentEntries  uint64
}

// Options configure an Index.
type Options struct {
	// Random must be unpredictable to others. It belongs to the Index from now on.
	Random *rand.Rand
	// TableEntries, if not 0, makes tables small, so that a few refs are enough to make runs and merge them.
	TableEntries int
	// OnFailure is called with the first error of the disk. After that error the Index can't be used.
	OnFailure func(error)
}

// Index is the log of refs and its index. It is safe for concurrent use.
type Index struct {
	fs        disk.FS
	directory string
	limits    limits
	log       entryLog
	failure   atomic.Pointer[error]
	onFailure func(error)
	random    *rand.Rand

	// The three locks are taken in this order.
	access  sync.RWMutex // held by lookups and appends, never by Compact
	visible uint64       // the number of the next entry
	// outsideLog is set when Seek has moved visible before the log's first entry or beyond its end.
	outsideLog bool
	salt       salt

	compacting sync.Mutex // held for a step; runs and merges change only under both this and layout

	layout          sync.RWMutex
	runs            []*run   // oldest first, from the log's first entry or before
	tables          []*table // they follow the runs; all but the last are full
	merges          []merge  // under way, each of newer runs than the one before
	credit          int      // how many more items may be merged
	due, rebuilding atomic.Bool
}

// Open opens or creates the index in a directory. It mends what an earlier process found corrupt. A corrupt run is
// rebuilt from the log. A corrupt log is cut at the damage, and the entries after that are set aside (see aside.go).
func Open(files disk.FS, directory string, options Options) (*Index, error) {
	// The tables' size is partly random, so that validators that share a machine don't all write a run at the same
	// height.
	tableEntries := cmp.Or(min(options.TableEntries, maxTableEntries), maxTableEntries-options.Random.IntN(maxTableEntries/4))
	segmentEntries := uint64(min(4*tableEntries, maxTableEntries))
	return open(files, directory, limits{tableEntries, maxFilteredEntries, min(itemsPerStep, 2*tableEntries), segmentEntries}, options)
}

func open(files disk.FS, directory string, limits limits, options Options) (*Index, error) {
	if err := files.MakeDirectory(directory); err != nil {
		return nil, err
	}
	x := &Index{fs: files, directory: directory, limits: limits, onFailure: options.OnFailure, random: options.Random}
	x.log = entryLog{fs: files, directory: directory, segmentEntries: limits.segmentEntries}
	err := x.log.open()
	if err == nil {
		err = x.load()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("ref index: %w", err), x.Close())
	}
	x.visible = x.log.end()
	return x, nil
}

// load takes up the usable runs, and indexes as much more of the log as tables can have held. If a run was lost, that is
// not all of it. Compact does the rest, since it takes a minute for each 250 million entries.
func (x *Index) load() error {
	if err := x.loadRuns(); err != nil {
		return err
	}
	return x.indexLog(uint64((maxFullTables + 1) * x.limits.tableEntries))
}

// indexed returns the number of the first entry that lookups can't find yet.
func (x *Index) indexed() uint64 {
	x.layout.RLock()
	defer x.layout.RUnlock()
	return x.tables[len(x.tables)-1].end()
}

// indexLog indexes at most so many more entries of the log. It cuts the log at the first that is damaged.
func (x *Index) indexLog(most uint64) error {
	end, sound := min(x.indexed()+most, x.log.end()), true
	for sound && x.indexed() < end {
		entries, err := x.log.read(nil, x.indexed(), int(min(entriesPerTransfer, end-x.indexed())))
		sound = err == nil
		if !sound && !errors.Is(err, record.ErrCorrupt) {
			return err
		}
		if err := x.index(entries); err != nil {
			return err
		}
	}
	x.rebuilding.Store(sound && end < x.log.end())
	if x.rebuilding.Load() {
		return nil
	}
	return x.log.cut(x.indexed())
}

// rebuild goes on with what load has left. Its owner has seen the log's length by now, so damage is a failure.
// The caller holds the lock access.
func (x *Index) rebuild(most uint64) error {
	if !x.rebuilding.Load() {
		return nil
	}
	end := x.log.end()
	err := x.indexLog(most)
	if err == nil && x.log.end() < end {
		err = record.ErrCorrupt
	}
	return x.fail(err)
}

// IsRebuilding reports whether a lost run has yet to be made again. Until then lookups fail with ErrNotHeld.
func (x *Index) IsRebuilding() bool { return x.rebuilding.Load() }

// loadRuns opens the fewest runs that cover the start of the log, and removes all others.
func (x *Index) loadRuns() error {
	x.compacting.Lock()
	defer x.compacting.Unlock()
	names, err := x.fs.List(x.directory)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		_, isSegment := parseSegmentName(name)
		return isSegment || asideSpanOf(name).end > 0
	})
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(spanOf(a).first, spanOf(b).first), cmp.Compare(spanOf(b).end, spanOf(a).end))
	})
	x.salt = salt{x.random.Uint64(), x.random.Uint64()}
	covered := x.log.first()
	for _, name := range names {
		s := spanOf(name)
		follows := s.first == covered || s.first < covered && len(x.runs) == 0
		if follows && s.end > covered && s.end <= x.log.end() {
			if err := x.adopt(s); err == nil {
				covered = s.end
				continue
			} else if !errors.Is(err, record.ErrCorrupt) {
				return err
			}
		}
		if err := x.fs.Remove(filepath.Join(x.directory, name)); err != nil {
			return err
		}
	}
	x.tables = []*table{newTable(covered, x.limits.tableEntries)}
	return x.fs.SyncDirectory(x.directory)
}

// spanOf returns the span that a run's name stands for, or an empty one.
func spanOf(name string) (s span) {
	if _, err := fmt.Sscanf(name, runNameFormat, &s.first, &s.end); err != nil || s.name() != name {
		return span{}
	}
	return s
}

func (x *Index) adopt(covered span) error {
	r, err := openRun(x.fs, x.pathOf(covered), covered)
	if err != nil {
		return err
	}
	if len(x.runs) > 0 && r.salt != x.salt {
		return errors.Join(record.ErrCorrupt, r.file.Close())
	}
	x.runs, x.salt = append(x.runs, r), r.salt
	return nil
}

func (x *Index) unload() (err error) {
	x.compacting.Lock()
	defer x.compacting.Unlock()
	for _, m := range x.merges {
		err = errors.Join(err, m.file.Abandon())
	}
	for _, r := range x.runs {
		err = errors.Join(err, r.file.Close())
	}
	x.changeLayout(func() { x.runs, x.tables, x.merges = nil, nil, nil })
	return err
}

// Close closes the files.
func (x *Index) Close() error {
	x.access.Lock()
	defer x.access.Unlock()
	closed := fs.ErrClosed
	x.failure.CompareAndSwap(nil, &closed)
	return errors.Join(x.unload(), x.log.close())
}

// Err returns the error that ended the index, if any.
func (x *Index) Err() error {
	if failure := x.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (x *Index) fail(err error) error {
	if err == nil {
		return nil
	}
	failure := fmt.Errorf("ref index: %w", err)
	if x.failure.CompareAndSwap(nil, &failure) {
		x.onFailure(failure)
	}
	return x.Err()
}

// Len returns the number of the next entry: how many there are, with those that are forgotten.
func (x *Index) Len() uint64 {
	x.access.RLock()
	defer x.access.RUnlock()
	return x.visible
}

// First returns the number of the first entry that is not forgotten.
func (x *Index) First() uint64 { return x.log.first() }

// Holds reports whether the log has the entries from first up to end, even if Seek has hidden them.
func (x *Index) Holds(first, end uint64) bool {
	return first == end || x.log.first() <= first && end <= x.log.end()
}

// Seek sets the number of the next entry, and hides the entries from that number on. Hidden entries stay on disk, so a
// restart may show them again. If the number is before the log's first entry or beyond its end, the next Append
// replaces the log with a new one that begins there.
func (x *Index) Seek(next uint64) {
	x.access.Lock()
	defer x.access.Unlock()
	x.visible, x.outsideLog = next, next < x.log.first() || next > x.log.end()
}

// Forget gives back the space of the entries below a number, a file at a time.
func (x *Index) Forget(before uint64) error {
	x.access.Lock()
	if err := x.Err(); err != nil {
		x.access.Unlock()
		return err
	}
	old := x.log.detach(min(before, x.visible))
	x.log.files.Lock()
	defer x.log.files.Unlock()
	x.access.Unlock() // Lookups and appends needn't wait for the disk.
	return x.fail(x.log.remove(old))
}

// Sync makes all entries durable.
func (x *Index) Sync() error {
	if err := x.Err(); err != nil {
		return err
	}
	synced, err := x.log.sync()
	if err == nil {
		err = x.log.removeAside(synced)
	}
	return x.fail(err)
}

// Append adds entries to the log.
func (x *Index) Append(entries []Entry) error {
	x.access.Lock()
	defer x.access.Unlock()
	if err := x.Err(); err != nil || len(entries) == 0 {
		return err
	}
	if x.outsideLog {
		if err := x.beginAfresh(); err != nil {
			return x.fail(err)
		}
	}
	fresh, err := x.uncover(entries)
	if err == nil {
		err = x.rebuild(x.log.end())
	}
	if err == nil {
		err = x.log.append(fresh)
	}
	if err == nil {
		err = x.index(fresh)
	}
	if err == nil {
		x.visible += uint64(len(entries))
	}
	return x.fail(err)
}

func (x *Index) beginAfresh() error {
	if err := x.unload(); err != nil {
		return err
	}
	if err := x.log.beginAfresh(x.visible); err != nil {
		return err
	}
	x.outsideLog = false
	return x.load()
}

// uncover compares entries that are being appended with the entries that Seek has hidden in the same places, and
// returns the entries that still have to be written. If a hidden entry differs, the log is cut there and the rest set
// aside.
func (x *Index) uncover(entries []Entry) (fresh []Entry, err error) {
	overlap := int(min(x.log.end()-x.visible, uint64(len(entries))))
	hidden, err := x.log.read(nil, x.visible, overlap)
	if err != nil && !errors.Is(err, record.ErrCorrupt) {
		return nil, err
	}
	same := 0
	for same < len(hidden) && hidden[same] == entries[same] {
		same++
	}
	if same == overlap {
		return entries[same:], nil
	}
	if err := x.unload(); err != nil {
		return nil, err
	}
	if err := x.log.cut(x.visible + uint64(same)); err != nil {
		return nil, err
	}
	err = x.load()
	if err == nil && x.log.end() != x.visible+uint64(same) {
		err = record.ErrCorrupt
	}
	return entries[same:], err
}

// index adds the log's next entries to the tables.
func (x *Index) index(entries []Entry) error {
	defer x.earnCredit(len(entries))
	for len(entries) > 0 {
		x.layout.RLock()
		newest := x.tables[len(x.tables)-1]
		x.layout.RUnlock()
		count := min(len(entries), x.limits.tableEntries-len(newest.words))
		for i := range count {
			newest.add(x.salt.fingerprint(&entries[i].Key))
		}
		entries = entries[count:]
		if len(newest.words) == x.limits.tableEntries {
			if err := x.beginTable(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Read returns count entries, from the one numbered first.
func (x *Index) Read(first uint64, count int) ([]Entry, error) {
	x.access.RLock()
	defer x.access.RUnlock()
	if err := x.Err(); err != nil {
		return nil, err
	}
	if count < 0 {
		return nil, ErrNotHeld
	}
	if err := x.checkHeld(first, first+uint64(count)); err != nil {
		return nil, err
	}
	return x.read(make([]Entry, 0, count), first, count)
}

func (x *Index) checkHeld(first, end uint64) error {
	if !x.outsideLog && x.log.end() < x.visible {
		return x.fail(fmt.Errorf("the log has been cut short: %w", record.ErrCorrupt))
	}
	if first > end || end > x.visible || !x.Holds(first, end) {
		return fmt.Errorf("%w: %d up to %d", ErrNotHeld, first, end)
	}
	return nil
}

func (x *Index) read(empty []Entry, first uint64, count int) ([]Entry, error) {
	entries, err := x.log.read(empty, first, count)
	if err == nil {
		return entries, nil
	}
	failure := x.fail(err)
	if errors.Is(err, record.ErrCorrupt) {
		failure = errors.Join(failure, x.log.cut(first+uint64(len(entries))))
	}
	return nil, failure
}

// checkRun fails the index if reading a run gave an error. It removes a corrupt run, so that the next Open rebuilds it.
func (x *Index) checkRun(r *run, err error) error {
	if errors.Is(err, record.ErrCorrupt) {
		err = errors.Join(err, x.fs.Remove(x.pathOf(r.span)), x.fs.SyncDirectory(x.directory))
	}
	return x.fail(err)
}
