package peer

import (
	"sync"
	"time"
)

// maxRedials, with redialTurn, bounds the dials that a validator makes in vain to 32 a second, however many
// of its peers are away. A dial that succeeds hands its turn on at once, so a healed partition is not held to that rate.
const maxRedials = 64

// redial dials a peer whose last dial failed, or whose last connection was brief. Such dials take turns, in the order in which they came.
func (l *link) redial() {
	t := l.transport
	select {
	case t.redials <- struct{}{}:
	case <-t.lifetime.Done():
		return
	}
	endTurn := sync.OnceFunc(func() { <-t.redials })
	time.AfterFunc(redialTurn, endTurn)
	if l.connected() || l.dial() { // The peer may have called meanwhile.
		endTurn()
	}
}
