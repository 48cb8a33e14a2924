// Package mempool replicates envelopes of instructions among the relays, ahead of the blocks that order them.
//
// The relay that takes an envelope from a desk puts it in a batch, in one of its two lanes, and sends the batch through
// forwarders to every other relay. Each checks the signatures and stores it. A block then only names batches by digest,
// so a proposal is small, parallel iterations cost almost nothing, and a dead proposer loses nothing.
//
// A Pool is a state machine. It has no goroutines, clock or I/O of its own, and the same calls with the same seed send the
// same messages. In the order in which an envelope meets them, the files are:
//
//	submit, submissions   whether there is room for it, and seeing it into a final block
//	shares                which members have had more than their weights' worth
//	ceiling               holding back a member that makes every block slow
//	rations               leaving at the desks what the settlement clock can't carry
//	speed                 how much all relays together let wait, and how much this one's memory holds
//	overhead              letting more wait while votes are slow
//	congestion            taking and asking for less while the links are full
//	timetable, cut        when to make a batch, and which lane it goes in
//	slot, lanes           a batch's place, and each relay's credit
//	dispatches            what a bulk lane may hold
//	routes, spread        getting a batch to a forwarder in each group
//	forward               passing it on
//	intake, checks, held  taking other relays' batches
//	waste                 limiting what a link may bring in vain
//	listings, canvass     mending gaps, and making sure that the proposer has none
//	selection             choosing a block's batches, and refusing a candidate that leaves desks waiting
//	advance               naming batches that the proposer has yet to check
//	warming               proposing no empty block while much waits to be checked
//	blocks, dating        answering consensus about a block's contents
//	fetch, repeats        asking for the batches that a block names
//	requests, serve       asking, and answering within a rate: see outflow
package mempool

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// nobody stands in for a validator where there is none.
const nobody = ^stake.Index(0)

// Peers carries a pool's messages. No method may block.
type Peers interface {
	// Send may lose the message. The payload is shared, and must not be modified.
	Send(to stake.Index, payload []byte) bool
	Ban(peer stake.Index, reason string)
	// Pause leaves a peer's messages unread for a while.
	Pause(peer stake.Index, length time.Duration)
}

// Roster knows relays' regions and network keys.
type Roster interface {
	// Region is empty if it is not known.
	Region(relay stake.Index) string
	Sign(message []byte) []byte
	// Verify reports whether all are right. Each after the first takes about a tenth as long.
	Verify(all ...Signature) bool
}

// A Signature is a relay's, by its network key.
type Signature struct {
	Signer         stake.Index
	Message, Bytes []byte
}

// Verifier is the part of *instruction.Verifier that a pool uses. Jobs call it concurrently.
type Verifier interface {
	VerifyEnvelopes(all ...*instruction.Envelope) error
}

// Store is the part of *store.Store that a pool uses.
type Store interface {
	PutBatch(digest chain.Hash, data []byte) error
	Batch(digest chain.Hash) ([]byte, error)
}

