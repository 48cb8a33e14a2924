package api

import (
	"sync"
	"time"
)

// A full node tells each desk that it turns away when to ask again. If all were told the same, 180 desks would ask hundreds
// of times a second, and the node would spend on refusing them the time that it needs to make room.
//
// So each gets the next free appointment, and those are appointmentGap apart. With few desks that is at once. With many,
// they come back evenly spread and in the order in which they were refused. A member has one appointment at a time, and a
// stranger none, so nobody can put the others off by asking more often.
type appointments struct {
	mutex    sync.Mutex
	last     time.Time
	byMember map[uint64]time.Time
}

// book returns how long a party should stay away.
func (a *appointments) book(by party, now time.Time) time.Duration {
	if !by.proved {
		return 0
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if wait := a.byMember[by.member].Sub(now); wait > 0 {
		return min(wait, longestAppointment)
	}
	wait := min(max(a.last.Add(appointmentGap).Sub(now), 0), longestAppointment)
	if wait == 0 || a.byMember == nil {
		a.byMember = map[uint64]time.Time{}
	}
	a.last, a.byMember[by.member] = now.Add(wait), now.Add(wait)
	return wait
}
