package peer

import (
	"crypto/ed25519"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
)

// maxWrite is about the most that goes into one system call, and so the most bytes of other traffic that a vote waits
// behind in this process.
const maxWrite = 64 << 10

// writeBuffers are borrowed for one write, so an idle connection holds none.
var writeBuffers = sync.Pool{New: func() any { return new(writeBuffer) }}

type writeBuffer [maxWrite + 2*maxFrameBody]byte

// stream is an authenticated, encrypted socket.
type stream struct {
	tls    *gate.Conn
	socket corkedSocket
	// ours and theirs are the keys that the handshake showed.
	ours   ed25519.PrivateKey
	theirs genesis.Key
	// unsent are the records that offer found no room for. Nothing may be written before them.
	unsent []byte
}

// encrypt turns frames into TLS records, in the buffer. They can then go in one system call,
// where TLS by itself would make one for each 16 KiB.
func (s *stream) encrypt(frames []byte, buffer *writeBuffer) (records []byte, err error) {
	s.socket.pulse.noteWrite()
	s.socket.cork(buffer[:0])
	_, err = s.tls.Write(frames)
	return s.socket.cork(nil), err
}

// write sends frames, and waits until the kernel has taken them.
func (s *stream) write(frames []byte) error {
	buffer := writeBuffers.Get().(*writeBuffer)
	defer writeBuffers.Put(buffer)
	records, err := s.encrypt(frames, buffer)
	if err == nil {
		_, err = s.socket.Conn.Write(records)
	}
	return err
}

// offer sends as much of the frames as the kernel has room for, and keeps the rest for writeUnsent.
func (s *stream) offer(frames []byte) error {
	buffer := writeBuffers.Get().(*writeBuffer)
	defer writeBuffers.Put(buffer)
	records, err := s.encrypt(frames, buffer)
	if err == nil {
		s.unsent = append(s.unsent, records[writeWithoutWaiting(s.socket.Conn, records):]...)
	}
	return err
}

func (s *stream) writeUnsent() (err error) {
	if len(s.unsent) > 0 {
		_, err = s.socket.Conn.Write(s.unsent)
	}
	s.unsent = nil
	return err
}

// writeWithoutWaiting gives the kernel as much as it has room for, and returns how much that was. An error counts as no
// room. The rest then goes to a write that does wait, which reports the error.
func writeWithoutWaiting(socket net.Conn, data []byte) (written int) {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return 0
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Write(func(descriptor uintptr) (done bool) {
			written, _ = syscall.Write(int(descriptor), data)
			return true
		})
	}
	return max(written, 0)
}

func (s *stream) close() { s.tls.Close() }

// corkedSocket collects what is written to it while it has a buffer.
type corkedSocket struct {
	net.Conn
	mutex  sync.Mutex // the reading side of TLS writes too: alerts and key updates
	buffer []byte
	// linked is set when a link takes the socket over. From then on, all that we mean to send goes through a buffer.
	// Any other write is TLS answering the peer, which no honest peer asks for. It could wait for good, with the locks
	// that the sender of the next vote needs, so it ends the connection instead.
	linked bool
	// shift is nil once the handshake is over. A handshake never waits to write, since the kernel has room for all of it.
	shift *shift
	pulse pulse
	// opening is what the handshake has read. Once the socket is passedOn, TLS may neither write to it nor close it.
	opening  []byte
	passedOn atomic.Bool
}

func (s *corkedSocket) Close() error {
	if s.passedOn.Load() {
		return nil
	}
	return s.Conn.Close()
}

func (s *corkedSocket) Read(into []byte) (int, error) {
	s.shift.pause()
	defer s.shift.resume()
	s.pulse.listening.Store(true)
	read, err := s.Conn.Read(into)
	if s.pulse.listening.Store(false); !s.linked {
		s.opening = append(s.opening, into[:read]...)
	} else if read > 0 {
		s.pulse.noteBytes()
	}
	return read, err
}

// cork sets the buffer that collects writes, and returns what the previous buffer collected.
func (s *corkedSocket) cork(buffer []byte) (collected []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	collected, s.buffer = s.buffer, buffer
	return collected
}

func (s *corkedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.buffer != nil:
		s.buffer = append(s.buffer, data...)
		return len(data), nil
	case s.passedOn.Load():
		return 0, errPassedOn
	case s.linked:
		s.Close()
		return 0, net.ErrClosed
	}
	return s.Conn.Write(data)
}
