package refindex

import (
	"errors"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

const (
	// A run is merged with all newer ones once it is less than this many times
	// their size. Runs without a filter cost a read for each lookup, so there
	// should be fewer of them, at the price of more writing.
	filteredRatio   = 2
	unfilteredRatio = 8

	// A merge rests after about a millisecond of work, so that it never holds up a vote.
	itemsBetweenRests = 32 << 10
	restTime          = 5 * time.Millisecond
)

var errStopped = errors.New("stopped")

// tidier is the goroutine that writes full tables out and merges runs. It
// alone changes Index.runs while it lives.
type tidier struct {
	*Index
	wake       chan struct{} // a table is full
	room       chan struct{} // holds a token for each full table
	stop, done chan struct{}
}

func startTidier(x *Index) *tidier {
	t := &tidier{
		Index: x,
		wake:  make(chan struct{}, 1),
		room:  make(chan struct{}, maxFullTables),
		stop:  make(chan struct{}),
		done:  make(chan struct{}),
	}
	go func() {
		defer close(t.done)
		var err error
		for err == nil {
			if err = t.tidy(0); err == nil {
				err = t.rest(nil)
			}
		}
		if !errors.Is(err, errStopped) {
			x.fail(err)
		}
	}()
	return t
}

func (t *tidier) halt() {
	close(t.stop)
	<-t.done
}

// admit hands over the newest table, which is full. It waits if too many are.
func (t *tidier) admit() error {
	select {
	case t.room <- struct{}{}:
	case <-t.done:
		return t.Err()
	}
	t.layout.Lock()
	t.tables = append(t.tables, newTable(t.tables[len(t.tables)-1].end()))
	t.layout.Unlock()
	select {
	case t.wake <- struct{}{}:
	default:
	}
	return nil
}

func (t *tidier) rest(until <-chan time.Time) error {
	select {
	case <-t.stop:
		return errStopped
	case <-t.wake:
	case <-until:
	}
	return nil
}

// tidy writes out the full tables, and merges runs from index floor on.
func (t *tidier) tidy(floor int) error {
	for {
		var err error
		if full := t.fullTable(); full != nil {
			err = t.flush(full)
		} else if from := t.mergeStart(floor); from < len(t.runs)-1 {
			err = t.merge(from)
		} else {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func (t *tidier) fullTable() *table {
	t.layout.RLock()
	defer t.layout.RUnlock()
	if len(t.tables) < 2 {
		return nil
	}
	return t.tables[0]
}

func (t *tidier) flush(full *table) error {
	// A run must never outlive the entries that it points to.
	if err := t.log.Sync(); err != nil {
		return err
	}
	written, err := t.writeRun(span{full.first, full.end()}, full.sorted())
	if err != nil {
		return err
	}
	t.layout.Lock()
	t.runs, t.tables = append(t.runs, written), slices.Delete(t.tables, 0, 1)
	t.layout.Unlock()
	<-t.room
	return nil
}

// mergeStart returns the index of the oldest run that is due to be merged with all newer ones.
func (t *tidier) mergeStart(floor int) int {
	for i := floor; i < len(t.runs); i++ {
		ratio := uint64(filteredRatio)
		if t.runs[i].filter == nil {
			ratio = unfilteredRatio
		}
		if t.runs[i].count() < ratio*(t.runs[len(t.runs)-1].end-t.runs[i].end) {
			return i
		}
	}
	return len(t.runs)
}

func (t *tidier) merge(from int) error {
	inputs := slices.Clone(t.runs[from:])
	to := from + len(inputs)
	// The small new runs are joined first, so that the large old ones pass through few merges.
	all := t.checkedItems(inputs[len(inputs)-1])
	for _, older := range slices.Backward(inputs[:len(inputs)-1]) {
		all = merged(t.checkedItems(older), all)
	}
	written, err := t.writeRun(span{inputs[0].first, inputs[len(inputs)-1].end}, t.paced(all, to))
	if err != nil {
		return err
	}
	t.layout.Lock()
	t.runs = slices.Replace(t.runs, from, to, written)
	t.layout.Unlock()
	for _, input := range inputs {
		err = errors.Join(err, input.file.Close(), t.fs.Remove(t.pathOf(input.span)))
	}
	return err
}

func (t *tidier) checkedItems(r *run) source {
	next := r.items()
	return func(items []item) ([]item, error) {
		items, err := next(items)
		return items, t.checkRun(r, err)
	}
}

// paced makes a merge rest now and then. A large one takes minutes, so it also
// lets the tables and runs that are newer than floor be tidied meanwhile.
func (t *tidier) paced(next source, floor int) source {
	sinceRest := 0
	return func(items []item) ([]item, error) {
		if sinceRest > itemsBetweenRests {
			sinceRest = 0
			if err := t.rest(time.After(restTime)); err != nil {
				return nil, err
			}
			if err := t.tidy(floor); err != nil {
				return nil, err
			}
		}
		items, err := next(items)
		sinceRest += len(items)
		return items, err
	}
}

func (t *tidier) writeRun(covered span, next source) (_ *run, err error) {
	r := &run{span: covered, salt: t.salt}
	if covered.count() <= t.limits.filteredEntries {
		r.filter = newFilter(covered.count())
	}
	path := t.pathOf(covered)
	if err := disk.Replace(t.fs, path, func(out io.Writer) error { return r.write(out, next) }); err != nil {
		return nil, err
	}
	r.file, err = t.fs.Open(path)
	return r, err
}

func (x *Index) pathOf(covered span) string { return filepath.Join(x.directory, covered.name()) }
