package ledger

import (
	"math"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// AppendBooks appends a member's positions and open instructions, as docs/receipts.md specifies a day's books. Like
// Write, it holds up execution only to copy the member's positions.
func (s *Snapshot) AppendBooks(out []byte, id uint64) []byte {
	member, _ := s.at.members.index(id)
	held := newBook()
	s.ledger.mutex.Lock()
	s.ledger.copyBook(held, s.at, member)
	s.ledger.mutex.Unlock()

	const usualPositionSize = 16
	list, l := make([]byte, 0, usualPositionSize*held.size), lister{accounts: &held.accounts, codes: s.at.assets.codes}
	for entries := range held.all() {
		for _, position := range entries {
			list = l.append(list, position)
		}
	}
	out = wire.AppendBytes(out, list)

	var leaf []byte
	for _, open := range s.at.openInstructionsOf(member) {
		leaf = open.Progress.Append(instruction.AppendLeaf(leaf[:0], open.Body, open.Step, instruction.Salt{}))
		out = wire.AppendBytes(out, leaf)
	}
	return out
}

func (at *layer) openInstructionsOf(member uint32) (open []OpenTrade) {
	for t := range at.register.tradesOf(member, 0) {
		open = t.appendListed(open, member)
	}
	open, _ = at.payouts.appendListed(open, member, bookmark{}, math.MaxInt)
	return open
}
