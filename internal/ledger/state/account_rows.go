package state

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// In a checkpoint each group of accounts is a row. Its key is its first account, as a Party's word. Its value is its byte
// of unsolicited, and then its coded identifiers.

// AccountsFrom yields the rows from a key on. accounts returns a member's directory.
func AccountsFrom(first uint64, members int, accounts func(member uint32) Directory) rowlog.Rows {
	return func(yield func(uint64, []byte) bool) {
		var row []byte
		for at := PartyOf(first); int(at.Member) < members; at = (Party{Member: at.Member + 1}) {
			for d := accounts(at.Member); at.Account < uint64(d.count); at.Account += GroupSize {
				if row = d.appendGroup(row[:0], at.Account/GroupSize); !yield(at.Word(), row) {
					return
				}
			}
		}
	}
}

// WrittenAccounts yields the rows of the accounts that some blocks opened or changed, given their logs.
func WrittenAccounts(logs []UndoLog, accounts func(member uint32) Directory) rowlog.Rows {
	return func(yield func(uint64, []byte) bool) {
		groups := map[uint32][]uint64{}
		for i := range logs {
			for member, changes := range logs[i].accounts {
				for _, change := range changes {
					groups[member] = append(groups[member], uint64(change.account/GroupSize))
				}
			}
		}
		var row []byte
		for _, member := range slices.Sorted(maps.Keys(groups)) {
			d := accounts(member)
			slices.Sort(groups[member])
			for _, group := range slices.Compact(groups[member]) {
				if row = d.appendGroup(row[:0], group); !yield(Party{member, group * GroupSize}.Word(), row) {
					return
				}
			}
		}
	}
}

func (d *Directory) appendGroup(row []byte, group uint64) []byte {
	end := len(d.text)
	if group+1 < uint64(len(d.starts)) {
		end = int(d.starts[group+1])
	}
	return append(append(row, d.unsolicited[group]), d.text[d.starts[group]:end]...)
}

// LoadAccounts takes the rows that read puts. If undo is nil, the books must have no accounts yet. Otherwise it records
// the changes there, as a block would.
func LoadAccounts(read func(rowlog.Put) error, books []*Book, undo *UndoLog) error {
	err := read(func(key uint64, value []byte) error {
		d := codec.DecoderOf(value)
		if key>>AccountBits >= uint64(len(books)) || key%GroupSize != 0 {
			d.Fail("bad account")
		} else {
			books[key>>AccountBits].Accounts.loadGroup(&d, PartyOf(key), undo)
		}
		return d.Finish()
	})
	for _, b := range books {
		if undo == nil && err == nil && !b.Accounts.Reserve(b.Accounts.count) {
			err = fmt.Errorf("%w: an account is repeated", wire.ErrMalformed)
		}
	}
	return err
}

func (d *Directory) loadGroup(row *codec.Decoder, first Party, undo *UndoLog) {
	var room idBuffer
	var code, id []byte
	unsolicited := row.Borrow(1)[0]
	for account := first.Account; account < first.Account+GroupSize && len(row.Window) > 0; account++ {
		if code, id = decodeIdentifier(row, len(id), &room); account > uint64(d.count) || account >= MaxAccounts {
			row.Fail("an account is missing")
		}
		opened := account == uint64(d.count)
		switch {
		case row.Err != nil:
			return
		case undo == nil && opened:
			d.appendCode(code)
		case undo != nil:
			number, added := d.Add(string(id))
			undo.recordAccount(first.Member, accountChange{uint32(number), added, d.TakesUnsolicited(number)})
			if number != account {
				row.Fail("an account has another number here")
				return
			}
		}
		d.SetUnsolicited(account, unsolicited>>(account%GroupSize)&1 != 0)
	}
}
