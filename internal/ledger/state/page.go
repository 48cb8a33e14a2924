package state

import (
	"encoding/binary"
	"math/bits"
)

const (
	// pageSize is four cache lines.
	pageSize = 256
	// pageRoom is what the entries may take. The rest is the page's layout, and 8
	// spare bytes so that the last field can be read as a whole word.
	pageRoom = pageSize - 4 - 8
	// maxPageEntries is the most entries that a page can hold, with one byte for each position and one for its
	// quantity.
	maxPageEntries = pageRoom / 2
)

// Entry is a position and its quantity.
type Entry struct {
	Position
	Quantity uint64
}

// page is a few neighbouring positions, in order. Each field takes as many bytes as its largest value in the page
// needs, and account numbers count from the page's floor, which the book keeps. So a position usually takes 8 bytes,
// and can still be found by bisection and changed in place.
type page struct {
	count uint8
	layout
	data [pageSize - 4]byte
}

// layout says where an entry's account, asset and quantity end.
type layout struct{ accountEnd, assetEnd, size uint8 }

func widthOf(value uint64) uint8 { return uint8((bits.Len64(value) + 7) / 8) }

// layoutOf returns the narrowest layout for entries whose accounts are at least floor.
func layoutOf(floor uint64, entries []Entry) layout {
	var accounts, assets, quantities uint64
	for _, e := range entries {
		accounts, assets, quantities = accounts|(e.Account-floor), assets|uint64(e.Asset), quantities|e.Quantity
	}
	assetEnd := widthOf(accounts) + widthOf(assets)
	return layout{widthOf(accounts), assetEnd, assetEnd + widthOf(quantities)}
}

// roomFor returns how many bytes entries take as a page.
func roomFor(floor uint64, entries []Entry) int {
	return len(entries) * int(layoutOf(floor, entries).size)
}

// pack overwrites the page with entries that it has room for.
func (p *page) pack(floor uint64, entries []Entry) {
	p.count, p.layout = uint8(len(entries)), layoutOf(floor, entries)
	for i, e := range entries {
		p.put(i, floor, e)
	}
}

func (p *page) used() int { return int(p.count) * int(p.size) }

var widthMasks = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

func (l layout) masks() (account, asset, quantity uint64) {
	return widthMasks[l.accountEnd%16], widthMasks[(l.assetEnd-l.accountEnd)%16], widthMasks[(l.size-l.assetEnd)%16]
}

func (p *page) word(offset int) uint64 { return binary.LittleEndian.Uint64(p.data[offset : offset+8]) }

// position returns an entry's position, with the account's number relative to the page's floor.
func (p *page) position(i int) Position {
	account, asset, _ := p.masks()
	start := i * int(p.size)
	return Position{p.word(start) & account, uint32(p.word(start+int(p.accountEnd)) & asset)}
}

func (p *page) quantity(i int) uint64 {
	_, _, mask := p.masks()
	return p.word(i*int(p.size)+int(p.assetEnd)) & mask
}

// replace changes a quantity, unless the new one is too wide.
func (p *page) replace(i int, quantity uint64) bool {
	_, _, mask := p.masks()
	if quantity > mask {
		return false
	}
	offset := i*int(p.size) + int(p.assetEnd)
	binary.LittleEndian.PutUint64(p.data[offset:], p.word(offset)&^mask|quantity)
	return true
}

// put overwrites an entry with one that fits, and may also overwrite the 8 bytes after it.
func (p *page) put(i int, floor uint64, e Entry) {
	at := p.data[i*int(p.size):]
	binary.LittleEndian.PutUint64(at, e.Account-floor)
	binary.LittleEndian.PutUint64(at[p.accountEnd:], uint64(e.Asset))
	binary.LittleEndian.PutUint64(at[p.assetEnd:], e.Quantity)
}

// find returns the index at which a position is, or belongs. The account's number must be relative to the page's floor.
func (p *page) find(wanted Position) (at int) {
	account, asset, _ := p.masks()
	// There is one more possible place than there are entries, since the position may belong at the end.
	for rest := int(p.count) + 1; rest > 1; rest -= rest >> 1 {
		start := (at + rest>>1 - 1) * int(p.size)
		probe := Position{p.word(start) & account, uint32(p.word(start+int(p.accountEnd)) & asset)}
		at += rest >> 1 & probe.Precedes(wanted)
	}
	return at
}

// insert adds an entry, unless it is too wide or there is no room.
func (p *page) insert(at int, floor uint64, e Entry) bool {
	account, asset, quantity := p.masks()
	size := int(p.size)
	if p.used()+size > pageRoom || e.Account-floor > account || uint64(e.Asset) > asset || e.Quantity > quantity {
		return false
	}
	copy(p.data[(at+1)*size:], p.data[at*size:p.used()])
	next := p.word((at + 1) * size)
	p.put(at, floor, e)
	binary.LittleEndian.PutUint64(p.data[(at+1)*size:], next)
	p.count++
	return true
}

func (p *page) remove(at int) {
	copy(p.data[at*int(p.size):], p.data[(at+1)*int(p.size):p.used()])
	p.count--
}

func (p *page) appendTo(entries []Entry, floor uint64) []Entry {
	account, asset, quantity := p.masks()
	for start := 0; start < p.used(); start += int(p.size) {
		at := Position{floor + p.word(start)&account, uint32(p.word(start+int(p.accountEnd)) & asset)}
		entries = append(entries, Entry{at, p.word(start+int(p.assetEnd)) & quantity})
	}
	return entries
}

// touch loads the page into the processor's cache. The byte that it returns means nothing, and only keeps the compiler
// from dropping the loads.
func (p *page) touch() byte { return p.data[0] + p.data[64] + p.data[128] + p.data[192] }
