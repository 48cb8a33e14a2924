package state

import (
	"crypto/sha256"

	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/protocol/portfolio"
)

// A speller knows the identifiers of a book's accounts.
type speller interface {
	spell(account uint64, room *idBuffer) []byte
}

// A Lister encodes a book's positions for a statement.
type Lister struct {
	Accounts speller
	Codes    []uint64
	// Account is the account number of the position before, plus one. The identifier is written only when the account
	// changes.
	Account uint64
	room    idBuffer
}

func (l *Lister) Append(list []byte, held Entry) []byte {
	var id []byte
	if l.Account != held.Account+1 {
		id, l.Account = l.Accounts.spell(held.Account, &l.room), held.Account+1
	}
	return portfolio.AppendPosition(list, id, l.Codes[held.Asset], held.Quantity)
}

func HashList(b *Book, known *Assets) [32]byte {
	const hashedAtOnce = 8 << 10
	sum, l := sha256.New(), Lister{Accounts: &b.Accounts, Codes: known.Codes}
	list := make([]byte, 0, 2*hashedAtOnce)
	for entries := range b.All() {
		for _, held := range entries {
			list = l.Append(list, held)
		}
		if len(list) >= hashedAtOnce {
			sum.Write(list)
			list = list[:0]
		}
	}
	sum.Write(list)
	return [32]byte(sum.Sum(nil))
}

// StoredIdentifiers reads a directory's text from the start of a group on. It can spell accounts only in rising order,
// and always into the same room, since an identifier begins like the one before.
type StoredIdentifiers struct {
	*codec.Decoder
	// Next is the account whose code comes next, and length is that of the identifier before it.
	Next   uint64
	length int
}

func (s *StoredIdentifiers) spell(account uint64, room *idBuffer) []byte {
	for ; s.Next <= account && s.Err == nil; s.Next++ {
		if code := decodeIdentifierAfter(s.Decoder, s.length); s.Err == nil {
			s.length = int(code[0]) + copy(room[code[0]:], code[1:])
			room[s.length-1] &^= lastCharacter
		}
	}
	return room[:s.length]
}
