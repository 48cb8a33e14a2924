package trades

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A link names a ref, which need not have been used yet. A trade stays parked for as long as one of its links names no
// open trade, so nothing can settle early. What a ref's ending means for the trades that name it is left to the clock, as
// a notice: there may be any number of them, and each may have followers of its own.

type link struct {
	key instruction.RefKey
	// after is false for a link of the kind with. Those always go both ways between open trades.
	after bool
	// back is zero if one of the trade's own instructions gives the link. Otherwise it is the sides of the member whose
	// other instruction has named this trade.
	back instruction.Sides
}

// mostLinks is more than a trade of a whole group has. But a link to a trade that has ended stays until the clock passes the
// notice on, so a member could pile up thousands within a block, by linking to one trade and cancelling.
const mostLinks = 2 * instruction.MaxGroup

func (t *trade) hasLinks() bool { return len(t.extra().links) > 0 }

func (t *trade) isGrouped() bool {
	return slices.ContainsFunc(t.extra().links, func(l link) bool { return !l.after })
}

func (t *trade) addLink(l link) {
	if !slices.Contains(t.extra().links, l) {
		own := t.ownExtras()
		own.links, t.partial = append(slices.Clip(own.links), l), t.partial && l.after
	}
}

// linkBackTo answers a member's link from another trade, unless this one has a with link to that already.
func (t *trade) linkBackTo(other *trade, member uint32) {
	if !slices.ContainsFunc(t.extra().links, func(l link) bool { return !l.after && other.named(l.key) != nil }) {
		t.addLink(link{key: other.sides[0].Newest.Key, back: t.sidesOf(member)})
	}
}

// dropLinks takes away the links of one kind to a ref, and returns them.
func (t *trade) dropLinks(to link) (dropped []link) {
	own := t.ownExtras()
	own.links = slices.DeleteFunc(slices.Clone(own.links), func(l link) bool {
		if l.key == to.key && l.after == to.after {
			dropped = append(dropped, l)
		}
		return l.key == to.key && l.after == to.after
	})
	return dropped
}

// A linkKey is the ref that a link names, and then the link's kind and its trade's number.
type linkKey [3]uint64

const afterBit = 1 << 63

func (l link) keyOf(number uint64) linkKey {
	return linkKey{binary.BigEndian.Uint64(l.key[:]), binary.BigEndian.Uint64(l.key[8:]), afterBit*codec.PackFlags(l.after) | number}
}

func (k linkKey) number() uint64 { return k[2] &^ afterBit }

// A linkIndex finds the trades whose links name a ref.
type linkIndex struct {
	keys btree.Set[linkKey]
	// counts has their number by the first word of the ref's key. Every transfer asks it.
	counts hashtable.Map[int]
}

// replace takes two versions of a trade. Either may be nil.
func (index *linkIndex) replace(old, next *trade) {
	if old != nil && next != nil && old.number == next.number && slices.Equal(old.extra().links, next.extra().links) {
		return
	}
	if old != nil {
		index.count(old, -1)
	}
	if next != nil {
		index.count(next, 1)
	}
}

// count adds a trade's links if change is 1, and takes them out if it is -1.
func (index *linkIndex) count(t *trade, change int) {
	for _, l := range t.extra().links {
		key := l.keyOf(t.number)
		if index.counts.Set(key[0], index.counts.Get(key[0])+change); change > 0 {
			index.keys.Add(key)
		} else {
			index.keys.Remove(key)
		}
	}
}

// from yields the links to a ref, with before after, starting at those of one kind.
func (index *linkIndex) from(first link) iter.Seq[linkKey] {
	return func(yield func(linkKey) bool) {
		pivot := first.keyOf(0)
		for key := range index.keys.From(pivot) {
			if [2]uint64(key[:]) != [2]uint64(pivot[:]) || !yield(key) {
				return
			}
		}
	}
}

func (index *linkIndex) first(from link) (linkKey, bool) {
	for key := range index.from(from) {
		return key, true
	}
	return linkKey{}, false
}

// isLinkedTo reports whether a link of an open trade names a ref.
func (x *Run) isLinkedTo(key instruction.RefKey) (named bool) {
	if index := &x.queues.links; index.keys.Len() > 0 && index.counts.Get(binary.BigEndian.Uint64(key[:])) > 0 {
		_, named = index.first(link{key: key})
	}
	return named
}

// takenLinks reports whether the refs of an instruction's with and after have been used.
func (x *Run) takenLinks(p *state.Prepared) (taken [2]bool) {
	for i, ref := range [...]string{p.Schedule.With, p.Schedule.After} {
		taken[i] = ref != "" && x.rest.IsTaken(p.Sender(), ref)
	}
	return taken
}

