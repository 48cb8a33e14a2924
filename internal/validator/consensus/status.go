package consensus

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Status is the core's view, for the driver and for people.
type Status struct {
	// Final, Sealed and Ratified are the highest heights known to be so.
	Final, Sealed, Ratified uint64
	// Behind is set when the driver should catch up and call CaughtUp.
	Behind bool
	// Connected is set once a peer has told its position.
	Connected bool
	// Opening is when the height above Ratified opens, or opened.
	Opening time.Time
	// Proposing is set if this validator has one of its sequential iterations.
	Proposing          bool
	Emergency, Stalled bool
	Standing           Standing
	// Present is the stake that answered the last roll call.
	Present uint64
	// Uplinks are a leaf's relays.
	Uplinks []stake.Index
}

// Status describes the core as of its last call.
func (c *Core) Status() Status {
	h := c.height
	status := Status{
		Final: c.forest.final.Height, Sealed: c.forest.sealedHeight(), Ratified: h.number - 1,
		Behind: c.forest.behind(), Connected: c.connected(),
		Opening: h.opening, Proposing: len(c.ownSequentialIterations()) > 0,
		Emergency: h.open > c.network.Parameters.SequentialIterations,
		Stalled:   h.open > 0 && c.now.Sub(h.opening) > c.pace.stallTime(),
		Standing:  c.standing(),
	}
	if c.relay != nil {
		status.Present = c.presentStake()
	} else {
		status.Present, status.Uplinks = c.leaf.present, c.leaf.relays
	}
	return status
}
