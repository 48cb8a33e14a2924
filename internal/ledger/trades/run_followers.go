package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A follower is a unit that waits only for the trades which it comes after. It can't settle in their run, but is tried right
// after that. So once a run has its set, it adds the followers of that to its input, and has package netting leave them the cover
// that their juniors would take. It goes on with the followers of those that will settle then, until it finds no more.
//
// Only a leader that settles has all its followers listed, so a million behind one that stays short cost nothing. To spare a chain
// a decision for each link, every round also guesses at so many further ones. Those change the work, and never the result.

// A following is how far a run has got with that.
type following struct {
	// leaders has the numbers of the units whose followers have yet to be listed, and links is where that goes on for one of them.
	leaders []uint64
	links   btree.Set[linkKey]
	// known is how many units the last decision had. The followers of those from there up to guessed have been guessed at, and
	// guesses is how many more trades may be looked at so.
	known, guessed, guesses int
	// listed has the numbers of the followers in the input.
	listed btree.Set[[1]uint64]
	// drained is what the last decision expects the drain to settle.
	drained []decided
}

func (f following) fork() following {
	f.links, f.listed = f.links.Fork(), f.listed.Fork()
	return f
}

// beginFollowing takes the bookings whose followers may be missing. A round guesses at about as many as deciding again costs anyway,
// and at more the more have settled.
func (x *Run) beginFollowing(n *nettingRun, settling [][]netting.Booking) {
	f, in := &n.following, &n.input
	n.stage, f.leaders, f.known, f.guessed = listingFollowers, nil, len(in.Units), len(in.Units)
	f.guesses = x.Limits.Window/8 + len(in.Units) - f.listed.Len() + 8*len(f.drained)
	for _, bookings := range settling {
		for _, b := range bookings {
			if unit := &in.Units[b.Unit]; unit.IsFollowed && b.Size.Securities == unit.Securities.Quantity {
				f.leaders = append(f.leaders, in.Names[b.Unit])
			}
		}
	}
}

// listNextFollower looks at one more link, and reports false if there is none.
func (x *Run) listNextFollower(n *nettingRun) bool {
	f := &n.following
	from, _, hasLink := f.links.First()
	switch isGuess := f.guessed > f.known; {
	case isGuess && f.guesses == 0:
		f.links = btree.Set[linkKey]{}
		return false
	case hasLink:
		x.Charge(state.SeekWork)
		f.links.Remove(from)
		if key, found := x.queues.links.keys.Seek(from); found && [2]uint64(key[:]) == [2]uint64(from[:]) {
			f.links.Add(linkKey{key[0], key[1], key[2] + 1})
			x.copyFollower(n, x.register.trade(key.number()))
		}
		if isGuess {
			f.guesses--
		}
	case len(f.leaders) > 0:
		x.openLinksTo(f, f.leaders[0])
		f.leaders = f.leaders[1:]
	case f.guessed < len(n.input.Units):
		x.openLinksTo(f, n.input.Names[f.guessed])
		f.guessed++
	default:
		return false
	}
	return true
}

func (x *Run) openLinksTo(f *following, leader uint64) {
	x.Charge(state.ListWork)
	if t := x.register.trade(leader); t != nil {
		group, _ := x.groupOf(t)
		for _, ref := range refsOf(group) {
			if x.isLinkedTo(ref) {
				f.links.Add(link{key: ref, after: true}.keyOf(0))
			}
		}
	}
}

func (x *Run) copyFollower(n *nettingRun, t *trade) {
	x.Charge(state.ListWork)
	group, isReady := x.groupForRun(t)
	key := [1]uint64{group[0].number}
	if _, isListed := n.following.listed.Find(key); isListed || !isReady {
		return
	}
	x.Charge(len(group) * state.CopyWork)
	if x.copyGroup(n, group, uint32(unitKey(group).class()), x.leadersOf(group)) {
		n.following.listed.Add(key)
	}
}

// isFollowed reports whether an open trade comes after any of some.
func (x *Run) isFollowed(group ...*trade) bool {
	return slices.ContainsFunc(refsOf(group), func(ref instruction.RefKey) bool {
		x.Charge(state.SeekWork)
		_, found := x.queues.links.first(link{key: ref, after: true})
		return found
	})
}

func refsOf(group []*trade) (refs []instruction.RefKey) {
	for _, t := range group {
		for _, side := range t.instructions() {
			refs = append(refs, side.Newest.Key)
		}
	}
	return refs
}

// groupForRun returns a trade's group, and whether that is ready but for links of the kind after to open trades.
func (x *Run) groupForRun(t *trade) (group []*trade, isReady bool) {
	group, whole := x.groupOf(t)
	return group, whole && len(group) <= instruction.MaxGroup && !slices.ContainsFunc(group, func(t *trade) bool {
		return !x.isReadyButForLinks(t) || slices.ContainsFunc(t.extra().links, func(l link) bool { return l.after && x.follow(l) == nil })
	})
}

// leadersOf returns the numbers of the units that such a group comes after.
func (x *Run) leadersOf(group []*trade) (numbers []uint64) {
	for _, t := range group {
		for _, l := range t.extra().links {
			if l.after {
				leader, _ := x.groupOf(x.follow(l))
				numbers = append(numbers, leader[0].number)
			}
		}
	}
	return numbers
}
