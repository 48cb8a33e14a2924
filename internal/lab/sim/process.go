package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/health"
)

const (
	// maxBacklog bounds the messages that wait for a blocked process.
	maxBacklog = 4096
	// maxSpins is how many ticks in a row a core may ask for another at once.
	maxSpins = 100
)

// disk is what has been synced.
type disk struct {
	final   chain.FinalBlock
	records []consensus.Record
	// outlines is set if final is a leaf's, so that there is no ledger.
	outlines bool
}

// forget drops the records that consensus.Record.Height says may go.
func (d *disk) forget() {
	var tip uint64
	for _, record := range d.records {
		if record.Tip != nil {
			tip = max(tip, record.Height())
		}
	}
	d.records = slices.DeleteFunc(d.records, func(record consensus.Record) bool {
		return record.Floor == nil && record.Handover == nil && record.Height() < min(tip, d.final.Height)
	})
}

// keepLeafsFinal allows for a leaf that saved a final block, and crashed before it reported it.
func (d *disk) keepLeafsFinal() {
	for _, record := range d.records {
		if record.Final != nil && record.Final.Height > d.final.Height {
			d.final, d.outlines = *record.Final, true
		}
	}
}

// A process drives one router from its start to its crash, as a node does.
type process struct {
	*machine
	world   *world
	router  *overlay.Router
	history *epoch.History
	relay   bool
	// changingRole is set from when its core asks for that until it is done.
	changingRole bool
	host

	// links says when each connection that a leaf has dialled is ready.
	links map[stake.Index]time.Duration
	// freeAt is when it has finished checking signatures and sending.
	freeAt time.Duration
	tickAt time.Duration
	spins  int

	saving  []consensus.Record
	paused  bool
	backlog []event
	// doom, if not nil, is called instead of some step of carrying out effects.
	doom func()
	// votedFor is what an equivocator has.
	votedFor map[chain.Statement]bool
}

func (w *world) start(m *machine) {
	p := &process{machine: m, world: w, history: w.recall(m), links: map[stake.Index]time.Duration{}}
	p.relay = !m.disk.outlines && (m.disk.final.Height > 0 || p.history.Current().IsRelay(m.index))
	if len(w.history.Handovers(p.history.Latest().Number, 2)) == 2 {
		w.coverage.add(sleepers)
	}
	p.host, p.votedFor = newHost(m.disk.final), map[chain.Statement]bool{}
	m.process = p
	config := consensus.Config{
		History: p.history, Self: m.index, Keyring: w.keys, Supports: p.supports, Background: p.background,
		Final: w.network.Origin, Records: slices.Clone(m.disk.records), Breach: p.breach,
	}
	binary.BigEndian.PutUint64(config.Seed[:], w.random.Uint64())
	if p.relay {
		config.Host, config.Final = p, m.disk.final
	}
	if p.relay || w.changing {
		p.after(w.upTo(watchEvery), p.watch)
	}
	p.router = overlay.New(overlay.Config{Config: config, Health: new(health.View)}, p.clock())
	p.after(0, p.tick)
}

// breach is the signing rules as this process keeps them.
func (p *process) breach(a, b chain.Statement) (chain.Rule, bool) {
	rule, broken := chain.Breach(a, b)
	return rule, broken && rule != p.world.without && (p.honest() || !p.conduct.equivocates)
}

// crash ends a machine's process. Some of what it was saving may have reached
// the disk. If the machine itself stays up, it resets its connections.
func (w *world) crash(m *machine, reset bool) {
	p := m.process
	if p == nil {
		return
	}
	m.disk.records = append(m.disk.records, p.saving[:w.random.IntN(len(p.saving)+1)]...)
	for _, record := range m.disk.records {
		if record.Tip != nil { // One that it put together itself gets out after the restart.
			w.judge.sent(m, &overlay.Certified{Certificate: record.Tip})
		}
	}
	m.process = nil
	w.desks.lose(m)
	if !p.relay {
		m.disk.keepLeafsFinal()
	}
	if reset {
		w.reset(p)
	}
}

func (p *process) clock() time.Time { return dawn.Add(p.world.now + p.skew) }

func (p *process) after(wait time.Duration, do func()) {
	p.world.add(event{at: p.world.now + wait, process: p, do: do})
}

func (p *process) alive() bool { return p.machine.process == p }

