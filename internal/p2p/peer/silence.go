package peer

import (
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
)

// A connection can stop carrying data without breaking, as when a firewall forgets it or a proxy hangs. So whoever has
// been sent something, and has had nothing to say for a while, nods: it sends an empty frame. Nobody answers a nod, so an
// idle link costs nothing.
//
// Silence alone doesn't end a connection, since the peer may be paused or starved, or its line full. It starts a second
// call. Only if the peer answers that, and the old connection stays silent even then, is the handshake finished and the old
// connection replaced. Otherwise the caller hangs up before the peer has taken the call for a link.
// If not even its kernel answers either of them, the peer is out of reach, and the link is down.

// nodsMark in a certificate says that its holder sends nods and understands them. Older builds would ban their sender.
const nodsMark = "nods"

var errNotSilent = errors.New("the connection needs no replacing")

// A pulse is the signs of life on one connection.
type pulse struct {
	// listening is set while the reader waits for the socket. At other times any silence is our own.
	listening atomic.Bool
	// arrivals counts the reads that have brought bytes.
	arrivals atomic.Uint64
	// awaited is set from when we write a message until bytes arrive.
	awaited atomic.Bool
	// owed is set when a message's frame has arrived, and begun while any frame is arriving. Our next write clears both.
	owed, begun atomic.Bool
	// nodDue asks the writer for a nod. doubted is set during a second call.
	nodDue, doubted atomic.Bool

	// Only takePulse uses these. It counts its calls and not the time, since this process may have been paused.
	lastArrivals       uint64
	owedFor, silentFor time.Duration
}

func (p *pulse) noteBytes() {
	p.arrivals.Add(1)
	p.awaited.Store(false)
	p.begun.Store(true)
}

func (p *pulse) noteFrame(channel Channel) {
	if channel != nod {
		p.owed.Store(true)
	}
	p.begun.Store(false)
}

// noteWrite must come before the write.
func (p *pulse) noteWrite(isNod bool) {
	p.owed.Store(false)
	p.begun.Store(false)
	p.nodDue.Store(false)
	if !isNod {
		p.awaited.Store(true)
	}
}

func (s *stream) peerNods() bool {
	return slices.Contains(s.tls.State().PeerCertificates[0].Subject.OrganizationalUnit, nodsMark)
}

func (t *Transport) watchForSilence() {
	rest := func() { t.sleep(timer.UntilNext(pulseGap, time.Now())) }
	for rest(); t.lifetime.Err() == nil; rest() {
		for _, l := range t.allLinks() {
			if c := l.connection(); c != nil {
				c.takePulse()
			}
		}
	}
}

func (c *connection) takePulse() {
	p := &c.stream.socket.pulse
	listening, arrivals := p.listening.Load(), p.arrivals.Load()
	p.owedFor = prolong(p.owedFor, c.nods && (p.owed.Load() || p.begun.Load() || !listening))
	p.silentFor = prolong(p.silentFor, listening && arrivals == p.lastArrivals && c.expectsAnswer())
	p.lastArrivals = arrivals
	if p.owedFor >= nodTime {
		p.owedFor = 0
		p.nodDue.Store(true)
		c.wake()
	}
	if p.silentFor >= silenceTime && p.doubted.CompareAndSwap(false, true) {
		c.link.transport.spawn(func() {
			defer p.doubted.Store(false)
			c.replaceUnlessHeard(arrivals)
		})
	}
}

func prolong(lasted time.Duration, goesOn bool) time.Duration {
	if goesOn {
		return lasted + pulseGap
	}
	return 0
}

func (c *connection) expectsAnswer() bool {
	if !c.nods { // Only its kernel owes us one.
		return c.isUnacknowledged()
	}
	if !c.writing.TryLock() { // A write that waits for room may have begun before the last bytes arrived.
		return true
	}
	defer c.writing.Unlock()
	return c.stream.socket.pulse.awaited.Load()
}

func (c *connection) isUnacknowledged() bool {
	found, _ := pathOf(c.stream.socket.Conn)
	return (found.losing || found.probing) && found.quietFor >= pulseGap
}

// replaceUnlessHeard calls the peer until it answers, or the connection has ended or had more than so many arrivals.
func (c *connection) replaceUnlessHeard(arrivals uint64) {
	l, t := c.link, c.link.transport
	isSilent := func() bool {
		return c.ended.Err() == nil && l.connection() == c && c.stream.socket.pulse.arrivals.Load() == arrivals
	}
	for attempt := 0; isSilent(); attempt++ {
		t.inTurn(&t.redials, 0, func() bool {
			if !isSilent() {
				return true
			}
			began := time.Now()
			s, err := l.open(attempt, func() error {
				// A peer that was slow to answer may have just woken, and have yet to nod.
				if t.sleep(pulseGap + min(2*time.Since(began), nodTime)); !isSilent() {
					return errNotSilent
				}
				return nil
			})
			if err == nil {
				t.silenceWarnings.Do(func() {
					t.config.Logger.Warn("a connection went silent though its peer is in reach, and was replaced: check firewalls and proxies", "peer", l.peer)
				})
				l.attach(s, dialled, c)
			} else if failure, is := errors.AsType[*net.OpError](err); is && failure.Op == "dial" && c.isUnacknowledged() && isSilent() {
				c.close()
			}
			return !isSilent()
		})
		t.sleep(maxBackoff)
	}
}
