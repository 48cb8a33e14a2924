package sim

import "time"

// eventQueue is the simulated clock and what is to happen when. Events of the same
// time happen in the order in which they were added, so a run depends only on its seed.
type eventQueue struct {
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
func (q *eventQueue) Now() time.Duration { return q.now }

// At implements cores.Clock.
func (q *eventQueue) At(when time.Duration, do func()) { q.at(when, do) }

func (q *eventQueue) after(wait time.Duration, do func()) { q.at(q.now+wait, do) }

func (q *eventQueue) at(when time.Duration, do func()) {
	q.added++
	q.heap = append(q.heap, event{max(when, q.now), q.added, do})
	for child := len(q.heap) - 1; child > 0 && q.heap[child].precedes(q.heap[(child-1)/2]); child = (child - 1) / 2 {
		q.heap[child], q.heap[(child-1)/2] = q.heap[(child-1)/2], q.heap[child]
	}
}

// step makes the next event happen and reports true, or else moves the clock to the limit.
func (q *eventQueue) step(limit time.Duration) bool {
	if len(q.heap) == 0 || q.heap[0].at > limit {
		q.now = limit
		return false
	}
	next := q.pop()
	q.now = next.at
	next.do()
	return true
}

func (q *eventQueue) pop() event {
	first, last := q.heap[0], len(q.heap)-1
	q.heap[0], q.heap[last] = q.heap[last], event{}
	q.heap = q.heap[:last]
	for parent, child := 0, 1; child < last; parent, child = child, 2*child+1 {
		if child+1 < last && q.heap[child+1].precedes(q.heap[child]) {
			child++
		}
		if q.heap[parent].precedes(q.heap[child]) {
			break
		}
		q.heap[parent], q.heap[child] = q.heap[child], q.heap[parent]
	}
	return first
}
