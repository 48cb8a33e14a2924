package peer

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// TLS shows who is calling only at the end of a handshake, a round trip after the node has done the work. A flood can
// evict a caller in that time, and no address tells them apart if it comes from the caller's own, or from hundreds. So a
// validator's first message has a pass: its key, and its signature of whom it is calling. That gets it a place of its own.
//
// A pass proves nothing else, since whoever sees one can show it again. That only takes the place, and the calls, that
// its key has at that one node, or that it has at each for introductions.

const (
	// maxHandshakes bounds the inbound connections that have shown no pass.
	maxHandshakes = 512
	// strangerBurst is how many of those are answered at once, before only one in strangerGap is.
	strangerBurst = 256

	passDomain = "tidewater pass 1\x00"
	// whoever is the callee in the pass for an introduction, whose caller doesn't know who will answer.
	whoever = ^stake.Index(0)
)

// newPass returns a pass, which a caller offers after its protocol, as if it were another.
func newPass(key ed25519.PrivateKey, protocol string, callee stake.Index) string {
	return string(key.Public().(ed25519.PublicKey)) + string(voi.Sign(voi.PrivateKey(key), passMessage(protocol, callee)))
}

func passMessage(protocol string, callee stake.Index) []byte {
	return binary.BigEndian.AppendUint32([]byte(passDomain+protocol), uint32(callee))
}

// A bearer is a key that calls for a link, or for an introduction.
type bearer struct {
	key      genesis.Key
	protocol string
}

// bearerOf returns whose pass is among the protocols that a caller offers, if there is a good one for a protocol that is spoken.
func (t *Transport) bearerOf(offered []string, spoken ...string) (b bearer, found bool) {
	if len(offered) != 2 || !slices.Contains(spoken, offered[0]) || len(offered[1]) != len(b.key)+ed25519.SignatureSize {
		return b, false
	}
	known, pass := t.directory.Load(), []byte(offered[1])
	b, callee := bearer{genesis.Key(pass), offered[0]}, known.Self
	if b.protocol == t.protocols.introduction {
		callee = whoever
	}
	_, found = t.holderOf(known, b)
	return b, found && voi.Verify(b.key[:], passMessage(b.protocol, callee), pass[len(b.key):])
}

// linkOf returns the link that a bearer calls for, or nil if it wants an introduction.
func (t *Transport) linkOf(b bearer) *link {
	if b.protocol != t.protocols.link {
		return nil
	}
	holder, _ := t.holderOf(t.directory.Load(), b)
	return t.link(holder)
}

func (l *link) isBanned() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.banned.Left(time.Now()) > 0
}

// NewGuestRation returns the limit on the calls that a relay answers from all the leaves that are not entitled to it. It serves
// only four of those, and an honest leaf tries it only if all its own relays are down. But 400 faulty leaves that call 200
// relays each would keep every machine busy with handshakes, and then with what they send.
func NewGuestRation() *rate.Limiter { return rate.NewLimiter(2, 16) }

func (t *Transport) isGuest(b bearer) bool {
	known := t.directory.Load()
	holder, _ := t.holderOf(known, b)
	return b.protocol == t.protocols.link && known.IsGuest != nil && known.IsGuest(holder)
}

// holderOf returns whose key a caller shows. A key that has been replaced is good only for an introduction.
func (t *Transport) holderOf(known *directory, b bearer) (stake.Index, bool) {
	index, found := known.indexes[b.key]
	if !found && b.protocol == t.protocols.introduction {
		index, found = known.Former[b.key]
	}
	return index, found && !known.isSelf(index)
}

// A lobby holds the inbound connections whose handshakes are under way.
type lobby struct {
	places *gate.Places
	// strangers is for the callers without a pass, and guests for those with one but no right to a link.
	strangers, guests line

	mutex sync.Mutex
	seats map[bearer]*seat
}

// A line rations the work of answering some callers.
type line struct {
	head   *semaphore.Weighted
	ration *rate.Limiter
}

// wait returns when it is a caller's turn.
func (l line) wait(ctx context.Context) error {
	if err := l.head.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.head.Release(1)
	return l.ration.Wait(ctx)
}

// A seat is one bearer's own place.
type seat struct {
	calls *rate.Limiter
	taker *visit // nil if it is free
}

// A visit is one connection's time in the lobby.
type visit struct {
	lobby *lobby
	// evict ends the handshake, and hangs up.
	evict func() error
	place *gate.Place
	seat  *seat
}

func newLobby() *lobby {
	return &lobby{
		places: gate.NewPlaces(maxHandshakes), seats: map[bearer]*seat{},
		strangers: line{semaphore.NewWeighted(1), rate.NewLimiter(rate.Every(strangerGap), strangerBurst)},
		guests:    line{semaphore.NewWeighted(1), NewGuestRation()},
	}
}

// enter gives a caller a place among its address's. If it is evicted, cancel is called.
func (l *lobby) enter(socket net.Conn, cancel func()) *visit {
	v := &visit{lobby: l, evict: func() error { cancel(); return socket.Close() }}
	v.place = l.places.Take(gate.AddressOf(socket), v.evict)
	return v
}

// sit moves a caller to its bearer's seat, and evicts any earlier caller from it. It fails if the bearer calls too often.
func (v *visit) sit(b bearer) bool {
	l := v.lobby
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.seats[b] == nil {
		l.seats[b] = &seat{calls: rate.NewLimiter(rate.Every(callGap), callBurst)}
	}
	own := l.seats[b]
	if !own.calls.Allow() {
		return false
	}
	if own.taker != nil {
		_ = own.taker.evict() // It may have hung up already.
	}
	v.place.Leave()
	v.seat, own.taker = own, v
	return true
}

// leave gives up the caller's place or seat. It may be called again.
func (v *visit) leave() {
	v.place.Leave()
	v.lobby.mutex.Lock()
	defer v.lobby.mutex.Unlock()
	if v.seat != nil && v.seat.taker == v {
		v.seat.taker = nil
	}
}
