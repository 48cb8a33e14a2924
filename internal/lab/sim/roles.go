package sim

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

const (
	// ledgerTime is the longest that a leaf takes to fetch the ledger, when a change makes it a relay.
	ledgerTime = 5 * time.Second
	// promisedLedgerTime is how long it takes if the world has a slowLedger. It is all that a relay with an empty disk is allowed.
	promisedLedgerTime = 30 * time.Second
	// checkChangeTime is the longest that checking a change's signatures takes.
	checkChangeTime = 500 * time.Millisecond
)

// This file is the part of a process that stands in for the engine across changes of the table.

// recall returns the history that a machine's disk proves.
func (w *world) recall(m *machine) *epoch.History {
	history := w.founding.Fork()
	for _, record := range m.disk.records {
		if record.Handover != nil {
			if err := history.Extend(record.Handover); err != nil {
				w.fail("%v saved a wrong handover: %v", m, err)
			}
		}
	}
	return history
}

// background checks a change while the process carries on. The world learns of each in that way.
func (p *process) background(work func()) {
	w := p.world
	p.after(w.upTo(checkChangeTime), func() {
		work()
		for hash, change := range w.ledgers.changes {
			if _, checked := p.history.Change(hash); checked && change.Base == w.history.Latest().ID && change.Number > w.judge.proposed {
				w.judge.checked(p, change)
			}
		}
		w.meter.Spent = 0
		p.tick()
	})
}

func (p *process) supports(version uint32) bool { return version == chain.FirstVersion || !p.oldBuild }

// followRole has a process take up or give up the ledger, as its core asks.
func (p *process) followRole() {
	if p.changingRole || p.router.Status().NeedsLedger == p.relay {
		return
	}
	p.changingRole = true
	if p.relay {
		p.after(0, p.demote)
	} else {
		p.after(p.fetchTime(), p.promote)
	}
}

func (p *process) fetchTime() time.Duration {
	if p.world.slowLedger && p.honest() {
		return promisedLedgerTime
	}
	return p.world.upTo(ledgerTime)
}

func (p *process) demote() {
	w := p.world
	p.changingRole = false
	if !p.router.Status().NeedsLedger {
		w.note("%v becomes a leaf", p)
		w.coverage.add(demotions)
		p.relay, p.host = false, newHost(p.final)
		p.carryOut(p.router.Demote(p.clock()))
	}
}

// promote takes the ledger of one relay, and is called again if that fails.
func (p *process) promote() {
	w, from := p.world, p.anyRelay()
	final := from.disk.final
	if !p.router.Status().NeedsLedger || !p.mayFetchFrom(from) {
		p.after(refetchWait, p.promoteOrGiveUp)
		return
	}
	w.note("%v becomes a relay, from height %d", p, final.Height)
	w.coverage.add(promotions)
	p.changingRole, p.relay, p.host = false, true, newHost(final)
	p.disk.final, p.disk.outlines = final, false
	p.carryOut(p.router.Promote(p.clock(), p, final))
}

func (p *process) promoteOrGiveUp() {
	p.changingRole = p.router.Status().NeedsLedger
	if p.changingRole {
		p.promote()
	}
}

// anyRelay picks one of those that this process takes for relays.
func (p *process) anyRelay() *machine {
	return p.world.machines[pick(p.world.random, p.router.Status().Relays...)]
}

// mayFetchFrom reports whether a machine would serve its chain to this process, which could then verify it.
func (p *process) mayFetchFrom(from *machine) bool {
	w := p.world
	proof := from.disk.final.Finality
	return w.answers(p.machine, from) && from.process.relay && slices.Contains(from.process.router.Status().Relays, p.index) &&
		(proof == nil || !w.changing || proof.Verify(p.history.First()) == nil)
}

// consult stands in for giving a node one peer's address, which it needs once every honest
// relay that it knows of has been switched off. Until then it must find the handovers by itself.
func (p *process) consult() {
	w := p.world
	if slices.ContainsFunc(p.history.Current().Relays(), func(relay stake.Index) bool {
		m := w.machines[relay]
		return m != p.machine && m.honest() && !m.switchedOff && !w.spare.Has(relay)
	}) {
		return
	}
	for _, handover := range w.history.Handovers(p.history.Latest().Number, 1) {
		w.note("%v is given a peer's address, and the handover to epoch %d", p, handover.Change.Number)
		if err := p.history.Extend(handover); err != nil {
			w.fail("%v refuses a handover: %v", p, err)
		}
		p.tick()
	}
}

// noteSaved tells the judge of what it needs to know among the records that a process is about to save.
func (p *process) noteSaved(records []consensus.Record) {
	j := &p.world.judge
	for _, record := range records {
		if record.Block != nil {
			j.blocks[record.Block.Hash()] = record.Block
		}
		if record.Handover != nil {
			j.handedOver(p, record.Handover)
		}
	}
}
