package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A member's positions can run to millions, so they are listed a page at a time. The pages of one listing must all be
// as of one block, or a transfer that is made between the reading of two pages could show twice or not at all. So when
// a listing needs more than one page, we keep the layer of the block that was final at its first page for a while,
// and later pages are read as of that layer. Nothing is kept for any one caller, so a thousand listings cost
// no more memory than one.

// listingLife is for how many seconds after a page a listing can be continued.
const listingLife = 32

// longestLayerListing bounds that for a listing that keeps a layer, since each later block's undo log is kept with it. It is
// enough for 4 million positions from 160 ms away.
const longestLayerListing = 4 * listingLife

// An instant is a block's height and time.
type instant struct {
	height uint64
	time   int64
}

func (r *registry) instant() instant { return instant{r.Height, r.Time} }

// isOlderThan reports whether a block is over so many seconds older than the final one. It must be as many heights
// older too, since the time jumps after a stall. Empty blocks have no time of their own, so enough heights count anyway.
func isOlderThan(seconds uint64, old, final instant) bool {
	const mostHeightsASecond = 16
	heights := final.height - min(old.height, final.height)
	return heights > seconds && (final.time-old.time > int64(1000*seconds) || heights > mostHeightsASecond*seconds)
}

var (
	// ErrListingExpired means that a listing's block is too old to be continued.
	ErrListingExpired = errors.New("this node no longer has the listing's height: start again from the first page")

	errBadToken = errors.New("is not one that this node gave out")
)

// A Listing asks for one page of a member's positions or open trades.
type Listing struct {
	Member uint64
	// Account, if not empty, is the one account whose positions to list.
	Account string
	// Shows, if not nil, says which accounts' positions the reader may see. No page or token tells of any other.
	Shows func(instruction.Account) bool
	// Only, if not nil, is the one counterparty whose instructions to list.
	Only *uint64
	// Refs, if there are any, are those of the only instructions to list, whoever has sent them.
	Refs []string
	// Token is empty for the first page, and otherwise the Next of the page before.
	Token []byte
	Limit int
}

// A Page is part of a listing, as of the block that was final at its first page.
type Page[Item any] struct {
	Height uint64
	Items  []Item
	// Next is the token for the next page, and is empty on the last page. A short page need not be the last.
	Next []byte
}

// A bookmark is what a token holds: where the next page starts. Positions use from,
// and open trades use number.
type bookmark struct {
	from   state.Position
	number uint64
}

func (b *bookmark) token(height uint64) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint32(wire.AppendUvarints(nil, height, b.from.Account), b.from.Asset), b.number)
}

func readToken(token []byte) (height uint64, start bookmark, _ error) {
	r := wire.NewReader(token)
	height = r.Uvarint()
	start = bookmark{state.Position{Account: r.Uvarint(), Asset: r.Uint32()}, r.Uvarint()}
	if r.Finish() != nil {
		return 0, start, errBadToken
	}
	return height, start, nil
}

// resume returns the layer that a listing reads, and the place where the page starts. The layer is kept until finish is
// called.
func (l *Ledger) resume(token []byte) (at *layer, start bookmark, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	at = l.layers[l.final]
	if len(token) > 0 {
		var height uint64
		if height, start, err = readToken(token); err != nil {
			return nil, start, err
		}
		index := slices.IndexFunc(l.layers, func(old *layer) bool { return old.Height == height && l.isListed(old) })
		if index < 0 {
			return nil, start, ErrListingExpired
		}
		at = l.layers[index]
	}
	at.snapshots++
	return at, start, nil
}

// finish lets go of the layer that resume kept, and returns the token of the next page, if there is one.
func (l *Ledger) finish(at *layer, next *bookmark) (token []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if next != nil {
		at.listedAt, token = new(l.layers[l.final].instant()), next.token(at.Height)
	}
	at.snapshots--
	l.trim()
	return token
}

// isListed reports whether a listing may still come back for a layer.
func (l *Ledger) isListed(old *layer) bool {
	final := l.layers[l.final].instant()
	return old.listedAt != nil && !isOlderThan(listingLife, *old.listedAt, final) && !isOlderThan(longestLayerListing, old.instant(), final)
}

// Holding is a quantity of one asset in one account.
type Holding struct {
	Account  instruction.Account
	Asset    string
	Quantity uint64
}

