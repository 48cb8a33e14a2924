package peer

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
)

// A connection can stop carrying data without breaking, as when a firewall forgets it or a proxy hangs. The kernel shows the
// first, since nothing is acknowledged. To find the second, whoever has been asked (see asking.go), and has had nothing to
// say for a while, nods: it sends an empty frame. Nobody answers a nod, so an idle link costs nothing.
// A connection that is silent in either way gets a second call: see second_call.go.

const (
	// nodsMark in a certificate says that its holder sends nods and understands them. Older builds would ban their sender.
	nodsMark = "nods"
	// asksMark says the same of questions. Between two that have it, only a question calls for a nod. Otherwise every message does.
	asksMark = "asks"
)

// A pulse is the signs of life on one connection.
type pulse struct {
	// listening is set while the reader waits for the socket. At other times any silence is our own.
	listening atomic.Bool
	// arrivals counts the reads that have brought bytes.
	arrivals atomic.Uint64
	// awaited is set from when we ask for a nod until bytes arrive.
	awaited atomic.Bool
	// unacknowledged is set from when we write a message until the kernel is seen to have delivered it.
	unacknowledged atomic.Bool
	// onBytes, unless it is nil, ends a second call.
	onBytes atomic.Pointer[context.CancelFunc]
	// owed is set when a frame has asked for a nod, and begun while any frame is arriving. Our next write clears both.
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
	if end := p.onBytes.Load(); end != nil {
		(*end)()
	}
}

func (p *pulse) noteFrame(asks bool) {
	if asks {
		p.owed.Store(true)
	}
	p.begun.Store(false)
}

// noteWrite must come before the write.
func (p *pulse) noteWrite() {
	p.owed.Store(false)
	p.begun.Store(false)
	p.nodDue.Store(false)
}

func (s *stream) peerHas(mark string) bool {
	return slices.Contains(s.tls.State().PeerCertificates[0].Subject.OrganizationalUnit, mark)
}

func (t *Transport) watchForSilence() {
	rest := func() { t.sleep(timer.UntilNext(pulseGap, time.Now())) }
	var deafFor time.Duration
	for rest(); t.lifetime.Err() == nil; rest() {
		heard := false
		for _, l := range t.allLinks() {
			if c := l.connection(); c != nil && c.takePulse() {
				heard = true
			}
		}
		deafFor = prolong(deafFor, !heard)
		t.noteDeafness(deafFor)
	}
}

// takePulse reports whether bytes have arrived since its last call.
func (c *connection) takePulse() (heard bool) {
	p := &c.stream.socket.pulse
	listening, arrivals := p.listening.Load(), p.arrivals.Load()
	p.owedFor = prolong(p.owedFor, c.owesAnswer())
	heard = arrivals != p.lastArrivals
	p.silentFor = prolong(p.silentFor, listening && !heard && c.expectsAnswer())
	p.lastArrivals = arrivals
	if p.owedFor >= nodTime {
		p.owedFor = 0
		c.nodNow()
	}
	if p.silentFor >= c.patience() && p.doubted.CompareAndSwap(false, true) {
		c.link.transport.spawn(func() {
			defer p.doubted.Store(false)
			c.replaceUnlessHeard(arrivals)
		})
	}
	return heard
}

// owesAnswer is true too while the reader is busy, or within a frame, since a question may be waiting behind that.
func (c *connection) owesAnswer() bool {
	p := &c.stream.socket.pulse
	return c.nods && (p.owed.Load() || p.begun.Load() || !p.listening.Load())
}

func (c *connection) nodNow() {
	c.stream.socket.pulse.nodDue.Store(true)
	c.wake()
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
	p := &c.stream.socket.pulse
	if p.awaited.Load() || !p.unacknowledged.Load() {
		return p.awaited.Load()
	}
	found, _ := pathOf(c.stream.socket.Conn)
	p.unacknowledged.Store(found.isSending)
	return found.isSending && found.quietFor >= pulseGap
}

func (c *connection) isUnacknowledged() bool {
	found, _ := pathOf(c.stream.socket.Conn)
	return (found.losing || found.probing) && found.quietFor >= pulseGap
}
