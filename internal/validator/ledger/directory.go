package ledger

import (
	"hash/maphash"
	"math/bits"
	"slices"
)

// directory numbers one member's accounts in the order in which they were opened. A
// position names its account by that number, so an identifier is stored once however much
// the account holds, and a page stays as small as if members had chosen dense numbers.
//
// It holds no pointers but its four slices, and an account takes about 12 bytes beside
// its identifier. A Go map of strings would take five times that, and be scanned by the collector.
type directory struct {
	text []byte   // the identifiers, one after another
	ends []uint32 // where each one ends
	// unsolicited says of each account whether it takes bonds that its member has not signed for.
	unsolicited []bool
	// slots is a hash table with linear probing. A slot is zero, or an account's
	// number plus one, under eight bits of its identifier's hash.
	slots []uint32
}

const (
	slotNumberBits = 24
	// maxAccounts is the most that a directory can number.
	maxAccounts = 1<<slotNumberBits - 1
)

// Members choose the identifiers, so they must not be able to predict which ones collide.
var directorySeed = maphash.MakeSeed()

func hashID(id string) uint64 { return maphash.String(directorySeed, id) }

func (d *directory) size() int { return len(d.ends) }

func (d *directory) bytes(account uint64) []byte {
	if account == 0 {
		return d.text[:d.ends[0]]
	}
	return d.text[d.ends[account-1]:d.ends[account]]
}

func (d *directory) id(account uint64) string { return string(d.bytes(account)) }

func (d *directory) home(hash uint64) int {
	home, _ := bits.Mul64(hash, uint64(len(d.slots)))
	return int(home)
}

// candidate goes from a slot to the next that is empty or has the hash's eight bits.
func (d *directory) candidate(at int, hash uint64) int {
	for ; ; at++ {
		if at == len(d.slots) {
			at = 0
		}
		if slot := d.slots[at]; slot == 0 || uint8(slot>>slotNumberBits) == uint8(hash) {
			return at
		}
	}
}

func (d *directory) accountIn(at int) uint64 { return uint64(d.slots[at]&maxAccounts) - 1 }

// slotOf returns where an identifier is in the table, or where it belongs.
func (d *directory) slotOf(id string, hash uint64) int {
	at := d.candidate(d.home(hash), hash)
	for d.slots[at] != 0 && string(d.bytes(d.accountIn(at))) != id {
		at = d.candidate(at+1, hash)
	}
	return at
}

func (d *directory) find(id string) (account uint64, open bool) {
	if d.size() == 0 {
		return 0, false
	}
	at := d.slotOf(id, hashID(id))
	return d.accountIn(at), d.slots[at] != 0
}

// add opens an account, unless it is open already, and returns its number.
func (d *directory) add(id string) (account uint64, added bool) {
	if 4*d.size() >= 3*len(d.slots) {
		d.reserve(2 * d.size())
	}
	hash := hashID(id)
	at := d.slotOf(id, hash)
	if d.slots[at] != 0 {
		return d.accountIn(at), false
	}
	d.text = append(d.text, id...)
	d.ends, d.unsolicited = append(d.ends, uint32(len(d.text))), append(d.unsolicited, false)
	d.slots[at] = uint32(hash)<<slotNumberBits | uint32(d.size())
	return uint64(d.size() - 1), true
}

// reserve makes room for that many accounts in all. It enters them oldest first, as removeNewest needs.
func (d *directory) reserve(count int) {
	d.ends, d.unsolicited = slices.Grow(d.ends, count-d.size()), slices.Grow(d.unsolicited, count-d.size())
	d.slots = make([]uint32, count+count/2+8)
	for account := range uint64(d.size()) {
		hash := maphash.Bytes(directorySeed, d.bytes(account))
		at := d.home(hash)
		for d.slots[at] != 0 {
			at = (at + 1) % len(d.slots)
		}
		d.slots[at] = uint32(hash)<<slotNumberBits | uint32(account+1)
	}
}

// removeNewest can simply empty the account's slot, since no other was entered after it.
func (d *directory) removeNewest() {
	newest := d.size() - 1
	id := d.id(uint64(newest))
	if d.slots != nil {
		d.slots[d.slotOf(id, hashID(id))] = 0
	}
	d.text, d.ends, d.unsolicited = d.text[:len(d.text)-len(id)], d.ends[:newest], d.unsolicited[:newest]
}

// copyTo makes a copy that can name accounts but not find them. It shares the identifiers,
// which never change unless the block that opened them is undone.
func (d *directory) copyTo(other *directory) {
	*other = directory{text: d.text, ends: d.ends, unsolicited: append(other.unsolicited[:0], d.unsolicited...)}
}
