// Package gate bounds what a TLS connection can cost a node, from its first byte to its close. The ports for peers, the
// link and the API all use it.
//
// Left alone, crypto/tls trusts the other side too far. It takes a certificate of 256 KiB, which is 20 MB once parsed,
// before the sender has proved anything. It collects a handshake message of that size at any later time too. And to
// close a connection it first writes to it, which waits for good if the other side has asked for new keys and reads
// nothing. A Conn does none of these, and Places bound how many callers a node waits for at once.
package gate

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
)

// maxBytesPerRead is how much may arrive without yielding any data. A TLS record has a little over 16 KiB.
const maxBytesPerRead = 20 << 10

var errTooMuch = errors.New("the other side has sent more than TLS needs")

// A Conn is a TLS connection. Handshake must succeed before it is read or written, and only one goroutine may read.
type Conn struct {
	net.Conn
	tls    *tls.Conn
	socket rationed
}

// Server returns the side of a connection that was called.
func Server(socket net.Conn, config *tls.Config) *Conn { return newConn(tls.Server, socket, config) }

// Client returns the side of a connection that called.
func Client(socket net.Conn, config *tls.Config) *Conn { return newConn(tls.Client, socket, config) }

func newConn(side func(net.Conn, *tls.Config) *tls.Conn, socket net.Conn, config *tls.Config) *Conn {
	c := &Conn{socket: rationed{Conn: socket}}
	c.tls = side(&c.socket, config)
	c.Conn = c.tls
	return c
}

// Handshake reads at most maxBytes. It closes the connection if it fails.
func (c *Conn) Handshake(ctx context.Context, maxBytes int) error {
	c.socket.left = maxBytes
	err := c.tls.HandshakeContext(ctx)
	if err != nil {
		c.Close()
	}
	return err
}

// State returns what the handshake agreed on.
func (c *Conn) State() tls.ConnectionState { return c.tls.ConnectionState() }

// NetConn returns the socket.
func (c *Conn) NetConn() net.Conn { return c.socket.Conn }

func (c *Conn) Read(into []byte) (int, error) {
	c.socket.left = maxBytesPerRead
	return c.tls.Read(into)
}

// Close closes the socket, without TLS's closing alert. Every protocol that we speak marks its own ends.
func (c *Conn) Close() error { return c.socket.Close() }

// A rationed socket fails once so many bytes have been read.
type rationed struct {
	net.Conn
	left int
}

func (r *rationed) Read(into []byte) (int, error) {
	if r.left == 0 {
		return 0, errTooMuch
	}
	read, err := r.Conn.Read(into[:min(len(into), r.left)])
	r.left -= read
	return read, err
}
