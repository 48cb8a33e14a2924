// Package ledger turns blocks of instructions into outcomes. It is deterministic, starts no goroutine, reads no clock
// and knows nothing of consensus. docs/ledger.md states its rules.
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
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Ledger is the positions, members and open trades after some
// blocks, the newest of which may still be undone. It is safe for concurrent use.
type Ledger struct {
	// Limits start as the standard ones. A test may shrink them before the first block.
	Limits Limits
	// Scheme checks the signatures in amendments. A simulator may replace it before the first block.
	Scheme chain.Scheme

	settlement genesis.Settlement
	calendar   genesis.Calendar
	// membership is the members and keys as of the last committed block. It is read without the mutex, so that
	// signatures can be checked while a block is being executed.
	membership atomic.Pointer[Membership]

	mutex  sync.Mutex
	books  []*book // by member index
	queues queues
	leads  leads
	// layers[final] is the last committed block. Earlier ones stay only while a
	// snapshot or a listing needs them.
	layers  []*layer
	final   int
	scratch scratch
}

// layer is the state after one block, apart from the positions, with what it takes to undo that block.
type layer struct {
	height uint64
	time   int64
	registry
	undo      undoLog
	snapshots int
	// listed says that a caller has read a page of a listing as of this block, and may come back for the next page.
	listed bool
}

// registry is all the state but the positions. Its parts are never changed once
// their block has been executed.
type registry struct {
	members    *members
	assets     *assets
	supplies   []supply // by asset
	register   *register
	payouts    *payouts
	agenda     agenda
	amendments *amendments.Pending
	refs       *refs.Memory
}

// Block is what the ledger needs to know of a block.
type Block struct {
	// Time is in Unix milliseconds.
	Time int64
	// Bodies are its instructions, without their signatures.
	Bodies [][]byte
	// Starts is the number of the change that the block's header starts, or zero. Retires says that the header ends the
	// running change, by retiring the old stake table.
	Starts  uint32
	Retires bool
}

// Leaf is one outcome of a block, with the body of the instruction that had that outcome. It is a leaf of the block's
// Merkle tree of outcomes, and has nothing to do with the validators that are called leaves.
type Leaf struct {
	Body []byte
	// Source is the instruction's index in the block, or Earlier.
	Source  int32
	Outcome instruction.Outcome
	// Progress is what the leaf says of its trade beyond the outcome. It is nil if there is nothing to say.
	Progress *instruction.Progress
}

// Said returns the leaf's Progress, or the zero value if that is nil.
func (l *Leaf) Said() instruction.Progress {
	if l.Progress == nil {
		return instruction.Progress{}
	}
	return *l.Progress
}

// Earlier is the Source of a leaf whose instruction has had a leaf before, in this block or an earlier one.
const Earlier = -1

// Effects is what a block did.
type Effects struct {
	Leaves []Leaf
	// Refs has the key of each leaf for which IsFirstOrLast holds, in order.
	Refs []Ref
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
}

func newLedger(file *genesis.File, first *layer, books []*book) *Ledger {
	l := &Ledger{Limits: limitsOf(file), Scheme: chain.BLS(), settlement: file.Settlement, calendar: file.Calendar(), books: books}
	l.layers = []*layer{first}
	for _, t := range first.register.byNumber.all() {
		l.queues.replace(filing{}, first.register.filingOf(t))
	}
	l.leads = leadsOf(first.agenda)
	l.publishMembership(first)
	return l
}

func (l *Ledger) tip() *layer { return l.layers[len(l.layers)-1] }

// Apply executes the next block, whose signatures have been checked. The ledger keeps no reference to the block's
// bodies, but the returned leaves point into them.
func (l *Ledger) Apply(block Block) Effects {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	x := l.begin(block)
	x.run()
	return Effects{Leaves: x.leaves, Refs: x.places, UsedRefs: x.refs.Used(), Positions: x.digest(), Succession: x.amendments.Succession,
		Clock: x.register.clock, Behind: x.isBehind()}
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
	for member, book := range l.books {
		top.undo.revert(uint32(member), book)
	}
	l.queues.revert(&top.undo)
	l.layers = slices.Delete(l.layers, len(l.layers)-1, len(l.layers))
	l.leads = leadsOf(l.tip().agenda)
}

// Commit makes the oldest uncommitted block permanent.
func (l *Ledger) Commit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.final++
	l.layers[l.final].undo.replacements = nil
	l.publishMembership(l.layers[l.final])
	l.trim()
}

// trim drops the old committed layers that no snapshot or listing needs any more.
func (l *Ledger) trim() {
	drop := 0
	for drop < l.final && l.layers[drop].snapshots == 0 && !l.isListed(l.layers[drop]) {
		drop++
	}
	l.layers = slices.Delete(l.layers, 0, drop)
	l.final -= drop
	if oldest := l.layers[0]; oldest.undo.changes != nil {
		l.scratch.changes, oldest.undo = oldest.undo.changes[:0], undoLog{}
	}
}

// copyBook copies a member's book as it was after the given layer's block.
func (l *Ledger) copyBook(into *book, at *layer, member uint32) {
	l.books[member].copyTo(into)
	for i := len(l.layers) - 1; l.layers[i] != at; i-- {
		l.layers[i].undo.revert(member, into)
	}
}
