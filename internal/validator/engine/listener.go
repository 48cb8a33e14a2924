package engine

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Listener hears what a validator has to tell its operator. It is called on the loop, so it must be quick.
type Listener interface {
	// Attested says that this block itself has been attested, and not just a descendant.
	Attested(chain.Header)
	// Finalized says that a block is final, and that its proof is on disk. Heights rise, and may skip.
	// On a relay, present is who answered the last roll call.
	Finalized(outline chain.FinalBlock, present stake.Set)
	// Voted says that a new vote has been saved and sent.
	Voted()
	Timed(Step, time.Duration)
}

// A Step is something whose duration operators watch.
type Step int

const (
	// Deciding runs from a height's opening until it is ratified.
	Deciding Step = iota
	// Saving is a vote's wait for the disk.
	Saving

	// Steps is the number of steps.
	Steps
)
