package engine

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// logLink tells the operator when a peer that this validator needs goes, and when it returns. It logs one line for the
// going and one for the return, however often the peer is dialled meanwhile. Leaves come and go, and nobody needs any
// one of them.
func (e *Engine) logLink(other stake.Index, up bool) {
	missed := e.missed[other]
	switch {
	case up && missed:
		delete(e.missed, other)
		e.config.Log.Info("a needed peer is back", "peer", other, "name", e.nameOf(other))
	case !up && !missed && e.needs(other):
		e.missed[other] = true
		e.config.Log.Warn("a needed peer can't be reached", "peer", other, "name", e.nameOf(other))
	}
}

// needs reports whether this validator depends on a peer. A relay needs every other relay, and a leaf needs its
// uplinks.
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
