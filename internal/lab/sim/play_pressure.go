package sim

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/node/pressure"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// shortages counts how often ledger nodes have read their gauges while rows were being sent, and how often they or their validators were short of cores.
type shortages struct{ readings, short int }

func (s shortages) share() float64 { return float64(s.short) / float64(max(s.readings, 1)) }

// awaitTurn does as a node does: while its ledger node waits for its turn, a validator is told how idle the cores are.
func (p *process) awaitTurn() {
	if !p.engine.Status().Staggered {
		return
	}
	before := p.computer.Busy()
	p.after(engine.StaggerPoll, func() {
		idle := engine.StaggerPoll - (p.computer.Busy() - before)
		p.post(true, func(now time.Time) { p.engine.NoteIdle(now, idle) })
		p.awaitTurn()
	})
}

// idleTime is as a kernel gives it. A storm's computers have time to spare, so in every other seed two in three seem full,
// and blocks that may come quickly slow down as machines come and go.
func (p *process) idleTime() time.Duration {
	if w := p.world; p.seemsFull || w.play == nil && w.seed%2 == 1 && p.index%3 != 0 {
		return 1
	}
	return p.world.now - p.computer.Busy()
}

// watchPressure does as a node does: a process judges whether it is short of cores, and tells its state machine how much that slows it.
func (p *process) watchPressure() {
	ran, waited := p.program.Usage()
	p.gauge.Update(pressure.Usage{At: dawn.Add(p.world.now), Ran: ran, Waited: waited, CoresAllowed: float64(p.threads)}, 0)
	reading, play := p.gauge.Reading(), p.world.play
	if p.engine != nil {
		p.post(true, func(time.Time) { p.engine.SlowDown(reading.Slowdown()) })
	}
	if p.ledger != nil {
		p.post(true, func(time.Time) { p.ledger.SlowDown(reading.Slowdown()) })
	}
	if p.ledger != nil && play.zero != 0 && play.clock() >= 0 && play.rows.sent < len(play.rows.fates) {
		play.shortages.readings++
		if reading.ShortOfCores() || p.parent.gauge.Reading().ShortOfCores() {
			play.shortages.short++
		}
	}
	p.after(pressure.Interval, p.watchPressure)
}
