package trades

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// Desks look for open trades by ref and by member, as of a final block, while later blocks are executed. Trees that
// copy on write would serve, but these keys are scattered, so a block would copy a node for nearly every trade that it
// enters or ends.
//
// So the indexes byRef and byMember only suggest trades' numbers, and each version of the register checks the numbers
// against its own trades. A number is never taken out of a shared index. All versions can thus share an index, ending a trade
// costs nothing, and undoing a block leaves the index true. Once byRef is full, or far too large, the newest version of
// the register builds both indexes afresh. That takes one pass over its trades, and is not needed again until about as
// many trades have come or gone.

// A refIndex is a hash table with linear probing. An empty slot is zero. Any other has a trade's number in its low 48
// bits, and 16 bits of the ref's hash above them.
type refIndex struct {
	// slots are read and written atomically once the index is shared.
	slots []uint64
	// room is how many more refs the index takes.
	room int
}

const numberBits = 48

// spareRefs keeps a small index from being made afresh all the time.
const spareRefs = 64

// newRefIndex returns an index with room for twice the given number of refs, and more if they are few. Most of a small book
// is sides that match within seconds, and it would be made afresh as often.
func newRefIndex(refs int) *refIndex {
	const few = 1 << 16
	room := 2*refs + 3*min(refs, few) + spareRefs
	return &refIndex{hashtable.Zeros[uint64](room + room/2), room}
}

func (x *refIndex) home(key instruction.RefKey) (at int, tag uint64) {
	hash := hashtable.Scramble(binary.LittleEndian.Uint64(key[:]))
	home, _ := bits.Mul64(hash, uint64(len(x.slots)))
	return int(home), hash >> 8 << numberBits
}

func (x *refIndex) prefetch(key instruction.RefKey) {
	at, _ := x.home(key)
	prefetch.Start(&x.slots[at])
}

func (x *refIndex) next(at int) int {
	if at+1 == len(x.slots) {
		return 0
	}
	return at + 1
}

// claim returns a free slot for a ref, and what is to be put there.
func (x *refIndex) claim(key instruction.RefKey, number uint64) (slot *uint64, contents uint64) {
	at, tag := x.home(key)
	for x.slots[at] != 0 {
		at = x.next(at)
	}
	x.room--
	return &x.slots[at], tag | number
}

// find returns the trade of an open instruction, and that instruction, or nil.
func (r *Register) find(key instruction.RefKey) (*trade, *state.OpenInstruction) {
	for at, tag := r.byRef.home(key); ; at = r.byRef.next(at) {
		slot := atomic.LoadUint64(&r.byRef.slots[at])
		if slot == 0 {
			return nil, nil
		}
		if number := slot ^ tag; number < 1<<numberBits {
			if t := r.trade(number); t != nil && t.named(key) != nil {
				return t, t.named(key)
			}
		}
	}
}

// index brings byRef and byMember up to date, after next has replaced old in byNumber.
func (r *Register) index(old, next *trade) {
	const mostRefsOfTrade, mostSlotsPerRef = 3, 24
	switch {
	case r.byRef.room < mostRefsOfTrade || len(r.byRef.slots) > mostSlotsPerRef*(r.refs+spareRefs):
		r.indexAfresh()
	case next == nil:
	case old == nil || old.number != next.number:
		for open := range next.withRequest {
			atomic.StoreUint64(r.byRef.claim(open.Newest.Key, next.number))
		}
		r.indexMembers(next)
	case next.request != nil || next.matched != old.matched:
		for open := range next.withRequest {
			if old.named(open.Newest.Key) == nil {
				atomic.StoreUint64(r.byRef.claim(open.Newest.Key, next.number))
			}
		}
	}
}

func (r *Register) indexAfresh() {
	indexer := r.beginIndexes(r.refs, nil)
	for t := range r.from(0) {
		indexer.add(t)
	}
	indexer.flush()
}

// An indexer makes a register's indexes afresh. It enters refs some at a time, so that their misses of the cache overlap.
type indexer struct {
	register *Register
	waiting  []waitingRef
}

type waitingRef struct {
	key    instruction.RefKey
	number uint64
}

// beginIndexes takes about how many refs there are, and how many trades each member has, if that is known. A trade has three refs
// at most, so they fit even if only one of each was counted. The next change then makes the indexes afresh.
func (r *Register) beginIndexes(refs int, trades memberCounts) *indexer {
	r.byRef, r.byMember = newRefIndex(refs), make([][]uint64, max(len(r.byMember), len(trades)))
	for member, count := range trades {
		r.byMember[member] = make([]uint64, 0, count+count/8)
	}
	return &indexer{r, make([]waitingRef, 0, 2*fetchedAtOnce)}
}

func (x *indexer) add(t *trade) {
	for open := range t.withRequest {
		x.register.byRef.prefetch(open.Newest.Key)
		x.waiting = append(x.waiting, waitingRef{open.Newest.Key, t.number})
	}
	if x.register.indexMembers(t); len(x.waiting) >= fetchedAtOnce {
		x.flush()
	}
}

func (x *indexer) flush() {
	for _, ref := range x.waiting {
		slot, contents := x.register.byRef.claim(ref.key, ref.number)
		*slot = contents // Nobody else has this index yet.
	}
	x.waiting = x.waiting[:0]
}

// indexMembers appends a trade's number to the lists of its two members. It is called for trades in the order of their
// numbers, so each list is sorted. An earlier version of the register may hold a shorter slice of the same array, which
// appending leaves unchanged.
func (r *Register) indexMembers(t *trade) {
	for _, member := range slices.Compact([]uint32{t.members[0], t.members[1]}) {
		for len(r.byMember) <= int(member) {
			r.byMember = append(r.byMember, nil)
		}
		r.byMember[member] = append(r.byMember[member], t.number)
		prefetch.Soon(r.byMember[member])
	}
}

// forgetEnded takes the trades that have ended out of this version's list of a member's. Otherwise each further close-out would pass them.
func (r *Register) forgetEnded(member uint32) {
	if int(member) < len(r.byMember) {
		r.byMember[member] = slices.DeleteFunc(slices.Clone(r.byMember[member]), func(number uint64) bool { return r.record(number) == nil })
	}
}

// tradesOf yields the trades that a member is a party to, in order from a number on. Each is overwritten by the next.
func (r *Register) tradesOf(member uint32, first uint64) iter.Seq[*trade] {
	var numbers []uint64
	if int(member) < len(r.byMember) {
		start, _ := slices.BinarySearch(r.byMember[member], first)
		numbers = r.byMember[member][start:]
	}
	return r.each(numbers)
}
