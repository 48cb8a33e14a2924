//go:build cgo && !nopkcs11

package hsm

import (
	"errors"
	"sync/atomic"
	"time"
)

// All calls of modules take turns, since one may restart a module under the others. No call can be interrupted, so it runs
// beside its caller, who gives up if it takes too long. So does whoever waits behind it, until it returns.
var (
	turn = make(chan struct{}, 1)
	// deadline is that of the call that is under way. It is nil if there is none, or that waits for a person.
	deadline atomic.Pointer[time.Time]
)

const patience = 10 * time.Second

var errSilent = errors.New("the token has not answered for " + patience.String())

func inTurn[Result any](call func() (Result, error)) (none Result, _ error) {
	var result Result
	done := make(chan error, 1)
	for mine, look := turn, time.Tick(patience/100); ; {
		select {
		case mine <- struct{}{}:
			mine = nil
			startClock()
			go func() {
				var err error
				result, err = call()
				stopClock()
				<-turn
				done <- err
			}()
		case err := <-done:
			return result, err
		case now := <-look:
			if due := deadline.Load(); due != nil && now.After(*due) {
				return none, errSilent
			}
		}
	}
}

func startClock() { deadline.Store(new(time.Now().Add(patience))) }
func stopClock()  { deadline.Store(nil) }