func (p *process) handle(e *event) {
	p.world.meter.Spent = 0
	switch {
	case !p.alive():
	case p.paused || p.saving != nil:
		if e.message == nil || len(p.backlog) < maxBacklog {
			p.backlog = append(p.backlog, *e)
		}
	case e.do != nil:
		e.do()
	case e.message != nil:
		if !p.honest() {
			e.message = p.overhear(e.from, e.message)
		}
		p.carryOut(p.router.Receive(p.clock(), e.from, e.message))
	case e.at == p.tickAt:
		p.tickIfDue()
	}
}

func (p *process) unblock() {
	backlog := p.backlog
	p.backlog = nil
	for i := range backlog {
		p.handle(&backlog[i])
	}
}

func (p *process) tick() { p.carryOut(p.router.Tick(p.clock())) }

// tickIfDue gives no tick that the core hasn't asked for, so that none can hide
// a deadline that it forgot.
func (p *process) tickIfDue() {
	p.tickAt = 0
	if p.router.Deadline().After(p.clock()) {
		p.spins = 0
		p.awaitDeadline()
		return
	}
	p.tick()
	p.spins++
	if p.router.Deadline().After(p.clock()) {
		p.spins = 0
	} else if p.spins > maxSpins {
		p.world.fail("%v keeps asking for a tick at once", p)
	}
}

func (p *process) awaitDeadline() {
	at := max(p.router.Deadline().Sub(dawn)-p.skew+step-1, p.world.now+step) / step * step
	if p.tickAt == 0 || at < p.tickAt {
		p.tickAt = at
		p.world.add(event{at: at, process: p})
	}
}

func (p *process) carryOut(effects overlay.Effects) {
	w := p.world
	p.freeAt = max(p.freeAt, w.now) + w.meter.Spent
	p.awaitDeadline()
	if !p.sendAll(effects.Send) {
		return
	}
	for _, fetch := range effects.Fetch {
		p.fetch(fetch.Block, w.machines[fetch.From])
	}
	p.noteSaved(effects.Save)
	if len(effects.Save) > 0 {
		p.save(effects)
	} else {
		p.finish(&effects)
	}
}

// save blocks the process until the records are on disk.
func (p *process) save(effects overlay.Effects) {
	w := p.world
	p.saving = effects.Save
	if w.encoded {
		p.saving = w.reread(effects.Save)
	}
	w.after(w.upTo(w.weather.sync), func() {
		if !p.alive() || p.doomed() {
			return
		}
		p.disk.records, p.saving = append(p.disk.records, p.saving...), nil
		p.finish(&effects)
		p.unblock()
	})
}

func (w *world) reread(records []consensus.Record) (decoded []consensus.Record) {
	for _, record := range records {
		record, err := consensus.DecodeRecord(record.Append(nil))
		if err != nil {
			w.fail("a record can't be decoded: %v", err)
		}
		decoded = append(decoded, record)
	}
	return decoded
}

// finish carries out the effects that come after the disk.
func (p *process) finish(effects *overlay.Effects) {
	if !p.sendAll(effects.SendAfterSave) {
		return
	}
	if effects.Branch != nil {
		p.follow(effects.Branch)
	}
	if p.honest() {
		p.world.judge.reported(p, effects)
	}
	for _, final := range effects.Final {
		if p.doomed() {
			return
		}
		p.finalize(final)
	}
	if p.world.changing {
		p.followRole()
	}
}

// sendAll reports whether the process has survived it.
func (p *process) sendAll(envelopes []overlay.Envelope) bool {
	for _, envelope := range envelopes {
		switch {
		case p.doomed():
			return false
		case p.honest():
			p.send(envelope)
		default:
			p.misbehave(envelope)
		}
	}
	return true
}

func (p *process) doomed() bool {
	if p.doom == nil || !p.world.chance(0.2) {
		return false
	}
	p.doom()
	return true
}

func (p *process) describe() string {
	s := p.router.Status()
	return fmt.Sprintf("%v (relay %t, needs a ledger %t, standing %d) has height %d final, %d sealed and %d ratified, and goes by %v, knowing epoch %d",
		p, p.relay, s.NeedsLedger, s.Standing, s.Final, s.Sealed, s.Ratified, s.Electorate, p.history.Latest().Number)
}

func describeBlock(block *chain.Block) string {
	hash := block.Hash()
	return fmt.Sprintf("%d.%d %x on %x, %d batches", block.Height, block.Iteration, hash[:3], block.Parent[:3], len(block.Batches))
}
