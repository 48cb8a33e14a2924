package receipt

import (
	"cmp"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Showing returns a copy that reads otherwise, as with a desk's own names for its accounts. Its file is still this receipt's.
func (r *Receipt) Showing(in instruction.Instruction, progress instruction.Progress) *Receipt {
	shown := *r
	shown.Instruction, shown.Progress, shown.proven = in, progress, cmp.Or(r.proven, r)
	return &shown
}

// Showing is like Receipt.Showing.
func (s *Statement) Showing(positions []Position) *Statement {
	shown := *s
	shown.Positions, shown.proven = positions, cmp.Or(s.proven, s)
	return &shown
}
