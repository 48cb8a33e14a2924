package consensus

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/chain"
	"github.com/tidewater-clearing/tidewater/internal/stake"
)

// Effects are what the driver must do, in the order of the fields, before it
// calls the core again. Nothing in them may be modified.
type Effects struct {
	// Send depends on nothing unsaved, so it needn't wait for the disk.
	Send []Envelope
	// Fetch names blocks whose contents the host should get.
	Fetch []Fetch
	// Save must be on disk, with all contents that the host holds, before
	// anything below happens.
	Save          []Record
	SendAfterSave []Envelope

	// Branch, if not nil, is the ratified blocks from the final one (exclusive)
	// to the tip. The host should execute them, and drop any earlier branch.
	Branch []*chain.Block
	// Attested blocks each have an attestation certificate of their own.
	Attested []chain.Statement
	// Final blocks come in order, and have been executed.
	Final    []chain.FinalBlock
	Evidence []chain.Evidence
	Offences []Offence
}

// An Envelope addresses a message. Delivery may fail. To may include the
// sender itself, which the driver skips.
type Envelope struct {
	To      []stake.Index
	Message Message
}

// A Fetch names a block, and a peer that should have its contents.
type Fetch struct {
	Block *chain.Block
	From  stake.Index
}

// An Offence is a message that no honest peer would send. Unlike evidence, it
// proves nothing to anyone else.
type Offence struct {
	Peer   stake.Index
	Reason string
}

func (c *Core) takeEffects() Effects {
	effects := c.effects
	c.effects = Effects{}
	return effects
}

func (c *Core) send(message Message, to ...stake.Index) {
	switch {
	case len(to) == 0:
	case len(c.effects.Save) == 0:
		c.effects.Send = append(c.effects.Send, Envelope{to, message})
	default:
		c.effects.SendAfterSave = append(c.effects.SendAfterSave, Envelope{to, message})
	}
}

// broadcast sends a message of our own on its way to every relay.
func (c *Core) broadcast(message Message) {
	if c.relay != nil {
		c.send(message, c.network.Relays()...)
	} else {
		c.sendUp(message)
	}
}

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
