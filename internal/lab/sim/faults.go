package sim

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim/standin"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// strike brings one fault after another until the storm is over.
func (s *storm) strike() {
	longestGap := pick(s.random, time.Second, 3*time.Second, 8*time.Second)
	faults := []func(){s.changeWeather, s.holdGrudge, s.partition, s.kill, s.pause}
	// Each run leaves some kinds out, so that the others go deeper.
	faults = append(slices.DeleteFunc(faults, func(func()) bool { return s.chance(0.3) }), s.backUp)
	if s.changing { // A change needs some blocks in a row.
		longestGap, faults = 3*longestGap, append(faults, s.sendToSleep)
	}
	var next func()
	next = func() {
		pick(s.random, faults...)()
		s.later(s.upTo(longestGap), next)
	}
	s.later(s.upTo(longestGap), next)
}

func (s *storm) later(wait time.Duration, do func()) {
	s.after(wait, func() {
		if !s.over {
			do()
		}
	})
}

// some picks one machine, a few, half of them or all.
func (s *storm) some() []*machine {
	share := pick(s.random, 0, 0, 0.2, 0.5, 1)
	one := pick(s.random, s.machines...)
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m != one && !s.chance(share) })
}

func (s *storm) changeWeather() {
	grudge := s.weather.grudge
	s.weather = fairWeather
	if s.chance(0.7) {
		s.weather = weather{
			slowness: pick(s.random, 0.05, 1, 1, 4, 15), jitter: pick(s.random, 0, 50*time.Millisecond, time.Second),
			loss: pick(s.random, 0, 0, 0.05, 0.4), duplication: pick(s.random, 0, 0.2), lateness: pick(s.random, 0, 0.05, 0.5),
			sync: pick(s.random, time.Millisecond, 20*time.Millisecond, 500*time.Millisecond), oneWay: s.chance(0.3),
		}
	}
	s.weather.grudge = grudge
	s.note("weather %+v", s.weather)
}

func (s *storm) holdGrudge() {
	s.weather.grudge = grudge{salt: s.random.Uint64(), groups: pick[uint64](s.random, 1, 2, 3), share: pick(s.random, 0, 0.2, 0.5)}
	s.note("grudge %+v", s.weather.grudge)
}

// A grudge holds up every message about some statements, for some groups of
// machines. Delays at random seldom do that, since everything travels many ways.
type grudge struct {
	salt, groups uint64
	share        float64
}

func (g grudge) delay(message overlay.Message, to *machine) time.Duration {
	if g.share == 0 {
		return 0
	}
	var about chain.Statement
	switch message := message.(type) {
	case *overlay.Votes:
		about = message.Statement
	case *overlay.Certified:
		about = message.Certificate.Statement
	case *overlay.Validated:
		about = message.Block.Statement(chain.Validate)
	default:
		return 0
	}
	draw := standin.Mix(standin.Mix(g.salt^standin.Digest(about.Append(nil))) + standin.Mix(g.salt+uint64(to.id))%g.groups)
	if float64(draw%1000) >= 1000*g.share {
		return 0
	}
	return time.Duration(standin.Mix(draw) % uint64(holdUp))
}

func (s *storm) partition() {
	sides := pick(s.random, 0, 2, 2, 3)
	var assigned []int
	for _, m := range s.machines {
		m.side = 0
		if sides > 0 && !s.chance(0.1) {
			m.side = 1 + s.random.IntN(sides)
		}
		assigned = append(assigned, m.side)
	}
	s.note("sides %v", assigned)
}

func (s *storm) pause() {
	for _, m := range s.some() {
		if p := m.process; p != nil && !p.paused {
			s.note("%v pauses", m)
			p.paused = true
			s.later(s.upTo(5*time.Second), func() { s.resume(p) })
		}
	}
}

func (s *storm) resume(p *process) {
	if p.alive() && p.paused {
		s.note("%v resumes", p)
		p.paused = false
		p.unblock()
	}
}

// kill crashes some machines, at once or partway through carrying out effects.
func (s *storm) kill() {
	for _, m := range s.some() {
		crash := func() {
			s.note("%v crashes", m)
			s.crash(m, s.chance(0.5))
			s.spoil(m)
			s.later(s.upTo(pick(s.random, 100*time.Millisecond, 3*time.Second, 30*time.Second)), func() { s.revive(m) })
		}
		switch {
		case m.process == nil:
		case s.chance(0.5):
			m.process.doom = crash
		default:
			crash()
		}
	}
}

func (s *storm) revive(m *machine) {
	if m.asleep {
		return
	}
	if m.process == nil {
		s.note("%v starts at height %d with %d records", m, m.disk.final.Height, len(m.disk.records))
		s.start(m)
	}
	m.process.doom = nil
	s.resume(m.process)
}

func (s *storm) backUp() {
	for _, m := range s.machines {
		s.backups[m] = append(s.backups[m], disk{m.disk.final, slices.Clone(m.disk.records), m.disk.outlines})
	}
}

// spoil may leave a machine that is down with an old or empty disk.
func (s *storm) spoil(m *machine) {
	if !s.spare.Has(m.index) || s.chance(0.4) {
		return
	}
	m.forgotThrough = m.signedThrough
	if len(s.backups[m]) == 0 || s.chance(0.5) {
		s.note("%v loses its disk", m)
		m.disk = disk{final: s.network.Origin}
		return
	}
	backup := pick(s.random, s.backups[m]...)
	s.note("%v goes back to an old disk", m)
	m.disk, m.rolledBack = disk{backup.final, slices.Clone(backup.records), backup.outlines}, true
}
