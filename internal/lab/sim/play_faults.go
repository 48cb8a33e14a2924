package sim

import (
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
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
		m.pause()
	}),
	workload.Resume: toEach(func(m *machine, _ workload.Fault) {
		if m.process != nil {
			m.process.resume()
		}
	}),
	workload.Partition: takeSides,
	workload.Heal:      takeSides,
}

func (p *playing) schedule(fault workload.Fault) {
	w := p.world
	if fault.Action == workload.RestartOldDisk {
		w.at(p.zero+fault.DiskFrom.Duration(), func() { toEach(func(m *machine, _ workload.Fault) { m.backup = m.disk.Backup() })(w, fault) })
	}
	w.at(p.zero+fault.At.Duration(), func() {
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
}

// restartWith keeps the machine's own disk if it is given none.
func (m *machine) restartWith(other *disk.Memory) {
	m.kill()
	if other != nil {
		m.loseDisk(other, false)
	}
	m.held = 0
	m.start()
}

func takeSides(w *world, fault workload.Fault) {
	w.weather.oneWay = fault.OneWay
	for _, m := range w.machines {
		m.side = 0
	}
	for side, validators := range fault.Sides {
		for _, validator := range validators {
			w.machines[validator].side = 1 + side
		}
	}
}
