package api

import (
	"runtime"
	"sync"
	"time"
)

// A caller has slowCaller to send a request or to read a message. But the wall clock can't tell whose fault a wait is: on
// a crowded machine, an answer may wait for seconds at each of the goroutines that carry it to the socket. So the time is
// counted in steps, and after each step the count itself queues for a core, behind all that is ready to run. With cores
// to spare that adds nothing. If it takes 3 s to get one, the caller has 20 × 3.5 s.

const patienceSteps = 20

// ifSlow calls late once a caller has had slowCaller, unless stop has been called. A step doesn't count if excused, which
// may be nil, reports true at its end. late is never called after stop has returned.
func ifSlow(late func(), excused func() bool) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer
	left := patienceSteps
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(slowCaller/patienceSteps, func() {
		runtime.Gosched()
		mutex.Lock()
		defer mutex.Unlock()
		if left == 0 {
			return
		}
		if excused == nil || !excused() {
			left--
		}
		if left == 0 {
			late()
		} else {
			timer.Reset(slowCaller / patienceSteps)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		left = 0
		timer.Stop()
	}
}

// longAgo is a deadline that ends a read or a write at once.
var longAgo = time.Unix(0, 0)
