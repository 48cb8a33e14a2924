package mempool

import (
	"hash/maphash"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// A tick that comes later than this means that this process was paused or
// starved. Its peers' answers are then waiting to be read, so they get that
// long again before anyone is judged.
const lateTick = 100 * time.Millisecond

// nobody stands in for a validator where there is none.
const nobody = ^stake.Index(0)

// A job is slow work that must not touch the state. What it returns may, and
// is run as a step of its own.
type job func() (finish func())

// Work that a vote may be waiting for has a lane to itself.
type lane int

const (
	urgent lane = iota
	background
	laneCount
)

// state is all that a pool knows. Whoever drives it sets now, calls one
// method, and then attends to alarm, changed and callbacks.
type state struct {
	Config
	// start queues a job and reports whether there was room.
	start func(lane, job) bool
	now   time.Time

	// alarm is when tick must next be called, or zero.
	alarm time.Time
	// changed says that holds may have a new answer.
	changed bool
	// callbacks are submitters', to be called outside any lock.
	callbacks []func()

	relay   bool
	born    time.Time
	random  *rand.Rand
	seed    maphash.Seed
	behind  bool // catching up: it has no use for new batches, and lets others think it silent
	excused bool // the last tick was late, and judged nobody

	contacts   map[stake.Index]*contact // at most one for each validator
	shelf      shelf
	intake     intake
	entry      entry
	turns      turns
	cutter     cutter
	wants      map[chain.Hash]*want
	server     server
	audience   audience
	feed       feed
	proposal   proposal
	nextGossip time.Time
}

func newState(config Config, start func(lane, job) bool, now time.Time) *state {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	relay := config.Network.IsRelay(config.Self)
	s := &state{
		Config: config, start: start, now: now, relay: relay, born: now,
		random:   rand.New(rand.NewPCG(uint64(now.UnixNano()), uint64(config.Self))),
		seed:     maphash.MakeSeed(),
		contacts: map[stake.Index]*contact{},
		shelf:    newShelf(config.Network, config.Store.Height(), now),
		intake:   intake{checking: map[chain.Hash]*shelved{}, bad: map[chain.Hash]bool{}},
		entry:    entry{outstanding: map[key]*submission{}, window: leastWindow},
		turns:    newTurns(),
		cutter:   cutter{keys: map[key]bool{}, opening: now},
		wants:    map[chain.Hash]*want{},
		server:   newServer(),
		audience: audience{subscribers: map[stake.Index]*subscriber{}},
		feed:     feed{relay: nobody},
	}
	if relay {
		s.startIndex()
	} else {
		s.setUplinks(nil)
	}
	s.restore()
	return s
}

func (s *state) receive(from stake.Index, m message) {
	if s.behind && m.kind != kindWant && m.kind != kindPong {
		return
	}
	switch m.kind {
	case kindBatch:
		s.heardFeed(from, beatInterval)
		s.contact(from).deliveredAt = s.now
		s.receiveBatch(from, m)
	case kindOffer:
		s.receiveOffer(from, m.items)
	case kindWant:
		s.serve(from, m.digests)
	case kindInventory:
		s.receiveInventory(from, m.number, m.digests)
	case kindConfirm:
		s.confirm(from, m.digests)
	case kindPing:
		s.send(from, message{kind: kindPong, number: m.number})
	case kindPong:
		s.receivePong(from, m.number)
	case kindSubscribe:
		s.subscribe(from, m.number != 0)
	case kindUnsubscribe:
		delete(s.audience.subscribers, from)
	case kindBeat:
		s.heardFeed(from, time.Duration(min(m.number, uint64(idleBeatInterval.Milliseconds())))*time.Millisecond)
	}
}

// tick does whatever is due. Each part asks for its own next tick.
func (s *state) tick() {
	late := !s.alarm.IsZero() && s.now.Sub(s.alarm) > lateTick
	s.alarm = time.Time{}
	s.cutIfDue()
	s.beatIfDue()
	s.gossipIfDue()
	if s.excused = late && !s.excused; s.excused {
		s.wakeAt(s.now.Add(lateTick))
	} else {
		s.judgeProbes()
		s.judgeFeed()
		s.judgeOffers()
		s.askIfDue()
	}
	s.offerIfDue()
}

// due reports whether a time has come, and if not asks for a tick when it does.
func (s *state) due(at time.Time) bool {
	if at.After(s.now) {
		s.wakeAt(at)
		return false
	}
	return true
}

func (s *state) wakeAt(at time.Time) {
	if at.Before(s.now) {
		at = s.now
	}
	if s.alarm.IsZero() || at.Before(s.alarm) {
		s.alarm = at
	}
}

func (s *state) blockInterval() time.Duration { return s.Network.Parameters.BlockInterval.Duration() }

func (s *state) send(to stake.Index, m message) { s.push(to, m.encode()) }

func (s *state) push(to stake.Index, payload []byte) { s.Transport.Send(to, peer.Batch, payload) }

// A key stands for some exact bytes. The seed is secret, so nobody can make two collide.
type key uint64

func (s *state) hash(data []byte) key { return key(maphash.Bytes(s.seed, data)) }

// key knows an item by its body, which is all that a leaf sees of it in a batch.
func (s *state) key(item []byte) key {
	body, _ := split(item)
	return s.hash(body)
}

func (s *state) stats() Stats {
	return Stats{
		PendingBatches: len(s.shelf.pending),
		Outstanding:    len(s.entry.outstanding),
		Wanted:         len(s.wants),
		Subscribers:    len(s.audience.subscribers),
		ReceivedBytes:  s.intake.receivedBytes,
		DuplicateBytes: s.intake.duplicateBytes,
	}
}
