package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// The ledger can't remember every ref for ever, and must never carry out the same terms twice.
// So the terms include the signing time (the field Stamp), and the ledger ignores any instruction that
// was signed before its horizon. An instruction in a block was signed before that block's edge, which
// is up to 30 s after the block's time. So once the horizon has passed the edge, no copy of that
// instruction can be carried out again, whatever its expiry, and its ref can be forgotten.
//
//	        horizon                                 the block's time   edge
//	───────────┼──────────────────────────────────────────────┼─────────┼────────────
//	 too old   │  every use of these terms is in the ref log            │ postdated
//
// The few instructions whose signing times are beyond the edge are remembered apart: see postdated.go.

const (
	// MaxClockAllowance is how far, in milliseconds, a desk's clock may be ahead of a block's before its instructions count as postdated.
	MaxClockAllowance = genesis.MaxClockAllowance
	// marksPerWindow is how many Marks are set in the span of one window. Refs are forgotten a Mark at a time, and so
	// in steps of about a 32nd of the window.
	marksPerWindow = 32
)

// A Mark is a point at which the ref log can be cut, to forget the entries before it. It is always the end of a block.
type Mark struct {
	Height uint64
	// Refs is the length of the log after that block.
	Refs uint64
	// Edge is later than the signing times of all instructions up to that block, except the postdated.
	Edge int64
}

// mayForget reports whether the refs up to a mark may be forgotten. Enough time must have passed, enough heights, and
// enough newer refs. If time alone counted, the first block after a long stall would make every instruction that had
// waited through the stall too old. A healthy chain makes two heights in each block interval, so the condition on
// heights holds nothing back unless the chain runs at under half speed.
func mayForget(parameters *genesis.Parameters, mark, newest Mark, now int64) bool {
	return now-mark.Edge >= int64(parameters.RefWindow) &&
		newest.Height-mark.Height >= uint64(parameters.RefWindow/parameters.BlockInterval) &&
		newest.Refs-mark.Refs >= uint64(parameters.RefsKept)
}

// Remembered is the part of the ref log that has not been forgotten after a block: the entries after the mark
// Forgotten, up to the mark Newest.
type Remembered struct{ Forgotten, Newest Mark }

// TooOld reports whether a signing time is before the horizon, so that the ledger can't say what became of its instruction.
func (r Remembered) TooOld(stamp int64) bool { return stamp < r.Forgotten.Edge }

// memory is what the ledger knows of refs, beside the log itself.
type memory struct {
	Remembered
	// marks are where the log will be cut, oldest first.
	marks     []Mark
	postdated *postdated
}

func (m *memory) lastMark() Mark {
	if len(m.marks) == 0 {
		return m.Forgotten
	}
	return m.marks[len(m.marks)-1]
}

// moveWindow is the first thing that a block does. It sets a new mark if one is due, forgets the refs
// that are out of the window, and logs again the postdated refs whose time has come.
func (x *execution) moveWindow() {
	m, parameters, now := &x.memory, &x.amendments.Epoch.Parameters, x.block.Time
	window, last := int64(parameters.RefWindow), m.lastMark()
	if window > 0 && m.Newest.Edge-last.Edge > window/marksPerWindow && m.Newest.Refs-last.Refs >= uint64(parameters.RefsKept)/marksPerWindow {
		m.marks = append(slices.Clip(m.marks), m.Newest)
	}
	m.Newest.Height, m.Newest.Edge = x.height, max(m.Newest.Edge, now+int64(parameters.ClockAllowance()))
	for len(m.marks) > 0 && mayForget(parameters, m.marks[0], m.Newest, now) {
		m.Forgotten, m.marks = m.marks[0], m.marks[1:]
	}
	x.releasePostdated()
}

func (e encoder) memory(m memory) {
	e.number(len(m.marks))
	for _, mark := range append([]Mark{m.Forgotten, m.Newest}, m.marks...) {
		e.numbers(mark.Height, mark.Refs, uint64(mark.Edge))
	}
	e.postdated(m.postdated)
}

func (d *decoder) memory() memory {
	marks := make([]Mark, 2+d.count(unlimited))
	for i := range marks {
		marks[i] = Mark{d.number(), d.number(), int64(d.number())}
	}
	return memory{Remembered{marks[0], marks[1]}, marks[2:], d.postdated()}
}
