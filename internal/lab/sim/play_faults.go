package sim

import (
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// players do to a world what the bench does to a real network.
var players = map[workload.Action]func(*world, workload.Fault){
	workload.Kill: toEach(func(m *machine, fault workload.Fault) {
		m.kill()
		if fault.PowerLoss {
			m.cutPower()
		}
	}),
	workload.Restart:          toEach(func(m *machine, _ workload.Fault) { m.restartWith(nil) }),
	workload.RestartEmptyDisk: toEach(func(m *machine, _ workload.Fault) { m.restartWith(m.world.newDrive().Memory) }),
	workload.RestartOldDisk:   toEach(func(m *machine, _ workload.Fault) { m.restartWith(m.backup) }),
	workload.Pause: toEach(func(m *machine, _ workload.Fault) {
		m.pausedByFault = true
		m.pause()
	}),
	workload.Resume: toEach(func(m *machine, _ workload.Fault) {
		if m.pausedByFault = false; m.process != nil {
			m.process.resume()
		}
	}),
	workload.Slow:        toEach((*machine).stutter),
	workload.Stutter:     toEach((*machine).stutter),
	workload.SlowDisk:    toEach((*machine).slowDisk),
	workload.LosePackets: toEach(func(m *machine, fault workload.Fault) { m.packetLoss = fault.Loss }),
	workload.Clock:       toEach(func(m *machine, fault workload.Fault) { m.clockOffset = fault.Offset.Duration() }),
	workload.Flood:       playFlood,

	workload.Starve:         toEach((*machine).starve),
	workload.Miscompute:     toEach(func(m *machine, fault workload.Fault) { m.flaw = fault.Flaw(int(m.index), dawn.Add(m.world.play.zero)) }),
	workload.Upgrade:        toEach((*machine).restartWithBuild),
	workload.Downgrade:      toEach((*machine).restartWithBuild),
	workload.Mend:           toEach((*machine).restartWithBuild),
	workload.SetStake:       setStakes,
	workload.RequestVersion: requestVersion,
	workload.RotateKeys:     toEach((*machine).rotateKeys),
	workload.Partition:      takeSides,
	workload.Heal:           takeSides,
	workload.Byzantine:      toEach((*machine).misbehave),
}

func (p *playing) schedule(fault workload.Fault) {
	w := p.world
	if fault.Action == workload.RestartOldDisk {
		w.at(p.zero+fault.DiskFrom.Duration(), func() { toEach(func(m *machine, _ workload.Fault) { m.backup = m.disk.Backup() })(w, fault) })
	}
	w.at(p.zero+fault.At.Duration(), func() {
		if fault.RolesFirst {
			if fault.Action == workload.Kill || fault.Action == workload.Pause {
				p.chosenByRole = p.Workload.ByRole(fault, w.network, max(w.judge.nextHeight(), 3)-2)
			}
			fault.Validators = p.chosenByRole
		}
		w.note("FAULT %s", p.Workload.Describe(fault))
		players[fault.Action](w, fault)
	})
}

func toEach(do func(*machine, workload.Fault)) func(*world, workload.Fault) {
	return func(w *world, fault workload.Fault) {
		for _, validator := range fault.Validators {
			do(w.machines[validator], fault)
		}
	}
}

func (m *machine) kill() {
	if m.process != nil {
		m.process.end(false)
	}
	m.held = 1
	m.world.play.reform(m)
}

func (m *machine) starve(fault workload.Fault) {
	m.ledgerCores = fault.Cores
	if m.process != nil && m.process.child != nil {
		m.process.child.program.Limit(m.ledgerCores)
	}
}

// restartWith restarts a machine with another disk, or with its own if other is nil.
func (m *machine) restartWith(other *disk.Memory) {
	m.kill()
	if other != nil {
		m.loseDisk(other, false)
	}
	m.held, m.pausedByFault = 0, false
	m.followClock()
	m.start()
}

func (m *machine) restartWithBuild(fault workload.Fault) {
	m.kill()
	m.upgraded = fault.Action == workload.Upgrade || fault.Action == workload.Mend && m.upgraded
	m.replaceFlaw(fault.Flaw(int(m.index), dawn.Add(m.world.play.zero)))
	m.restartWith(nil)
}

func takeSides(w *world, fault workload.Fault) {
	w.weather.oneWay, w.play.sides = fault.OneWay, fault.Sides
	for _, m := range w.machines {
		m.side = 0
	}
	for side, validators := range fault.Sides {
		for _, validator := range validators {
			w.machines[validator].side = 1 + side
		}
	}
}

// A liar is a validator that the workload will tell to misbehave. As on the bench, it shares neither keys nor news with the others.
type liar struct {
	coalition *adversary.Coalition
	// attack is nil while it behaves.
	attack *adversary.Attack
}

// castLiars must come before any validator starts.
func (p *playing) castLiars() {
	w := p.world
	p.liars = map[*machine]*liar{}
	for _, fault := range p.Workload.Faults {
		if fault.Action != workload.Byzantine {
			continue
		}
		if w.liars.coalition == nil {
			w.expectLiars()
		}
		for _, validator := range fault.Validators {
			m, own := w.machines[validator], adversary.NewCoalition(&w.liars, w.random.Uint64())
			p.liars[m], m.agent = &liar{coalition: own}, own.NewAgent(m.index, attacker{m})
		}
	}
}

func (m *machine) misbehave(fault workload.Fault) {
	p := m.world.play
	p.reform(m)
	m.world.liars.corrupt(m)
	plot := adversary.Plot{Sides: func() [][]int { return p.sides }, SignAs: m.world.signAs}
	for _, accomplice := range fault.Validators {
		plot.Accomplices.Add(stake.Index(accomplice))
	}
	p.liars[m].attack = p.liars[m].coalition.Launch(plot, []*adversary.Agent{m.agent}, adversary.Behaviours[fault.Behaviour]...)
}

func (p *playing) reform(m *machine) {
	if l := p.liars[m]; l != nil && l.attack != nil {
		l.attack.End()
		l.attack = nil
	}
}
