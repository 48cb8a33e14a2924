// Package peer carries messages between validators.
//
// Each pair of validators shares one link: a TLS 1.3 connection that either side may dial, authenticated both ways by
// the network keys in the stake table. Delivery is best effort. Sending never blocks, and a message is dropped when its
// queue is full, when it has gone stale, or when its connection breaks, so the layers above resend what matters. Those
// layers must also notice a peer that falls silent: idle links have no heartbeats, because on 2,000 validators they
// would outnumber the votes. A connection that falls silent while its peer is in reach is replaced: see silence.go.
package peer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// banWarningBurst is how many bans are logged at once, before only one in banWarningGap is.
const banWarningBurst = 256

// A Shaper imitates a wide-area network and its faults on one machine.
type Shaper interface {
	// Outbound returns the one-way delay of what is sent to a peer now, or
	// that it is silently lost. It is called concurrently, for every message.
	Outbound(to stake.Index) (delay time.Duration, cut bool)
}

// A Tap sees every message that passes, concurrently.
type Tap interface {
	// Outgoing returns what to send in the payload's place, or nil for nothing.
	Outgoing(to stake.Index, channel Channel, payload []byte) []byte
	// Incoming reports whether the channel's handler should get the message.
	Incoming(from stake.Index, channel Channel, payload []byte) (keep bool)
}

// Config describes a validator's place in the network.
type Config struct {
	ChainID [32]byte
	// Version is the newest protocol version that this validator supports. Peers do nothing with it but show it to
	// their operators.
	Version uint32
	// build is like Version: see ShowBuild.
	build string
	// ForksResolvedTo is as in forks_version3.go. Unless that is 0, Final must return the node's final height.
	ForksResolvedTo uint64
	Final           func() uint64
	// Directory applies until the first Update.
	Directory
	Shaper Shaper       // optional
	Logger *slog.Logger // optional
}

// Links are the methods of a Transport that every state machine needs. Transport explains them. None of them may block,
// or call the state machine.
type Links interface {
	Send(to stake.Index, channel Channel, payload []byte) bool
	Keep(peers []stake.Index)
	Ban(peer stake.Index, reason string)
	Pause(peer stake.Index, length time.Duration)
	Update(Directory)
}

// Transport is one validator's end of all its links. It is safe for concurrent use.
type Transport struct {
	config    Config
	protocols protocols
	directory atomic.Pointer[directory]
	handlers  [channelCount]func(from stake.Index, payload []byte)
	watchers  []func(peer stake.Index, up bool)
	tap       Tap
	traffic   [channelCount]counters
	// unfinished counts the bytes of the messages from leaves that have only partly arrived: see maxUnfinished.
	unfinished atomic.Int64
	// links are made on first use: a leaf talks to few of the 2,000.
	links                               map[stake.Index]*link
	linking                             sync.RWMutex
	firstDials, redials, refusedRedials turns
	handshakes                          workbench
	// foundSilentAt is when a silent connection was last replaced, or nil.
	foundSilentAt atomic.Pointer[time.Time]
	// deaf is set while no link has brought anything for deafTime, and quiet after half as long.
	deaf, quiet atomic.Bool

	passage    atomic.Pointer[passage]
	introducer Introducer
	caller     atomic.Value
	// introductions limits the bytes of all answers together.
	introductions *rate.Limiter
	// These keep callers from filling the log.
	versionWarnings rate.Sometimes
	silenceWarnings rate.Sometimes
	forkWarnings    rate.Sometimes
	banWarnings     *rate.Limiter

	madeAt   time.Time
	started  chan struct{}
	lifetime context.Context
	stop     context.CancelFunc
	spawning sync.Mutex // keeps spawn from starting a worker while Run waits for them
	workers  sync.WaitGroup
	keeping  sync.Mutex   // makes each Keep take effect as a whole
	kept     atomic.Int64 // how many peers the last Keep named
}

