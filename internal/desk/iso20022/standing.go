package iso20022

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A Standing is how far an instruction has come. Its outcome alone doesn't say whether anything has moved.
type Standing struct {
	// Outcome is the latest, or 0 if none is known.
	Outcome instruction.Outcome
	// Opened says that it is a repo whose opening leg has settled, and HasMoved that some of the present leg has.
	Opened, HasMoved bool `json:",omitzero"`
}

// StandingOf returns what one outcome shows.
func StandingOf(outcome instruction.Outcome, progress instruction.Progress) Standing {
	return Standing{outcome, outcome == instruction.RepoOpened || progress.Closing, progress.Total.Quantity > 0}
}

// InWords ends a sentence about the instruction.
func (s Standing) InWords() string {
	switch {
	case s.Outcome == 0:
		return "it may have settled, or may yet"
	case s.Outcome == instruction.Settled, s.Outcome == instruction.RepoOpened, s.Outcome == instruction.PartlySettled:
	case s.Opened:
		return fmt.Sprintf("the repo opened. The status of its closing leg is '%v'", s.Outcome)
	case s.HasMoved:
		return fmt.Sprintf("it is partly settled. The status of the rest is '%v'", s.Outcome)
	}
	return fmt.Sprintf("its status is '%v'", s.Outcome)
}
