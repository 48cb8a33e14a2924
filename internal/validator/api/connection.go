package api

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/validator/gate"
)

// A connection is one caller's socket, as net/http sees it: TLS, if there is any, is underneath.
type connection struct {
	net.Conn
	address netip.Prefix
	// queues are shared by all of an address's connections.
	queues queues
	// counted is this connection's claim on maxConnections.
	counted *claim
	account account
	backlog backlog
	// secure finishes the handshake, the first time that it is called.
	secure func() error
	closed chan struct{}
	// hangUp closes the socket, and never waits. It doesn't release counted or the backlog, which is left to Close.
	hangUp func() error
}

// A limitedListener closes the connections for which there is no room.
type limitedListener struct {
	net.Listener
	connections *limiter
	backlog     *gate.Places
	// tls is nil for plain HTTP.
	tls *tls.Config
}

func limit(listener net.Listener, connections *limiter, config *tls.Config) limitedListener {
	return limitedListener{listener, connections, gate.NewPlaces(maxBacklog), config}
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if c := l.wrap(socket); c.counted.grow(1) {
			c.SetDeadline(time.Now().Add(slowCaller)) // Once the caller has said something, net/http sets its own.
			c.backlog.change(func() {})
			return c, nil
		}
		socket.Close()
	}
}

// wrap makes a socket a connection. If the same address has another connection, the two share their queues, and their
// debt for refusals.
func (l limitedListener) wrap(socket net.Conn) *connection {
	c := &connection{Conn: socket, address: gate.AddressOf(socket), closed: make(chan struct{}), secure: func() error { return nil }}
	if l.tls != nil {
		secured := gate.Server(socket, l.tls)
		c.Conn, c.secure = secured, sync.OnceValue(func() error { return secured.Handshake(context.Background(), maxHandshakeBytes) })
	}
	c.queues, c.account.debt = newQueues(), new(debt)
	if earlier := l.connections.anyFrom(c.address); earlier != nil {
		c.queues, c.account.debt = earlier.queues, earlier.account.debt
	}
	c.counted = l.connections.claim(c)
	c.hangUp = sync.OnceValue(func() error {
		close(c.closed)
		return socket.Close()
	})
	c.backlog.open, c.backlog.take = map[uint32]bool{}, func() *gate.Place { return l.backlog.Take(c.address, c.hangUp) }
	return c
}

func (c *connection) Read(into []byte) (int, error) {
	if err := c.secure(); err != nil {
		return 0, err
	}
	c.pauseForRefusals(nil)
	select {
	case <-c.closed: // TLS may still hold a thousand requests.
		return 0, net.ErrClosed
	default:
	}
	read, err := c.Conn.Read(into)
	if !c.backlog.noteRead(into[:read]) {
		return 0, errors.Join(net.ErrClosed, c.hangUp())
	}
	return read, err
}

// pauseForRefusals waits for as long as the connection is not to be read, unless done is closed first: see refusals.go.
func (c *connection) pauseForRefusals(done <-chan struct{}) {
	if pause, _ := c.account.waits(); pause > 0 {
		select {
		case <-time.After(pause):
		case <-c.closed:
		case <-done:
		}
	}
}

func (c *connection) Write(data []byte) (int, error) {
	written, err := c.Conn.Write(data)
	c.backlog.noteWritten(data[:written])
	return written, err
}

func (c *connection) Close() error {
	if _, unpaid := c.account.waits(); unpaid > 0 {
		time.AfterFunc(unpaid, c.counted.release)
	} else {
		c.counted.release()
	}
	c.backlog.change(func() { c.backlog.closed = true })
	return c.hangUp()
}

// begin counts a request among those in progress, and no longer in the backlog, until end is called. It fails if there
// is no room.
func (c *connection) begin(inProgress *limiter) (end func(), room bool) {
	counted := inProgress.claim(c)
	if !counted.grow(1) {
		return nil, false
	}
	c.backlog.change(func() { c.backlog.handled, c.backlog.heading = c.backlog.handled+1, false })
	return func() {
		c.backlog.change(func() { c.backlog.handled-- })
		counted.release()
	}, true
}

type connectionKey struct{}

func withConnection(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, socket)
}

func connectionOf(ctx context.Context) *connection { return ctx.Value(connectionKey{}).(*connection) }
