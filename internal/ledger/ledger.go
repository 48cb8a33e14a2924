// Package ledger turns blocks of instructions into outcomes. It is deterministic, starts no goroutine, reads no clock
// and knows nothing of consensus. docs/specification/ledger.md states its rules.
//
// # Speculation
//
// Blocks are executed before they are final, and nearly always become final. So there is one copy of the positions,
// changed in place, and each block leaves a layer with the quantities that it overwrote. Apply pushes a layer, Undo
// pops one, and Commit only advances the index of the last committed layer. The positions as of an earlier block are
// the current positions with the later layers undone. That serves both queries (as of the final block) and snapshots
// (as of any block, while execution goes on).
//
// The queues of open trades are changed in place too. Everything else (members, assets, the open trades themselves)
// changes seldom or lives in copy-on-write trees, so each layer simply holds its own version.
package ledger

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledger/payouts"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/ledger/trades"
	"github.com/tidewater-clearing/tidewater/internal/ledger/users"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// Ledger is the positions, members and open trades after some
// blocks, the newest of which may still be undone. It is safe for concurrent use.
type Ledger struct {
	// Limits start as the standard ones. A test may shrink them before the first block.
	Limits Limits
	// Scheme checks the signatures in amendments. A simulator may replace it before the first block.
	Scheme chain.Scheme

	// membership is the members and keys as of the last committed block. It is read without the mutex, so that
	// signatures can be checked while a block is being executed.
	membership atomic.Pointer[Membership]

	// firstProtocol is the version in which the chain began.
	firstProtocol uint32

	mutex  sync.Mutex
	store  *state.Store
	queues *trades.Queues
	// layers[final] is the last committed block. Earlier ones stay only while a
	// snapshot or a listing needs them.
	layers  []*layer
	final   int
	listed  listedRegistries
	ahead   lookahead
	errands errands
}

// layer is the state after one block, apart from the positions, with what it takes to undo that block.
type layer struct {
	registry
	undo      state.UndoLog
	tradeLog  trades.UndoLog
	snapshots int
	// listedAt is when a caller last read a page of a listing as of this block, and may come back for the next. It is nil if none has.
	listedAt *instant
}

// registry is all the state but the positions. Its parts are never changed once
// their block has been executed.
type registry struct {
	state.Version
	register   *trades.Register
	payouts    *payouts.Register
	amendments *amendments.Pending
	refs       *refs.Memory
	users      *users.Register
}

// Block is what the ledger needs to know of a block.
type Block struct {
	// Time is in Unix milliseconds.
	Time int64
	// Bodies are its instructions, without their signatures.
	Bodies [][]byte
	// Valid says that the bodies are known to be valid, or else empty. That saves time, and changes no result.
	Valid bool
	// Emitted, unless it is nil, is shown the leaves so far now and then in a large block. They never change afterwards.
	Emitted func(Emission)
	// HasLost, unless it is nil, is asked now and then whether the block is no longer wanted: see Effects.Stopped.
	HasLost func() bool
	// Starts is the number of the change that the block's header starts, or zero. Retires says that the header ends the
	// running change, by retiring the old stake table.
	Starts  uint32
	Retires bool
	// Restart is the epoch that begins with this block, if its parent is the base of a restart. RestartTerms are then that one's.
	Restart      *epoch.Epoch
	RestartTerms *epoch.Restart
	// PossibleLossAt is as epoch.History.PossibleLossAt for the block's table.
	PossibleLossAt int64
	// Hurried gives the settlement clock as small a budget as if the block had instructions. Otherwise a backlog could
	// shut desks out: a slow closing block makes the next height end empty, which would make two more slow blocks.
	Hurried bool
}

// An Emission is a block's outcomes, or the first of them.
type Emission struct {
	Leaves []Leaf
	// Refs has the key of each leaf for which IsFirstOrLast holds, in order.
	Refs []Ref
}

// Effects is what a block did.
type Effects struct {
	Emission
	// UsedRefs is how many refs the network has ever used.
	UsedRefs uint64
	// Positions is a hash of every quantity written, so that a validator whose positions have gone wrong finds out as
	// soon as a block uses a wrong position.
	Positions [32]byte
	// Succession is the same pointer from block to block while nothing in it changes.
	Succession *Succession
	// Clock is the settlement clock's time after the block. All events before that time are done, so no later block has
	// an outcome that counts as of an earlier time. It never falls, and is the block's time unless there is a backlog.
	Clock int64
	// Behind says that the block has left the clock work to do.
	Behind bool
	// Stopped says that the block had lost, and the rest of its instructions were left out. These are then not the block's
	// effects, and the caller must undo it.
	Stopped bool
}

func newLedger(file *genesis.File, first *layer, books []*state.Book, queues *trades.Queues) *Ledger {
	l := &Ledger{Limits: state.LimitsOf(file), Scheme: chain.BLS(), store: state.NewStore(file, &first.Version, books), queues: queues}
	l.firstProtocol = file.Version.Number()
	l.layers = []*layer{first}
	l.publishMembership(first)
	return l
}

func (l *Ledger) tip() *layer { return l.layers[len(l.layers)-1] }

// Apply executes the next block, whose signatures have been checked. The ledger keeps no reference to the block's
// bodies, but the returned leaves point into them.
func (l *Ledger) Apply(block Block) Effects {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.errands.open(l.tip().Height + 1)
	defer l.errands.close()
	x := l.begin(block)
	x.run()
	return Effects{Emission: Emission{x.Leaves, x.Places}, UsedRefs: x.refs.Used(), Positions: x.Digest(), Succession: x.amendments.Succession,
		Clock: x.Clock, Behind: x.isBehind(), Stopped: x.isStopped}
}

// Undo takes back the newest block, which must not be committed or have an
// unreleased snapshot.
func (l *Ledger) Undo() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.final == len(l.layers)-1 || l.tip().snapshots > 0 {
		panic("ledger: undoing a block that is committed or in a snapshot")
	}
	top := l.tip()
	l.layers = slices.Delete(l.layers, len(l.layers)-1, len(l.layers))
	l.store.Revert(&top.undo, &top.Version, &l.tip().Version)
	l.queues.Revert(&top.tradeLog)
}

// Commit makes the oldest uncommitted block permanent.
func (l *Ledger) Commit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.final++
	l.publishMembership(l.layers[l.final])
	l.layers[l.final].tradeLog = trades.UndoLog{}
	l.listed.expire(l.layers[l.final].instant())
	l.trim()
}

// trim drops the old committed layers that no snapshot or listing needs any more.
func (l *Ledger) trim() {
	drop := 0
	for drop < l.final && l.layers[drop].snapshots == 0 && !l.isListed(l.layers[drop]) {
		drop++
	}
	for _, passed := range l.layers[1 : drop+1] {
		l.store.Recycle(&passed.undo)
	}
	l.layers = slices.Delete(l.layers, 0, drop)
	l.final -= drop
}
