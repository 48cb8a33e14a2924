// Package mempool replicates envelopes of instructions among the relays, ahead of the blocks that order them.
//
// The relay that takes an envelope from a desk puts it in a batch, and sends the batch
// to the next proposer, and through forwarders to every other relay. Each checks the signatures and stores it. A block then
// only names batches by digest, so a proposal is small, parallel iterations cost almost
// nothing, and a dead proposer loses nothing. No relay stands between a desk's node and
// the proposer, so there is none to fail over from.
//
// A Pool is a state machine. It has no goroutines, clock or I/O of its own, and the same
// calls with the same seed send the same messages. In the order in which an envelope
// meets them, the files are:
//
//	admission  whether there is room for it
//	submit     what desks gave this relay, which it sees into a final block
//	cut        when to make a batch
//	pace       cutting no more than the links carry
//	shares     whose instructions go into which batch, and which batches into a block
//	forward    getting a batch to every relay
//	lanes      limiting the replays that each relay may send
//	tabs       limiting what it may send in vain, under any name
//	intake     checking the batches of other relays
//	behind     putting those checks off while the relay catches up
//	held       the batches in memory, and when they are forgotten
//	stored     reading batches back from the disk
//	inventory  learning that a batch has arrived, and sending it again if not
//	announce   making sure that relays and the proposer hold the same batches
//	canvass    the proposer's part in that
//	requests   asking for a batch, and rationing the repeats
//	blocks     answering consensus about a block's contents
//	selection  choosing a block's batches, and repacking small ones
//	claims     bounding the batches that a block can owe a place
//	verdicts   asking again what is a replay
//	censorship refusing a candidate that leaves desks waiting
//	fetch      asking for the batches that a block names
//	serve      answering such requests
//	outflow    limiting what is sent at other relays' asking
package mempool

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/instruction"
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

// Verifier is the part of *instruction.Verifier that a pool uses. Jobs call it concurrently.
type Verifier interface {
	VerifyEnvelopes(all ...*instruction.Envelope) error
}

