package peer

import (
	"context"
	"errors"
	"net"
	"os"
	"time"
)

// Silence alone doesn't end a connection, since the peer may be paused or starved, or its line full. It starts a second
// call. Only if the peer answers that, and the old connection stays silent even then, is the handshake finished and the old
// connection replaced. Otherwise the caller hangs up before the peer has taken the call for a link.
// If not even its kernel answers either of them, the peer is out of reach, and the link is down.
//
// A peer that wakes finds such calls from many, and each handshake would slow it further. So it first nods on the old
// connection, if it owes that, and the caller hangs up as soon as it hears anything there.

// secondCall is the server name that a second call asks for.
const secondCall = "again.tidewater.invalid"

var errNotSilent = errors.New("the connection needs no replacing")

// replaceUnlessHeard calls the peer until it answers, or the connection has ended or had more than so many arrivals.
func (c *connection) replaceUnlessHeard(arrivals uint64) {
	t, p := c.link.transport, &c.stream.socket.pulse
	silence, end := context.WithCancel(c.ended)
	defer end()
	p.onBytes.Store(&end)
	defer p.onBytes.Store(nil)
	isSilent := func() bool { return silence.Err() == nil && c.link.connection() == c && p.arrivals.Load() == arrivals }
	for attempt := 0; isSilent(); attempt++ {
		t.inTurn(&t.redials, 0, func() bool {
			if isSilent() {
				c.callAgain(silence, attempt, isSilent)
			}
			return !isSilent()
		})
		t.sleep(maxBackoff)
	}
}

func (c *connection) callAgain(silence context.Context, attempt int, isSilent func() bool) {
	l, t, began := c.link, c.link.transport, time.Now()
	s, err := l.open(silence, attempt, func() error {
		// A peer that was slow to answer may have just woken, and have yet to nod.
		took := time.Since(began)
		wait := pulseGap + min(2*took, nodTime)
		if c.asks { // It has nodded already, unless it is slow to read.
			wait = min(2*max(0, took-readingTime-hangUpTime), pulseGap+nodTime)
		}
		if t.sleep(wait); !isSilent() {
			return errNotSilent
		}
		return nil
	})
	if err == nil {
		t.silenceWarnings.Do(func() {
			t.config.Logger.Warn("a connection went silent though its peer is in reach, and was replaced: check firewalls and proxies", "peer", l.peer)
		})
		t.turnWary()
		l.attach(s, dialled, c)
	} else if failure, is := errors.AsType[*net.OpError](err); is && failure.Op == "dial" && c.isUnacknowledged() && isSilent() {
		c.close()
	}
}

// awaitHangUp gives the maker of a second call its nod, and time to hang up. It fails if the caller does. An honest caller
// sends nothing more until it is answered.
func (l *link) awaitHangUp(call net.Conn) error {
	c := l.connection()
	if c == nil {
		return nil
	}
	if err := staysQuiet(call, readingTime); err != nil {
		return err
	}
	if c.owesAnswer() {
		c.nodNow()
	}
	return staysQuiet(call, hangUpTime)
}

func staysQuiet(call net.Conn, length time.Duration) error {
	if err := call.SetReadDeadline(time.Now().Add(length)); err != nil {
		return err
	}
	if _, err := call.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		return errNotSilent
	}
	return call.SetReadDeadline(time.Time{})
}
