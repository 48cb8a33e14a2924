package ledger

import (
	"math"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// AppendBooks appends a member's positions and open instructions, as docs/histories.md specifies a day's books. Like
// Write, it holds up execution only for moments.
func (s *Snapshot) AppendBooks(out []byte, id uint64) []byte {
	member, _ := s.at.Members.Index(id)
	var list []byte
	l := state.Lister{Accounts: new(s.accounts(member)), Codes: s.at.Assets.Codes}
	for entries := range s.positions(member, state.Position{}) {
		list = l.AppendAll(list, entries)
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
