package peer

import (
	"sync"
	"time"
)

// maxRedials, with redialTurn, bounds the dials that a validator makes in vain to 32 a second, however many
// of its peers are away. A dial that succeeds hands its turn on at once, so a healed partition is not held to that rate.
const maxRedials = 64

// maxFirstDials paces a relay that has just started, and needs a link to every other. If hundreds start together and
// all dial at once, the handshakes take their machines from the validators that are voting there. They also take
// so long that most pairs dial each other, which doubles the work. A relay that waits its turn is often called first.
const maxFirstDials = 8

// turns lets so many dials be under way at once. They go in the order in which they came.
type turns struct {
	// taken has a value for each dial that has its turn.
	taken chan struct{}
	// longest is when a dial that has not succeeded hands its turn on.
	longest time.Duration
}

func (l *link) dialInTurn(line turns) {
	select {
	case line.taken <- struct{}{}:
	case <-l.transport.lifetime.Done():
		return
	}
	endTurn := sync.OnceFunc(func() { <-line.taken })
	time.AfterFunc(line.longest, endTurn)
	if l.connected() || l.dial() { // The peer may have called meanwhile.
		endTurn()
	}
}
