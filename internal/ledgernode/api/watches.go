package api

import (
	"bytes"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A watchedEnvelope is an envelope that has pending instructions, and whom to tell of their outcomes.
type watchedEnvelope struct {
	session    *session // nil if nobody is to be told
	submission uint64
	sender     uint64
	// watches has one for each of its instructions, of which pending are in the index. first is the index of the first
	// in its submission.
	watches        []watch
	first, pending int
	// since is the final height when it came. At reviewAt its refs are next looked at: see dropBarred.
	since, reviewAt uint64
	// weight is how many watches it is charged as, until the last has gone. common says that no member is charged.
	weight int
	common bool
}

// A watch is one instruction of a watchedEnvelope.
type watch struct {
	chainLink
	name    name
	body    []byte
	checked uint64
	index   uint32           // in its submission
	of      *watchedEnvelope // nil unless the watch is in the index
}

func (w *watch) follower() follower { return follower{w.of.session, slot{w.of.submission, w.index}} }

// isAnsweredBy reports whether a leaf under the watch's name has its terms, and may be shown to the watcher.
func (w *watch) isAnsweredBy(body []byte) bool {
	return bytes.Equal(w.body, body) || mayReadCopy(w.body, body)
}

func mayReadCopy(held, executed []byte) bool {
	var ours, theirs instruction.Instruction
	return ours.ParseBody(held) == nil && theirs.ParseBody(executed) == nil && ours.SameTerms(&theirs) && ours.MayRead(&theirs)
}

// A watchIndex finds the watches of a name. A ref is used once, so its first leaf ends them all, answered or not. Each
// watch is therefore compared with one leaf, however many share its name.
type watchIndex struct {
	byName watchTable
	// envelopes are oldest first. Those with nothing pending stay until the next sweep.
	envelopes []*watchedEnvelope
	// These three are weights. bySender leaves out what is common.
	bySender       map[uint64]int
	weight, common int
	bySession      sessionCounts
}

func newWatchIndex() watchIndex {
	return watchIndex{byName: newWatchTable(), bySender: map[uint64]int{}, bySession: sessionCounts{}}
}

// add watches the wanted instructions of an envelope, and reports whether there was room.
func (x *watchIndex) add(e *watchedEnvelope, wanted func(index int) bool) bool {
	if !x.hasRoomFor(e) {
		return false
	}
	for i := range e.watches {
		if w := &e.watches[i]; wanted(e.first + i) {
			w.of, w.index = e, uint32(e.first+i)
			e.pending++
			x.byName.add(w)
		}
	}
	if len(x.envelopes) > 2*x.weight { // In a stall no block sweeps them.
		x.sweep()
	}
	if e.pending > 0 {
		x.envelopes = append(x.envelopes, e)
		x.charge(e, e.weight)
	}
	return true
}

// hasRoomFor decides whose share an envelope belongs to, and reports whether that has room.
//
// An instruction may get no outcome, and then its watch stays for minutes. So a member is charged only for what nobody
// else can multiply: the first copy of what it has signed. Anyone who holds an envelope can send more copies, and any
// of 2,000 validators can sign petitions, so those have one share in common. And a member gets no more than is still
// free, so n members that flood get 1/(n+1) of the room each, and some is always left.
func (x *watchIndex) hasRoomFor(e *watchedEnvelope) bool {
	for i := 0; i < len(e.watches) && !e.common; i++ {
		e.common = x.byName.has(e.watches[i].name) || instruction.IsPetitioner(e.sender)
	}
	if e.common {
		return x.common < maxCommonWatches
	}
	free := maxWatches - maxCommonWatches - (x.weight - x.common)
	return x.bySender[e.sender] < min(maxWatchesOfOne, free)
}

func (x *watchIndex) charge(e *watchedEnvelope, weight int) {
	x.weight += weight
	x.bySession.add(e.session, weight)
	if e.common {
		x.common += weight
	} else {
		x.bySender[e.sender] += weight
	}
}

// remove takes out a watch that is in the index.
func (x *watchIndex) remove(w *watch) {
	x.byName.remove(w)
	if w.of.pending--; w.of.pending == 0 {
		x.charge(w.of, -w.of.weight)
		w.of.watches = nil
	}
	w.of = nil
}

// sweep returns the envelopes that have pending instructions, and forgets the others.
func (x *watchIndex) sweep() []*watchedEnvelope {
	x.envelopes = slices.DeleteFunc(x.envelopes, func(e *watchedEnvelope) bool { return e.pending == 0 })
	return x.envelopes
}
