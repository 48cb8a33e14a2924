package refindex

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// Compaction writes full tables out as runs, and merges runs so that there are few. The index has no goroutine for it:
// its owner calls Compact, which takes one short step. Merging the largest runs takes minutes, so the work is spread
// out: each new entry allows a little more merging. A large merge that is under way pauses while smaller merges of
// newer runs are done.

const (
	// A run is merged with all newer runs once it is less than this many times their total size. A run without a Bloom
	// filter costs a read for each lookup, so it has the higher ratio: that leaves fewer such runs, at the price of
	// more writing.
	filteredRatio   = 2
	unfilteredRatio = 8

	// itemsPerStep is how many items one step of compaction merges, which takes about 4 ms.
	itemsPerStep = 128 << 10
	// creditPerEntry is how many items may be merged for each new entry. In a log of billions, merges
	// rewrite an entry some 40 times in all, so this is about three times what they need to keep up.
	creditPerEntry = 128
	// maxCredit bounds the credit that builds up while there is nothing to merge, at about 0.1 s of merging.
	maxCredit = 4 << 20

	// If there are more full tables or more runs than this, Append compacts without waiting for Compact. That bounds
	// memory, and the cost of a lookup.
	maxFullTables, maxRuns = 2, 48
)

// A draft is a run that is being written.
type draft struct {
	*runWriter
	file *disk.Replacement
}

// A merge is a draft that will replace some runs.
type merge struct {
	draft
	from, to int // the indexes of those runs: from, up to but not including to
}

// CompactionDue reports whether Compact has work. It never waits.
func (x *Index) CompactionDue() bool { return x.due.Load() || x.rebuilding.Load() }

// Compact takes one step of compaction, if one is due. Lookups and appends go on meanwhile.
func (x *Index) Compact() error {
	if x.rebuilding.Load() && !x.due.Load() {
		x.access.Lock()
		defer x.access.Unlock()
		if err := x.Err(); err != nil {
			return err
		}
		return x.rebuild(uint64(x.limits.stepItems))
	}
	x.compacting.Lock()
	defer x.compacting.Unlock()
	if err := x.Err(); err != nil || !x.due.Load() {
		return err
	}
	return x.fail(x.step())
}

// earnCredit lets merging go on in proportion to the entries that have been added.
func (x *Index) earnCredit(entries int) {
	x.layout.Lock()
	defer x.layout.Unlock()
	x.credit = min(x.credit+entries*creditPerEntry, maxCredit)
	x.noteWhetherDue()
}

// noteWhetherDue records whether Compact has work. The caller holds the lock layout.
func (x *Index) noteWhetherDue() {
	x.due.Store(len(x.tables) > 1 || x.credit > 0 && x.mustMerge())
}

func (x *Index) mustMerge() bool { return len(x.merges) > 0 || x.mergeStart() < len(x.runs)-1 }

