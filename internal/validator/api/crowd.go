package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Most calls need no key, so callers can be told apart only by their addresses.
// A fixed limit for each would be too low for a firm behind one gateway, or too
// high to stop anyone. So nobody is limited while there is room, and when there
// is none, the address that holds the most makes way.

// A visitor is one connection.
type visitor struct {
	net.Conn
	origin netip.Prefix
	// checking is shared by an origin's connections: see Server.awaitTurn.
	checking *semaphore.Weighted
	leave    func()
}

// originOf counts an IPv6 network as one address, since it comes with 2^64.
func originOf(socket net.Conn) netip.Prefix {
	remote, _ := netip.ParseAddrPort(socket.RemoteAddr().String()) // Callers with no address count as one.
	address := remote.Addr().Unmap()
	origin, _ := address.Prefix(min(address.BitLen(), 64))
	return origin
}

func (v *visitor) Close() error {
	v.leave()
	return v.Conn.Close()
}

// places bounds what all callers hold of one thing: connections, streams or calls.
type places struct {
	mutex   sync.Mutex
	free    int
	holders map[netip.Prefix][]*place
}

type place struct{ *visitor }

func newPlaces(count int) *places { return &places{free: count, holders: map[netip.Prefix][]*place{}} }

// take returns nil if the visitor's origin has its fair share of a full house.
func (p *places) take(v *visitor) (release func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.free == 0 && !p.evictFor(v.origin) {
		return nil
	}
	taken := &place{v}
	p.holders[v.origin], p.free = append(p.holders[v.origin], taken), p.free-1
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.vacate(taken)
	}
}

// evictFor closes a whole connection, which ends a call whatever it is waiting for.
func (p *places) evictFor(origin netip.Prefix) bool {
	var most []*place
	for _, held := range p.holders {
		if len(held) > len(most) {
			most = held
		}
	}
	if len(most) <= len(p.holders[origin])+1 {
		return false
	}
	newest := most[len(most)-1]
	newest.Conn.Close()
	p.vacate(newest)
	return true
}

func (p *places) vacate(left *place) {
	held := p.holders[left.origin]
	if at := slices.Index(held, left); at >= 0 {
		p.holders[left.origin], p.free = slices.Delete(held, at, at+1), p.free+1
	}
	if len(p.holders[left.origin]) == 0 {
		delete(p.holders, left.origin)
	}
}

// someoneFrom returns any visitor of an origin that holds a place, or nil.
func (p *places) someoneFrom(origin netip.Prefix) *visitor {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if held := p.holders[origin]; len(held) > 0 {
		return held[0].visitor
	}
	return nil
}

// A doorway accepts the connections that find a place, and closes the others.
type doorway struct {
	net.Listener
	connections *places
}

func (d doorway) Accept() (net.Conn, error) {
	for {
		socket, err := d.Listener.Accept()
		if err != nil {
			return nil, err
		}
		v := &visitor{Conn: socket, origin: originOf(socket), checking: newCheckers()}
		if neighbour := d.connections.someoneFrom(v.origin); neighbour != nil {
			v.checking = neighbour.checking
		}
		if v.leave = d.connections.take(v); v.leave != nil {
			return v, nil
		}
		socket.Close()
	}
}

type visitorKey struct{}

func withVisitor(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, visitorKey{}, connection.(*tls.Conn).NetConn())
}

func visitorOf(ctx context.Context) *visitor { return ctx.Value(visitorKey{}).(*visitor) }

// newCheckers leaves half of the cores to voting.
func newCheckers() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1)))
}

// awaitTurn queues for checking signatures. An origin's calls first queue among
// themselves, so a thousand parcels of forgeries delay a desk no more than a few.
func (s *Server) awaitTurn(ctx context.Context) (release func(), err error) {
	own := visitorOf(ctx).checking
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
