package sim

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// A relay's ledger node may have a machine of its own, and a standby on a third. The validator dials them as package node
// does. Such a machine's process is its ledger node, so the faults of any machine can strike it.

const (
	// longestRedialPause is the most that a validator rests between calls to a ledger node's machine.
	longestRedialPause = 3 * time.Second
	// deadLinkTime is how long a link to a machine without power seems to be up.
	deadLinkTime = 10 * time.Second
)

// site says which machines are one relay's.
type site struct {
	// ledgerMachines are, on a validator's machine, the first and any standby. owner is that validator's, on either of them.
	ledgerMachines []*machine
	owner          *machine
	// cutFromPeers leaves a ledger node's machine in reach only of its own site.
	cutFromPeers bool
}

func (m *machine) isSameSite(other *machine) bool { return m.index == other.index }

// addLedgerMachine gives a relay that has yet to start a machine for its ledger node, or one for a standby.
func (m *machine) addLedgerMachine() {
	w := m.world
	name := m.name + string(rune('a'+len(m.ledgerMachines)))
	m.ledgerMachines = append(m.ledgerMachines, &machine{
		world: w, index: m.index, name: name, addresses: []string{name + ":1"}, site: site{owner: m}, relay: true, region: m.region,
		threads: m.threads, computer: w.newComputer(m.threads, 1), slowness: m.slowness, usualSlowness: m.usualSlowness,
		disk: w.newDrive(), storeOptions: m.storeOptions,
	})
}

// A remote is a validator's dealings with one ledger node's machine.
type remote struct {
	host *machine
	// child is nil while there is no link.
	child *process
	pause time.Duration
}

func (p *process) superviseRemotes() {
	if p.remotes != nil {
		return
	}
	for _, host := range p.ledgerMachines {
		p.remotes = append(p.remotes, &remote{host: host})
	}
	if len(p.remotes) > 1 {
		p.post(true, func(time.Time) { p.engine.Twins().Expect(p.remotes[0].host.name, p.remotes[1].host.name) })
	}
	for _, r := range p.remotes {
		p.keepCalling(r)
	}
}

func (p *process) keepCalling(r *remote) {
	if r.child != nil {
		return
	}
	if r.answers() && p.remotes[0].child == nil && p.remotes[0].answers() { // The first machine is dialled first.
		p.linkTo(p.remotes[0])
	}
	if r.child == nil && r.answers() {
		p.linkTo(r)
	} else if r.child == nil {
		r.pause = min(max(2*r.pause, shortestRestartPause), longestRedialPause)
		p.after(r.pause, func() { p.keepCalling(r) })
	}
}

func (r *remote) answers() bool {
	return r.host.held == 0 && (r.host.process == nil || !r.host.process.paused)
}

func (p *process) linkTo(r *remote) {
	if last := r.host.process; last != nil {
		last.end(false)
	}
	child := r.host.newProcess()
	r.child, r.host.process, r.pause, child.parent = child, child, 0, p
	child.seat = &engine.Twin{LedgerLink: &validatorEnd{child: child}, Name: r.host.name, Version: slices.Max(p.versions().List()), Unpublished: r != p.remotes[0]}
	p.post(true, func(now time.Time) { p.engine.Twins().Join(now, child.seat) })
}

// remoteEnded has the validator notice that a link has ended, and call again.
func (p *process) remoteEnded(child *process) {
	for _, r := range p.remotes {
		if r.child == child {
			r.child = nil
			p.post(true, func(now time.Time) { p.engine.Twins().Leave(now, child.seat) })
			p.after(shortestRestartPause, func() { p.keepCalling(r) })
		}
	}
}

// endLinks tells the other ends of a dead process's links between machines.
func (p *process) endLinks(silently bool) {
	var wait time.Duration
	if silently {
		wait = deadLinkTime
	}
	if p.owner != nil {
		p.parent.after(wait, func() { p.parent.remoteEnded(p) })
	}
	for _, r := range p.remotes {
		if child := r.child; child != nil {
			child.after(wait, func() { child.end(false) })
		}
	}
}

// knock implements ledgernode.Config.Knock. The kernel answers for a process that is paused.
func (p *process) knock(address string, answered func()) {
	w := p.world
	for index := range w.machines {
		if m := w.machineAt(address, stake.Index(index)); m != nil {
			if m.process != nil && !m.process.dead && w.reaches(p.machine, m) && w.reaches(m, p.machine) {
				p.after(2*w.trip(p.machine, m), func() { p.post(true, func(time.Time) { answered() }) })
			}
			return
		}
	}
}

// passage returns the ledger node to which a validator's machine passes its peers' calls on, or nil.
func (m *machine) passage() *process {
	for _, host := range m.ledgerMachines {
		if m.process != nil && !m.process.paused && m.process.engine.Status().Twins.Passage == host.addresses[0] {
			return host.ledgerNode
		}
	}
	return nil
}

// activeTwin returns the ledger node that desks end up at, whichever of a relay's machines they call, or nil.
func (m *machine) activeTwin() *process {
	for _, host := range m.ledgerMachines {
		if p := host.ledgerNode; p != nil && !p.paused && !p.ledger.Status().StandsBy() {
			return p
		}
	}
	return nil
}
