package api

import (
	"net/netip"
	"sync"
)

// A waitingRoom shares maxAwaited among the addresses whose calls wait for outcomes. An address gets no more than is
// free, so one address alone can take half, and n of them 1/(n+1) each. Unlike a limiter it evicts nobody, since
// a call that finds no room is not refused: it is answered at once, and its caller asks again.
type waitingRoom struct {
	mutex     sync.Mutex
	taken     int
	byAddress map[netip.Prefix]int
}

// enter takes room for a call about so many instructions, and returns nil if there is none.
func (r *waitingRoom) enter(from netip.Prefix, instructions int) (leave func()) {
	weight := max(instructions, maxAwaited/maxWaitingCalls)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byAddress[from]+weight > maxAwaited-r.taken {
		return nil
	}
	r.byAddress[from] += weight
	r.taken += weight
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.taken -= weight
		if r.byAddress[from] -= weight; r.byAddress[from] == 0 {
			delete(r.byAddress, from)
		}
	}
}
