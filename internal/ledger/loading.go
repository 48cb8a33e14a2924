package ledger

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/payouts"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/ledger/trades"
	"github.com/tidewater-clearing/tidewater/internal/ledger/users"
)

// Restore returns the ledger that wrote a snapshot of size bytes at that height.
func Restore(file *genesis.File, height uint64, snapshot io.Reader, size int64) (*Ledger, error) {
	d := codec.NewDecoder(snapshot, size)
	l := newLoading(file, height)
	err := l.load(head{d.Sized(), d.Sized(), d.Sized()}, func(_ int, put rowlog.Put) error {
		for piece := d.Sized(); len(piece) > 0; piece = d.Sized() {
			if err := rowlog.Unpack(piece, rowlog.Everything, put); err != nil {
				return err
			}
		}
		return d.Err
	})
	if err := cmp.Or(d.Err, err, d.Finish()); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	return newLedger(file, l.layer, l.books, l.queues), nil
}

// A Source is where a checkpoint is loaded from.
type Source struct {
	Fetch rowlog.Fetch
	// Beside, unless it is nil, starts some work on another core, which then calls Fetch too.
	Beside func(work func())
}

// Load returns the ledger that saved a checkpoint, and a snapshot of it.
func Load(file *genesis.File, c *Checkpoint, from Source) (*Ledger, Saved, error) {
	l := newLoading(file, c.Height)
	books, err := l.follow(c.Whole(), from)
	if err != nil {
		return nil, Saved{}, err
	}
	loaded := newLedger(file, l.layer, l.books, l.queues)
	return loaded, Saved{loaded.Snapshot(), c, books}, nil
}

// Advance takes the ledger to a later checkpoint, as if by one block that it commits at once. All its blocks must be
// committed. since is its snapshot of the checkpoint that the plan starts from. If Advance fails, it changes nothing.
func (l *Ledger) Advance(since *Snapshot, plan Plan, from Source) (Saved, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.final != len(l.layers)-1 || plan.Height <= l.tip().Height {
		panic("ledger: advancing backwards, or from a block that is not committed")
	}
	top := &layer{registry: registry{Version: state.Version{Height: plan.Height}}}
	next := &loading{layer: top, base: since.at, tip: l.tip(), books: l.store.Books, calendar: l.store.Calendar, record: &top.undo}
	books, err := next.follow(plan, from)
	if l.store.Books = next.books; err != nil {
		l.store.Revert(&top.undo, &l.tip().Version, &l.tip().Version) // Only the books have changed.
		return Saved{}, err
	}
	top.register.Follow(since.at.register, l.tip().register, l.queues, top.Time, from.Beside)
	top.snapshots, l.layers, l.final = 1, append(l.layers, top), l.final+1
	l.store.Resume(&top.Version)
	l.publishMembership(top)
	l.trim()
	return Saved{&Snapshot{ledger: l, at: top}, plan.Checkpoint, books}, nil
}

// Resume does about a seventh of a second of the work that a checkpoint leaves out, and reports whether none is left. That is a
// netting's decision so far. It changes no result, but the next block would have to do all the rest at once.
func (l *Ledger) Resume() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tip().register.Resume()
}

// IsInNight reports whether the clock is behind, among so many open trades that a few blocks of its work take longer than a checkpoint.
func (l *Ledger) IsInNight() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tip().isBehind() && l.tip().register.Len() >= 1<<16
}

// A loading is a layer that is being made from a head, and from rows that have changed since a checkpoint.
type loading struct {
	*layer
	// base is the state at that checkpoint, and tip the newest. A table that is changed in place goes on from the tip.
	// Both are empty if the rows are all that there are.
	base, tip *layer
	books     []*state.Book
	calendar  genesis.Calendar
	// beside is as in Source.
	beside func(work func())
	// record gets the changes to the books, unless those start empty.
	record     *state.UndoLog
	remembered *refs.Loader
	// queues are made only for a ledger that starts empty.
	queues *trades.Queues
}

func newLoading(file *genesis.File, height uint64) *loading {
	empty := &layer{registry: registry{Version: state.Version{Assets: new(state.Assets)}, register: trades.NewRegister(), refs: new(refs.Memory)}}
	return &loading{layer: &layer{registry: registry{Version: state.Version{Height: height}}}, base: empty, tip: empty, calendar: file.Calendar()}
}

func (l *loading) follow(plan Plan, from Source) (_ []BookSummary, err error) {
	var sections head
	for i, pieces := range plan.head {
		if sections[i], err = rowlog.Join(pieces, from.Fetch); err != nil {
			return nil, err
		}
	}
	l.beside = from.Beside
	err = l.load(sections, func(table int, put rowlog.Put) error { return rowlog.TakeNewest(plan.steps[table], from.Fetch, put) })
	if err != nil {
		return nil, err
	}
	return plan.Summaries(uint64(l.Time), from.Fetch)
}

// load reads what Snapshot.head has written, and the tables.
func (l *loading) load(sections head, read func(table int, put rowlog.Put) error) (err error) {
	times, remembered, rest := new(codec.DecoderOf(sections[0])), new(codec.DecoderOf(sections[1])), new(codec.DecoderOf(sections[2]))
	l.amendments, l.Members = decodeAmendments(rest), state.DecodeMembers(rest)
	for len(l.books) < len(l.Members.List) {
		l.books = append(l.books, state.NewBook())
	}
	books := slices.Clip(l.books[:len(l.Members.List)])
	l.Time, l.Clock, l.register = int64(times.Number()), int64(times.Number()), trades.Decode(times, l.base.register, books)
	l.remembered, err = refs.Read(remembered.Sized, l.tip.refs)
	if err := cmp.Or(rest.Err, times.Finish(), err, remembered.Finish()); err != nil {
		return err
	}
	if err := l.loadTables(read); err != nil {
		return err
	}
	l.payouts = payouts.Decode(rest, &l.Version, books)
	l.users = users.Decode(rest, l.Members)
	l.Holidays, l.HolidayHeights = state.DecodeHolidays(rest)
	l.CutOffs = state.DecodeCutOffs(rest)
	l.Agenda = state.DecodeAgenda(rest, &l.Version)
	return rest.Finish()
}

func (l *loading) loadTables(read func(table int, put rowlog.Put) error) error {
	load := func(first, end int) (err error) {
		for i := first; i < end && err == nil; i++ {
			err = tables[i].load(l, func(put rowlog.Put) error { return read(i, put) })
		}
		return err
	}
	if l.beside == nil {
		return load(0, len(tables))
	} else if err := load(accountsTable, positionsTable); err != nil {
		return err
	}
	last := make(chan error, 1)
	l.beside(func() { last <- load(len(tables)-1, len(tables)) })
	err := load(0, accountsTable)
	if err == nil {
		err = load(positionsTable, len(tables)-1)
	}
	return cmp.Or(err, <-last)
}
