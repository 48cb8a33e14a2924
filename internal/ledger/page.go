package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// maxPageEntries keeps a page to a few cache lines.
	maxPageEntries = 48
	// overhang follows a page's entries, so that any field can be read as a whole word.
	overhang = 8
)

// entry is a position and its quantity.
type entry struct {
	position
	quantity uint64
}

// page is a few neighbouring positions, in order. Each field takes as many bytes
// as the page's largest needs, and account numbers count from the page's floor,
// which the book keeps. So a position usually takes 8 bytes, and can still be
// found by bisection and changed in place.
type page struct {
	data  []byte
	count uint8
	// An entry is its account, asset and quantity, which end at these offsets.
	accountEnd, assetEnd, size uint8
}

func widthOf(value uint64) uint8 { return uint8((bits.Len64(value) + 7) / 8) }

// pack makes a page of entries whose accounts are at least floor.
func pack(floor uint64, entries []entry) page {
	var accounts, assets, quantities uint64
	for _, e := range entries {
		accounts, assets, quantities = accounts|(e.account-floor), assets|uint64(e.asset), quantities|e.quantity
	}
	p := page{count: uint8(len(entries)), accountEnd: widthOf(accounts)}
	p.assetEnd = p.accountEnd + widthOf(assets)
	p.size = p.assetEnd + widthOf(quantities)
	p.resize(len(entries))
	for i, e := range entries {
		p.put(i, floor, e)
	}
	return p
}

// resize takes no more spare room than the allocator would waste anyway.
func (p *page) resize(count int) {
	length := count*int(p.size) + overhang
	if length > cap(p.data) {
		p.data = append(slices.Grow([]byte(nil), length), p.data...)
	}
	p.data, p.count = p.data[:length], uint8(count)
}

var widthMasks = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

func (p *page) field(i int, start, end uint8) uint64 {
	return binary.LittleEndian.Uint64(p.data[i*int(p.size)+int(start):]) & widthMasks[(end-start)%16]
}

func (p *page) position(i int, floor uint64) position {
	return position{floor + p.field(i, 0, p.accountEnd), uint32(p.field(i, p.accountEnd, p.assetEnd))}
}

func (p *page) quantity(i int) uint64 { return p.field(i, p.assetEnd, p.size) }

// replace changes a quantity, unless the new one is too wide.
func (p *page) replace(i int, quantity uint64) bool {
	word, mask := p.data[i*int(p.size)+int(p.assetEnd):], widthMasks[(p.size-p.assetEnd)%16]
	if quantity > mask {
		return false
	}
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)&^mask|quantity)
	return true
}

// put overwrites an entry with one that fits. It goes field by field, lowest
// first, and spoils the bytes that follow.
func (p *page) put(i int, floor uint64, e entry) {
	at := p.data[i*int(p.size):]
	binary.LittleEndian.PutUint64(at, e.account-floor)
	binary.LittleEndian.PutUint64(at[p.accountEnd:], uint64(e.asset))
	binary.LittleEndian.PutUint64(at[p.assetEnd:], e.quantity)
}

func (p *page) fits(floor uint64, e entry) bool {
	return widthOf(e.account-floor) <= p.accountEnd && widthOf(uint64(e.asset)) <= p.assetEnd-p.accountEnd &&
		widthOf(e.quantity) <= p.size-p.assetEnd
}

// find returns where a position is, or where it belongs.
func (p *page) find(floor uint64, wanted position) (at int, found bool) {
	wanted.account -= floor
	data, size, assetStart := p.data, int(p.size), int(p.accountEnd)
	accountMask, assetMask := widthMasks[p.accountEnd%16], widthMasks[(p.assetEnd-p.accountEnd)%16]
	// One more than the count, since the position may belong at the end.
	for rest := int(p.count) + 1; rest > 1; rest -= rest >> 1 {
		offset := (at + rest>>1 - 1) * size
		probe := position{binary.LittleEndian.Uint64(data[offset:]) & accountMask, uint32(binary.LittleEndian.Uint64(data[offset+assetStart:]) & assetMask)}
		at += rest >> 1 & probe.precedes(wanted)
	}
	return at, at < int(p.count) && p.position(at, 0) == wanted
}

// insert adds an entry that fits.
func (p *page) insert(at int, floor uint64, e entry) {
	size := int(p.size)
	p.resize(int(p.count) + 1)
	copy(p.data[(at+1)*size:], p.data[at*size:])
	next := [overhang]byte(p.data[(at+1)*size:])
	p.put(at, floor, e)
	copy(p.data[(at+1)*size:], next[:])
}

func (p *page) remove(at int) {
	copy(p.data[at*int(p.size):], p.data[(at+1)*int(p.size):])
	p.resize(int(p.count) - 1)
}

func (p *page) appendTo(entries []entry, floor uint64) []entry {
	for i := range int(p.count) {
		entries = append(entries, entry{p.position(i, floor), p.quantity(i)})
	}
	return entries
}

// touch reads from each cache line, and returns a number that means nothing.
func (p *page) touch() (sum byte) {
	const cacheLine = 64
	for at := 0; at < len(p.data); at += cacheLine {
		sum += p.data[at]
	}
	return sum + p.data[len(p.data)-1]
}
