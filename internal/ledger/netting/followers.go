package netting

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
)

// A follower waits for other units to settle, so it is in no set. But the drain tries it as soon as they have been booked, and what
// it brings may cover other units in turn. None of those may find that a junior in the set has taken its cover.
//
// So a rehearsal goes through that drain beforehand, in the order of precedence, and drops such juniors. It only ever makes the set
// smaller. What the drain brings is counted apart, so no unit of the set comes to depend on it. A follower that it never reaches
// makes no difference, so a ledger need list only those whose leaders settle.
type rehearsal struct {
	*set
	bounds patience
	// brought is what the drain has credited to each position, and has not debited again.
	brought []sum
	// drained is how much of each unit has settled once the drain has moved any of it, and hasEnded says that it has settled all.
	drained  []Size
	hasEnded []bool
	// named has the units that are followed, and followers those that follow each.
	named     map[uint64]int32
	followers map[uint64][]int32

	ready precedenceHeap
	// short has the units that wait for each position, by the level at which it may cover them.
	short []heapTop
	heaps heaps
	// spare is the steps that each member has left for trials that are undone.
	spare map[uint32]int
	plan  Plan
}

func (u *Unit) isFollower() bool { return len(u.After) > 0 }

// rehearse returns the plan that is left of the one which has been decided.
func rehearse(s *set) *Plan {
	units, positions := len(s.Units), len(s.Positions)
	s.spend(units + positions)
	s.index(s.open)
	r := &rehearsal{set: s, bounds: patienceFor(s.Problem, 1), brought: make([]sum, positions), drained: make([]Size, units), hasEnded: make([]bool, units),
		named: map[uint64]int32{}, followers: map[uint64][]int32{}, ready: precedenceHeap{Problem: s.Problem},
		short: make([]heapTop, positions), heaps: newHeaps(s.meter), spare: map[uint32]int{}, plan: Plan{Slices: s.Decided, IsLast: true}}
	r.begin()
	for r.ready.Len() > 0 {
		r.spend(8)
		number := heap.Pop(&r.ready).(int32)
		r.entries[number].isListed = false
		r.look(number)
	}
	if r.plan.Slices == nil {
		r.plan.Slices = r.slice(r.open, largestCircle)
	}
	for number, size := range r.drained {
		if r.spend(1); size != (Size{}) || r.hasEnded[number] {
			r.plan.Drained = append(r.plan.Drained, r.Units[number].booking(int32(number), size))
		}
	}
	return &r.plan
}

// begin has the followers looked at, and the units outside the set wait for more cover.
func (r *rehearsal) begin() {
	for _, slice := range r.Decided {
		for _, b := range slice {
			r.resize(b.Unit, r.Units[b.Unit].sizeOf(b))
		}
	}
	r.start(nil)
	for _, number := range r.open {
		if r.spend(1); !r.isWhole(number) {
			r.sleep(number)
		}
	}
	for number := range r.Units {
		if r.spend(1); r.Units[number].IsFollowed {
			r.spend(4)
			r.named[r.Names[number]] = int32(number)
		}
	}
	for _, number := range r.waiting {
		for _, leader := range r.Units[number].After {
			r.spend(4)
			r.followers[leader] = append(r.followers[leader], number)
		}
		r.wake(number)
	}
}

// has returns how much of a unit has settled, in the set and in the drain.
func (r *rehearsal) has(number int32) Size {
	return cmp.Or(r.drained[number], r.entries[number].settled)
}

func (r *rehearsal) isSettled(number int32) bool {
	return r.hasEnded[number] || !r.Units[number].isFollower() && r.isWhole(number)
}

func (r *rehearsal) awaitsLeader(number int32) bool {
	return slices.ContainsFunc(r.Units[number].After, func(name uint64) bool {
		r.spend(4)
		leader, found := r.named[name]
		return !found || !r.isSettled(leader)
	})
}

func (r *rehearsal) wake(number int32) {
	if r.spend(1); !r.entries[number].isListed && r.entries[number].looks < math.MaxUint8 && !r.isSettled(number) && !r.awaitsLeader(number) {
		r.spend(8)
		r.entries[number].isListed = true
		heap.Push(&r.ready, number)
	}
}

// level is what the drain would find in a position.
func (r *rehearsal) level(at int32) sum { return r.places[at].net.add(r.brought[at]) }

// leftBy returns what a debit would leave in its position, if the unit's juniors took nothing from it.
func (r *rehearsal) leftBy(number int32, m move, due Size) sum {
	return r.level(m.at).add(r.juniorsTake(m.at, r.Units[number].Rank)).plus(m.of(due) - m.of(r.has(number)))
}

// sleep has a unit wait until the position that it lacks could cover it. If that is not certain, any more cover wakes it.
func (r *rehearsal) sleep(number int32) {
	u, moves := &r.Units[number], r.movesOf(number)
	wait := func(at int32, more int64) {
		r.heaps.push(&r.short[at], r.level(at).plus(more).clamped(), number)
	}
	for _, m := range moves {
		if r.spend(2); m.by < 0 && u.Parts == nil {
			if left := r.leftBy(number, m, u.whole()); left.isNegative() {
				wait(m.at, -left.clamped())
				return
			}
		}
	}
	for _, m := range moves {
		if m.by < 0 {
			wait(m.at, 1)
		}
	}
}

