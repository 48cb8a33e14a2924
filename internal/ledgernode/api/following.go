package api

import (
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A follower is a session that is owed the later steps and the ending of an open instruction. The ending may take
// weeks, so a follower keeps nothing of the instruction but its name. It lasts until the instruction or the session
// ends.
type follower struct {
	session *session
	slot    slot
}

// followers are all the followers, by name. They have limits of their own, so that open instructions can't use up the
// room for watches, and so keep new instructions out. If there is no room for another follower, the session gets only
// the newest step, and has to ask again.
type followers struct {
	byName    map[name][]follower
	bySender  map[uint64]int
	bySession sessionCounts
	count     int
}

func newFollowers() followers {
	return followers{byName: map[name][]follower{}, bySender: map[uint64]int{}, bySession: sessionCounts{}}
}

// add reports whether there was room.
func (f *followers) add(of name, next follower) bool {
	others := f.byName[of]
	if slices.Contains(others, next) {
		return true
	}
	if f.count >= maxFollowers || f.bySender[of.member] >= maxFollowersOfOne || len(others) >= maxFollowersOfName {
		return false
	}
	of.ref = strings.Clone(of.ref) // The ref points into a request or a block, which must not be kept in memory.
	f.byName[of] = append(others, next)
	f.bySender[of.member]++
	f.bySession.add(next.session, 1)
	f.count++
	return true
}

// tell adds a leaf to the matches of each session that follows the leaf's instruction. If the leaf is an ending, it
// drops those followers.
func (f *followers) tell(of name, outcome instruction.Outcome, leaf int, matches map[*session][]match) {
	if len(f.byName[of]) == 0 {
		return
	}
	for _, told := range f.byName[of] {
		matches[told.session] = append(matches[told.session], match{told.slot, leaf})
	}
	if outcome.Ended() {
		f.drop(of, func(follower) bool { return true })
	}
}

func (f *followers) drop(of name, unwanted func(follower) bool) {
	all := f.byName[of]
	kept := all[:0]
	for _, old := range all {
		if unwanted(old) {
			f.bySession.add(old.session, -1)
		} else {
			kept = append(kept, old)
		}
	}
	clear(all[len(kept):])
	f.bySender[of.member] -= len(all) - len(kept)
	f.count -= len(all) - len(kept)
	if len(kept) == 0 {
		delete(f.byName, of)
	} else {
		f.byName[of] = kept
	}
}

// dropEnded looks at a few names, and drops the followers whose sessions have ended. A map's iteration starts at
// random, so in time every name is looked at.
func (f *followers) dropEnded() {
	looked := 0
	hasEnded := func(old follower) bool { return old.session.ctx.Err() != nil }
	for of, all := range f.byName {
		if slices.ContainsFunc(all, hasEnded) {
			f.drop(of, hasEnded)
		}
		looked++
		if looked == followersSweptPerBlock {
			return
		}
	}
}