// takeLinks gives a new instruction's trade its own links, and those back to the trades that have named it.
func (x *Run) takeLinks(t *trade, p *state.Prepared, waiting *trade) instruction.Outcome {
	var taken [2]bool
	if waiting != nil {
		taken = waiting.extras.turn.taken
	} else if p.Schedule.Links != (instruction.Links{}) {
		taken = x.takenLinks(p)
	}
	for i, ref := range [...]string{p.Schedule.With, p.Schedule.After} {
		if ref == "" {
			continue
		}
		l := link{key: instruction.KeyOfRef(p.Sender(), ref), after: i == 1}
		switch target, open := x.register.findEntered(l.key); {
		case target == nil && taken[i] && l.after && x.hasJustSettled(l.key, p.SendingUser()):
		case target == nil && taken[i], target != nil && (open == target.request || target.kind == instruction.Sweep || !x.isLive(target)):
			return instruction.LinkNotOpen
		case target != nil && uint64(open.User) != p.SendingUser() && !p.Schedule.ToColleague:
			return instruction.NotPermitted
		case target != nil && !l.after && (len(target.extra().links) >= mostLinks && x.Protocol >= 3 || target.hasLock()):
			return instruction.LinksContradict
		case target == nil || !l.after || !target.closing:
			t.addLink(l)
		}
	}
	if t.followed = x.isLinkedTo(p.OwnKey); t.followed {
		if x.isPromisedToAnother(p) {
			return instruction.NotPermitted
		}
		for key := range x.queues.links.from(link{key: p.OwnKey}) {
			if key[2] >= afterBit || len(t.extra().links) > mostLinks {
				break
			}
			t.linkBackTo(x.register.trade(key.number()), t.sides[0].Sender)
		}
	}
	return state.Unrefused
}

// isPromisedToAnother reports whether a trade has taken a ref that a link keeps for another key.
func (x *Run) isPromisedToAnother(p *state.Prepared) bool {
	for key := range x.queues.links.from(link{key: p.OwnKey}) {
		for _, side := range x.register.trade(key.number()).instructions() {
			if in := &x.signed; uint64(side.User) != p.SendingUser() && in.ParseBody(side.Body) == nil &&
				in.Sender() == p.Sender() && (in.Schedule.With == p.Ref || in.Schedule.After == p.Ref) && !in.Schedule.ToColleague {
				return true
			}
		}
	}
	return false
}

// linkBack tells the open trades that a new trade's links name that they are followed, and brings them into its group.
func (x *Run) linkBack(newcomer *trade) {
	for _, l := range newcomer.extra().links {
		old, open := x.register.findEntered(l.key)
		if old == nil || open == old.request {
			continue
		}
		t := new(*old)
		if t.followed = true; !l.after {
			t.linkBackTo(newcomer, open.Sender)
		}
		if !l.after && !old.isGrouped() && t.step != instruction.Unmatched && t.held == 0 && t.due <= x.Now {
			x.advanceAgain(old, t)
		} else {
			x.replace(old, t)
		}
	}
}

// A notice is the time at which a ref has ended, the ref's key, and 0 if it has settled or else 1.
type notice [4]uint64

// NoteEnding has the clock tell the trades whose links name a ref, if there are any.
func (x *Run) NoteEnding(key instruction.RefKey, settled bool) {
	if x.Overtaking && !settled && x.IsNamed(key) {
		x.noteFailureLater(key)
	} else if x.isLinkedTo(key) {
		words := link{key: key}.keyOf(0)
		x.register.notices.Add(notice{uint64(x.Now), words[0], words[1], codec.PackFlags(!settled)})
	}
}

// hasNews reports whether a notice's time has come, and it has a trade to tell. It drops those that have none: a trade that
// overtakes the clock leaves one even for a follower that the backlog ends.
func (x *Run) hasNews() bool {
	for {
		next, _, found := x.register.notices.First()
		if !found || int64(next[0]) > x.Now {
			return false
		}
		if x.isLinkedTo(next.ref()) {
			return true
		}
		x.Charge(state.SeekWork)
		x.register.notices.Remove(next)
	}
}

func (n notice) ref() (key instruction.RefKey) {
	binary.BigEndian.PutUint64(key[:], n[1])
	binary.BigEndian.PutUint64(key[8:], n[2])
	return key
}

// passNotice tells one more trade of the first notice. It reports false if no notice's time has come.
func (x *Run) passNotice() bool {
	next, _, found := x.register.notices.First()
	if !found || int64(next[0]) > x.Now {
		return false
	}
	x.Charge(state.SeekWork)
	ended := link{key: next.ref(), after: next[3] == 0}
	switch key, found := x.queues.links.first(ended); {
	case !found:
		x.register.notices.Remove(next)
	case ended.after:
		x.followSettlement(x.register.trade(key.number()), ended)
	default:
		x.followFailure(x.register.trade(key.number()), link{key: ended.key, after: key[2] >= afterBit})
	}
	return true
}

// followFailure ends a trade whose link has failed. But a link that its own terms don't give only puts it on hold, if
// another member has agreed to it. Otherwise a member could get out of any trade, by linking to it and cancelling the link.
// A debt is always put on hold, but for a claim whose coupon has not been paid, which is no debt after all.
func (x *Run) followFailure(old *trade, failed link) {
	t, mayEnd := new(*old), !old.isAgreedByTwo()
	for _, l := range t.dropLinks(failed) {
		t.held, mayEnd = t.held|cmp.Or(l.back, instruction.BothSides), mayEnd || l.back == 0
		t.disinherit(l.back)
	}
	if mayEnd && (failed.after || !x.outlastsObstacles(old)) {
		x.end(old, instruction.LinkFailed)
		return
	}
	if rule.NoReleaseLiftsALaterHold.HoldsIn(x.Protocol) {
		own := t.ownExtras()
		own.unlinkedAt, own.unlinkedIn = x.Now, x.Height
	}
	t.leaveQueue()
	t.step = instruction.OnHold
	x.report(old, t, t.step, t.progress())
}

func (x *Run) followSettlement(old *trade, settled link) {
	t := new(*old)
	t.dropLinks(settled)
	if x.replace(old, t); t.step == instruction.AwaitingLink && t.wakes == 0 && !x.stopUnlessLive(t) {
		x.consider(t, false)
	}
}
