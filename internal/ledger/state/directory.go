package state

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
)

// Directory numbers one member's accounts in the order in which they were opened. A position names its account by that
// number, so an identifier is stored once however much the account holds.
//
// A member's identifiers mostly begin alike, so they are front-coded: each is stored as the count of characters that it
// shares with the one before, and then the rest. An account takes that code and about 25 more bytes, in slices without
// pointers. A Go map of strings would take 60 bytes, and be scanned by the collector.
type Directory struct {
	count int
	text  []byte // the coded identifiers, one after another
	// Accounts are in groups of GroupSize. The first identifier of a group is stored in full, so decoding can begin
	// there. starts says where each group begins in the text.
	starts []uint32
	// unsolicited has a byte for each group, and in it a bit for each account that takes bonds from others.
	unsolicited []byte
	// slots is a hash table with linear probing.
	slots []slot
	// fetched keeps the compiler from dropping the loads that warm the cache.
	fetched uint64
}

const (
	GroupSize = 8
	// lastCharacter is the bit that is set in an identifier's last character. Identifiers are ASCII, so the bit is
	// spare.
	lastCharacter = 0x80

	slotNumberBits = 24
	// MaxAccounts is the most that a directory can number.
	MaxAccounts = 1<<slotNumberBits - 1
)

// An idBuffer is room for an identifier.
type idBuffer [instruction.MaxPledgeIDLength]byte

// Members choose the identifiers, so they must not be able to predict which ones collide.
var directorySeed = maphash.MakeSeed()

// inSlot is the length of the longest identifier that a slot holds whole. Finding one of those reads no text.
const inSlot = 12

// A slot has an identifier in 12 bytes, or a hash of it if it is longer. Then come its length in one byte, and its
// account's number plus one in three. An empty slot is zero.
type slot struct{ head, tail uint64 }

func (s slot) isEmpty() bool   { return s.tail == 0 }
func (s slot) isWhole() bool   { return uint8(s.tail>>slotNumberBits) <= inSlot }
func (s slot) account() uint64 { return s.tail&MaxAccounts - 1 }

// A name is an identifier's slot without a number, and its hash.
type name struct {
	slot
	hash uint64
}

func nameOf(id string) name {
	var s slot
	// Loads that overlap take in every character, without a loop whose length the processor would have to guess.
	switch size := len(id); {
	case size > inSlot:
		s.head = maphash.String(directorySeed, id)
	case size >= 4:
		s = slot{fourOf(id) | fourOf(id[size/2-2:])<<32, fourOf(id[size-4:]) << 32}
	case size > 0:
		s.head = uint64(id[0]) | uint64(id[size/2])<<8 | uint64(id[size-1])<<16
	}
	s.tail |= uint64(min(len(id), 255)) << slotNumberBits
	return name{s, hashtable.Scramble(hashtable.Scramble(s.head) ^ s.tail)}
}

func fourOf(text string) uint64 { return uint64(binary.LittleEndian.Uint32([]byte(text[:4]))) }

func (n *name) slotFor(account uint64) slot { return slot{n.head, n.tail | (account + 1)} }

func GroupsOf(accounts int) int { return (accounts + GroupSize - 1) / GroupSize }

func (d *Directory) Size() int { return d.count }

// decode returns an account's identifier, and where its code ends. It reads no text beyond that.
func (d *Directory) decode(account uint64, room *idBuffer) (id []byte, end int) {
	end = int(d.starts[account/GroupSize])
	for range account%GroupSize + 1 {
		id, end = d.decodeAt(end, room)
	}
	return id, end
}

// decodeAt decodes the identifier whose code starts somewhere in the text, in the room that has the one before it.
func (d *Directory) decodeAt(start int, room *idBuffer) (id []byte, end int) {
	text, length, end := d.text, int(d.text[start]), start+1
	for last := false; !last; length, end = length+1, end+1 {
		room[length], last = text[end]&^lastCharacter, text[end] >= lastCharacter
	}
	return room[:length], end
}

func (d *Directory) spell(account uint64, room *idBuffer) []byte {
	id, _ := d.decode(account, room)
	return id
}

