package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A follower is a unit that waits only for the trades which it comes after. It can't settle in their run, but is tried right
// after that. So the run takes it in, and leaves it the cover that its juniors would take.

// mostFollowers bounds the trades that are looked at for one ref of a unit, since any number may name it. Each side has
// its own, or a member could use up its counterparty's.
const mostFollowers = 8

// list adds a trade's unit.
func (r *roster) list(unit precedence, t *trade) {
	if r.units.Add(unit); t.followed || t.hasLinks() {
		r.leaders.Add([1]uint64{unit.number()})
	}
}

// listNextFollowers lists those of one more unit, and theirs in turn. It reports false if no unit is left.
func (x *Run) listNextFollowers(r *roster) bool {
	first, _, found := r.leaders.First()
	if !found {
		return false
	}
	r.leaders.Remove(first)
	if t := x.register.trade(first[0]); t != nil {
		group, _ := x.groupOf(t)
		for _, ref := range refsOf(group) {
			x.listFollowersOf(r, ref)
		}
	}
	return true
}

func (x *Run) listFollowersOf(r *roster, first instruction.RefKey) {
	for refs, left := []instruction.RefKey{first}, mostFollowers; len(refs) > 0; refs = refs[1:] {
		x.Charge(state.SeekWork)
		for key := range x.queues.links.from(link{key: refs[0], after: true}) {
			x.Charge(state.ListWork)
			group, isReady := x.groupForRun(x.register.trade(key.number()))
			if isReady {
				r.units.Add(unitKey(group))
				refs = append(refs, refsOf(group)...)
			}
			if left -= len(group); left <= 0 {
				return
			}
		}
	}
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
