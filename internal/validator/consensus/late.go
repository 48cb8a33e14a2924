package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
)

// A height's timers run from its opening, but no candidate can be made or judged until ledger nodes have the tip's results.
// After a power cut, or a night's closing block, that takes longer than a whole wave. Every wait has then run out just as the
// first candidates come, and the emergency block beats them, since it has nothing to fetch or check.
//
// So a relay whose ledger node was late gives candidates the chance that they would have had. Meanwhile it signs neither
// Request, which would drop them, nor Check for an emergency block. It waits even when it has found them fit, since the
// ledger nodes that they still need are later than its own.
//
// That delays no candidate, and gives none a longer turn: whichever is validated first ends the wait. Faulty winners could use it only
// by keeping all the honest ones quiet: see hasWaitedForRivals.

// isLate reports whether the ledger node has the tip's results, and gave them only after the first iteration's time.
func (h *height) isLate() bool {
	return h.pacemaker.contested && h.resultsAt.After(h.pacemaker.opening.Add(h.waits.Timeout()))
}

// owesCandidatesTime reports whether the ledger node was late, and candidates have yet to have their chance.
func (h *height) owesCandidatesTime() bool {
	switch {
	case !h.isLate() || h.clock.Due(h.resultsAt.Add(h.waits.Checking())):
		return false
	case h.jumpRefused: // Perhaps no candidate can win: see refusals.go.
		return !h.clock.Due(h.resultsAt.Add(h.waits.LateResults()))
	}
	// Relays that are still loading sign Request, so a wave can end at any moment. The next has candidates of its own.
	return !h.clock.Due(timer.Later(h.resultsAt, h.waveBeganAt).Add(h.waits.ShortestRequest())) || slices.ContainsFunc(h.candidates, h.isBacked)
}

// hasWaitedForRivals reports whether a late relay proposes though it has enough rivals. They may all be faulty, and it is keeping
// the emergency block from ending their turn.
func (h *height) hasWaitedForRivals() bool {
	return h.isLate() && h.clock.Due(h.resultsAt.Add(h.waits.ShortestRequest()))
}

// tipResultsAt returns when the ledger node gave the tip's results, or zero.
func (l *ledgerNode) tipResultsAt() time.Time { return l.executions[l.forest.TipHash()].heardAt }