// beginTable adds an empty table after the newest, which is full. If compaction has fallen too far behind, it compacts.
func (x *Index) beginTable() error {
	x.layout.Lock()
	x.tables = append(x.tables, newTable(x.tables[len(x.tables)-1].end(), x.limits.tableEntries))
	x.layout.Unlock()
	for x.overgrown() {
		x.compacting.Lock()
		err := x.step()
		x.compacting.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) overgrown() bool {
	x.layout.RLock()
	defer x.layout.RUnlock()
	return len(x.tables)-1 > maxFullTables || len(x.runs) > maxRuns && x.mustMerge()
}

// step does one step of compaction: it writes out a full table if there is one, and otherwise merges a little. The
// caller holds the lock compacting, which all that step calls needs too.
func (x *Index) step() error {
	x.layout.RLock()
	oldest, full := x.tables[0], len(x.tables) > 1
	x.layout.RUnlock()
	if full {
		return x.flush(oldest)
	}
	if from := x.mergeStart(); from < len(x.runs)-1 {
		if err := x.beginMerge(from); err != nil {
			return err
		}
	}
	if len(x.merges) == 0 {
		return nil
	}
	return x.continueMerge(x.merges[len(x.merges)-1])
}

func (x *Index) flush(full *table) error {
	// Sync the log first, so that a crash never leaves a run that points to entries which are lost.
	if _, err := x.log.sync(); err != nil {
		return err
	}
	d, err := x.beginRun(span{full.first, full.end()}, full.sorted())
	for finished := false; err == nil && !finished; {
		finished, err = x.continueRun(d)
	}
	if err != nil {
		return err
	}
	x.changeLayout(func() { x.runs, x.tables = append(x.runs, d.run), slices.Delete(x.tables, 0, 1) })
	return nil
}

func (x *Index) changeLayout(change func()) {
	x.layout.Lock()
	defer x.layout.Unlock()
	change()
	x.noteWhetherDue()
}

// mergeStart returns the index of the oldest run that is due to be merged with all
// newer ones, and is not being merged already.
func (x *Index) mergeStart() int {
	first := 0
	if len(x.merges) > 0 {
		first = x.merges[len(x.merges)-1].to
	}
	for i := first; i < len(x.runs); i++ {
		ratio := uint64(filteredRatio)
		if x.runs[i].filter == nil {
			ratio = unfilteredRatio
		}
		if x.remembered(x.runs[i].span).count() < ratio*(x.runs[len(x.runs)-1].end-x.runs[i].end) {
			return i
		}
	}
	return len(x.runs)
}

// remembered returns the part of a span that is not forgotten.
func (x *Index) remembered(s span) span { return span{min(max(s.first, x.log.first()), s.end), s.end} }

func (x *Index) beginMerge(from int) error {
	inputs := x.runs[from:]
	// The small new runs are joined first, so that the large old ones pass through few merges.
	all := x.checkedItems(inputs[len(inputs)-1])
	for _, older := range slices.Backward(inputs[:len(inputs)-1]) {
		all = merged(x.checkedItems(older), all)
	}
	newest := inputs[len(inputs)-1]
	covered := x.remembered(span{inputs[0].first, newest.end})
	// A run's file is named after its span, and this keeps the new file from having the name of the newest input.
	covered.first = min(covered.first, newest.first-1)
	d, err := x.beginRun(covered, numberedFrom(covered.first, all))
	if err == nil {
		x.changeLayout(func() { x.merges = append(x.merges, merge{d, from, len(x.runs)}) })
	}
	return err
}

func (x *Index) continueMerge(m merge) error {
	before := m.items
	finished, err := x.continueRun(m.draft)
	var replaced []*run
	x.changeLayout(func() {
		x.credit -= m.items - before
		if finished || err != nil {
			x.merges = x.merges[:len(x.merges)-1]
		}
		if finished && err == nil {
			replaced = slices.Clone(x.runs[m.from:m.to])
			x.runs = slices.Replace(x.runs, m.from, m.to, m.run)
		}
	})
	for _, input := range replaced {
		err = errors.Join(err, x.discard(input))
	}
	return err
}

// discard closes and removes a run that has been merged. It does no harm if the file is gone already, since the merge
// read it through the open file.
func (x *Index) discard(merged *run) error {
	closing := merged.file.Close()
	if err := x.fs.Remove(x.pathOf(merged.span)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(closing, err)
	}
	return closing
}

func (x *Index) checkedItems(r *run) source {
	next := r.items()
	return func(items []item) ([]item, error) {
		items, err := next(items)
		return items, x.checkRun(r, err)
	}
}

func (x *Index) beginRun(covered span, next source) (draft, error) {
	r := &run{span: covered, salt: x.salt}
	if covered.count() <= x.limits.filteredEntries {
		r.filter = newFilter(covered.count())
	}
	file, err := disk.BeginReplacement(x.fs, x.pathOf(covered))
	return draft{newRunWriter(r, file, next), file}, err
}

// continueRun writes the next step's worth of a draft. Once it reports that it has finished, the run can be read.
func (x *Index) continueRun(d draft) (finished bool, err error) {
	finished, err = d.write(x.limits.stepItems)
	if err != nil {
		return false, errors.Join(err, d.file.Abandon())
	}
	if !finished {
		return false, nil
	}
	if err := d.file.Finish(); err != nil {
		return false, err
	}
	d.run.file, err = x.fs.Open(x.pathOf(d.run.span))
	return true, err
}

func (x *Index) pathOf(covered span) string { return filepath.Join(x.directory, covered.name()) }
