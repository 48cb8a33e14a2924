package sim

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/next"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/cores"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	messages "github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/node/watchdog"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// A validator's process supervises a ledger node as package node does. The two are processes
// of one machine, with a socket between them, and the child dies with its parent.

// The pause before a ledger node that has ended is started again is between these.
const shortestRestartPause, longestRestartPause = 100 * time.Millisecond, time.Second

// supervision is what a validator's process keeps for supervising its ledger node.
type supervision struct {
	// child is its ledger node. It is set even before that has opened its ledger.
	child *process
	// remotes take its place if the ledger node has machines of its own.
	remotes []*remote
	// seat is, in a ledger node's process, its validator's end of the link.
	seat *engine.Twin
	// looked is set once the validator has decided whether it needs a ledger node, and wasRelay is whether it was a
	// relay then. resting is set during the pause before a restart.
	looked, wasRelay, resting bool
	// fit are the candidates that its ledger nodes have found fit. It is nil until a ledger node has reported
	// anything.
	fit   map[chain.Hash]bool
	loops watchdog.LoopGuard
}

// supervise starts a ledger node if the validator needs one and has none. It runs after each of the validator's
// events.
func (p *process) supervise() {
	if p.ledgerMachines != nil {
		p.superviseRemotes()
		return
	}
	relay := p.engine.Status().Relay
	if p.child != nil || p.resting || p.engine.Status().Staggered || p.looked && relay == p.wasRelay {
		return
	}
	p.looked, p.wasRelay = true, relay
	if !relay && !(p.storeOptions.Archive && store.Exists(p.disk, ledgerDirectory)) {
		return
	}
	child := p.newProcess()
	p.child, child.parent = child, p
	if p.world.play != nil { // Only there do processes share a computer with those of other validators.
		child.program.Yield(cores.Nice2, 2)
	}
	child.program.Limit(p.ledgerCores)
	p.post(true, func(now time.Time) {
		if !child.dead && p.engine.Status().Relay == relay {
			end := &validatorEnd{child: child}
			child.seat = &engine.Twin{LedgerLink: end}
			p.engine.Twins().Join(now, child.seat)
			p.killIfHung(end, watchdog.Watchdog{})
		} else if !child.dead {
			child.end(false)
		}
	})
}

// killIfHung runs the watchdog on a ledger node until that node has ended, and kills it if it hangs.
func (p *process) killIfHung(end *validatorEnd, dog watchdog.Watchdog) {
	look := func(time.Time) {
		switch {
		case end.child.dead:
		case !p.engine.Ping():
			p.loops.Answered()
			p.killIfHung(end, watchdog.Watchdog{})
		case dog.Look(end.vitals()) == nil && p.loops.Look(end.vitals(), p.engine.Headway()) == nil:
			p.killIfHung(end, dog)
		default:
			p.world.note("%v hangs, and is killed", end.child)
			p.world.judge.foundHung(end.child)
			end.child.end(false)
		}
	}
	p.after(watchdog.Interval, func() { p.post(true, look) })
}

// vitals returns what a kernel would say of the ledger node. A message that still waits in the link counts as work. A
// real link has a thread of its own, but here a ping can be held up behind the validator's packets.
func (e *validatorEnd) vitals() watchdog.Vitals {
	switch child := e.child; {
	case child.paused:
		return watchdog.Vitals{State: watchdog.Stopped, Ran: child.computed}
	case child.program.IsWorking() || child.syncing > 0 || len(e.waiting) > 0:
		return watchdog.Vitals{State: watchdog.Working, Ran: child.computed}
	}
	return watchdog.Vitals{State: watchdog.Asleep, Ran: e.child.computed}
}

// foundHung fails the run if a ledger node is killed as hung although it is not paused, deadlocked or looping.
func (j *judge) foundHung(p *process) {
	if !p.paused && !slices.ContainsFunc(p.lanes[:], func(l lane) bool { return l.stuck || l.looping }) {
		j.fail("%v is taken for hung, and is not", p)
	}
}

// childEnded has the validator notice that, and start another after a pause.
func (p *process) childEnded() {
	child := p.child
	p.child, p.ledgerNode, p.looked, p.resting = nil, nil, false, true
	p.post(true, func(now time.Time) {
		if child.seat != nil {
			p.engine.Twins().Leave(now, child.seat)
		}
	})
	p.after(shortestRestartPause+p.world.upTo(longestRestartPause-shortestRestartPause), func() {
		p.post(true, func(time.Time) { p.resting = false })
	})
}

// A socket carries one way of the link. Messages pass through their encoding, and those of one event share a packet.
type socket[Message any] struct{ waiting []Message }

func (s *socket[Message]) send(from, to *process, message Message, encode func([]byte, Message) []byte, read func(*wire.Reader) Message, take func([]Message)) {
	if s.waiting = append(s.waiting, message); len(s.waiting) > 1 {
		return
	}
	from.spend(from.writer, costs.Packets, from.world.meter.Send, func() {
		var frame []byte
		for _, waiting := range s.waiting {
			frame = encode(frame, waiting)
		}
		arrived, reader := s.waiting, wire.NewReader(frame)
		for index := range arrived {
			arrived[index] = read(reader)
		}
		if err := reader.Finish(); err != nil {
			from.world.fail("%v sends a malformed message on its link: %v", from, err)
			return
		}
		s.waiting, to.reading = nil, to.reading+from.world.meter.Receive
		take(arrived)
	})
}

