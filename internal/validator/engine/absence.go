package engine

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A peer's going is logged at once absenceBurst times, and after that once in absenceGap.
const (
	absenceBurst = 3
	absenceGap   = time.Minute
)

// absences tells the operator when a peer that this validator needs goes, and when it returns. It logs one line for the
// going and one for the return, however often the peer is dialled meanwhile. A peer that comes and goes all the time
// can't fill the log, but if it then stays away, that is logged in the end.
type absences struct {
	peers map[stake.Index]absence
	// due is when a going that has been held back can next be logged, or zero.
	due time.Time
}

type absence struct {
	away, loggedAway bool
	goings           *rate.Limiter
}

func (a *absences) note(now time.Time, peer stake.Index, away bool, log func(peer stake.Index, away bool)) {
	known := a.peers[peer]
	if !away && !known.away {
		return
	}
	if a.peers == nil {
		a.peers = map[stake.Index]absence{}
	}
	if known.goings == nil {
		known.goings = rate.NewLimiter(rate.Every(absenceGap), absenceBurst)
	}
	switch {
	case away == known.loggedAway:
	case away && !known.goings.AllowN(now, 1):
		a.due = timer.FirstDeadline(a.due, now.Add(absenceGap))
	default:
		known.loggedAway = away
		log(peer, away)
	}
	known.away = away
	a.peers[peer] = known
}

// catchUp logs the goings that were held back. It needs no deadline of its own, since the engine ticks at every height.
func (a *absences) catchUp(now time.Time, log func(peer stake.Index, away bool)) {
	if timer.HasPassed(a.due, now) {
		a.due = time.Time{}
		for _, peer := range slices.Sorted(maps.Keys(a.peers)) {
			a.note(now, peer, a.peers[peer].away, log)
		}
	}
}

func (e *Engine) logAbsence(other stake.Index, away bool) {
	if away {
		e.config.Log.Warn("a needed peer can't be reached", "peer", other, "name", e.nameOf(other))
	} else {
		e.config.Log.Info("a needed peer is back", "peer", other, "name", e.nameOf(other))
	}
}

// needs reports whether this validator depends on a peer. A relay needs every other relay, and a leaf needs its
// uplinks. Leaves come and go, and nobody needs any one of them.
func (e *Engine) needs(other stake.Index) bool {
	if e.core.Relay {
		return e.roster.IsRelay(other)
	}
	return slices.Contains(e.core.Uplinks, other)
}

func (e *Engine) nameOf(validator stake.Index) string {
	if table := e.roster.Latest.Validators; int(validator) < len(table) {
		return table[validator].Name
	}
	return "a newcomer"
}