// Config is what a pool is made from. Only a relay has one.
type Config struct {
	Network *chain.Network
	Self    stake.Index
	// Final is the height of the ledger, up to which Verifier knows every key. After damage to the disk,
	// it can be below the store's height. FinalTime is the time of that block.
	Final, FinalTime uint64
	Seed             uint64
	Health           *health.View
	// Jobs runs the writes of batches, on lane Contents. A batch counts as held as soon as its write is
	// queued. So whoever needs it on disk must sync the store on that same lane, behind the write.
	Jobs     job.Runner
	Peers    Peers
	Roster   Roster
	Verifier Verifier
	// Answered reports whether an instruction has a final outcome, or can get none.
	Answered func(*instruction.Instruction) bool
	// MayDispatch is false for a key that has been replaced or revoked, or whose member is suspended.
	MayDispatch func(member, version uint64) bool
	// Backlog is the final ledger's.
	Backlog func() ledger.Backlog
	// SpareMemory, if not nil, returns how many more bytes the process may take.
	SpareMemory func() int
	// HasStandby says that Self is a peer: this validator's other ledger node. The two only ask each other for batches.
	HasStandby bool
	// CatchingUp reports whether the relay is fetching final blocks in bulk, and making progress.
	CatchingUp func(now time.Time) bool
	// Congested, if not nil, reports whether packets are being queued or lost on the link to a relay.
	Congested func(relay stake.Index) bool
	// TrueTime corrects a reading of the clock, so that it can be compared with a deadline or a block's time.
	TrueTime func(now time.Time) time.Time
	Store    Store

	// Changed is called when a batch that a block was waiting for has been held or found bad, and when AwaitsOffers or
	// AwaitsChecks turns false.
	// Holds, Select, Censors and Full never call it.
	Changed func(now time.Time)
	// Forged is called if a ratified block holds what no honest relay would have accepted.
	// Over a third of stake is then faulty, and the validator must stop.
	Forged func(block *chain.Block, fault error)
}

// Stats is a pool's state, for metrics.
type Stats struct {
	// PendingBatches are held and not yet final.
	PendingBatches int
	// Outstanding counts the instructions that were submitted here and are not yet final.
	Outstanding int
	// ReceivedBytes counts all the batches that have arrived since the start,
	// and DuplicateBytes those that were here already.
	ReceivedBytes, DuplicateBytes uint64
}

// surroundings is what all the parts of a pool share. The pool keeps the network and the final block in Config up to date.
type surroundings struct {
	Config
	limits limits
	random *rand.Rand
	// others are the other relays, and mesh is all of them. othersByStake has the largest first.
	others, othersByStake []stake.Index
	mesh                  stake.Set
	// now is the time of the event that is being handled, or else of the last event.
	now, startedAt time.Time
	// turnaround is a moving average of the time that a trivial job takes.
	turnaround time.Duration
	congestion congestion
}

// A Pool is a relay's batches and its part in replicating them. It is not safe for concurrent use.
type Pool struct {
	*surroundings
	shelf      shelf
	lanes      lanes
	dispatches dispatches
	chain      chainView
	faults     faults
	checker    checker
	// putOff are batches whose checks have not been queued. They are looked at again at putOffUntil.
	putOff      []*heldBatch
	putOffUntil time.Time
	executing   speedometer
	throughput  throughput
	overhead    overhead
	stats       Stats

	submissions submissions
	shares      shares
	ceiling     ceiling
	rations     rations
	// batched is what waits in this relay's own batches, and lastBulk what its last cut put in the bulk lane.
	batched   lines
	lastBulk  int
	pace      pace
	timetable timetable
	// cutAt is zero while nothing is queued. aimedAt is the opening that that cut is meant for.
	cutAt, lastCutAt, aimedAt, nextAnnouncement time.Time
	// quietUntil is the earliest time for another announcement.
	quietUntil time.Time
	// acknowledgedAt is when the last acknowledgement came, and replicatedCutAt when the newest replicated batch was cut.
	acknowledgedAt, replicatedCutAt time.Time
	advance                         advance
	// checksAwaitedUntil is zero unless AwaitsChecks last said true.
	checksAwaitedUntil time.Time
	// warmingFrom is the pool's start, until BeginWarming.
	warmingFrom time.Time
	// wereBusy is how many relays had batches waiting when the last round ended.
	wereBusy int

	routes    routes
	spreader  spreader
	forwarder forwarder
	waste     wasteMeter
	pulls     map[Slot]pull
	canvass   canvass
	requests  requests
	fetcher   fetcher
	server    server
}