// validatorEnd implements engine.LedgerLink.
type validatorEnd struct {
	child *process
	socket[messages.Notice]
	// early are the notices that have come while the ledger node starts.
	early []messages.Notice
}

func (e *validatorEnd) Send(notice messages.Notice) {
	p, child := e.child.parent, e.child
	if len(p.votes.unsaved) > 0 {
		p.votes.checkLeaving(messages.AppendNotice(nil, notice, p.clock()))
	}
	e.send(p, child, notice,
		func(out []byte, notice messages.Notice) []byte { return messages.AppendNotice(out, notice, p.clock()) },
		func(r *wire.Reader) messages.Notice { return messages.ReadNotice(r, p.clock()) }, e.deliver)
}

func (e *validatorEnd) Close() {
	child := e.child
	if child.owner != nil {
		child.after(0, func() { child.end(false) })
		child.parent.after(0, func() { child.parent.remoteEnded(child) })
		return
	}
	child.world.after(0, func() {
		if !child.dead {
			child.end(false)
		}
	})
}

func (e *validatorEnd) deliver(notices []messages.Notice) {
	child := e.child
	switch {
	case child.dead:
	case child.ledger != nil:
		child.post(true, func(now time.Time) { child.ledger.Notify(now, notices...) })
	case e.early != nil:
		e.early = append(e.early, notices...)
	default:
		w := child.world
		e.early = notices
		child.spend(child.thread, costs.Starting, w.startCost()+w.meter.Position*time.Duration(w.positions), func() { child.openLedger(e.early) })
	}
}

// openLedger starts a ledger node with its validator's first notices. The very first notice is the stake table.
func (p *process) openLedger(notices []messages.Notice) {
	w, around, reports := p.world, p.surroundings(), new(socket[messages.Report])
	config := ledgernode.Config{
		History: p.history, Table: notices[0].(messages.Table), Versions: p.versions(), Seed: w.drawSeed(),
		Files: p.disk, Data: ledgerDirectory, Opening: openingPath, Store: p.storeOptions, Limits: w.limits, MostReplayed: w.mostReplayed,
		Mistakes:  next.Flawed(func() workload.Flaw { return p.flaw }),
		Transport: around.Transport, Jobs: around.Jobs, WrapHost: around.WrapHost, NewVerifier: around.NewVerifier,
		Report: func(report messages.Report) { p.report(reports, report) }, Listener: ledgerListener{p}, Log: p.logger(),
		Remote: p.owner != nil, Knock: p.knock,
	}
	if w.slowBlocks != nil {
		config.Mistakes = slowBlocks{w}
	}
	if p.withoutOpening {
		config.Opening = ""
	}
	if w.play != nil {
		config.ExtraPieces = w.positions / positionsPerPiece
	}
	w.note("%v starts", p)
	var err error
	p.metered(func() { p.ledger, err = ledgernode.Open(config, p.clock) })
	if err != nil {
		p.exit(err)
		return
	}
	p.state, p.ledgerNode = p.ledger, p
	w.judge.opened(p)
	if p.owner != nil {
		p.report(reports, messages.Listening{Address: p.addresses[0]})
	}
	p.post(true, func(now time.Time) { p.ledger.Notify(now, notices[1:]...) })
}

// report sends a ledger node's report to its validator. The validator reads all that a ledger node had written before
// it learns that the node has ended.
func (p *process) report(on *socket[messages.Report], report messages.Report) {
	parent := p.parent
	p.world.judge.reported(p, report)
	if progress, is := report.(messages.Progress); is && p.world.onFinal != nil && progress.Final.Height > parent.engine.Status().Final {
		p.world.onFinal(parent, progress.Final)
	}
	on.send(p, parent, report, messages.AppendReport, messages.ReadReport, func(reports []messages.Report) {
		parent.post(true, func(now time.Time) { parent.engine.Twins().Hear(now, p.seat, reports...) })
	})
}

// slowBlocks implements replica.Mistakes. It makes none, but takes its time.
type slowBlocks struct{ *world }

func (slowBlocks) AlsoCovers(*chain.Block) []byte { return nil }

func (s slowBlocks) Limits(block *chain.Block, right ledger.Limits) ledger.Limits {
	s.meter.Charge(costs.Executing, s.slowBlocks[block.Height])
	return right
}

// ledgerListener implements ledgernode.Listener.
type ledgerListener struct{ *process }

func (ledgerListener) Executed(time.Duration) {}

func (a ledgerListener) Finalized(final ledgernode.Final) {
	w, p := a.world, a.process
	p.Finalized(final.FinalBlock, final.Present)
	if w.play != nil { // The naive ledger is too slow for the real rate, and the desks there use the API.
		p.spend(p.program.NewThread(), costs.API, w.meter.LedgerHeight, p.front.resolve)
		return
	}
	w.judge.execute(p)
	w.desks.collect(p)
}

// desksNode returns the ledger node at which desks would find the machine, or nil if it has none that takes their calls.
func (m *machine) desksNode() *process {
	if m.ledgerMachines != nil {
		return m.activeTwin()
	}
	if m.ledgerNode == nil || !m.ledgerNode.ledger.Status().Relay {
		return nil
	}
	return m.ledgerNode
}

// counterpart returns the process on another machine that is of the same kind as this one, or nil.
func (p *process) counterpart(other *machine) *process {
	if p.parent != nil && other.ledgerMachines != nil {
		return other.passage()
	} else if p.parent != nil {
		return other.ledgerNode
	}
	return other.process
}
