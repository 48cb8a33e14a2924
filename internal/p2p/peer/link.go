package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// A peer that sends faster than its rate, in bytes a second, is read more
	// slowly. Each message counts for messageCost more than its size.
	relayRate   = 256 << 20
	leafRate    = 32 << 20
	messageCost = 8 << 10
	// callBurst is how many links a peer may make at once, before it is held to one in callGap.
	callBurst = 16
)

// origin says which side made a connection.
type origin int

const (
	dialled origin = iota
	accepted
)

// link is everything about one peer: its queues, and at most one connection of each origin. Messages are written to the
// connection that is current.
//
// A validator dials only when it has no connection. So a second connection means either that both sides dialled at
// once, or that the peer has lost the first. The same rule serves for both cases. The validator with the higher index
// retires the connection that it dialled. The validator with the lower index writes on the newer connection. It retires
// the older only if both are still there after settleTime, which shows that the peer never had two. Retiring a
// connection loses no message, because each side reads on until the other's goodbye.
type link struct {
	transport *Transport
	peer      stake.Index
	relay     atomic.Bool
	version   atomic.Uint32
	build     atomic.Pointer[string]
	inbound   *rate.Limiter
	// calls limits the connections that are accepted from the peer, since each makes work for the watchers.
	calls *rate.Limiter
	// pausedUntil is when to start reading from the peer again: see Pause. It outlasts a connection, so that a peer
	// gains nothing by making another. It is nil until the first pause.
	pausedUntil atomic.Pointer[time.Time]
	// reporting is taken before mutex. It is held from a change of state until the watchers have heard of the change,
	// so that they hear of changes in order.
	reporting sync.Mutex

	mutex        sync.Mutex
	queues       [channelCount]queue
	connections  [2]*connection // by origin
	current      *connection
	kept         bool
	keptFrom     time.Time // when it is first dialled for being kept
	rank         int       // its place in the queue of first dials: see Keep
	bundled      bool      // while a Bundler holds messages in the queues
	dialling     bool
	down         bool // as last reported
	refused      bool // the last dial was, and no connection has been made since
	backoff      time.Duration
	nextDial     time.Time
	introducedAt time.Time
	banned       Ban
	// relented is closed, and replaced, when a ban is shortened.
	relented chan struct{}
	// failedDials counts the dials that have failed or been hung up on, so that each dial tries the peer's next address.
	failedDials atomic.Uint32
}

func newLink(t *Transport, peer stake.Index) *link {
	l := &link{transport: t, peer: peer, inbound: rate.NewLimiter(leafRate, leafRate), calls: rate.NewLimiter(rate.Every(callGap), callBurst)}
	l.setRate(t.directory.Load().peer(peer).Relay)
	for channel := range channelCount {
		l.queues[channel] = queue{channel: channel, counters: &t.traffic[channel]}
	}
	return l
}

func (l *link) setRate(relay bool) {
	limit := leafRate
	if relay {
		limit = relayRate
	}
	l.relay.Store(relay)
	l.inbound.SetLimit(rate.Limit(limit))
	l.inbound.SetBurst(limit)
}

// push queues a message. first says that the caller must now see that the link is flushed. It is false if a Bundler is
// holding earlier messages for this link, and so will flush it anyway.
func (l *link) push(channel Channel, m message) (first, accepted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if l.banned.Left(now) > 0 || !l.queues[channel].push(m, now) {
		return false, false
	}
	first = !m.held || !l.bundled
	l.bundled = l.bundled || m.held
	return first, true
}

func (l *link) release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bundled = false
	for channel := range l.queues {
		l.queues[channel].release()
	}
}

// flush writes what is queued, or starts to dial if there is no connection.
func (l *link) flush() {
	l.mutex.Lock()
	current := l.current
	if current == nil {
		l.stir()
	}
	l.mutex.Unlock()
	if current != nil {
		current.offer()
	}
}

func (l *link) keep(kept bool, rank int, spread time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rank = rank
	if l.kept == kept {
		return
	}
	if l.kept, l.keptFrom = kept, time.Now(); kept && spread > 0 {
		wait := rand.N(spread)
		l.keptFrom = l.keptFrom.Add(wait)
		time.AfterFunc(wait, l.review)
	}
	l.stir()
}

func (l *link) connected() bool { return l.connection() != nil }

// connection returns the current one, or nil.
func (l *link) connection() *connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.current
}

// stir wakes the connection's writer. If there is no connection and one is needed, it starts to dial. The caller holds
// the mutex.
func (l *link) stir() {
	if l.current != nil {
		l.current.wake()
	} else if !l.dialling && l.needsConnection() {
		l.dialling = true
		l.transport.spawn(l.dialWhileNeeded)
	}
}

func (l *link) needsConnection() bool {
	now := time.Now()
	needed := l.kept && !now.Before(l.keptFrom)
	for channel := range l.queues {
		_, waiting := l.queues[channel].head(now)
		needed = needed || waiting
	}
	return needed && l.current == nil
}

func (l *link) dialWhileNeeded() {
	t := l.transport
	select {
	case <-t.started:
	case <-t.lifetime.Done():
	}
	for t.lifetime.Err() == nil {
		wasBanned, _ := l.outlastBan(t.lifetime) // If that fails, so will the dial.
		l.mutex.Lock()
		if wasBanned { // Many bans may end at once, so it counts as a redial.
			l.backoff, l.nextDial = minBackoff, time.Now().Add(heldCallTime)
		}
		needed, wait, line, rank := l.needsConnection(), time.Until(l.nextDial), &t.firstDials, l.rank
		if l.refused {
			line, rank = &t.refusedRedials, 0
		} else if l.backoff > 0 {
			// Redials have their own queue, or peers that stay away would keep the others from ever being tried.
			line, rank = &t.redials, 0
		}
		l.dialling = needed
		l.mutex.Unlock()
		switch {
		case !needed:
			return
		case wait > 0:
			t.sleep(wait)
		default:
			l.dialInTurn(line, rank)
		}
	}
}

