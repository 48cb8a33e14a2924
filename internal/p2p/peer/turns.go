package peer

import (
	"slices"
	"sort"
	"sync"
	"time"
)

// maxRedials, with redialTurn, bounds the dials that a validator makes in vain to 32 a second, however many of its
// peers are away. A dial that succeeds frees its place at once, so links are made faster than that once a partition has
// healed.
const maxRedials = 64

// maxRefusedRedials does the same, at 8 a second, for peers at whose address nobody listens. Such a peer dials this one when it
// starts, so these dials matter only if it no longer knows where this one is.
const maxRefusedRedials = 16

// maxFirstDials bounds the first dials that are under way at once. It paces a relay that has just started, and needs a
// link to every other relay. If hundreds start together and all dial at once, the handshakes take processor time from
// the validators that are voting on the same machines. The handshakes also take so long that most pairs of relays dial
// each other, which doubles the work. A relay that waits its turn is often dialled first, and then needn't dial.
const maxFirstDials = 8

// FewLinks is how many links a node can keep without any thrift. Beyond that it spreads its dials, and asks for few nods.
const FewLinks = 64

// KeepSpread returns the time over which a node spreads its dials to the peers that a change has added, given how many it
// kept before and keeps now. All hear of a change at once, and 50 new relays among 440 need 44,000 connections, none of them
// soon. This way each new relay gets about 50 a second. A node that has just started kept none, and must hurry.
func KeepSpread(before, now int) time.Duration {
	const each = 40 * time.Millisecond
	if before == 0 {
		return 0
	}
	return time.Duration(max(0, now-FewLinks)) * each
}

// turns limits how many dials are under way at once. The others wait in order of their rank, a number that the caller
// gives, and equal ranks in the order in which they came.
type turns struct {
	// longest is how long a dial that has not succeeded keeps its turn.
	longest time.Duration
	// chargesFailures makes a dial that fails at once keep its turn for that long too. First dials don't, or
	// after a power cut every 8 peers that are still down would put off the links to all the rest by a second.
	chargesFailures bool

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
	l.transport.inTurn(line, rank, func() bool { return l.connected() || l.dial() }) // The peer may have called meanwhile.
}

func (t *Transport) inTurn(line *turns, rank int, dial func() (succeeded bool)) {
	select {
	case <-line.join(rank):
	case <-t.lifetime.Done():
		return
	}
	endTurn := sync.OnceFunc(line.handOn)
	time.AfterFunc(line.longest, endTurn)
	if dial() || !line.chargesFailures {
		endTurn()
	}
}
