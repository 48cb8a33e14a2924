package ledger

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// directory numbers one member's accounts in the order in which they were opened. A position names its account by that
// number, so an identifier is stored once however much the account holds, and a page stays as small as if members had
// chosen dense numbers.
//
// A member's identifiers mostly begin alike, so they are front-coded: each is stored as the count of characters that it
// shares with the one before, and then the rest. An account takes that code and about 7 more bytes, in slices without
// pointers. A Go map of strings would take 60 bytes, and be scanned by the collector.
type directory struct {
	count int
	text  []byte // the coded identifiers, one after another
	// Accounts are in groups of groupSize. The first identifier of a group is stored in full, so decoding can begin
	// there. starts says where each group begins in the text.
	starts []uint32
	// unsolicited has a byte for each group, and in it a bit for each account that takes bonds from others.
	unsolicited []byte
	// slots is a hash table with linear probing. An empty slot is zero. Any other has an account's number plus one in
	// its low 24 bits, and eight bits of the identifier's hash above them.
	slots []uint32
}

const (
	groupSize = 8
	// lastCharacter is the bit that is set in an identifier's last character. Identifiers are ASCII, so the bit is
	// spare.
	lastCharacter = 0x80

	slotNumberBits = 24
	// maxAccounts is the most that a directory can number.
	maxAccounts = 1<<slotNumberBits - 1
)

// An idBuffer is room for an identifier.
type idBuffer [instruction.MaxAccountIDLength]byte

// Members choose the identifiers, so they must not be able to predict which ones collide.
var directorySeed = maphash.MakeSeed()

func hashID(id string) uint64 { return maphash.String(directorySeed, id) }

func groupsOf(accounts int) int { return (accounts + groupSize - 1) / groupSize }

func (d *directory) size() int { return d.count }

// decode returns an account's identifier, and where its code ends. It reads no text beyond that.
func (d *directory) decode(account uint64, room *idBuffer) (id []byte, end int) {
	text, length := d.text, 0
	end = int(d.starts[account/groupSize])
	for range account%groupSize + 1 {
		length, end = int(text[end]), end+1
		for last := false; !last; length, end = length+1, end+1 {
			room[length], last = text[end]&^lastCharacter, text[end] >= lastCharacter
		}
	}
	return room[:length], end
}

func (d *directory) spell(account uint64, room *idBuffer) []byte {
	id, _ := d.decode(account, room)
	return id
}

// touch loads the start and the end of an account's group into the processor's cache. The byte that it returns means
// nothing, and only keeps the compiler from dropping the loads.
func (d *directory) touch(account uint64) byte {
	group, end := account/groupSize, len(d.text)
	if group+1 < uint64(len(d.starts)) {
		end = int(d.starts[group+1])
	}
	return d.text[d.starts[group]] + d.text[end-1]
}

func (d *directory) id(account uint64) string { return string(d.spell(account, new(idBuffer))) }

func (d *directory) isNamed(account uint64, id string) bool {
	return account < uint64(d.count) && string(d.spell(account, new(idBuffer))) == id
}

func (d *directory) takesUnsolicited(account uint64) bool {
	return d.unsolicited[account/groupSize]&(1<<(account%groupSize)) != 0
}

func (d *directory) setUnsolicited(account uint64, takes bool) {
	if takes != d.takesUnsolicited(account) {
		d.unsolicited[account/groupSize] ^= 1 << (account % groupSize)
	}
}

func slotsFor(accounts int) []uint32 { return make([]uint32, accounts+accounts/4+8) }

func slotFor(account, hash uint64) uint32 { return uint32(hash)<<slotNumberBits | uint32(account+1) }

func (d *directory) home(hash uint64) int {
	home, _ := bits.Mul64(hash, uint64(len(d.slots)))
	return int(home)
}

// candidate probes from a slot on, and returns the first slot that is empty or has the hash's eight bits.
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
	for d.slots[at] != 0 && !d.isNamed(d.accountIn(at), id) {
		at = d.candidate(at+1, hash)
	}
	return at
}

func (d *directory) find(id string) (account uint64, open bool) {
	if d.count == 0 {
		return 0, false
	}
	at := d.slotOf(id, hashID(id))
	return d.accountIn(at), d.slots[at] != 0
}

// add opens an account, unless it is open already, and returns its number. The identifier must be valid.
func (d *directory) add(id string) (account uint64, added bool) {
	if 8*d.count >= 7*len(d.slots) {
		d.reserve(d.count + d.count/2)
	}
	hash := hashID(id)
	at := d.slotOf(id, hash)
	if d.slots[at] != 0 {
		return d.accountIn(at), false
	}
	d.appendID(id)
	d.slots[at] = slotFor(uint64(d.count-1), hash)
	return uint64(d.count - 1), true
}

