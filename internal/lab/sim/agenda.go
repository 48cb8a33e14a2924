package sim

import "time"

// agenda is the simulated clock and what is to happen when. Events of the same
// time happen in the order in which they were added, so a run depends only on its seed.
type agenda struct {
	now   time.Duration
	added uint64
	// heap has the next event first. It is by hand, since container/heap would box every event.
	heap []event
}

type event struct {
	at     time.Duration
	number uint64
	do     func()
}

func (e event) precedes(other event) bool {
	return e.at < other.at || e.at == other.at && e.number < other.number
}

// Now implements cores.Clock.
func (a *agenda) Now() time.Duration { return a.now }

// At implements cores.Clock.
func (a *agenda) At(when time.Duration, do func()) { a.at(when, do) }

func (a *agenda) after(wait time.Duration, do func()) { a.at(a.now+wait, do) }

func (a *agenda) at(when time.Duration, do func()) {
	a.added++
	a.heap = append(a.heap, event{max(when, a.now), a.added, do})
	for child := len(a.heap) - 1; child > 0 && a.heap[child].precedes(a.heap[(child-1)/2]); child = (child - 1) / 2 {
		a.heap[child], a.heap[(child-1)/2] = a.heap[(child-1)/2], a.heap[child]
	}
}

// step makes the next event happen and reports true, or else moves the clock to the limit.
func (a *agenda) step(limit time.Duration) bool {
	if len(a.heap) == 0 || a.heap[0].at > limit {
		a.now = limit
		return false
	}
	next := a.pop()
	a.now = next.at
	next.do()
	return true
}

func (a *agenda) pop() event {
	first, last := a.heap[0], len(a.heap)-1
	a.heap[0], a.heap[last] = a.heap[last], event{}
	a.heap = a.heap[:last]
	for parent, child := 0, 1; child < last; parent, child = child, 2*child+1 {
		if child+1 < last && a.heap[child+1].precedes(a.heap[child]) {
			child++
		}
		if a.heap[parent].precedes(a.heap[child]) {
			break
		}
		a.heap[parent], a.heap[child] = a.heap[child], a.heap[parent]
	}
	return first
}
