package ledger

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledger/payouts"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/ledger/trades"
	"github.com/tidewater-clearing/tidewater/internal/ledger/users"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// An Importer builds a ledger from plain values, for a chain that continues another. Add to it in the order of its
// methods. What it is given must be a state that a ledger can have: it checks nothing.
type Importer struct {
	file  *genesis.File
	at    *layer
	books []*state.Book
}

// NewImporter starts the state after a block.
func NewImporter(file *genesis.File, height uint64, time int64, roles genesis.Roles, used *refs.Memory) *Importer {
	parts := registry{
		Version:  state.Version{Height: height, Time: time, Clock: time, Members: state.NewMembers(roles), Assets: new(state.Assets)},
		register: trades.NewRegister(), payouts: payouts.NewRegister(),
		refs: used, users: new(users.Register), amendments: amendments.New(epoch.First(file)),
	}
	return &Importer{file: file, at: &layer{registry: parts}}
}

// AddAsset adds the next bond or currency, with its issuer or cash agent.
func (im *Importer) AddAsset(name string, owner uint64) {
	im.at.Assets.Add(state.AssetCode(name))
	im.at.Assets.Owners, im.at.Supplies = append(im.at.Assets.Owners, owner), append(im.at.Supplies, state.Supply{})
}

// CloseBond says that the last asset added has been repaid. The first block ends its open trades.
func (im *Importer) CloseBond() {
	im.at.Terms.Put(uint32(len(im.at.Supplies)-1), state.Terms{Repaid: true})
	im.at.register.BeginReview(nil)
}

// An ImportedMember is a member with its accounts and positions.
type ImportedMember struct {
	ID  uint64
	BIC string
	// Keys are by version, and KeyHeights say when each was brought in.
	Keys                  []instruction.Key
	KeyHeights            []uint64
	Suspended             bool
	SuspendedAt           uint64
	Notice                *Notice
	AssetsMade, ExtraRoom int
	Accounts              []Account
	// Positions are by account and then by asset. None is zero.
	Positions []ImportedPosition
}

// An ImportedPosition names its account and its asset by the order in which they were added.
type ImportedPosition struct {
	Account, Asset uint32
	Quantity       uint64
}

// AddMember adds the next member.
func (im *Importer) AddMember(m ImportedMember) {
	added := state.MemberRecord{ID: m.ID, BIC: m.BIC, Suspended: m.Suspended, SuspendedAt: m.SuspendedAt, Notice: m.Notice, AssetsMade: m.AssetsMade, ExtraRoom: m.ExtraRoom}
	for version, key := range m.Keys {
		added.Keys = append(added.Keys, state.MemberKey{Key: key, Height: m.KeyHeights[version]}) // It has no origin, since the genesis lists it.
	}
	im.at.Members.Add(added)

	b := state.NewBook()
	for _, account := range m.Accounts {
		number, _ := b.Accounts.Add(account.ID)
		b.Accounts.SetUnsolicited(number, account.Unsolicited)
	}
	for some := range slices.Chunk(m.Positions, state.EntriesAtOnce) {
		entries := make([]state.Entry, len(some))
		for i, p := range some {
			entries[i] = state.Entry{Position: state.Position{Account: uint64(p.Account), Asset: p.Asset}, Quantity: p.Quantity}
			im.at.Supplies[p.Asset] = im.at.Supplies[p.Asset].Plus(p.Quantity)
		}
		b.Extend(entries)
	}
	im.books = append(im.books, b)
}

// AddTrade adds the next open trade. If it is short, the first block tries it again.
func (im *Importer) AddTrade(open ImportedTrade) {
	im.at.register.Import(open, state.Origin{Version: &im.at.Version, Books: im.books}, im.file.Calendar())
}

// AddPayout adds the next open payout.
func (im *Importer) AddPayout(open ImportedPayout) {
	im.at.payouts.Import(open, state.Origin{Version: &im.at.Version, Books: im.books})
}

// Snapshot returns the state. What it writes is an opening state, for a genesis that has a Predecessor.
func (im *Importer) Snapshot() *Snapshot {
	return newLedger(im.file, im.at, im.books, trades.QueuesOf(im.at.register)).Snapshot()
}

// openImported is Open for such a genesis. The table and the waiting amendments come from the genesis, since they name
// the chain's id, which covers the opening state.
func openImported(file *genesis.File, opening io.Reader, size int64) (*Ledger, error) {
	sum := sha256.New()
	l, err := Restore(file, file.Predecessor.Height, io.TeeReader(opening, sum), size)
	if err != nil || genesis.Hash(sum.Sum(nil)) != file.Opening {
		return nil, errors.Join(errors.New("the opening state is not the one that the genesis file names"), err)
	}
	waiting := make([]*epoch.Amendment, len(file.Predecessor.Amendments))
	for i, encoded := range file.Predecessor.Amendments {
		if waiting[i], err = epoch.DecodeAmendment(encoded); err != nil {
			return nil, fmt.Errorf("predecessor.amendments[%d]: %w", i, err)
		}
	}
	l.tip().amendments = amendments.New(epoch.First(file), waiting...)
	l.publishMembership(l.tip())
	return l, nil
}
