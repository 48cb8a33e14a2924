package overlay

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/validator/waits"
)

// A crowded machine stretches its waits, so that slowness is not taken for a fault. But the gauge that says so covers the
// last 8 s, and is wrong just when it matters. When an attack fills the cores, a pair of heights passes with the usual waits,
// and breeds a dozen rivals. When an outage empties them, each relay still gives its leaves' leads 1.6 s, and then the
// collectors as long.
//
// So while a vote of all stake waits for its certificate, a relay that shares its cores looks at them. If they are idle,
// that round has only its usual waits. If they never are, and the round outlasts its bound, the machine counts as crowded for
// a while. Ledger nodes' votes don't count, since they wait for the slowest machines' work.

// A coreWatch finds out whether a slow round is waiting for this machine's cores.
type coreWatch struct {
	*station
	tallies *tallies

	// round is the tally that is watched, or nil.
	round   *tally
	beganAt time.Time
	last    idleSample
	// isLull lasts until the round ends, since the cure takes work too.
	isLull   bool
	jamUntil time.Time
}

// An idleSample is what Config.IdleTime said at some time.
type idleSample struct {
	idle time.Duration
	at   time.Time
}

// idleSince returns the share of the time since an earlier sample for which the cores were idle.
func (s idleSample) idleSince(earlier idleSample) float64 {
	return float64(s.idle-earlier.idle) / float64(s.at.Sub(earlier.at))
}

// idleShare is the least for which the cores count as idle. It allows for a chore on one of two.
const idleShare = 1.0 / 3

func (w *coreWatch) watch() {
	switch round := w.waitingRound(); {
	case round != w.round:
		if w.round, w.isLull = round, false; round != nil {
			w.beganAt = w.clock.Now
			w.sample()
		}
	case round != nil && !w.isLull && w.clock.Due(w.last.at.Add(w.waits.Sampling())):
		before := w.last
		w.sample()
		w.isLull = w.last.idleSince(before) >= idleShare
		if isKnown := w.last.idle > 0; isKnown && !w.isLull && w.last.at.Sub(w.beganAt) >= w.waits.SlowRound() {
			w.jamUntil = w.clock.Now.Add(w.waits.Jam())
		}
	}
	w.waits.SetCores(waits.Cores{Lull: w.isLull, Jam: !w.clock.Due(w.jamUntil)})
}

func (w *coreWatch) sample() {
	w.last = idleSample{w.config.IdleTime(), w.clock.Now}
	w.clock.After(w.waits.Sampling())
}

func (w *coreWatch) waitingRound() *tally {
	if w.config.IdleTime == nil || !w.waits.SharesCores() {
		return nil
	}
	if place := slices.IndexFunc(w.tallies.all, w.awaitsAllStake); place >= 0 {
		return w.tallies.all[place]
	}
	return nil
}

// awaitsAllStake reports whether this relay has sent votes for a round of all stake, for which desks still wait.
func (s *station) awaitsAllStake(t *tally) bool {
	return t.bundles > 0 && t.statement.Kind.ShowsRatified() && s.holdsUpDesks(t.statement)
}