// New returns a transport that queues what it is given until Run is called.
func New(config Config) *Transport {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	t := &Transport{
		config:          config,
		protocols:       protocolsOf(config.ChainID),
		links:           map[stake.Index]*link{},
		firstDials:      turns{free: maxFirstDials, longest: firstDialTurn},
		redials:         turns{free: maxRedials, longest: redialTurn, chargesFailures: true},
		refusedRedials:  turns{free: maxRefusedRedials, longest: redialTurn, chargesFailures: true},
		handshakes:      newWorkbench(),
		introductions:   rate.NewLimiter(maxAnswer, maxAnswer),
		versionWarnings: rate.Sometimes{Interval: warningGap},
		silenceWarnings: rate.Sometimes{Interval: warningGap},
		forkWarnings:    rate.Sometimes{Interval: warningGap},
		banWarnings:     rate.NewLimiter(rate.Every(banWarningGap), banWarningBurst),
		madeAt:          time.Now(),
		started:         make(chan struct{}),
	}
	t.lifetime, t.stop = context.WithCancel(context.Background())
	t.Update(config.Directory)
	return t
}

// Handle sets the receiver of a channel's messages, and must be called before
// Run. The handler owns the payload. It runs on the goroutine that reads from
// the peer, so while it blocks, that peer's votes wait too.
func (t *Transport) Handle(channel Channel, handler func(from stake.Index, payload []byte)) {
	t.handlers[channel] = handler
}

// OnLink adds a watcher of links, and must be called before Run. A link is up when a connection is made, and down when
// that breaks or a dial fails; closing an idle connection is not reported. One peer's events arrive in order. Up may
// repeat, when the peer has reconnected and so may have lost messages.
func (t *Transport) OnLink(watcher func(peer stake.Index, up bool)) {
	t.watchers = append(t.watchers, watcher)
}

// Tap is for tests, and must be called before Run.
func (t *Transport) Tap(tap Tap) { t.tap = tap }

// Run accepts and dials connections until ctx ends, then closes them all, and the listener.
func (t *Transport) Run(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, t.stop)()
	context.AfterFunc(t.lifetime, func() { listener.Close() })
	close(t.started)
	t.spawn(t.watchForSilence)
	err := t.accept(listener)

	t.spawning.Lock()
	t.stop()
	t.spawning.Unlock()
	t.workers.Wait()
	return err
}

// Send queues a message, dialling the peer if need be, and reports whether
// there was room for it. The payload is shared and must never be modified.
func (t *Transport) Send(to stake.Index, channel Channel, payload []byte) bool {
	l, accepted := t.enqueue(to, channel, message{payload: payload, due: time.Now()})
	if l != nil {
		l.flush()
	}
	return accepted
}

// enqueue queues a message. If the caller must now flush the message's link, it returns that link.
func (t *Transport) enqueue(to stake.Index, channel Channel, m message) (owed *link, accepted bool) {
	if t.tap != nil {
		m.payload = t.tap.Outgoing(to, channel, m.payload)
		if m.payload == nil {
			return nil, true
		}
	}
	return t.enqueuePastTap(to, channel, m)
}

// SendPastTap is like Send, but the tap doesn't see the message. It is for a tap's own messages.
func (t *Transport) SendPastTap(to stake.Index, channel Channel, payload []byte) {
	if l, _ := t.enqueuePastTap(to, channel, message{payload: payload, due: time.Now()}); l != nil {
		l.flush()
	}
}

func (t *Transport) enqueuePastTap(to stake.Index, channel Channel, m message) (owed *link, accepted bool) {
	if t.directory.Load().isSelf(to) { // Callers send to all relays alike, and nothing is lost by this.
		return nil, false
	}
	l := t.link(to)
	if l == nil || len(m.payload) > channel.MaxPayload() {
		t.traffic[channel].dropped.Add(1)
		return nil, false
	}
	delay, cut := t.shape(to)
	if cut {
		return nil, true
	}
	m.due = m.due.Add(delay)
	first, accepted := l.push(channel, m)
	if !first {
		return nil, accepted
	}
	return l, true
}

