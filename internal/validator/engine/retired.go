package engine

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// A validator that retires is shut out, but it may be the only archive that has some old blocks. So a retired archive
// keeps its ledger open, and calls nobody. An archive that no peer can give a block to lets the retired in, and asks them.
//
// They may be the very validators that were convicted, so the link is good for one thing only: they
// answer its questions. Each answer is checked against a proof of finality, as any relay's is.
// Their own questions are refused, like those of anyone who is not a relay.

// turnToRetired implements catchup.Config.Lacking.
func (r *relay) turnToRetired(lacking bool) []stake.Index {
	e := r.engine
	lacking = lacking && e.config.Store.Archive && !e.idle
	if lacking != r.asksRetired {
		r.asksRetired = lacking
		e.updateDirectory()
	}
	if !lacking {
		return nil
	}
	return e.roster.Retired()
}

// receiveAcrossRetirement takes a message when either end of the link has retired.
func (e *Engine) receiveAcrossRetirement(now time.Time, from stake.Index, channel peer.Channel, payload []byte) {
	if r := e.relay; r != nil && channel == peer.CatchUp && (e.roster.Admits(from) || r.asksRetired) {
		r.receive(now, from, channel, payload)
	}
}
