package workload

import "time"

// flawLead is how long after its fault a flaw begins or ends. Every ledger node has been told by then, so they all
// apply the flaw to the same blocks.
const flawLead = time.Second

// A Flaw says in which blocks a build computes wrong results. The zero Flaw is a sound build.
//
// It goes by the blocks' own times, because a real flaw depends on what is in a block, and not on when a node
// happens to execute it. So a ledger node that starts again, or replays the chain, repeats its mistakes exactly.
type Flaw struct {
	From time.Time `json:"from,omitzero"`
	// Until is when the build was mended, or zero if it has not been. A mended build keeps the flaw only for blocks
	// from before that time.
	Until time.Time `json:"until,omitzero"`
	// Builds with the same Variant get the same wrong results.
	Variant int `json:"variant,omitempty"`
}

// Affects reports whether the flaw applies to a block of that time.
func (f Flaw) Affects(block time.Time) bool {
	return !f.From.IsZero() && !block.Before(f.From) && (f.Until.IsZero() || block.Before(f.Until))
}

// IsOpen reports whether new blocks are affected.
func (f Flaw) IsOpen() bool { return !f.From.IsZero() && f.Until.IsZero() }

// Flaw returns the flaw that a validator's build has after Miscompute, or an action that Installs. zero is the moment
// at which the workload's clock started.
func (f Fault) Flaw(validator int, zero time.Time) Flaw {
	when := func(at Millis) time.Time { return zero.Add(at.Duration() + flawLead).Truncate(time.Millisecond) }
	switch {
	case f.Action == Mend:
		return Flaw{From: when(*f.FlawedFrom), Until: when(f.At)}
	case f.Action != Miscompute:
		return Flaw{}
	case f.Disagree:
		return Flaw{From: when(f.At), Variant: 1 + validator}
	}
	return Flaw{From: when(f.At)}
}