func (d *directory) appendID(id string) {
	shared := 0
	if d.count%groupSize == 0 {
		d.starts, d.unsolicited = append(d.starts, uint32(len(d.text))), append(d.unsolicited, 0)
	} else {
		before := d.spell(uint64(d.count-1), new(idBuffer))
		for shared < min(len(before), len(id)-1) && before[shared] == id[shared] {
			shared++
		}
	}
	d.text = append(append(d.text, byte(shared)), id[shared:]...)
	d.text[len(d.text)-1] |= lastCharacter
	d.count++
}

// reserve makes room for that many accounts in all, and rebuilds the hash table. It enters the accounts oldest first,
// which removeNewest relies on.
func (d *directory) reserve(count int) {
	more := groupsOf(count) - len(d.starts)
	d.starts, d.unsolicited = slices.Grow(d.starts, more), slices.Grow(d.unsolicited, more)
	d.slots = slotsFor(count)
	var room idBuffer
	for account := range uint64(d.count) {
		hash := maphash.Bytes(directorySeed, d.spell(account, &room))
		at := d.home(hash)
		for d.slots[at] != 0 {
			at = (at + 1) % len(d.slots)
		}
		d.slots[at] = slotFor(account, hash)
	}
}

// removeNewest takes back the account that was opened last. It can simply empty that account's slot: no account was
// entered later, so no other account's probe runs through the slot.
func (d *directory) removeNewest() {
	newest, end := uint64(d.count-1), 0
	if d.slots != nil {
		id := d.id(newest)
		d.slots[d.slotOf(id, hashID(id))] = 0
	}
	if newest > 0 {
		_, end = d.decode(newest-1, new(idBuffer))
	}
	d.setUnsolicited(newest, false)
	d.count--
	d.text, d.starts, d.unsolicited = d.text[:end], d.starts[:groupsOf(d.count)], d.unsolicited[:groupsOf(d.count)]
}

// names returns a copy of the directory that can only turn account numbers into identifiers. The copy shares the
// identifiers' memory, which never changes unless the block that opened the accounts is undone.
func (d *directory) names() directory {
	return directory{count: d.count, text: d.text, starts: d.starts}
}

// copyTo copies the directory into other, without the hash table. So the copy can't look an account up by identifier.
func (d *directory) copyTo(other *directory) {
	unsolicited := append(other.unsolicited[:0], d.unsolicited...)
	*other = d.names()
	other.unsolicited = unsolicited
}

// In a snapshot a directory is its count of accounts, its coded identifiers, and the bits of unsolicited.

func (e encoder) accounts(d *directory) {
	e.numbers(uint64(d.count), uint64(len(d.text)))
	e.Write(d.text)
	e.Write(d.unsolicited)
}

func (d *decoder) accounts(into *directory) {
	d.identifiers(into)
	into.slots = slotsFor(into.count)
	for account := range uint64(into.count) {
		id := into.id(account)
		hash := hashID(id)
		at := into.slotOf(id, hash)
		if into.slots[at] != 0 || instruction.CheckAccountID(id) != nil {
			d.fail("bad account")
			*into = directory{}
			return
		}
		into.slots[at] = slotFor(account, hash)
	}
}

// identifiers reads a directory without building its hash table, which would take most of the time. So the directory
// can't look an account up by identifier.
func (d *decoder) identifiers(into *directory) {
	count := d.count(maxAccounts)
	text, starts := make([]byte, 0, d.count(count*(1+instruction.MaxAccountIDLength))), make([]uint32, 0, groupsOf(count))
	for account, length := 0, 0; account < count && d.err == nil; account++ {
		if account%groupSize == 0 {
			starts, length = append(starts, uint32(len(text))), 0
		}
		code := d.identifierAfter(length)
		text, length = append(text, code...), int(code[0])+len(code)-1
	}
	unsolicited := make([]byte, len(starts))
	for group := range unsolicited {
		unsolicited[group] = d.borrow(1)[0]
	}
	if used := count % groupSize; d.err == nil && used > 0 && unsolicited[count/groupSize]>>used != 0 {
		d.fail("an account that is not open takes bonds")
	}
	if d.err == nil {
		*into = directory{count: count, text: text, starts: starts, unsolicited: unsolicited}
	}
}

// identifierAfter reads the code of the next identifier. length is that of the identifier before, and so the most
// characters that the two can share.
func (d *decoder) identifierAfter(length int) []byte {
	d.want(1 + instruction.MaxAccountIDLength)
	if len(d.window) > 0 && int(d.window[0]) <= length {
		for own := 1; own < len(d.window) && int(d.window[0])+own <= instruction.MaxAccountIDLength; own++ {
			if d.window[own] >= lastCharacter {
				return d.borrow(1 + own)
			}
		}
	}
	d.fail("bad identifier")
	return []byte{0}
}
