package state

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/portfolio"
)

// A Lister encodes a book's positions for a statement.
type Lister struct {
	Accounts *Directory
	Codes    []uint64
	// Account is the account number of the position before, plus one. The identifier is written only when the account
	// changes.
	Account uint64
	// room has the last identifier that was written, and end is where its code ends.
	room idBuffer
	end  int
}

func (l *Lister) Append(list []byte, held Entry) []byte {
	return portfolio.AppendPosition(list, l.name(held.Account), l.Codes[held.Asset], held.Quantity)
}

// AppendAll is Append for entries that are in order. It looks several assets' codes up at once, so that the cache misses overlap.
func (l *Lister) AppendAll(list []byte, entries []Entry) []byte {
	var codes [64]uint64
	for some := range slices.Chunk(entries, len(codes)) {
		for i := range some {
			codes[i] = l.Codes[some[i].Asset]
		}
		for i := range some {
			list = portfolio.AppendPosition(list, l.name(some[i].Account), codes[i], some[i].Quantity)
		}
	}
	return list
}

// name returns an account's identifier, or nothing if the position before was of the same account.
func (l *Lister) name(account uint64) (id []byte) {
	switch {
	case l.Account == account+1:
		return nil
	case l.Account == account && l.end > 0:
		id, l.end = l.Accounts.decodeAt(l.end, &l.room)
	default:
		id, l.end = l.Accounts.decode(account, &l.room)
	}
	l.Account = account + 1
	return id
}
