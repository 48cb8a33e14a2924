package consensus

import (
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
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
