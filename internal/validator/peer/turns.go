package peer

import (
	"slices"
	"sort"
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

// turns lets so many dials be under way at once. The others go by rank, and equals in the order in which they came.
type turns struct {
	// longest is when a dial that has not succeeded hands its turn on.
	longest time.Duration

	mutex   sync.Mutex
	free    int
	waiting []waiter
}

type waiter struct {
	rank int
	turn chan struct{}
}

// join returns a channel that is closed when the caller's turn has come. The lowest rank goes first.
func (t *turns) join(rank int) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	joined := waiter{rank, make(chan struct{})}
	if t.free > 0 {
		t.free--
		close(joined.turn)
	} else {
		place := sort.Search(len(t.waiting), func(place int) bool { return t.waiting[place].rank > rank })
		t.waiting = slices.Insert(t.waiting, place, joined)
	}
	return joined.turn
}

func (t *turns) handOn() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.waiting) == 0 {
		t.free++
		return
	}
	close(t.waiting[0].turn)
	t.waiting = t.waiting[1:]
}

func (l *link) dialInTurn(line *turns, rank int) {
	select {
	case <-line.join(rank):
	case <-l.transport.lifetime.Done():
		return
	}
	endTurn := sync.OnceFunc(line.handOn)
	time.AfterFunc(line.longest, endTurn)
	if l.connected() || l.dial() { // The peer may have called meanwhile.
		endTurn()
	}
}
