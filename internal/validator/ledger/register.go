package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/google/btree"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// The register holds the open trades, of which there may be millions, in every order that
// they are looked for in. So no block goes through them all: it only seeks.
//
// The trees copy on write, and each block that changes the register has its own. Their
// entries hold the keys themselves and name a trade by its number. A seek then follows no
// pointers, and the garbage collector has only one of the trees to scan.
type register struct {
	byNumber  *btree.BTreeG[numberEntry]
	byRef     *btree.BTreeG[refEntry]
	byMember  *btree.BTreeG[memberEntry]
	unmatched *btree.BTreeG[matchEntry]
	timetable *btree.BTreeG[timetableEntry]
	short     *btree.BTreeG[shortEntry]
	// credited has the positions that short trades lack, and that have risen since those were tried.
	credited *btree.BTreeG[positionKey]
	// refSieve has the keys in byRef, and lackSieve the positions in short.
	refSieve, lackSieve *sieve

	shares []share // by member index; it may be shorter than the members
	// numbered is the highest number given out, and examined the highest at the last cycle.
	numbered, examined uint64
	// Each kind of work starts with the member whose turn it was when the last block's allowance ran out.
	retryTurn, timetableTurn, sweepTurn, revocationTurn uint32
	// lastCycle is a time, and nextSweep the earliest for a sweep.
	lastCycle, nextSweep int64
	// stirred says that since the last sweep a trade has fallen short, or a position has risen while some were.
	stirred bool
}

// A share is what the register knows of one member.
type share struct {
	// open counts the instructions that it has sent, and short the trades that lack one of its positions.
	open, short int
	// The sweep has unswept of those trades to go, and goes on after swept.
	unswept int
	swept   shortEntry
	// revocations counts its revoked keys. If revoking is not zero, its trades from that number on have yet to hear of the last.
	revocations uint32
	revoking    uint64
}

type numberEntry struct {
	number uint64
	trade  *trade
}

type refEntry struct {
	key    RefKey
	number uint64
}

type memberEntry struct {
	member uint32
	number uint64
}

type matchEntry struct {
	terms          [32]byte
	amount, number uint64
}

// A timetableEntry is the next time at which a trade needs attention: when it falls due, or else when it lapses.
type timetableEntry struct {
	member uint32
	time   int64
	number uint64
}

// A shortEntry is a trade's place in the queue for the position that it lacks.
type shortEntry struct {
	lacks        positionKey
	priority     instruction.Priority
	day          instruction.Date
	need, number uint64
}

func (e refEntry) sieveKey() uint64 { return binary.LittleEndian.Uint64(e.key[:]) }

func (e shortEntry) sieveKey() uint64 {
	return scramble(uint64(e.lacks.member)<<32^e.lacks.account) ^ e.lacks.asset
}

func (a shortEntry) precedes(b shortEntry) bool {
	if a.lacks != b.lacks {
		return a.lacks.compare(b.lacks) < 0
	}
	return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.day, b.day), cmp.Compare(b.need, a.need), cmp.Compare(a.number, b.number)) < 0
}

func (a timetableEntry) precedes(b timetableEntry) bool {
	return a.member < b.member || a.member == b.member && (a.time < b.time || a.time == b.time && a.number < b.number)
}

func (a matchEntry) precedes(b matchEntry) bool {
	return cmp.Or(bytes.Compare(a.terms[:], b.terms[:]), cmp.Compare(a.amount, b.amount), cmp.Compare(a.number, b.number)) < 0
}

func newRegister() *register {
	const degree = 8 // A block copies each node that it changes, so they are small.
	return &register{
		byNumber: btree.NewG(degree, func(a, b numberEntry) bool { return a.number < b.number }),
		byRef:    btree.NewG(degree, func(a, b refEntry) bool { return bytes.Compare(a.key[:], b.key[:]) < 0 }),
		byMember: btree.NewG(degree, func(a, b memberEntry) bool {
			return a.member < b.member || a.member == b.member && a.number < b.number
		}),
		unmatched: btree.NewG(degree, matchEntry.precedes),
		timetable: btree.NewG(degree, timetableEntry.precedes),
		short:     btree.NewG(degree, shortEntry.precedes),
		credited:  btree.NewG(degree, func(a, b positionKey) bool { return a.compare(b) < 0 }),
		refSieve:  newSieve(0),
		lackSieve: newSieve(0),
	}
}

// ownRegister returns this block's own copy of the register.
func (x *execution) ownRegister() *register {
	if x.register == x.parent.register {
		r := *x.register
		r.byNumber, r.byRef, r.byMember, r.unmatched = r.byNumber.Clone(), r.byRef.Clone(), r.byMember.Clone(), r.unmatched.Clone()
		r.timetable, r.short, r.credited, r.shares = r.timetable.Clone(), r.short.Clone(), r.credited.Clone(), slices.Clone(r.shares)
		x.register = &r
	}
	return x.register
}

