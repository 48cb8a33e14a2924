package trades

import "github.com/tidewater-clearing/tidewater/instruction"

// marks name the holds and releases that have acted on a trade, so that none acts twice: see instruction.MarkedRef. Each
// is a byte for the sides on which its request acted, and then the mark.
type marks string

const (
	markEntrySize = 1 + instruction.MarkSize
	maxMarksSize  = 2 * instruction.MaxMarks * markEntrySize
)

// after returns the marks once a request has acted, or the refusal that keeps it from acting. When there is no more
// room, a hold acts all the same, since a needless hold can be lifted and a delivery can't be undone.
func (m marks) after(request *instruction.Instruction, sides instruction.Sides) (marks, instruction.Outcome) {
	mark, count := marks(instruction.MarkIn(request.Ref)), 0
	if mark == "" {
		return m, instruction.Settled
	}
	for rest := m; rest != ""; rest = rest[markEntrySize:] {
		if instruction.Sides(rest[0]) != sides {
			continue
		}
		if count++; rest[1:markEntrySize] == mark {
			return m, instruction.Repeated
		}
	}
	switch {
	case count < instruction.MaxMarks:
		return m + marks([]byte{byte(sides)}) + mark, instruction.Settled
	case request.Kind != instruction.Hold:
		return m, instruction.LimitReached
	}
	return m, instruction.Settled
}
