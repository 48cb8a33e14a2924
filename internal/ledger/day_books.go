package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// AppendBooks appends a member's positions and open instructions, as docs/specification/histories.md specifies a day's books. Like
// Write, it holds up execution only for moments.
func (s *Snapshot) AppendBooks(out []byte, id uint64) []byte {
	member, _ := s.at.Members.Index(id)
	list := s.list[:0]
	l := state.Lister{Accounts: new(s.accounts(member)), Codes: s.at.Assets.Codes}
	for entries := range s.positions(member, state.Position{}) {
		list = l.AppendAll(doubled(list), entries)
	}
	out, s.list = wire.AppendBytes(out, list), list

	var leaf []byte
	add := func(open *OpenTrade, body []byte) {
		leaf = open.Progress.Append(instruction.AppendLeaf(leaf[:0], body, open.Step, instruction.Salt{}))
		out = wire.AppendBytes(doubled(out), leaf)
	}
	var listed []OpenTrade
	for start := new(bookmark); start != nil; { // A busy member's whole list would take 100 MB.
		listed, start = s.at.listOpen(listed, Listing{Member: id, Limit: 128}, *start)
		for i := range listed {
			prefetch.Slice(listed[i].Body)
		}
		for i := range listed {
			open := &listed[i]
			if open.SellersBody != nil && instruction.SenderOf(open.SellersBody) != id && s.at.amendments.Epoch.Version > genesis.OldestVersion {
				add(open, open.SellersBody)
			}
			add(open, open.Body)
		}
	}
	return out
}

// doubled gives a list that is nearly full twice the room. By itself a long one grows by a quarter, and leaves four times
// its size in garbage.
func doubled(list []byte) []byte {
	if cap(list)-len(list) > len(list)/8 {
		return list
	}
	return slices.Grow(list, len(list))
}
