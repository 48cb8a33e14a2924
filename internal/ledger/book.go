package ledger

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

const (
	// MaxPosition is the most of one asset that one account can hold.
	MaxPosition = math.MaxInt64
	// maxPositions bounds one member's non-zero positions.
	maxPositions = 1 << 24

	assetBits = 20
	// An account number below narrowLimit shares one word with an asset's index.
	narrowLimit = 1 << (64 - assetBits)
)

// book is one member's non-zero positions.
type book struct {
	narrow table
	// wide is the slower and larger home of account numbers over 13 digits.
	wide map[position]uint64
}

// position names a quantity within a book.
type position struct {
	account uint64
	asset   uint32
}

func (p position) packed() uint64 { return p.account<<assetBits | uint64(p.asset) }

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.account, other.account), cmp.Compare(p.asset, other.asset))
}

func (b *book) size() int { return b.narrow.used + len(b.wide) }

func (b *book) get(p position) uint64 {
	if p.account < narrowLimit {
		return b.narrow.get(p.packed())
	}
	return b.wide[p]
}

// set returns the quantity that was there.
func (b *book) set(p position, quantity uint64) uint64 {
	if p.account < narrowLimit {
		return b.narrow.set(p.packed(), quantity)
	}
	before := b.wide[p]
	switch {
	case quantity == 0:
		delete(b.wide, p)
	case b.wide == nil:
		b.wide = map[position]uint64{p: quantity}
	default:
		b.wide[p] = quantity
	}
	return before
}

func (b *book) clone() *book { return &book{b.narrow.clone(), maps.Clone(b.wide)} }

// drain yields the positions in order, and leaves the book unusable.
func (b *book) drain() iter.Seq2[position, uint64] {
	return func(yield func(position, uint64) bool) {
		for _, entry := range b.narrow.drain() {
			if !yield(position{entry.key >> assetBits, uint32(entry.key % (1 << assetBits))}, entry.value) {
				return
			}
		}
		for _, p := range slices.SortedFunc(maps.Keys(b.wide), position.compare) {
			if !yield(p, b.wide[p]) {
				return
			}
		}
	}
}

// holdings drains the book.
func (b *book) holdings(member uint64, known *assets) []Holding {
	holdings := make([]Holding, 0, b.size())
	names := map[uint32]string{}
	for p, quantity := range b.drain() {
		if names[p.asset] == "" {
			names[p.asset] = assetName(known.codes[p.asset])
		}
		holdings = append(holdings, Holding{instruction.Account{Member: member, Number: p.account}, names[p.asset], quantity})
	}
	slices.SortFunc(holdings, func(a, b Holding) int {
		if a.Account != b.Account {
			return cmp.Compare(a.Account.Number, b.Account.Number)
		}
		return strings.Compare(a.Asset, b.Asset)
	})
	return holdings
}

// undoLog is the quantities that one block overwrote. Each member's changes are
// chained, newest first, so one book can be taken back without reading the rest.
type undoLog struct {
	changes []change
	newest  []uint32 // by member index; counts from 1, and 0 is none
}

type change struct {
	account, before uint64
	asset, previous uint32
}

func (u *undoLog) record(member uint32, p position, before uint64) {
	for int(member) >= len(u.newest) {
		u.newest = append(u.newest, 0)
	}
	u.changes = append(u.changes, change{p.account, before, p.asset, u.newest[member]})
	u.newest[member] = uint32(len(u.changes))
}

func (u *undoLog) revert(member uint32, b *book) {
	if int(member) >= len(u.newest) {
		return
	}
	for at := u.newest[member]; at != 0; at = u.changes[at-1].previous {
		c := &u.changes[at-1]
		b.set(position{c.account, c.asset}, c.before)
	}
}