// New makes a pool with nothing in it. Desks send again what a relay had when it stopped, and its peers list the rest.
func New(config Config, now time.Time) *Pool {
	s := &surroundings{Config: config, now: now, startedAt: now, random: rand.New(rand.NewPCG(config.Seed, uint64(config.Self)))}
	p := &Pool{
		surroundings: s, shelf: newShelf(), lanes: newLanes(RoundAfter(config.Final)), dispatches: newDispatches(s), waste: newWasteMeter(s),
		chain:       chainView{tip: config.Final, tipAt: now, ordered: map[chain.Hash]uint64{}, retired: map[chain.Hash]uint64{}},
		faults:      faults{map[chain.Hash]error{}, map[chain.Hash]bool{}, map[stake.Index]uint64{}},
		submissions: submissions{byKey: map[key]*submission{}},
		shares:      newShares(s),
		ceiling:     ceiling{heavy: map[uint64]bool{}, shownAt: map[uint32]time.Time{}},
		warmingFrom: now,
		pace:        pace{proven: firstFlight},
		timetable:   timetable{surroundings: s, opening: now, proposer: nobody, closingTook: 2 * longestRoundTrip, ratifiedAt: now},
		routes:      routes{surroundings: s, excusedUntil: map[stake.Index]time.Time{}},
		pulls:       map[Slot]pull{},
		canvass:     canvass{answeredAt: map[stake.Index]time.Time{}},
		requests:    requests{surroundings: s},
	}
	p.forwarder = forwarder{surroundings: s, waste: &p.waste, shelf: &p.shelf, timetable: &p.timetable, settled: p.settled, limiter: rate.NewLimiter(forwardingRate, forwardingBurst)}
	p.spreader = spreader{surroundings: s, routes: &p.routes, forwarder: &p.forwarder, waste: &p.waste}
	p.fetcher = fetcher{surroundings: s, blocks: p, shelf: &p.shelf, requests: &p.requests, repeats: newRepeats()}
	p.server = newServer(s, &p.shelf, &p.lanes)
	p.Follow(now, config.Network, config.Network.Relays())
	p.checker = checker{surroundings: s, turns: p.turns, done: p.checked, speed: newSpeedometer(p.limits.unpaid / 2)}
	p.executing = newSpeedometer(4 * p.limits.unpaid)
	p.rations.advance(config.Backlog())
	if config.Final > config.Network.Origin.Height {
		p.chain.forgetUpTo(config.Final, config.FinalTime, p.limits)
	}
	return p
}

// Follow tells the pool which electorate is in force, and which relays get batches: that electorate's relays, and any
// that are about to be relays or just were. A relay that is new to the list is told what waits.
func (p *Pool) Follow(now time.Time, network *chain.Network, relays []stake.Index) {
	before := p.mesh
	p.now, p.Network, p.limits, p.mesh = now, network, newLimits(network), stake.SetOf(relays...)
	p.others = slices.DeleteFunc(slices.Clone(relays), func(relay stake.Index) bool { return relay == p.Self })
	p.othersByStake = slices.SortedStableFunc(slices.Values(p.others), func(a, b stake.Index) int { return cmp.Compare(network.Table.Of(b), network.Table.Of(a)) })
	p.routes.redraw()
	p.spreader.flights = nil // Their groups are no more.
	p.list(slices.DeleteFunc(slices.Clone(p.others), before.Has)...)
}

// list tells some relays all that waits here.
func (p *Pool) list(to ...stake.Index) {
	if slots := slotsOf(p.waitingSince(p.now)); len(slots) > 0 {
		p.tell(to, message{kind: kindListing, slots: slots})
	}
}

