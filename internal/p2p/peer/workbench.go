package peer

import (
	"context"
	"runtime"
)

// A workbench limits how many handshakes compute at once.
//
// Go runs goroutines in the order in which they became ready, and looks at its sockets only when it has none left, or
// every 10 ms. So when 300 leaves call a relay together, a vote that arrives next would wait for 300 handshakes. With
// the handshakes in a line of their own, it finds a free thread, or waits for one of them at most.
//
// A handshake gives up its place whenever it waits, so a caller that falls silent holds up nobody.
type workbench chan struct{}

// threadsPerPlace leaves most of a process's threads to its other work.
const threadsPerPlace = 4

func newWorkbench() workbench { return make(workbench, max(1, runtime.GOMAXPROCS(0)/threadsPerPlace)) }

// A shift is one handshake's use of a workbench. A nil shift limits nothing.
type shift struct {
	bench workbench
	// ended is closed when the handshake has been given up. It then needs no place, since its socket is closed too.
	ended  <-chan struct{}
	placed bool
}

// begin waits for a place. Call pause when the handshake is over.
func (w workbench) begin(ctx context.Context) *shift {
	s := &shift{bench: w, ended: ctx.Done()}
	s.resume()
	return s
}

// idle gives up the place for a wait.
func (s *shift) idle(wait func() error) error {
	s.pause()
	defer s.resume()
	return wait()
}

func (s *shift) pause() {
	if s != nil && s.placed {
		s.placed = false
		<-s.bench
	}
}

func (s *shift) resume() {
	if s == nil {
		return
	}
	select {
	case s.bench <- struct{}{}:
		s.placed = true
	case <-s.ended:
	}
}