// Keep replaces the set of peers whose links are dialled ahead of need and
// never closed for being idle. Their first dials take turns in the order given. But peers that are added to a
// large set are dialled at random times within KeepSpread, unless a message is waiting.
func (t *Transport) Keep(peers []stake.Index) {
	t.keeping.Lock()
	defer t.keeping.Unlock()
	ranks := make(map[*link]int, len(peers))
	for rank, peer := range peers {
		ranks[t.link(peer)] = rank
	}
	spread := KeepSpread(int(t.kept.Swap(int64(len(peers)))), len(peers))
	for _, l := range t.allLinks() {
		rank, kept := ranks[l]
		l.keep(kept, rank, spread)
	}
}

// Pause leaves a peer's link unread for a while. Nothing is lost, unless it goes stale in the peer's own queue.
func (t *Transport) Pause(peer stake.Index, length time.Duration) {
	if l := t.link(peer); l != nil {
		l.pausedUntil.Store(new(time.Now().Add(length)))
	}
}

// link returns nil for this validator itself and for one that doesn't exist.
func (t *Transport) link(peer stake.Index) *link {
	if known := t.directory.Load(); known.isSelf(peer) || uint(peer) >= uint(len(known.Peers)) {
		return nil
	}
	t.linking.RLock()
	l := t.links[peer]
	t.linking.RUnlock()
	if l != nil {
		return l
	}
	t.linking.Lock()
	defer t.linking.Unlock()
	if t.links[peer] == nil {
		t.links[peer] = newLink(t, peer)
	}
	return t.links[peer]
}

func (t *Transport) allLinks() []*link {
	t.linking.RLock()
	defer t.linking.RUnlock()
	return slices.Collect(maps.Values(t.links))
}

func (t *Transport) shape(to stake.Index) (delay time.Duration, cut bool) {
	if t.config.Shaper == nil {
		return 0, false
	}
	return t.config.Shaper.Outbound(to)
}

// accept takes incoming connections. Each is in the lobby until it is a link's, or has ended.
func (t *Transport) accept(listener net.Listener) error {
	waiting, listener := newLobby(), gate.Paced(listener)
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			ctx, cancel := context.WithTimeout(t.lifetime, handshakeTimeout)
			visit := waiting.enter(socket, cancel)
			t.workers.Go(func() {
				defer cancel()
				defer visit.leave()
				t.admit(ctx, socket, visit)
			})
		case t.lifetime.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accepting peers: %w", err)
		default:
			t.config.Logger.Warn("accepting a peer failed", "error", err)
			t.sleep(acceptPause)
		}
	}
}

func (t *Transport) admit(ctx context.Context, socket net.Conn, visit *visit) {
	stream, caller, err := t.answer(ctx, socket, visit)
	switch {
	case err != nil:
	case stream.tls.State().NegotiatedProtocol == t.protocols.introduction:
		err = t.giveIntroduction(ctx, stream, caller)
	default:
		visit.leave() // The peer's next call must not evict a link.
		if l := t.link(caller); l != nil && l.calls.Allow() && t.checkFork(stream.tls.State()) == nil {
			if stream.tls.State().ServerName == secondCall {
				t.turnWary()
			}
			l.attach(stream, accepted, nil)
		} else {
			stream.close() // It calls too often, may be on another chain, or the change that named it has just been withdrawn.
		}
	}
	if errors.Is(err, errOtherVersion) {
		t.versionWarnings.Do(func() { t.config.Logger.Warn("connection refused", "from", socket.RemoteAddr(), "error", err) })
	} else if err != nil {
		t.config.Logger.Debug("connection refused", "from", socket.RemoteAddr(), "error", err)
	}
}

// spawn starts a goroutine that Run waits for, unless Run is over.
func (t *Transport) spawn(work func()) {
	t.spawning.Lock()
	defer t.spawning.Unlock()
	if t.lifetime.Err() == nil {
		t.workers.Go(work)
	}
}

// sleep ends early if the transport stops.
func (t *Transport) sleep(duration time.Duration) {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-t.lifetime.Done():
		}
	}
}