// Store is the part of *store.Store that a pool uses.
type Store interface {
	PutBatch(digest chain.Hash, data []byte) error
	Batch(digest chain.Hash) ([]byte, error)
	// PendingBatches are those that no stored block names, oldest first.
	PendingBatches() []chain.Hash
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
	// Answered reports whether an instruction has a final outcome, or can get none. Jobs call it concurrently.
	Answered func(*instruction.Instruction) bool
	// CatchingUp reports whether the relay is fetching final blocks in bulk, and making progress.
	CatchingUp func(now time.Time) bool
	// Congested returns the relays on whose links packets are being queued or lost.
	Congested func() stake.Set
	// TrueTime corrects a reading of the clock, so that it can be compared with a deadline or a block's time.
	TrueTime func(now time.Time) time.Time
	Store    Store

	// Changed is called when a batch that a block was waiting for has been held or found bad, and when AwaitsOffers turns false.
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

// A Pool is a relay's batches and its part in replicating them. It is not safe for concurrent use.
type Pool struct {
	config Config
	limits limits
	random *rand.Rand
	// others are the other relays, and mesh is all of them.
	others  []stake.Index
	regions []*region
	mesh    stake.Set
	// excusedUntil is when each relay that has been away or behind is a forwarder again.
	excusedUntil map[stake.Index]time.Time
	// now is the time of the event that is being handled, or else of the last event.
	now time.Time

	submissions submissions
	cutter      cutter
	pace        pace
	congestion  congestion
	shares      shares
	lanes       map[quota]*lane
	tabs        map[stake.Index]*tab
	// voidUntil has the final height up to which each batcher's claims are void.
	voidUntil map[stake.Index]uint64
	// warnings has when each relay last warned this one.
	warnings map[stake.Index]time.Time
	// stoppedUntil has the time until which each relay wants batches only announced.
	stoppedUntil map[stake.Index]time.Time
	intake       intake
	held         heldBatches
	chain        chainView
	inventory    inventory
	canvass      canvass
	requests     requests
	fetches      []*fetch
	requesters   map[stake.Index]*requester
	// outflow has the answers, and forwarding the bundles.
	outflow, forwarding outflow

	checking, executing speedometer
	// turnaround is a moving average of the time from queueing a batch's write to hearing that it is done. The write
	// is next to no work, so a long turnaround shows that the relay is short of processor time: see lag.
	turnaround time.Duration
}

// New makes a pool, and loads the newest pending batches that the store kept.
func New(config Config, now time.Time) *Pool {
	p := &Pool{
		config: config, now: now,
		random:       rand.New(rand.NewPCG(config.Seed, uint64(config.Self))),
		submissions:  submissions{outstanding: map[key]*submission{}, queued: newLines()},
		cutter:       cutter{opening: now, proposer: config.Self, closingTook: 2 * longestRoundTrip},
		shares:       newShares(config.Network.Genesis),
		voidUntil:    map[stake.Index]uint64{},
		lanes:        map[quota]*lane{},
		tabs:         map[stake.Index]*tab{},
		warnings:     map[stake.Index]time.Time{},
		stoppedUntil: map[stake.Index]time.Time{},
		intake:       newIntake(),
		held:         newHeldBatches(),
		chain:        chainView{final: config.Final, finalTime: config.FinalTime, forgotten: config.Final, finalAt: now, retired: map[chain.Hash]bool{}},
		inventory:    inventory{epoch: now},
		requests:     newRequests(),
		requesters:   map[stake.Index]*requester{},
		outflow:      outflow{limiter: rate.NewLimiter(answeringRate, outflowBurst)},
		forwarding:   outflow{limiter: rate.NewLimiter(servingRate, outflowBurst)},
	}
	p.Follow(now, config.Network, config.Network.Relays())
	p.checking, p.executing = newSpeedometer(p.limits.block/4), newSpeedometer(4*p.limits.block)
	p.restore()
	return p
}

// Follow tells the pool which electorate is in force, and which relays get batches: that electorate's relays, and any
// that are about to be relays or just were. A relay that is new to the list is sent an inventory, since it may have
// missed the batches that are waiting.
func (p *Pool) Follow(now time.Time, network *chain.Network, relays []stake.Index) {
	before := p.mesh
	p.now, p.config.Network, p.limits, p.mesh = now, network, newLimits(network), stake.SetOf(relays...)
	p.others = slices.DeleteFunc(slices.Clone(relays), func(relay stake.Index) bool { return relay == p.config.Self })
	p.regions = p.drawRegions()
	p.sendInventory(p.listing(), slices.DeleteFunc(slices.Clone(p.others), before.Has)...)
}

// Receive takes a peer's message, and keeps the payload.
func (p *Pool) Receive(now time.Time, from stake.Index, payload []byte) {
	p.now = now
	if !p.mesh.Has(from) {
		return // It may have heard of a change of relays before this one has, or after.
	}
	m, err := decodeMessage(payload)
	if err != nil {
		p.config.Peers.Ban(from, err.Error())
		return
	}
	switch m.kind {
	case kindBatch, kindAnswer, kindFetched:
		p.receiveSingle(from, m.kind, payload[1:])
	case kindBundle:
		p.receiveBundle(from, m)
	case kindInventory:
		p.receiveInventory(from, m)
	case kindAcknowledgement:
		p.receiveAcknowledgement(from, m)
		if m.final+maxLead < p.chain.final {
			p.excuse(from)
		}
	case kindAnnouncement:
		p.receiveAnnouncement(from, m)
	case kindCanvass:
		p.receiveCanvass(from, m)
	case kindOffer:
		p.receiveOffer(from, m)
	case kindWarning:
		p.warnings[from] = now
	case kindStop:
		p.stoppedUntil[from] = now.Add(time.Duration(m.stamp) * time.Microsecond)
	case kindQuery:
		p.state(from, m.stamp)
	case kindStatement:
		p.receiveStatement(from, m)
	case kindRequest:
		p.serve(from, m)
	}
}

// Link tells the pool that a connection is up or down. A relay that has reconnected may have missed batches, so it is
// sent an inventory, and is spared from forwarding for a while.
func (p *Pool) Link(now time.Time, peer stake.Index, up bool) {
	p.now = now
	if up && p.mesh.Has(peer) {
		p.excuse(peer)
		p.reopenTab(peer)
		p.sendInventory(p.listing(), peer)
	}
}

// Tick does whatever is due. It may be called early.
func (p *Pool) Tick(now time.Time) {
	p.now = now
	if timer.HasPassed(p.cutter.cutAt, p.now) {
		p.cut()
	}
	if timer.HasPassed(p.inventory.sendAt, p.now) {
		p.advertise()
	}
	if timer.HasPassed(p.inventory.announceAt, p.now) {
		p.announce()
	}
	if p.AwaitsOffers() && timer.HasPassed(p.canvass.askAgainAt, p.now) {
		p.askAgainForOffers()
	}
	if p.AwaitsOffers() && timer.HasPassed(p.canvass.endsAt, p.now) {
		p.endCanvass()
	}
	if timer.HasPassed(timer.FirstDeadline(p.intake.resumeAt, p.intake.gatherUntil), p.now) {
		p.startChecks()
	}
	for _, o := range []*outflow{&p.forwarding, &p.outflow} {
		if timer.HasPassed(o.resumeAt, p.now) {
			p.sendParcels(o)
		}
	}
	p.askIfDue()
}

// Deadline returns when Tick must next be called, or zero if nothing is planned.
func (p *Pool) Deadline() time.Time {
	deadline := timer.FirstDeadline(p.cutter.cutAt, p.inventory.sendAt, p.inventory.announceAt, p.intake.gatherUntil, p.intake.resumeAt, p.outflow.resumeAt, p.forwarding.resumeAt)
	if p.AwaitsOffers() {
		deadline = timer.FirstDeadline(deadline, p.canvass.askAgainAt, p.canvass.endsAt)
	}
	for _, f := range p.fetches {
		deadline = timer.FirstDeadline(deadline, f.askAt)
	}
	return deadline
}

// Stats returns the current counts.
func (p *Pool) Stats() Stats {
	stats := Stats{
		Outstanding:   p.submissions.instructions,
		ReceivedBytes: p.intake.receivedBytes, DuplicateBytes: p.intake.duplicateBytes,
	}
	for _, h := range p.held.inOrder {
		if h.stage != final {
			stats.PendingBatches++
		}
	}
	return stats
}

func (p *Pool) isUsable(peer stake.Index) bool { return p.config.Health.State(peer, p.now).Usable() }
