package engine

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
)

// An Audience hears what a validator has to tell its desks and its operator.
// It is called on the loop, so it must be quick.
type Audience interface {
	// Attested says that this very block has an attestation.
	Attested(chain.Header)
	// Finalized says that a block is final, and on disk. Heights rise, and may skip.
	Finalized(Final)
	// Voted says that a new vote has been saved and sent.
	Voted()
	Timed(Step, time.Duration)
}

// Final is a block that has become final.
type Final struct {
	chain.FinalBlock
	// Fetched is set if it came by catching up. Such a block has no measures, nor has a leaf's.
	Fetched  bool
	Outcomes replica.Tally
	// Present is who answered a relay's last roll call.
	Present stake.Set
	// The waits run from its batches' reaching this validator until now.
	LongestWait, MeanWait time.Duration
}

// A Step is something whose duration operators watch.
type Step int

const (
	// Deciding runs from a height's opening until it is ratified.
	Deciding Step = iota
	// Saving is a vote's wait for the disk.
	Saving
	// Executing is the execution of one block.
	Executing

	// Steps is the number of steps.
	Steps
)