// Receive takes a peer's message, and keeps the payload.
func (p *Pool) Receive(now time.Time, from stake.Index, payload []byte) {
	p.now = now
	if !p.mesh.Has(from) {
		return // It may have heard of a change of relays before this one has, or after.
	}
	m, err := decodeMessage(payload)
	if err != nil {
		p.Peers.Ban(from, err.Error())
		return
	} else if from == p.Self && m.kind != kindRequest && m.kind != kindAnswer {
		return
	}
	overhead := messageCost + len(payload)
	if m.kind == kindPush || m.kind == kindAnswer {
		for _, batch := range m.batches {
			overhead -= len(batch) + messageCost/len(m.batches)
		}
	}
	p.waste.charge(from, overhead)
	switch m.kind {
	case kindPush:
		p.receivePush(from, m)
	case kindAcknowledgement:
		p.receiveAcknowledgement(from, m)
	case kindListing:
		p.receiveListing(from, m)
	case kindCanvass:
		p.receiveCanvass(from, m)
	case kindOffer:
		p.receiveOffer(from, m)
	case kindRequest, kindSmallRequest:
		p.server.serve(from, m)
	case kindAnswer:
		p.receiveAnswer(from, m)
	case kindStop:
		p.waste.stop(from)
	}
	p.reviewCanvass()
}

// Link tells the pool that a connection is up or down. A relay that has reconnected may have missed batches, so it is
// told what waits, and is spared from forwarding for a while.
func (p *Pool) Link(now time.Time, peer stake.Index, up bool) {
	if p.now = now; up && p.mesh.Has(peer) {
		p.routes.excuse(peer, returnExcuse)
		p.list(peer)
	}
}

// Tick does whatever is due. It may be called early.
func (p *Pool) Tick(now time.Time) {
	p.now = now
	if timer.HasPassed(p.cutAt, now) {
		p.cut()
	}
	if timer.HasPassed(p.forwarder.flushAt, now) {
		p.forwarder.flush()
	}
	if timer.HasPassed(p.nextAnnouncement, now) {
		p.announce()
	}
	if p.AwaitsOffers() && timer.HasPassed(p.canvass.askAgainAt, now) {
		p.askAgainForOffers()
	}
	if timer.HasPassed(p.checker.resumeAt, now) {
		p.checker.start()
	}
	if timer.HasPassed(p.putOffUntil, now) {
		p.resumeChecks()
	}
	if timer.HasPassed(p.checksAwaitedUntil, now) && !p.AwaitsChecks(now) {
		p.Changed(now)
	}
	p.reviewCanvass()
	p.spreader.tick()
	p.server.outflow.flow()
	p.fetcher.tick()
}

// Deadline returns when Tick must next be called, or zero if nothing is planned.
func (p *Pool) Deadline() time.Time {
	deadline := timer.FirstDeadline(p.cutAt, p.forwarder.flushAt, p.nextAnnouncement, p.checker.resumeAt, p.server.outflow.resumeAt)
	if p.AwaitsOffers() {
		deadline = timer.FirstDeadline(deadline, p.canvass.askAgainAt, p.canvass.endsAt)
	}
	return timer.FirstDeadline(deadline, p.checksAwaitedUntil, p.putOffUntil, p.spreader.deadline(), p.fetcher.deadline())
}

// Stats returns the current counts.
func (p *Pool) Stats() Stats {
	stats := p.stats
	stats.Outstanding = p.submissions.instructions
	for h := range maps.Values(p.shelf.byDigest) {
		if h.isChecked() && p.chain.retired[h.Digest] == 0 {
			stats.PendingBatches++
		}
	}
	return stats
}

func (s *surroundings) isUsable(peer stake.Index) bool { return s.Health.State(peer, s.now).Usable() }

func (s *surroundings) send(to stake.Index, m message) { s.Peers.Send(to, m.encode()) }

func (s *surroundings) tell(to []stake.Index, m message) {
	payload := m.encode()
	for _, relay := range to {
		s.Peers.Send(relay, payload)
	}
}

// stamp is the time as a message gives it. It is never 0.
func (s *surroundings) stamp() uint64 { return uint64(s.now.Sub(s.startedAt).Microseconds()) + 1 }

// lag is the extra time to wait for what may be on its way. It is zero unless this relay is short of processor time. Such a
// relay reads a block before the batches that arrived ahead of it, and its neighbours are probably just as slow.
func (s *surroundings) lag() time.Duration {
	const quickTurnaround = 20 * time.Millisecond
	return min(2*max(s.turnaround-quickTurnaround, 0), time.Second)
}
