package api

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A watch is a pending instruction, and whom to tell of its outcome.
type watch struct {
	name    name
	encoded []byte
	session *session // nil if nobody is to be told
	slot    slot
	since   uint64 // the final height when it came
	stamp   int64
	open    bool // the ledger had a step for it when it came
	// common says that it is charged to no member. unwatched says that there was no room for it, or for its follower.
	common, unwatched bool
	// entries are the watch's two places in a watchIndex: by terms, and by terms and expiry.
	entries [2]entry
}

// An entry is a watch's place among those that share a key.
type entry struct {
	key   string
	place int
}

// A watch is filed under two keys. One is its terms, since most outcomes answer every copy with the same terms. The
// other is its terms and expiry, since Expired answers only the copies with that expiry: see instruction.Answers. No
// encoding of terms is the start of another, so a key of one sort never equals a key of the other.
const byTerms, byExpiry = 0, 1

// appendKey returns the key of the watches that a leaf could answer, and its sort.
func appendKey(key []byte, in *instruction.Instruction, body []byte, outcome instruction.Outcome) ([]byte, int) {
	key = append(key, in.TermsIn(body)...)
	if outcome == instruction.Expired {
		return binary.AppendUvarint(key, uint64(in.Expiry)), byExpiry
	}
	return key, byTerms
}

// newWatch takes an instruction and the encoding that it was parsed from.
func newWatch(in *instruction.Instruction, encoded []byte) *watch {
	body, _ := instruction.Split(encoded)
	var buffer [160]byte
	key, _ := appendKey(buffer[:0], in, body, instruction.Expired)
	w := &watch{name: nameOf(in), encoded: encoded, stamp: in.Stamp, common: in.Kind == instruction.Petition}
	w.entries[byExpiry].key = string(key)
	w.entries[byTerms].key = w.entries[byExpiry].key[:len(in.TermsIn(body))]
	return w
}

// mayRead reports whether the watcher may see a leaf that answers its instruction.
func (w *watch) mayRead(executed *instruction.Instruction, body []byte) bool {
	if bytes.HasPrefix(w.encoded, body) {
		return true
	}
	var watched instruction.Instruction
	return watched.Parse(w.encoded) == nil && watched.MayRead(executed)
}

// A watchIndex holds the watches. It finds those that an outcome answers without looking at any others, and removes a
// watch without searching for it. A list for each ref would not do: one member may have 32,768 instructions pending
// under one ref, with as many terms or expiries. Comparing each of those watches with each of their outcomes would take
// a billion steps, under the mutex that all callers wait for.
type watchIndex struct {
	byKey     map[string][]*watch
	byName    map[name]int
	bySender  map[uint64]int // leaves out the common watches
	bySession sessionCounts
	// count counts all watches, and common the common ones.
	count, common int
	// oldest is no later than the signing time of any watch.
	oldest int64
}

func newWatchIndex() watchIndex {
	return watchIndex{byKey: map[string][]*watch{}, byName: map[name]int{}, bySender: map[uint64]int{}, bySession: sessionCounts{}, oldest: math.MaxInt64}
}

// hasRoomFor decides whose share a watch belongs to, and reports whether that has room.
//
// An instruction may get no outcome, and then its watch stays for minutes. So a member is charged only for what nobody
// else can multiply: the first copy of terms that it has signed. Anyone who holds a signed instruction can send more
// copies, and any of 2,000 validators can sign petitions, so those have one share in common. And a member gets no more
// than is still free, so n members that flood get 1/(n+1) of the room each, and some is always left.
func (x *watchIndex) hasRoomFor(w *watch) bool {
	w.common = w.common || len(x.byKey[w.entries[byTerms].key]) > 0
	if w.common {
		return x.common < maxCommonWatches
	}
	free := maxWatches - maxCommonWatches - (x.count - x.common)
	return x.bySender[w.name.member] < min(maxWatchesOfOne, free)
}

func (x *watchIndex) charge(w *watch, amount int) {
	x.count += amount
	x.bySession.add(w.session, amount)
	if w.common {
		x.common += amount
	} else {
		x.bySender[w.name.member] += amount
	}
}

func (x *watchIndex) add(w *watch) {
	for sort := range w.entries {
		e := &w.entries[sort]
		e.place = len(x.byKey[e.key])
		x.byKey[e.key] = append(x.byKey[e.key], w)
	}
	x.byName[w.name]++
	x.oldest = min(x.oldest, w.stamp)
	x.charge(w, 1)
}

// remove takes a watch out, and reports whether it was still there. In each list of watches with the same key, the last
// watch moves into its place.
func (x *watchIndex) remove(w *watch) bool {
	if own := w.entries[byTerms]; own.place >= len(x.byKey[own.key]) || x.byKey[own.key][own.place] != w {
		return false
	}
	for sort, e := range w.entries {
		group := x.byKey[e.key]
		last := len(group) - 1
		group[last].entries[sort].place = e.place
		group[e.place], group[last] = group[last], nil
		if last == 0 {
			delete(x.byKey, e.key)
		} else {
			x.byKey[e.key] = group[:last]
		}
	}
	if x.byName[w.name]--; x.byName[w.name] == 0 {
		delete(x.byName, w.name)
	}
	x.charge(w, -1)
	return true
}

// since returns an index of the watches that came at a height or later, and the other watches. It builds a new index,
// and doesn't delete from this one, because maps and slices keep the room that a backlog once took.
func (x *watchIndex) since(height uint64) (kept watchIndex, older []*watch) {
	kept = newWatchIndex()
	for key, group := range x.byKey {
		for _, w := range group {
			switch {
			case w.entries[byTerms].key != key: // Each is filed twice.
			case w.since >= height:
				kept.add(w)
			default:
				older = append(older, w)
			}
		}
	}
	return kept, older
}

// takeTooOld removes and returns the watches whose signing times are too old.
func (x *watchIndex) takeTooOld(tooOld func(stamp int64) bool) (taken []*watch) {
	if x.count == 0 || !tooOld(x.oldest) {
		return nil
	}
	x.oldest = math.MaxInt64
	for _, group := range x.byKey {
		for _, w := range group {
			if tooOld(w.stamp) {
				taken = append(taken, w)
			} else {
				x.oldest = min(x.oldest, w.stamp)
			}
		}
	}
	return slices.DeleteFunc(taken, func(w *watch) bool { return !x.remove(w) }) // Each is filed twice.
}