func (d *Directory) ID(account uint64) string { return string(d.spell(account, new(idBuffer))) }

func (d *Directory) isNamed(account uint64, id string) bool {
	return account < uint64(d.count) && string(d.spell(account, new(idBuffer))) == id
}

func (d *Directory) TakesUnsolicited(account uint64) bool {
	return d.unsolicited[account/GroupSize]&(1<<(account%GroupSize)) != 0
}

func (d *Directory) SetUnsolicited(account uint64, takes bool) {
	if takes != d.TakesUnsolicited(account) {
		d.unsolicited[account/GroupSize] ^= 1 << (account % GroupSize)
	}
}

func slotsFor(accounts int) []slot { return hashtable.Zeros[slot](accounts + accounts/2 + 8) }

func (d *Directory) home(hash uint64) int {
	home, _ := bits.Mul64(hash, uint64(len(d.slots)))
	return int(home)
}

// candidate probes from a slot on, and returns the first slot that is empty or has the name.
func (d *Directory) candidate(at int, wanted *name) int {
	for ; ; at++ {
		if at == len(d.slots) {
			at = 0
		}
		if slot := d.slots[at]; slot.isEmpty() || slot.head == wanted.head && slot.tail&^MaxAccounts == wanted.tail {
			return at
		}
	}
}

// slotOf returns the slot that has an identifier, or in which it belongs, and its name.
func (d *Directory) slotOf(id string) (*slot, name) {
	wanted := nameOf(id)
	return d.slotNamed(id, &wanted), wanted
}

func (d *Directory) slotNamed(id string, wanted *name) *slot {
	at := d.candidate(d.home(wanted.hash), wanted)
	for !wanted.isWhole() && !d.slots[at].isEmpty() && !d.isNamed(d.slots[at].account(), id) {
		at = d.candidate(at+1, wanted)
	}
	return &d.slots[at]
}

func (d *Directory) Find(id string) (account uint64, open bool) {
	if d.count == 0 {
		return 0, false
	}
	slot, _ := d.slotOf(id)
	return slot.account(), !slot.isEmpty()
}

// Add opens an account, unless it is open already, and returns its number. The identifier must be valid.
func (d *Directory) Add(id string) (account uint64, added bool) {
	if 4*d.count >= 3*len(d.slots) {
		d.Reserve(d.count + d.count/2)
	}
	slot, name := d.slotOf(id)
	if added = slot.isEmpty(); added {
		d.appendID(id)
		*slot = name.slotFor(uint64(d.count - 1))
	}
	return slot.account(), added
}

func (d *Directory) appendID(id string) {
	shared := 0
	if d.count%GroupSize != 0 {
		before := d.spell(uint64(d.count-1), new(idBuffer))
		for shared < min(len(before), len(id)-1) && before[shared] == id[shared] {
			shared++
		}
	}
	var room [1 + len(idBuffer{})]byte
	code := append(append(room[:0], byte(shared)), id[shared:]...)
	code[len(code)-1] |= lastCharacter
	d.appendCode(code)
}

func (d *Directory) appendCode(code []byte) {
	if d.count%GroupSize == 0 {
		d.starts, d.unsolicited = append(d.starts, uint32(len(d.text))), append(d.unsolicited, 0)
	}
	d.text = append(d.text, code...)
	d.count++
}

// Reserve makes room for that many accounts in all, and rebuilds the hash table. It enters the accounts oldest first,
// which removeNewest relies on. It reports whether their identifiers all differ.
func (d *Directory) Reserve(count int) (distinct bool) {
	more := GroupsOf(count) - len(d.starts)
	d.starts, d.unsolicited = slices.Grow(d.starts, more), slices.Grow(d.unsolicited, more)
	d.slots = slotsFor(count)
	// Each slot is a cache miss. So those of a batch are loaded first, and the misses overlap.
	var names [64]name
	var room idBuffer
	for first, end := 0, 0; first < d.count; first += len(names) {
		batch := names[:min(len(names), d.count-first)]
		for i := range batch {
			var id []byte
			id, end = d.decodeAt(end, &room)
			batch[i] = nameOf(string(id))
		}
		for i := range batch {
			d.fetched += d.slots[d.home(batch[i].hash)].tail
		}
		for i := range batch {
			slot := &d.slots[d.candidate(d.home(batch[i].hash), &batch[i])]
			if !slot.isEmpty() {
				if slot, _ = d.slotOf(d.ID(uint64(first + i))); !slot.isEmpty() {
					return false
				}
			}
			*slot = batch[i].slotFor(uint64(first + i))
		}
	}
	return true
}

