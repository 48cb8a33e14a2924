package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// Most calls need no key, so callers can be told apart only by their addresses. A fixed limit for each address would be
// too low for a firm behind one gateway, or too high to stop anyone. So nobody is limited while there is room. When
// there is no room, the address that holds the most loses a connection to make some. If that address is the one that is
// asking for more, its request is refused instead.

// A connection is one caller's socket.
type connection struct {
	net.Conn
	address netip.Prefix
	// checking is the queue for checking signatures that all of an address's connections share: see
	// Server.awaitCheckingTurn.
	checking *semaphore.Weighted
	// counted is this connection's claim on maxConnections.
	counted *claim
	account account
	closed  chan struct{}
	// hangUp closes the socket. It doesn't release counted, which is left to the caller.
	hangUp func() error
}

// newConnection wraps a socket. If the same address has another connection, the two share their queue for checking
// signatures, and their debt for refusals.
func newConnection(socket net.Conn, connections *limiter) *connection {
	c := &connection{Conn: socket, address: addressOf(socket), closed: make(chan struct{})}
	c.checking, c.account.debt = newCheckers(), new(debt)
	if earlier := connections.anyFrom(c.address); earlier != nil {
		c.checking, c.account.debt = earlier.checking, earlier.account.debt
	}
	c.counted = connections.claim(c)
	c.hangUp = sync.OnceValue(func() error {
		close(c.closed)
		return socket.Close()
	})
	return c
}

// addressOf returns the address by which a caller is limited. A whole IPv6 /64 network counts as one address, since
// whoever has one IPv6 address usually has all 2^64 of them.
func addressOf(socket net.Conn) netip.Prefix {
	remote, _ := netip.ParseAddrPort(socket.RemoteAddr().String()) // Callers with no address count as one.
	address := remote.Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64))
	return prefix
}

func (c *connection) Close() error {
	if _, unpaid := c.account.waits(); unpaid > 0 {
		time.AfterFunc(unpaid, c.counted.release)
	} else {
		c.counted.release()
	}
	return c.hangUp()
}

// A limiter shares one resource among addresses: connections, streams, calls or bytes.
type limiter struct {
	mutex   sync.Mutex
	free    int
	holders map[netip.Prefix]holder
}

// A holder is what one address holds of a limiter's resource. Its claims are oldest first, and none is empty.
type holder struct {
	total  int
	claims []*claim
}

// A claim is the part of a limiter's resource that one call or connection has.
type claim struct {
	limiter    *limiter
	connection *connection
	amount     int
}

func newLimiter(capacity int) *limiter {
	return &limiter{free: capacity, holders: map[netip.Prefix]holder{}}
}

// claim returns an empty claim.
func (l *limiter) claim(by *connection) *claim { return &claim{limiter: l, connection: by} }

// grow adds to a claim, and reports whether it could. If there is no room, it takes room from an address that holds
// more than this address would. It fails if there is no such address.
func (c *claim) grow(amount int) bool {
	l, address := c.limiter, c.connection.address
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.free < amount {
		if !l.evictAbove(l.holders[address].total + amount) {
			return false
		}
	}
	if amount > 0 {
		own := l.holders[address]
		if c.amount == 0 {
			own.claims = append(own.claims, c)
		}
		c.amount, own.total, l.free = c.amount+amount, own.total+amount, l.free-amount
		l.holders[address] = own
	}
	return true
}

// release empties the claim, which may then grow again.
func (c *claim) release() {
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	c.limiter.empty(c)
}

// evictAbove empties the newest claim of the address that holds the most, if that address holds more than the given
// total. It closes the claim's connection, which ends a call whatever it is waiting for.
func (l *limiter) evictAbove(total int) bool {
	var largest holder
	for _, other := range l.holders {
		if other.total > largest.total {
			largest = other
		}
	}
	if largest.total <= total {
		return false
	}
	newest := largest.claims[len(largest.claims)-1]
	newest.connection.hangUp()
	l.empty(newest)
	return true
}

func (l *limiter) empty(c *claim) {
	if c.amount == 0 {
		return
	}
	address := c.connection.address
	own := l.holders[address]
	own.claims = slices.DeleteFunc(own.claims, func(other *claim) bool { return other == c })
	own.total, l.free, c.amount = own.total-c.amount, l.free+c.amount, 0
	l.holders[address] = own
	if own.total == 0 {
		delete(l.holders, address)
	}
}

// anyFrom returns a connection of an address that holds something, or nil.
func (l *limiter) anyFrom(address netip.Prefix) *connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if claims := l.holders[address].claims; len(claims) > 0 {
		return claims[0].connection
	}
	return nil
}

// A limitedListener closes the connections for which there is no room.
type limitedListener struct {
	net.Listener
	connections *limiter
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := newConnection(socket, l.connections)
		if c.counted.grow(1) {
			return c, nil
		}
		socket.Close()
	}
}

type connectionKey struct{}

func withConnection(ctx context.Context, socket net.Conn) context.Context {
	if encrypted, ok := socket.(*tls.Conn); ok {
		socket = encrypted.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, socket)
}

func connectionOf(ctx context.Context) *connection { return ctx.Value(connectionKey{}).(*connection) }

// newCheckers returns a semaphore for checking signatures, with one place for every two cores. That leaves the other
// half of the cores to voting.
func newCheckers() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1)))
}

// awaitCheckingTurn waits for a turn to check signatures. An address's calls first queue among themselves, and only a
// few of them at a time join the common queue. So a thousand submissions of forgeries from one address delay a desk no
// more than a few submissions would.
func (s *Server) awaitCheckingTurn(ctx context.Context) (release func(), err error) {
	own := connectionOf(ctx).checking
	if err := own.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := s.checking.Acquire(ctx, 1); err != nil {
		own.Release(1)
		return nil, err
	}
	return func() {
		s.checking.Release(1)
		own.Release(1)
	}, nil
}
