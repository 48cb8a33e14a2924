package api

import (
	"bytes"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A watch is a pending instruction, and whom to tell of its outcome.
type watch struct {
	name    name
	encoded []byte
	session *session // nil if nobody is to be told
	slot    slot
	since   uint64 // the final height when it came
	checked uint64
	open    bool // the ledger had a step for it when it came
	// common says that it is charged to no member. unwatched says that there was no room for it, or for its follower.
	common, unwatched bool
	// terms is the key under which it is filed, and place its index among the watches with those terms.
	terms string
	place int
}

// newWatch takes an instruction and the encoding that it was parsed from.
func newWatch(in *instruction.Instruction, encoded []byte) *watch {
	body, _ := instruction.Split(encoded)
	return &watch{name: nameOf(in), encoded: encoded, checked: in.Checked, common: in.Kind == instruction.Petition, terms: string(in.TermsIn(body))}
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
// under one ref, with as many terms. Comparing each of those watches with each of their outcomes would take
// a billion steps, under the mutex that all callers wait for.
type watchIndex struct {
	byTerms   map[string][]*watch
	byName    map[name]int
	bySender  map[uint64]int // leaves out the common watches
	bySession sessionCounts
	// count counts all watches, and common the common ones.
	count, common int
}

func newWatchIndex() watchIndex {
	return watchIndex{byTerms: map[string][]*watch{}, byName: map[name]int{}, bySender: map[uint64]int{}, bySession: sessionCounts{}}
}

// hasRoomFor decides whose share a watch belongs to, and reports whether that has room.
//
// An instruction may get no outcome, and then its watch stays for minutes. So a member is charged only for what nobody
// else can multiply: the first copy of terms that it has signed. Anyone who holds a signed instruction can send more
// copies, and any of 2,000 validators can sign petitions, so those have one share in common. And a member gets no more
// than is still free, so n members that flood get 1/(n+1) of the room each, and some is always left.
func (x *watchIndex) hasRoomFor(w *watch) bool {
	w.common = w.common || len(x.byTerms[w.terms]) > 0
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
	w.place = len(x.byTerms[w.terms])
	x.byTerms[w.terms] = append(x.byTerms[w.terms], w)
	x.byName[w.name]++
	x.charge(w, 1)
}

// remove takes a watch out, and reports whether it was still there. The last watch with its terms moves into its place.
func (x *watchIndex) remove(w *watch) bool {
	group := x.byTerms[w.terms]
	if w.place >= len(group) || group[w.place] != w {
		return false
	}
	last := len(group) - 1
	group[last].place = w.place
	group[w.place], group[last] = group[last], nil
	if last == 0 {
		delete(x.byTerms, w.terms)
	} else {
		x.byTerms[w.terms] = group[:last]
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
	for _, group := range x.byTerms {
		for _, w := range group {
			if w.since >= height {
				kept.add(w)
			} else {
				older = append(older, w)
			}
		}
	}
	return kept, older
}

// take removes and returns the unwanted watches.
func (x *watchIndex) take(unwanted func(*watch) bool) (taken []*watch) {
	for _, group := range x.byTerms {
		for _, w := range group {
			if unwanted(w) {
				taken = append(taken, w)
			}
		}
	}
	for _, w := range taken {
		x.remove(w)
	}
	return taken
}
