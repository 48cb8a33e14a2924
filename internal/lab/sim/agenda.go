package sim

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

const (
	// step is the simulated clock's resolution.
	step = time.Millisecond
	// wheelSlots is one turn of the agenda. Later events wait for further turns.
	wheelSlots = 4096
)

// An event is a message for a process, something to do, or with neither a tick.
// One that names a process waits while that is blocked, and dies with it.
type event struct {
	at      time.Duration
	process *process
	from    stake.Index
	message overlay.Message
	do      func()
}

// agenda is the simulated clock and what is to happen when: a timing wheel,
// because a heap would cost more than the cores do. Events of one step happen in
// the order in which they were added, so a run depends on nothing but its seed.
type agenda struct {
	now   time.Duration
	slots [wheelSlots][]event
	spare [][]event
}

// add schedules an event for the next step at the earliest.
func (a *agenda) add(e event) {
	e.at = max(e.at+step-1, a.now+step) / step * step
	slot := &a.slots[e.at/step%wheelSlots]
	if last := len(a.spare) - 1; *slot == nil && last >= 0 {
		*slot, a.spare = a.spare[last], a.spare[:last]
	}
	*slot = append(*slot, e)
}

func (a *agenda) after(wait time.Duration, do func()) { a.add(event{at: a.now + wait, do: do}) }

// advance moves the clock by one step.
func (a *agenda) advance() {
	a.now += step
	slot := &a.slots[a.now/step%wheelSlots]
	due := *slot
	if due == nil {
		return
	}
	*slot = nil
	for i := range due {
		switch e := &due[i]; {
		case e.at > a.now:
			a.add(*e)
		case e.process != nil:
			e.process.handle(e)
		default:
			e.do()
		}
	}
	clear(due)
	a.spare = append(a.spare, due[:0])
}
