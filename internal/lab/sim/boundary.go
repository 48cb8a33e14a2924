package sim

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/versions"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// sleepTime is how long sleep keeps a validator down. It is enough for four or five changes of the table.
const sleepTime = 40 * time.Second

// strikeAtTheBoundary is a fault that strikes just after the first Ratify or Seal vote of a new electorate, joint or
// alone. A fault at a random moment would seldom fall in the few milliseconds when only some validators have heard of
// the change.
func strikeAtTheBoundary(w *world) func() {
	strike, end, armed := pick(w.random, cutPowerToAll, cutPowerToAll, cutPowerToOne, killAll, partition, loseDisk), nothing, true
	if w.Liars {
		strike = pick(w.random, strike, strike, holdGrudge, holdGrudge, pauseSome, partTables, partTables)
	}
	kind, after := pick(w.random, chain.Ratify, chain.Seal), w.judge.newest
	w.judge.alarms = append(w.judge.alarms, func(statement chain.Statement) {
		if armed && statement.Electorate > after && statement.Kind == kind {
			armed = false
			w.after(w.upTo(300*time.Millisecond), func() {
				if w.operators.open {
					end = sync.OnceFunc(strike(w))
					w.after(w.upTo(5*time.Second), end)
				}
			})
		}
	})
	return func() { end() }
}

// sleep keeps a validator down while the others change the table several times, and returns what wakes it.
func (w *world) sleep() (wake func()) {
	w.run(w.upTo(10 * time.Second))
	m := w.anyMachine()
	if 3*w.weightOf(m) >= w.history.Current().Table.Total() {
		return nothing
	}
	w.note("FAULT %v goes to sleep", m)
	release, before := m.holdDown(), w.judge.handovers
	w.run(sleepTime)
	return sync.OnceFunc(func() {
		w.judge.longestSleep = w.judge.handovers - before
		release()
	})
}

func (w *world) weightOf(m *machine) uint64 { return w.history.Current().Table.Of(m.index) }

// learn takes the handovers that a validator has, checks each afresh, and holds all validators to one line of tables.
func (j *judge) learn(p *process) {
	spent := j.meter.Spent
	for _, handover := range p.history.Handovers(j.history.Latest().Number, maxHandovers) {
		if err := j.history.Extend(handover); err != nil {
			j.fail("%v has a wrong handover: %v", p, err)
		}
		j.handedOver(j.history.Latest())
	}
	if theirs := p.history.Latest(); theirs != p.checkedEpoch && !j.lacksRestart(p) {
		p.checkedEpoch = theirs
		if ours, found := j.history.Epoch(theirs.Number); !found || ours.ID != theirs.ID {
			j.fail("%v has an epoch %d that the others don't", p, theirs.Number)
		}
	}
	j.meter.Spent = spent
}

// lacksRestart reports whether a process has yet to hear of a restart that declares a loss, and so may go by what that has
// given up. If none is declared, it must not make a dropped block final even so.
func (j *judge) lacksRestart(p *process) bool {
	known := len(p.history.Cuts())
	return known < len(j.history.Cuts()) &&
		slices.ContainsFunc(j.history.Restarts()[known:], func(each *epoch.Handover) bool { return len(each.Change.Restart.Lost) > 0 })
}

// maxHandovers is more than any run has.
const maxHandovers = 1000

// handedOver updates the machines' indexes and roles for a new epoch. It also takes away the addresses that
// validators have moved from.
func (j *judge) handedOver(latest *epoch.Epoch) {
	network := j.history.Current()
	j.note("HANDOVER to epoch %d, version %d, with the relays %v", latest.Number, latest.Version, network.Relays())
	j.handovers++
	if j.play != nil {
		j.play.noteTable(latest)
	}
	j.relays = nil
	for _, m := range j.machines {
		if index, found := (roster.Epochs{Latest: latest}).Identify(m.keys); found {
			m.index = index
			m.addresses = m.addresses[max(0, slices.Index(m.addresses, latest.Validators[index].Addresses.Peer)):]
		}
		if isRelay := network.IsRelay(m.index); isRelay != m.relay {
			m.relay = isRelay
			j.roleChanges++
		}
		if m.relay {
			j.relays = append(j.relays, m)
		}
	}
	if slices.ContainsFunc(latest.Validators, func(v epoch.Validator) bool { return v.Name == phantomName }) {
		j.fail("half the stake has gone to a validator that doesn't exist")
	}
}

// electorate returns the electorate with this name from the judge's own history. That lacks a change that has yet to
// be handed over, so it falls back on the process's history.
func (j *judge) electorate(p *process, name chain.Electorate) *chain.Network {
	j.learn(p)
	network, err := j.network.For(name)
	if err != nil {
		network, err = p.history.Network(name)
	}
	if err != nil {
		j.fail("%v speaks of %v: %v", p, name, err)
		return j.network
	}
	return network
}

// stopped ends a process whose engine can't go on. A newcomer starts again at once, as a node does, knowing its index.
func (p *process) stopped(cause error) {
	moved, isMoved := errors.AsType[*engine.MovedError](cause)
	if !isMoved {
		p.exit(cause)
		return
	}
	p.world.note("%v is validator %d", p, moved.Self)
	p.end(false)
	p.startAs(moved.Self)
}

// isOutdated reports whether a validator has rightly stopped for want of a newer build.
func (j *judge) isOutdated(p *process, err error) bool {
	j.learn(p)
	_, unsupported := errors.AsType[*versions.UnsupportedError](err)
	return unsupported && !p.upgraded && j.history.Latest().Version > chain.FirstVersion
}

// isAway reports whether a validator has yet to recover. It is asked when the faults are over, and reached is the
// final height at which they ended. A validator with stake must vote and be past that height, and a relay must serve
// desks too. A validator without stake must do neither.
func (m *machine) isAway(reached uint64) bool {
	if m.process == nil {
		return true
	}
	status, desks := m.process.engine.Status(), m.desksNode()
	serving := desks != nil && desks.ledger.Status().Condition != condition.CatchingUp
	switch {
	case m.index == roster.Nobody: // If its change was withdrawn it is a stranger again, and nobody tells it so.
		return status.Voting || serving
	case m.world.weightOf(m) == 0:
		return status.Voting || serving || status.Condition != condition.Retired
	}
	if serving && (desks.ledger.Status().Unsure || desks.ledger.Status().Final.Height <= reached) {
		return true
	}
	// A change may stay proposed while stake is away, and a leaf that it promotes has its ledger node all that time.
	proposed := m.world.judge.ledger.Amendments.Next
	mayServe := m.relay || proposed != nil && status.Roster.Proposed != nil && status.Roster.Proposed.ID == proposed.ID && status.Relay
	return !status.Voting || status.Unsure || status.Condition == condition.CatchingUp || status.Final <= reached || m.relay && !serving || serving && !mayServe
}

// machineOf returns the machine of a validator, or nil for a newcomer whose handover has yet to be made.
func (w *world) machineOf(index stake.Index) *machine {
	if at := slices.IndexFunc(w.machines, func(m *machine) bool { return m.index == index }); at >= 0 {
		return w.machines[at]
	}
	return nil
}
