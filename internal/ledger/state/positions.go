package state

import (
	"encoding/binary"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A Party is an account, by the ledger's own numbers.
type Party struct {
	Member  uint32
	Account uint64
}

// AccountBits is enough for an account's number.
const AccountBits = slotNumberBits

// Word packs a party into one number, which sorts by member and then by account.
func (p Party) Word() uint64 { return uint64(p.Member)<<AccountBits | p.Account }

// PartyOf is the reverse of word.
func PartyOf(word uint64) Party { return Party{uint32(word >> AccountBits), word % (1 << AccountBits)} }

// A PositionKey names a position in an asset that need not exist yet.
type PositionKey struct {
	Party
	Asset uint64 // its code
}

// Place returns the account's place, with no asset chosen yet.
func (p Party) Place() Place { return Place{p.Member, Position{Account: p.Account}} }

// Party returns the place's account.
func (at Place) Party() Party { return Party{at.Member, at.Account} }

func (u *Update) PlaceOf(key PositionKey) Place {
	return Place{Member: key.Member, Position: Position{key.Account, u.Assets.Index(key.Asset)}}
}

// Balance returns how much may be taken from a position now.
func (u *Update) Balance(key PositionKey) uint64 {
	at := u.PlaceOf(key)
	return u.Usable(at, u.Read(&at))
}

// Write is the only way in which a block changes a position.
func (u *Update) Write(at Place, quantity uint64) { u.writeAt(&at, 0, quantity) }

// writeAt takes a guess at where the position is in its account's table.
func (u *Update) writeAt(place *Place, guess uint32, quantity uint64) {
	at := *place
	before := u.Books[at.Member].setAt(at.Position, guess, quantity)
	u.undo.record(at, before, quantity)
	u.BondWatcher.PositionChanged(at, before, quantity)
	u.liftLimits(at.Member, before, quantity)
	isBackdated := u.Belated && rule.EarlyTurnsGoInOrder.HoldsIn(u.Protocol) // The clock sees it at once, and no trade waits for it.
	if !isBackdated && !u.noteChange(at.Figure(), int64(quantity-before)) && quantity > before {
		u.CreditWatcher.Credited(at)
	}
	const enough = 4 << 10
	if u.scratch.written = binary.BigEndian.AppendUint64(u.scratch.written, quantity); len(u.scratch.written) >= enough {
		u.hashWritten()
	}
}

func (u *Update) hashWritten() {
	u.positions.Write(u.scratch.written)
	u.scratch.written = u.scratch.written[:0]
}

func (u *Update) Digest() [32]byte { return [32]byte(u.positions.Sum(nil)) }