// seek returns a tree's first entry that doesn't precede the pivot.
func seek[Entry any](tree *btree.BTreeG[Entry], pivot Entry) (first Entry, found bool) {
	tree.AscendGreaterOrEqual(pivot, func(entry Entry) bool {
		first, found = entry, true
		return false
	})
	return first, found
}

// trade returns nil for one that has ended.
func (r *register) trade(number uint64) *trade {
	entry, _ := r.byNumber.Get(numberEntry{number: number})
	return entry.trade
}

// find returns the trade of an open instruction, or nil.
func (r *register) find(key RefKey) *trade {
	wanted := refEntry{key: key}
	if !r.refSieve.mayHold(wanted.sieveKey()) {
		return nil
	}
	if entry, found := r.byRef.Get(wanted); found {
		return r.trade(entry.number)
	}
	return nil
}

// openRef returns the newest leaf of an open instruction.
func (r *registry) openRef(key RefKey) (Ref, bool) {
	if p := r.payouts.byKey[key]; p != nil {
		return p.newest, true
	}
	t := r.register.find(key)
	if t == nil {
		return Ref{}, false
	}
	for _, open := range t.instructions {
		if open.newest.Key == key {
			return open.newest, true
		}
	}
	return t.request.newest, true
}

// shareOf is for reading.
func (r *register) shareOf(member uint32) share {
	if int(member) < len(r.shares) {
		return r.shares[member]
	}
	return share{}
}

func (r *register) ownShare(member uint32) *share {
	for len(r.shares) <= int(member) {
		r.shares = append(r.shares, share{})
	}
	return &r.shares[member]
}

// replace puts one version of a trade in the place of another. Either may be nil.
func (r *register) replace(old, next *trade) {
	if old != nil && next != nil && old.number == next.number && (old.request == nil) == (next.request == nil) {
		r.requeue(old, next)
		r.byNumber.ReplaceOrInsert(numberEntry{next.number, next})
		return
	}
	if old != nil {
		r.enrol(old, false)
	}
	if next != nil {
		r.enrol(next, true)
	}
	r.requeue(old, next)
}

func include[Entry any](tree *btree.BTreeG[Entry], entry Entry, included bool) (change int) {
	if included {
		tree.ReplaceOrInsert(entry)
		return 1
	}
	tree.Delete(entry)
	return -1
}

func (r *register) includeRef(entry refEntry, included bool) (change int) {
	change = include(r.byRef, entry, included)
	if included {
		r.refSieve = sift(r.refSieve, r.byRef, entry)
	}
	return change
}

func (r *register) includeShort(entry shortEntry, included bool) (change int) {
	change = include(r.short, entry, included)
	if included {
		r.lackSieve = sift(r.lackSieve, r.short, entry)
	}
	return change
}

// seekShort returns the first entry from the pivot on that lacks the same position.
func (r *register) seekShort(pivot shortEntry) (first shortEntry, found bool) {
	if r.lackSieve.mayHold(pivot.sieveKey()) {
		first, found = seek(r.short, pivot)
	}
	return first, found && first.lacks == pivot.lacks
}

// enrol adds or removes the entries that don't depend on how far the trade has come.
func (r *register) enrol(t *trade, open bool) {
	include(r.byNumber, numberEntry{t.number, t}, open)
	for _, member := range t.members {
		include(r.byMember, memberEntry{member, t.number}, open)
	}
	for _, in := range t.instructions {
		r.ownShare(in.sender).open += r.includeRef(refEntry{in.newest.Key, t.number}, open)
	}
	if t.request != nil {
		r.includeRef(refEntry{t.request.newest.Key, t.number}, open)
	}
	if t.step == instruction.Unmatched {
		in, _ := instruction.DecodeBody(t.instructions[0].body) // It has been parsed before.
		include(r.unmatched, matchEntry{matchingTerms(&in, in.Kind), in.Amount, t.number}, open)
	}
}

// requeue moves a trade in the timetable, and among those that are short.
func (r *register) requeue(old, next *trade) {
	if old == nil || next == nil || old.timetableEntry() != next.timetableEntry() {
		if old != nil {
			r.timetable.Delete(old.timetableEntry())
		}
		if next != nil {
			r.timetable.ReplaceOrInsert(next.timetableEntry())
		}
	}
	for i, t := range [...]*trade{old, next} {
		if t != nil && t.isShort() {
			entry := t.shortEntry()
			r.ownShare(entry.lacks.member).short += r.includeShort(entry, i == 1)
		}
	}
}

// timetableEntry charges the trade to a member that has agreed to it, so that nobody can lengthen another's timetable.
func (t *trade) timetableEntry() timetableEntry {
	if t.step == instruction.AwaitingDate {
		return timetableEntry{t.instructions[0].sender, t.due, t.number}
	}
	return timetableEntry{t.instructions[0].sender, t.lapse + 1, t.number}
}

func (t *trade) shortEntry() shortEntry {
	lacks := positionKey{t.seller, t.bond}
	if t.step == instruction.AwaitingCash {
		lacks = positionKey{t.buyer, t.cash}
	}
	return shortEntry{lacks, t.priority, t.day, t.need, t.number}
}
