package peer

import (
	"math/rand/v2"
	"net"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// congestionSample is how many links are looked at.
	congestionSample = 16
	// A link is congested if its round trips take over maxQueueing longer than its shortest round trip. That is well
	// over the 40 ms for which TCP may delay an acknowledgement.
	maxQueueing = 100 * time.Millisecond
	// A link on which nothing has been acknowledged for inUseTime is idle or cut, and says nothing about bandwidth.
	inUseTime = 2 * time.Second
)

// A path is what the kernel knows of a connection's way to its peer.
type path struct {
	// queueing is how much longer round trips take than the shortest did.
	queueing time.Duration
	// isSending says that some packets have yet to be acknowledged, or the kernel's probes to be answered.
	isSending bool
	// losing says that the connection is sending lost packets again.
	losing bool
	// probing says that it can't send at all, and that the kernel's probes go unanswered.
	probing bool
	// quietFor is the time since anything was acknowledged.
	quietFor time.Duration
}

func (p path) isCongested() bool {
	return p.quietFor < inUseTime && (p.losing || p.queueing > maxQueueing)
}

// Congested reports whether packets are being queued or lost on the link to a peer.
func (t *Transport) Congested(peer stake.Index) bool {
	t.linking.RLock()
	l := t.links[peer]
	t.linking.RUnlock()
	if l == nil {
		return false
	}
	found, known := pathOf(l.socket())
	return known && found.isCongested()
}

// Congestion estimates the share of the links in use on which packets are being queued or lost. A peer's kernel acknowledges
// packets however slow its process is, and the acknowledgements queue behind whatever comes in. So this measures the network alone, in both directions.
func (t *Transport) Congestion() float64 {
	var paths []path
	links := t.allLinks()
	for _, index := range rand.Perm(len(links)) {
		if len(paths) == congestionSample {
			break
		}
		if found, known := pathOf(links[index].socket()); known && found.quietFor < inUseTime {
			paths = append(paths, found)
		}
	}
	congested := 0
	for _, each := range paths {
		if each.isCongested() {
			congested++
		}
	}
	return float64(congested) / float64(max(len(paths), 1))
}

// socket returns the socket of the current connection, or nil while the link is down.
func (l *link) socket() net.Conn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current == nil {
		return nil
	}
	return l.current.stream.socket.Conn
}
