package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A follower is a unit that waits only for the trades which it comes after. It can't settle in their run, but is tried right
// after that. So the run takes it in, and leaves it the cover that its juniors would take.

// mostFollowers bounds the links that are looked at for one unit, since any number of trades may name it.
const mostFollowers = 8

// listFollowers lists those of a trade's unit, and theirs in turn.
func (x *Run) listFollowers(r *roster, t *trade) {
	if !t.followed && !t.hasLinks() || x.queues.links.keys.Len() == 0 {
		return
	}
	leaders, _ := x.groupOf(t)
	for left := mostFollowers; len(leaders) > 0; leaders = leaders[1:] {
		for _, side := range leaders[0].instructions() {
			x.Charge(state.SeekWork)
			for key := range x.queues.links.from(link{key: side.Newest.Key, after: true}) {
				if left--; left < 0 {
					return
				}
				x.Charge(state.ListWork)
				if group, _, isReady := x.groupForRun(x.register.trade(key.number())); isReady {
					r.units.Add(unitKey(group))
					leaders = append(leaders, group...)
				}
			}
		}
	}
}

// groupForRun is readyGroupOf, but allows for links of the kind after to open trades. It returns the numbers of their units.
func (x *Run) groupForRun(t *trade) (group []*trade, leaders []uint64, isReady bool) {
	group, whole := x.groupOf(t)
	if !whole || len(group) > instruction.MaxGroup || slices.ContainsFunc(group, func(t *trade) bool { return !x.isReadyButForLinks(t) }) {
		return nil, nil, false
	}
	for _, t := range group {
		for _, l := range t.extra().links {
			if !l.after {
				continue
			}
			leader := x.follow(l)
			if leader == nil {
				return nil, nil, false
			}
			unit, _ := x.groupOf(leader)
			leaders = append(leaders, unit[0].number)
		}
	}
	return group, leaders, true
}