// ListPositions lists non-zero positions. Pages follow the order in which the accounts
// were opened, and each is sorted by account identifier and then by asset.
func (l *Ledger) ListPositions(listing Listing) (Page[Holding], error) {
	at, start, err := l.resume(listing.Token)
	if err != nil {
		return Page[Holding]{}, err
	}
	wanted := state.Span{From: start.from, End: everyPosition.End}
	names, only, open := l.accountsAt(at, listing.Member, listing.Account)
	if listing.Account != "" && !open {
		return Page[Holding]{at.Height, nil, l.finish(at, nil)}, nil
	}
	if open {
		wanted.End.Account = only
		if start.from.Account < only {
			wanted.From = state.Position{Account: only}
		}
	}
	var shown []state.Entry
	var next *bookmark
reading:
	for entries := range l.readsOf(new(entryRoom), at, listing.Member, wanted, min(listing.Limit, math.MaxInt-1)+1) {
		for _, entry := range entries {
			if listing.Shows != nil && !listing.Shows(instruction.Account{Member: listing.Member, ID: names.ID(entry.Account)}) {
				continue
			} else if len(shown) == listing.Limit {
				next = &bookmark{from: entry.Position}
				break reading
			}
			shown = append(shown, entry)
		}
	}
	return Page[Holding]{at.Height, holdings(listing.Member, shown, &names, at.Assets), l.finish(at, next)}, nil
}

var everyPosition = state.Span{End: state.Position{Account: math.MaxUint64, Asset: state.UnknownAsset}}

// readsOf yields a span's entries as they were after a layer's block, at most limit at a time. Execution can go on between two reads.
func (l *Ledger) readsOf(room *entryRoom, at *layer, member uint64, wanted state.Span, limit int) iter.Seq[[]state.Entry] {
	return func(yield func([]state.Entry) bool) {
		for {
			entries, read := l.entriesAt(l.locked, room, at, member, wanted, limit)
			if !yield(entries) || read == wanted {
				return
			}
			wanted.From = read.End
		}
	}
}

// accountsAt returns a directory that can name the accounts which a member had after a committed layer's block. It also
// looks up the account with the given id, in the current state. So it may find an account that was opened after that
// block, which does no harm, since the account held nothing then.
func (l *Ledger) accountsAt(at *layer, member uint64, id string) (names state.Directory, account uint64, open bool) {
	index, known := at.Members.Index(member)
	if !known {
		return names, 0, false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	accounts := &l.store.Books[index].Accounts
	account, open = accounts.Find(id)
	return accounts.Names(), account, open
}

// An entryRoom is memory that one call of entriesAt leaves to the next.
type entryRoom struct{ present, undone []state.Entry }

// entriesAt returns the first entries of a span as they were after a layer's block, and the part of the span that they
// cover. It copies the current entries, and then takes back the later blocks' changes. Taking them back can be slow, so
// it is done outside the lock, where it doesn't hold up execution.
func (l *Ledger) entriesAt(locked func(func()), room *entryRoom, at *layer, member uint64, within state.Span, limit int) ([]state.Entry, state.Span) {
	index, known := at.Members.Index(member)
	if !known {
		return nil, within
	}
	var later []state.UndoLog
	locked(func() {
		room.present, later = l.store.Books[index].Read(room.present[:0], within, limit), l.undoBetween(at, l.tip())
		if len(later) > 0 {
			later[len(later)-1].Freeze(index) // Its block may go on.
		}
	})
	entries := within.Cut(room.present, limit)
	if earlier := state.Overwritten(index, within, later); len(earlier) > 0 {
		room.undone = state.Overlay(room.undone[:0], entries, earlier)
		entries = within.Cut(room.undone, limit)
	}
	return entries, within
}

func holdings(member uint64, entries []state.Entry, accounts *state.Directory, known *state.Assets) []Holding {
	holdings := make([]Holding, len(entries))
	names := map[uint32]string{}
	for i, e := range entries {
		if names[e.Asset] == "" {
			names[e.Asset] = state.AssetName(known.Codes[e.Asset])
		}
		holdings[i] = Holding{instruction.Account{Member: member, ID: accounts.ID(e.Account)}, names[e.Asset], e.Quantity}
	}
	slices.SortFunc(holdings, func(a, b Holding) int {
		return cmp.Or(instruction.CompareAccountIDs(a.Account.ID, b.Account.ID), strings.Compare(a.Asset, b.Asset))
	})
	return holdings
}

// Positions returns all of a member's final positions at once, and their height.
func (l *Ledger) Positions(member uint64) (uint64, []Holding) {
	page, _ := l.ListPositions(Listing{Member: member, Limit: math.MaxInt}) // Only a token can be wrong.
	return page.Height, page.Items
}
