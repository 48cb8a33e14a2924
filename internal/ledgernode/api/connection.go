package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
)

// A connection is one caller's socket, as net/http sees it: TLS, if there is any, is underneath.
type connection struct {
	net.Conn
	address  netip.Prefix
	openedAt time.Time
	// member is nil until the caller has proved one.
	member atomic.Pointer[uint64]
	// counted is this connection's claim on maxConnections.
	counted *claim
	account account
	backlog backlog
	// reserveTaken says that a request has the connection's own place: see letIn.
	reserveTaken atomic.Bool
	// secure finishes the handshake, the first time that it is called.
	secure func() error
	// awaitsHello is true until the node has answered the start of a handshake. A caller that has got so far may be on a
	// starved machine, and would only begin again. So it is cut short only if the node lacks room.
	awaitsHello atomic.Bool
	closed      chan struct{}
	// hangUp closes the socket, and never waits. It doesn't release counted or the backlog, which is left to Close.
	hangUp func() error
}

// A limitedListener closes the connections for which there is no room.
type limitedListener struct {
	net.Listener
	connections *limiter
	backlog     *gate.Places
	budget      *budget
	// tls is nil for plain HTTP.
	tls *tls.Config
}

func limit(listener net.Listener, connections *limiter, config *tls.Config) limitedListener {
	return limitedListener{gate.Paced(listener), connections, gate.NewPlaces(maxBacklog), newBudget(), config}
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if c := l.wrap(socket); c.counted.grow(1) {
			c.SetDeadline(time.Now().Add(slowCaller)) // Once the caller has said something, net/http sets its own.
			return c, nil
		}
		socket.Close()
	}
}

func (l limitedListener) Close() error {
	l.budget.end()
	return l.Listener.Close()
}

func (l limitedListener) wrap(socket net.Conn) *connection {
	c := &connection{address: gate.AddressOf(socket), openedAt: time.Now(), closed: make(chan struct{}), secure: func() error { return nil }}
	c.Conn = meteredSocket{socket, c}
	if l.tls != nil {
		secured := gate.Server(c.Conn, l.tls)
		c.Conn, c.secure = secured, sync.OnceValue(func() error { return c.shakeHands(secured) })
	}
	c.account.budget, c.account.party, c.counted = l.budget, c.party, l.connections.claim(c)
	c.hangUp = sync.OnceValue(func() error {
		close(c.closed)
		return socket.Close()
	})
	c.backlog.changed, c.backlog.take = make(chan struct{}, 1), func() *gate.Place { return l.backlog.Take(c.address, c.hangUp) }
	return c
}

// shakeHands pays first, and in one turn, so that a newcomer waits for each other connection only once. It works on a
// goroutine of its own, whose large stack is then freed.
func (c *connection) shakeHands(secured *gate.Conn) error {
	c.account.budget.pay(c.party(), handshakePrice)
	c.SetDeadline(time.Now().Add(slowCaller)) // The wait for that turn was not the caller's doing.
	c.awaitsHello.Store(true)
	c.backlog.change(func() { c.backlog.shaking = true })
	defer c.backlog.change(func() { c.backlog.shaking, c.backlog.head = false, 0 })
	done := make(chan error)
	go func() { done <- secured.Handshake(context.Background(), maxHandshakeBytes) }()
	return <-done
}

// A meteredSocket is below TLS, so that what TLS reads and answers by itself counts too.
type meteredSocket struct {
	net.Conn
	of *connection
}

func (s meteredSocket) Read(into []byte) (int, error) {
	read, err := s.Conn.Read(into)
	s.of.account.charge(socketPrice + time.Duration(read)*bytePrice)
	s.of.backlog.noteArrived(read)
	return read, err
}

func (s meteredSocket) Write(data []byte) (int, error) {
	s.of.account.charge(socketPrice)
	if s.of.awaitsHello.CompareAndSwap(true, false) {
		s.SetDeadline(time.Now().Add(access.HandshakeTime))
	}
	return s.Conn.Write(data)
}

func (c *connection) party() party {
	if member := c.member.Load(); member != nil {
		return party{c.address, *member, true}
	}
	return party{address: c.address}
}

// prove notes a member whose token or signature the caller has shown. Only the first counts.
func (c *connection) prove(member uint64) {
	if c.member.Load() == nil {
		c.member.CompareAndSwap(nil, new(member))
	}
}

func (c *connection) Read(into []byte) (int, error) {
	if err := c.secure(); err != nil {
		return 0, err
	}
	size, err := c.awaitReadable(len(into))
	if err != nil {
		return 0, err
	}
	read, err := c.Conn.Read(into[:size])
	c.account.charge(c.backlog.noteRead(into[:read]))
	return read, err
}

// awaitReadable waits until the connection owes little, and its backlog has room. It returns how much may be read.
// Room may never come, since a request that reaches no handler counts for good, and meanwhile the node can't even see
// the caller hang up. So the connection is closed after slowCaller, besides the time in which the node is making room.
func (c *connection) awaitReadable(wanted int) (int, error) {
	c.account.await(overdraft, c.closed)
	for timed := false; ; timed = true {
		select {
		case <-c.closed: // TLS may still hold a thousand requests.
			return 0, net.ErrClosed
		default:
		}
		if size := c.backlog.readable(wanted); size > 0 || wanted == 0 {
			return size, nil
		}
		if !timed {
			defer ifSlow(func() { c.hangUp() }, c.isMakingRoom)()
		}
		select {
		case <-c.backlog.changed:
		case <-c.closed:
		}
	}
}

// isMakingRoom reports whether a handler has a request that is sure to leave the backlog: it waits to pay or to be let in,
// or its refusal is being timed. The one that has the connection's own place may be a stream, and stay for ever.
func (c *connection) isMakingRoom() bool {
	c.backlog.mutex.Lock()
	defer c.backlog.mutex.Unlock()
	return c.backlog.handled > 1 || c.backlog.handled == 1 && !c.reserveTaken.Load()
}

func (c *connection) Write(data []byte) (int, error) {
	c.backlog.change(func() { c.backlog.writing = true })
	written, err := c.Conn.Write(data)
	c.backlog.noteWritten(data[:written])
	return written, err
}

// Close leaves the connection among maxConnections until it has paid, so a flooder can't escape by calling afresh.
func (c *connection) Close() error {
	go func() {
		c.account.await(instalment, nil)
		c.counted.release()
	}()
	c.backlog.change(func() { c.backlog.closed = true })
	return c.hangUp()
}

// A request is counted by its connection's backlog, or else by a limiter.
type request struct {
	from *connection
	// leave gives up whichever place the request has.
	leave func()
}

// letIn moves a request from the backlog to a limiter, and reports false if there is no room. Even then one request of
// each connection is let in, and stays in the backlog. So whoever has every place keeps out no desk at its address.
func (r *request) letIn(inProgress *limiter) bool {
	counted, leaveBacklog := inProgress.claim(r.from), r.leave
	switch {
	case counted.grow(1):
		leaveBacklog()
		r.leave = counted.release
	case r.from.reserveTaken.CompareAndSwap(false, true):
		r.leave = func() {
			r.from.reserveTaken.Store(false)
			leaveBacklog()
		}
	default:
		return false
	}
	return true
}

type (
	connectionKey struct{}
	requestKey    struct{}
)

func withConnection(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, socket)
}

func connectionOf(ctx context.Context) *connection { return ctx.Value(connectionKey{}).(*connection) }

func requestOf(ctx context.Context) *request { return ctx.Value(requestKey{}).(*request) }