// stir wakes the units that a change to another may have covered.
func (r *rehearsal) stir(number int32) {
	for _, m := range r.movesOf(number) {
		for short := &r.short[m.at]; *short != 0 && r.heaps.least(*short) <= r.level(m.at).clamped(); {
			r.wake(r.heaps.pop(short))
		}
	}
}

// look tries a unit, and never drops a leader for it. Once it has moved anything, those stay in the set for good.
func (r *rehearsal) look(number int32) {
	if r.awaitsLeader(number) {
		return
	}
	r.entries[number].looks++
	var held []int32
	hold := func(unit int32) {
		if r.keepOne(unit, r.entries[unit].settled) {
			held = append(held, unit)
		}
	}
	hold(number)
	for _, leader := range r.Units[number].After {
		hold(r.named[leader])
	}
	if !r.try(number) {
		for _, unit := range held {
			r.keepOne(unit, Size{})
		}
	}
	if !r.hasEnded[number] {
		r.sleep(number)
		return
	}
	for _, follower := range r.followers[r.Names[number]] {
		r.wake(follower)
	}
}

// try reports whether any more of a unit settles. Its part is as in lookAtParts.
func (r *rehearsal) try(number int32) bool {
	u, has := &r.Units[number], r.has(number)
	if !u.hasParts() {
		return r.serve(number, u.whole())
	}
	seller, tried := u.Securities.From, has
	tryWith := func(back int64) bool {
		due := u.partFor(r.level(seller).plus(has.Securities).plus(back).clamped())
		isNew := due.Securities > has.Securities && due != tried
		r.spend(2)
		tried = due
		return isNew && r.serve(number, due)
	}
	back := int64(0)
	for _, back = range r.juniorsTakeByRank(seller, u.Rank) {
		if !r.lacks(number, u.partFor(r.level(seller).plus(has.Securities).plus(back).clamped())) {
			break
		}
	}
	for back = min(back, u.Securities.Quantity); back > 0; back /= 2 {
		if tryWith(back) {
			return true
		}
	}
	return tryWith(0)
}

func (r *rehearsal) lacks(number int32, due Size) bool {
	return slices.ContainsFunc(r.movesOf(number), func(m move) bool {
		r.spend(2)
		return m.by < 0 && r.leftBy(number, m, due).isNegative()
	})
}

// serve takes a unit's cover from what the drain has brought, and the rest from the set. It reports false if that can't spare it.
func (r *rehearsal) serve(number int32, due Size) bool {
	if r.lacks(number, due) {
		return false
	}
	u, moves, has := &r.Units[number], r.movesOf(number), r.has(number)
	fromSet := func(m move) int64 { return min(r.brought[m.at].plus(m.of(due)-m.of(has)).clamped(), 0) }
	for _, m := range moves {
		r.add(&m, fromSet(m))
	}
	if deadline := r.total + r.spareOf(u.Member); !r.dropJuniors(u.Rank, deadline) {
		for _, m := range moves {
			r.add(&m, -fromSet(m))
		}
		r.spare[u.Member] = deadline - r.total
		return false
	}
	for _, m := range moves {
		r.brought[m.at] = r.brought[m.at].plus(m.of(due) - m.of(has) - fromSet(m))
	}
	r.drained[number], r.hasEnded[number] = due, due == u.whole()
	r.stir(number)
	for _, dropped := range r.takeTrail() {
		r.plan.Slices = nil
		r.wake(dropped.unit)
		r.stir(dropped.unit)
	}
	return true
}

// spareOf returns a member's steps for one more trial. It is not known how many members will need any, so the n-th gets an n-th.
func (r *rehearsal) spareOf(member uint32) int {
	if _, found := r.spare[member]; !found {
		r.spare[member] = (r.bounds.spareSteps + r.bounds.stepsPerUnit*len(r.open)) / (len(r.spare) + 1)
	}
	return max(r.spare[member], r.bounds.stepsPerUnit)
}

// A precedenceHeap has first the unit that a drain would try first.
type precedenceHeap struct {
	*Problem
	numbers []int32
}

func (h *precedenceHeap) Len() int      { return len(h.numbers) }
func (h *precedenceHeap) Swap(i, j int) { h.numbers[i], h.numbers[j] = h.numbers[j], h.numbers[i] }
func (h *precedenceHeap) Push(n any)    { h.numbers = append(h.numbers, n.(int32)) }

func (h *precedenceHeap) Less(i, j int) bool {
	a, b := &h.Units[h.numbers[i]], &h.Units[h.numbers[j]]
	return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(b.firstTrade().Cash.Quantity, a.firstTrade().Cash.Quantity),
		cmp.Compare(b.firstTrade().Securities.Quantity, a.firstTrade().Securities.Quantity), cmp.Compare(h.Names[h.numbers[i]], h.Names[h.numbers[j]])) < 0
}

func (h *precedenceHeap) Pop() (last any) {
	last, h.numbers = h.numbers[len(h.numbers)-1], h.numbers[:len(h.numbers)-1]
	return last
}
