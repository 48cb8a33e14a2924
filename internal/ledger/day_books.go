package ledger

import (
	"math"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// AppendBooks appends a member's positions and open instructions, as docs/histories.md specifies a day's books. Like
// Write, it holds up execution only to copy the member's positions.
func (s *Snapshot) AppendBooks(out []byte, id uint64) []byte {
	member, _ := s.at.Members.Index(id)
	held := state.NewBook()
	s.ledger.mutex.Lock()
	s.ledger.copyBook(held, s.at, member)
	s.ledger.mutex.Unlock()

	const usualPositionSize = 16
	list, l := make([]byte, 0, usualPositionSize*held.Size), state.Lister{Accounts: &held.Accounts, Codes: s.at.Assets.Codes}
	for entries := range held.All() {
		for _, position := range entries {
			list = l.Append(list, position)
		}
	}
	out = wire.AppendBytes(out, list)

	var leaf []byte
	listed, _ := s.at.listOpen(Listing{Member: id, Limit: math.MaxInt}, bookmark{})
	for _, open := range listed {
		leaf = open.Progress.Append(instruction.AppendLeaf(leaf[:0], open.Body, open.Step, instruction.Salt{}))
		out = wire.AppendBytes(out, leaf)
	}
	return out
}
