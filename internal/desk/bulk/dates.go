package bulk

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// dates say as of when lines are signed, so that a release lifts no hold that has come since the lines were given. All of a
// file then has that time, which keeps its lines together. In order only releases need it, but one that follows the
// file's own hold of its trade is meant to lift that.
type dates struct {
	// givenAt is zero if no line needs it.
	givenAt time.Time
	inOrder bool
	// last is the line before, and heldAt is when each trade's last hold was answered.
	last   *instruction.Instruction
	heldAt map[string]time.Time
}

// A few lines that have just been given are signed as any others are, and so share envelopes with other requests.
const fewLines, justGiven = 1024, 100 * time.Millisecond

func newDates(lines []Line, options Options) *dates {
	hasRelease := slices.ContainsFunc(lines, func(line Line) bool { return line.Instruction.Kind == instruction.Release })
	if !hasRelease || !options.InOrder && len(lines) <= fewLines && time.Since(options.GivenAt) < justGiven {
		return &dates{}
	}
	return &dates{givenAt: options.GivenAt, inOrder: options.InOrder, heldAt: map[string]time.Time{}}
}

// next takes each line as it is sent, and returns its time, or zero for the present.
func (d *dates) next(in *instruction.Instruction, now time.Time) time.Time {
	if !d.inOrder || d.givenAt.IsZero() {
		return d.givenAt
	}
	if d.last != nil && d.last.Kind == instruction.Hold {
		d.heldAt[d.last.Target] = now
	}
	if d.last = in; in.Kind != instruction.Release {
		return time.Time{}
	}
	return slices.MaxFunc([]time.Time{d.givenAt, d.heldAt[in.Target]}, time.Time.Compare)
}
