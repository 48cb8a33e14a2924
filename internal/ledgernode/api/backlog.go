package api

import (
	"encoding/binary"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
)

// The limiters count the requests that they have let in. But net/http keeps more for a caller: requests that have yet to
// reach a limiter or were refused, answers to pings, bodies that nobody has read yet, and a handshake or a head that has no
// end. That is the connection's backlog.
//
// Requests and pings are bounded by reading no further. A request counts from its first frame until a limiter lets it in
// or net/http says that its stream is closed, so nothing that the caller sends can take it off the count. The rest
// can't be bounded so, since reading on is what ends it. It takes places among maxBacklog. When those run out,
// the address that has the most loses the connection that has kept the node waiting longest.

// http2Preface is how every connection of HTTP/2 begins.
const http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

// The kinds of HTTP/2 frame that matter here, and the size of a frame's header.
const (
	dataFrame, headersFrame, windowFrame = 0, 1, 8
	frameHeaderBytes                     = 9
)

// A backlog is what one connection makes the node hold outside the limiters.
type backlog struct {
	take func() *gate.Place
	// changed wakes the reader.
	changed chan struct{}

	mutex  sync.Mutex
	places []*gate.Place // oldest first
	// prefaced is how much of http2Preface has arrived. isHTTP1 says that something else has.
	prefaced        int
	isHTTP1, closed bool
	// head is how much has arrived of a handshake, while shaking, or since the last request of HTTP/1.1 ended. handling
	// says that the next request has begun.
	head              int
	shaking, handling bool

	// The rest is for HTTP/2.
	incoming, outgoing frameScanner
	// requests counts those that no limiter does. One that reaches no handler counts for good: it is malformed, or was
	// cancelled while net/http had no handler to spare. See awaitReadable.
	requests int
	// handled counts those of requests that have reached a handler.
	handled int
	// unread is the bytes of requests' bodies that the node has not given the caller credit for again. The first
	// credit only widens the window, and widened says that it has been given.
	unread  int
	widened bool
	// writing says that the node is waiting for the socket, and meanwhile counts the frames that it has read since.
	writing   bool
	meanwhile int
}

// change runs update under the mutex, and then takes or leaves places as needed.
func (b *backlog) change(update func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	update()
	needed := b.needed()
	for len(b.places) < needed {
		b.places = append(b.places, b.take())
	}
	for ; len(b.places) > needed; b.places = b.places[1:] {
		b.places[0].Leave()
	}
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

func (b *backlog) needed() int {
	switch {
	case b.closed:
		return 0
	case b.shaking:
		return b.head * handshakeGrowth / placeBytes
	case b.head > ordinaryHeadBytes:
		return headPlaces
	}
	return b.unread / placeBytes
}

// readable returns how many bytes may be read now, of those that are wanted. It stops at the end of each frame's header.
func (b *backlog) readable(wanted int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.isHTTP1:
		return min(wanted, ordinaryHeadBytes/2) // so that little of a head can come uncounted, behind the last request
	case b.prefaced < len(http2Preface):
		return min(wanted, len(http2Preface)-b.prefaced)
	case b.requests > maxUncounted || b.meanwhile > maxFramesMeanwhile:
		return 0
	}
	return min(wanted, b.incoming.next())
}

// noteArrived takes the size of what the socket has given, before TLS does.
func (b *backlog) noteArrived(size int) {
	b.change(func() {
		if b.shaking {
			b.head += size
		}
	})
}

// noteRead takes what the caller has sent, before net/http does, and returns the price of its frames.
func (b *backlog) noteRead(data []byte) (price time.Duration) {
	b.change(func() {
		switch {
		case b.prefaced == len(http2Preface):
			b.incoming.scan(data, func(f frame) { price += b.noteIncoming(f) })
		case !b.isHTTP1 && strings.HasPrefix(http2Preface[b.prefaced:], string(data)):
			b.prefaced += len(data)
		case !b.handling:
			b.isHTTP1, b.head = true, b.head+len(data)
		}
	})
	return price
}

func (b *backlog) noteIncoming(f frame) (price time.Duration) {
	if b.writing {
		b.meanwhile++
	}
	switch f.kind {
	case headersFrame:
		b.requests++
		return requestPrice
	case dataFrame:
		b.unread += f.length
	}
	return framePrice
}

// noteWritten takes what the socket has taken for the caller.
func (b *backlog) noteWritten(data []byte) {
	b.change(func() {
		if b.writing, b.meanwhile = false, 0; !b.isHTTP1 {
			b.outgoing.scan(data, b.noteOutgoing)
		}
	})
}

func (b *backlog) noteOutgoing(f frame) {
	if f.kind == windowFrame && f.stream == 0 {
		if b.widened {
			b.unread = max(b.unread-f.credit, 0)
		}
		b.widened = true
	}
}

// A frame is the beginning of one of HTTP/2. Only a windowFrame has credit.
type frame struct {
	length, credit int
	kind           byte
	stream         uint32
}

// A frameScanner finds the frames in one direction of a connection.
type frameScanner struct {
	// begun has the next frame's header and its credit, as far as they have come.
	begun []byte
	// skip is how much is left of the last frame.
	skip int
}

// next returns how many bytes can come without passing the end of a frame's header.
func (s *frameScanner) next() int { return max(s.skip+frameHeaderBytes-len(s.begun), 1) }

func (s *frameScanner) scan(data []byte, found func(frame)) {
	const creditBytes, reservedBit = 4, 1 << 31
	for len(data) > 0 {
		if s.skip > 0 {
			skipped := min(s.skip, len(data))
			s.skip, data = s.skip-skipped, data[skipped:]
			continue
		}
		if s.begun, data = append(s.begun, data[0]), data[1:]; len(s.begun) < frameHeaderBytes {
			continue
		}
		f := frame{length: int(binary.BigEndian.Uint32(s.begun) >> 8), kind: s.begun[3]}
		f.stream = binary.BigEndian.Uint32(s.begun[5:]) &^ reservedBit
		if f.kind == windowFrame && f.length == creditBytes {
			if len(s.begun) < frameHeaderBytes+creditBytes {
				continue
			}
			f.credit = int(binary.BigEndian.Uint32(s.begun[frameHeaderBytes:]) &^ reservedBit)
		}
		s.skip, s.begun = frameHeaderBytes+f.length-len(s.begun), s.begun[:0]
		found(f)
	}
}