func (l *link) dial() (succeeded bool) {
	t, began := l.transport, time.Now()
	delay, cut := t.shape(l.peer)
	if cut {
		t.sleep(maxBackoff)
		return false
	}
	t.sleep(4 * delay) // TCP and TLS take a round trip each
	stream, err := l.open(t.lifetime, int(l.failedDials.Load()), nil)
	if err == nil {
		l.attach(stream, dialled, nil)
		return true
	}
	l.failedDials.Add(1)
	least, most := minBackoff, maxBackoff
	refused := errors.Is(err, syscall.ECONNREFUSED)
	if refused {
		least, most = minRefusedBackoff, maxRefusedBackoff
	}
	l.change(func() bool {
		l.refused = refused
		l.backOff(began, least, most)
		return l.fail(err)
	})
	return false
}

// open calls the address whose turn it is at that attempt. answered is as in call.
func (l *link) open(ctx context.Context, attempt int, answered func() error) (*stream, error) {
	t := l.transport
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	addresses := t.directory.Load().peer(l.peer).Addresses
	if len(addresses) == 0 {
		return nil, errors.New("no address is known")
	}
	socket, err := dial(ctx, addresses[attempt%len(addresses)])
	if err != nil {
		return nil, err
	}
	return t.call(ctx, socket, l.peer, answered)
}

// backOff sets the time of the next dial, with a wait that doubles from least to most. The wait counts from the start
// of the failed attempt, so an attempt that timed out is followed by the next at once.
func (l *link) backOff(began time.Time, least, most time.Duration) {
	l.backoff = min(max(2*l.backoff, least), most)
	if next := began.Add(l.backoff - rand.N(l.backoff/2)); next.After(l.nextDial) {
		l.nextDial = next
	}
}

// attach puts a new stream to use, in place of a silent connection if that is not nil.
func (l *link) attach(s *stream, from origin, silent *connection) {
	c := newConnection(l, s, from)
	l.version.Store(uint32(s.tls.State().PeerCertificates[0].SerialNumber.Uint64()))
	l.build.Store(new(strings.Join(s.tls.State().PeerCertificates[0].Subject.Organization, "")))
	admitted := false
	l.change(func() bool {
		admitted = l.banned.Left(time.Now()) == 0
		if admitted {
			if silent != nil {
				l.retireLocked(silent)
			}
			l.install(c)
			l.reviewLocked() // The directory may have changed during the handshake.
			l.down, l.refused = false, false
		}
		return admitted
	})
	if admitted {
		c.start()
	} else {
		c.close()
	}
}

func (l *link) install(c *connection) {
	if abandoned := l.connections[c.origin]; abandoned != nil {
		abandoned.close()
	}
	l.connections[c.origin], l.current = c, c
	other := l.connections[1-c.origin]
	switch {
	case other == nil || other.retired:
	case l.transport.directory.Load().Self > l.peer:
		l.retireLocked(l.connections[dialled])
	default:
		time.AfterFunc(settleTime, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if l.current == c {
				l.retireLocked(other)
			}
		})
	}
}

// retire stops giving messages to a connection, which then says goodbye.
func (l *link) retire(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.retireLocked(c)
}

func (l *link) retireLocked(c *connection) {
	if c.retired {
		return
	}
	c.retired = true
	c.wake()
	time.AfterFunc(settleTime, c.close)
	if l.current == c {
		l.current = nil
		if other := l.connections[1-c.origin]; other != nil && !other.retired {
			l.current = other
		}
		l.backOffIfBrief(c)
		l.stir()
	}
}

// backOffIfBrief keeps a peer that hangs up on every connection from being
// dialled in a tight loop.
func (l *link) backOffIfBrief(c *connection) {
	if time.Since(c.opened) < settleTime {
		l.backOff(c.opened, minBackoff, maxBackoff)
	} else {
		l.backoff = 0
	}
}

// detach forgets a connection that has ended.
func (l *link) detach(c *connection, cause error) {
	l.change(func() bool {
		broke := !c.retired
		if broke && c.origin == dialled && time.Since(c.opened) < settleTime { // In TLS a caller hears of a refusal only after its handshake.
			l.failedDials.Add(1)
		}
		l.retireLocked(c)
		if l.connections[c.origin] == c {
			l.connections[c.origin] = nil
		}
		return broke && l.fail(cause)
	})
}

// fail marks the link down if it has no connection, and reports whether it was up until now.
func (l *link) fail(cause error) bool {
	if l.current != nil || l.down || l.transport.lifetime.Err() != nil {
		return false
	}
	l.down = true
	l.transport.config.Logger.Debug("link down", "peer", l.peer, "error", cause)
	return true
}

// change runs update under the mutex and, if that returns true, tells the
// watchers, who are free to send.
func (l *link) change(update func() (news bool)) {
	l.reporting.Lock()
	defer l.reporting.Unlock()
	l.mutex.Lock()
	news := update()
	up := !l.down
	l.mutex.Unlock()
	if news {
		for _, watcher := range l.transport.watchers {
			watcher(l.peer, up)
		}
	}
}