// removeNewest takes back the account that was opened last. It can simply empty that account's slot: no account was
// entered later, so no other account's probe runs through the slot.
func (d *Directory) removeNewest() {
	newest, end := uint64(d.count-1), 0
	if d.slots != nil {
		emptied, _ := d.slotOf(d.ID(newest))
		*emptied = slot{}
	}
	if newest > 0 {
		_, end = d.decode(newest-1, new(idBuffer))
	}
	d.SetUnsolicited(newest, false)
	d.count--
	d.text, d.starts, d.unsolicited = d.text[:end], d.starts[:GroupsOf(d.count)], d.unsolicited[:GroupsOf(d.count)]
}

// Names returns a copy of the directory that can only turn account numbers into identifiers. The copy shares the
// identifiers' memory, which never changes unless the block that opened the accounts is undone.
func (d *Directory) Names() Directory {
	return Directory{count: d.count, text: d.text, starts: d.starts}
}

// Copy returns a copy without the hash table. So the copy can't look an account up by identifier.
func (d *Directory) Copy() Directory {
	other := d.Names()
	other.unsolicited = slices.Clone(d.unsolicited)
	return other
}

// In the opening positions a directory is its count of accounts, its coded identifiers, and the bits of unsolicited.

func encodeAccounts(e codec.Encoder, d *Directory) {
	e.Numbers(uint64(d.count), uint64(len(d.text)))
	e.Write(d.text)
	e.Write(d.unsolicited)
}

func decodeAccounts(d *codec.Decoder, into *Directory) {
	count := d.Count(MaxAccounts)
	into.text = make([]byte, 0, d.Count(count*(1+instruction.MaxPledgeIDLength)))
	var room idBuffer
	for id := room[:0]; into.count < count && d.Err == nil; {
		if into.count%GroupSize == 0 {
			id = nil
		}
		var code []byte
		code, id = decodeIdentifier(d, len(id), &room)
		into.appendCode(code)
	}
	for group := range into.unsolicited {
		into.unsolicited[group] = d.Borrow(1)[0]
	}
	if used := count % GroupSize; d.Err == nil && used > 0 && into.unsolicited[count/GroupSize]>>used != 0 {
		d.Fail("an account that is not open takes bonds")
	}
	if d.Err != nil || !into.Reserve(count) {
		d.Fail("an account is repeated")
		*into = Directory{}
	}
}

// decodeIdentifier reads and checks the next identifier, in the room that has the one before, which is of some length.
func decodeIdentifier(d *codec.Decoder, length int, room *idBuffer) (code, id []byte) {
	if code = decodeIdentifierAfter(d, length); d.Err == nil {
		id = room[:int(code[0])+copy(room[code[0]:], code[1:])]
		if id[len(id)-1] &^= lastCharacter; instruction.CheckAnyAccountID(unsafe.String(&id[0], len(id))) != nil {
			d.Fail("bad account")
		}
	}
	return code, id
}

// decodeIdentifierAfter reads the code of the next identifier. length is that of the identifier before, and so the most
// characters that the two can share.
func decodeIdentifierAfter(d *codec.Decoder, length int) []byte {
	d.Want(1 + instruction.MaxPledgeIDLength)
	if len(d.Window) > 0 && int(d.Window[0]) <= length {
		for own := 1; own < len(d.Window) && int(d.Window[0])+own <= instruction.MaxPledgeIDLength; own++ {
			if d.Window[own] >= lastCharacter {
				return d.Borrow(1 + own)
			}
		}
	}
	d.Fail("bad identifier")
	return []byte{0}
}
