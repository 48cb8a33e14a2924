package api

import (
	"encoding/binary"
	"strings"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/validator/gate"
)

// The limiters count the requests that a handler is working on. But net/http keeps much for a caller that no handler
// sees: a handshake, a request whose head has no end, a body that nobody has read yet, and an answer that the caller
// won't read, even one that net/http made itself. That is the connection's backlog. It is worked out from the bytes that
// pass, and takes places among maxBacklog. When those run out, the address that has the most loses the connection that
// has kept the node waiting longest. An honest caller has a backlog only for moments.

// http2Preface is how every connection of HTTP/2 begins.
const http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

// The kinds of HTTP/2 frame that matter here, the flag on a stream's last, and the code of a reset for a caller's fault.
const (
	dataFrame, headersFrame, resetFrame = 0, 1, 3
	pingFrame, windowFrame              = 6, 8
	endsStream, protocolError           = 1, 1
)

// A backlog is what one connection makes the node hold outside its handlers.
type backlog struct {
	take func() *gate.Place

	mutex  sync.Mutex
	places []*gate.Place // oldest first
	// prefaced is how much of http2Preface has arrived. isHTTP1 says that something else has.
	prefaced        int
	isHTTP1, closed bool
	// handled counts the requests that a limiter has let in.
	handled int
	// heading says that something has arrived since the last of those, as the head of a request of HTTP/1.1 does.
	heading bool

	// The rest is for HTTP/2. open has the streams whose answers have not been written to the end.
	incoming, outgoing frameScanner
	open               map[uint32]bool
	newest             uint32
	// resets has, for each open stream that the caller has reset, the stream that was then the newest. net/http ignores a
	// caller that has broken the protocol, so a reset frees no place until a handler has been cancelled, or a newer stream
	// has been answered.
	resets []uint32
	// unread is the bytes of requests' bodies that the node has not given the caller credit for again. The first
	// credit only widens the window, and widened says that it has been given.
	unread  int
	widened bool
	// owed counts the frames that may have asked for a ping or a reset in answer, and have had none.
	owed int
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
}

func (b *backlog) needed() int {
	switch {
	case b.closed || b.isHTTP1 && !b.heading:
		return 0
	case b.isHTTP1:
		return headPlaces
	case b.prefaced < len(http2Preface):
		return handshakePlaces
	}
	return max(len(b.open)+len(b.resets)-b.handled, 0) + b.unread/placeBytes
}

// noteRead takes what the caller has sent, before net/http does. It reports false if too much is owed.
func (b *backlog) noteRead(data []byte) (bearable bool) {
	b.change(func() {
		if rest := http2Preface[b.prefaced:]; rest != "" && !b.isHTTP1 {
			size := min(len(rest), len(data))
			if b.isHTTP1 = !strings.HasPrefix(rest, string(data[:size])); !b.isHTTP1 {
				b.prefaced, data = b.prefaced+size, data[size:]
			}
		}
		if !b.isHTTP1 {
			b.incoming.scan(data, b.noteIncoming)
		}
		b.heading = b.heading || len(data) > 0 && b.handled == 0
		bearable = b.owed <= maxOwed
	})
	return bearable
}

// noteWritten takes what the socket has taken for the caller.
func (b *backlog) noteWritten(data []byte) {
	b.change(func() {
		if !b.isHTTP1 {
			b.outgoing.scan(data, b.noteOutgoing)
		}
	})
}

// noteCancelled says that a handler has returned whose stream net/http had already ended.
func (b *backlog) noteCancelled() {
	b.change(func() { b.resets = b.resets[min(1, len(b.resets)):] })
}

func (b *backlog) noteIncoming(f frame) {
	switch {
	case f.kind == headersFrame && !b.open[f.stream]: // Its number may be below that of a request that was malformed.
		b.open[f.stream], b.newest = true, max(b.newest, f.stream)
	case f.kind == resetFrame && b.open[f.stream]:
		delete(b.open, f.stream)
		b.resets = append(b.resets, b.newest)
	case f.kind == dataFrame:
		if !b.open[f.stream] || b.unread+f.length > maxUnreadBytes {
			b.owed++
		}
		b.unread += f.length
	case f.kind == pingFrame || f.stream != 0:
		b.owed++
	}
}

func (b *backlog) noteOutgoing(f frame) {
	switch f.kind {
	case pingFrame, resetFrame:
		b.owed = max(b.owed-1, 0)
	case dataFrame, headersFrame:
		b.owed = 0 // These are sent only when no ping or reset waits.
	}
	for f.kind == headersFrame && len(b.resets) > 0 && b.resets[0] < f.stream {
		b.resets = b.resets[1:]
	}
	switch {
	case f.kind == resetFrame && f.word == protocolError: // It may be from before the stream was opened, and end nothing.
	case f.kind == resetFrame || f.kind <= headersFrame && f.flags&endsStream != 0:
		delete(b.open, f.stream)
	case f.kind == windowFrame && f.stream == 0 && !b.widened:
		b.widened = true
	case f.kind == windowFrame && f.stream == 0:
		b.unread = max(b.unread-f.word, 0)
	}
}

// A frame is the beginning of one of HTTP/2. Its word is the credit of a windowFrame, or the error code of a resetFrame.
type frame struct {
	length, word int
	kind, flags  byte
	stream       uint32
}

// A frameScanner finds the frames in one direction of a connection.
type frameScanner struct {
	// begun has the next frame's header and the first word of its body, as far as they have come.
	begun []byte
	// skip is how much is left of the last frame.
	skip int
}

func (s *frameScanner) scan(data []byte, found func(frame)) {
	const header, word, reservedBit = 9, 4, 1 << 31
	for len(data) > 0 {
		if s.skip > 0 {
			skipped := min(s.skip, len(data))
			s.skip, data = s.skip-skipped, data[skipped:]
			continue
		}
		if s.begun, data = append(s.begun, data[0]), data[1:]; len(s.begun) < header {
			continue
		}
		f := frame{length: int(binary.BigEndian.Uint32(s.begun) >> 8), kind: s.begun[3], flags: s.begun[4]}
		f.stream = binary.BigEndian.Uint32(s.begun[5:]) &^ reservedBit
		if (f.kind == windowFrame || f.kind == resetFrame) && f.length == word {
			if len(s.begun) < header+word {
				continue
			}
			f.word = int(binary.BigEndian.Uint32(s.begun[header:]) &^ reservedBit)
		}
		s.skip, s.begun = header+f.length-len(s.begun), s.begun[:0]
		found(f)
	}
}
