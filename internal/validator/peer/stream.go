package peer

import (
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"sync"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// maxWrite is about the most that goes into one system call, and so the most
// bulk that a vote waits behind in this process.
const maxWrite = 64 << 10

// writeBuffers are borrowed for one write, so an idle connection holds none.
var writeBuffers = sync.Pool{New: func() any { return new(writeBuffer) }}

type writeBuffer [maxWrite + 2*maxFrameBody]byte

// stream is an authenticated, encrypted socket.
type stream struct {
	tls    *tls.Conn
	socket corkedSocket
	// ours and theirs are the keys that the handshake showed.
	ours   ed25519.PrivateKey
	theirs genesis.Key
}

// write sends frames in one system call, where TLS by itself would make one
// for each 16 KiB record.
func (s *stream) write(frames []byte) error {
	buffer := writeBuffers.Get().(*writeBuffer)
	defer writeBuffers.Put(buffer)
	s.socket.cork(buffer[:0])
	_, err := s.tls.Write(frames)
	records := s.socket.cork(nil)
	if err == nil {
		_, err = s.socket.Conn.Write(records)
	}
	return err
}

// close skips TLS's closing alert, which could block on a stuck peer.
func (s *stream) close() { s.socket.Close() }

// corkedSocket collects what is written to it while it has a buffer.
type corkedSocket struct {
	net.Conn
	mutex  sync.Mutex // the reading side of TLS writes too: alerts and key updates
	buffer []byte
}

// cork swaps the buffer. With none, writes go straight through.
func (s *corkedSocket) cork(buffer []byte) (collected []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	collected, s.buffer = s.buffer, buffer
	return collected
}

func (s *corkedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.buffer == nil {
		return s.Conn.Write(data)
	}
	s.buffer = append(s.buffer, data...)
	return len(data), nil
}
