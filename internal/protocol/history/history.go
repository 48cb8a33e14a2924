// Package history is how the chain commits to all that has happened to each member, so that a member can prove that it
// has missed nothing. Nodes and verifiers share it. docs/specification/histories.md specifies the same bytes.
//
// After each block, the outcomes that concern a member are numbered on from its earlier ones, and cut into entries. A
// member's entries form a mountain range, whose root is in the member's head. The block's state hash covers a tree of
// all the heads. So one final block proves any stretch of any member's history, however old.
package history

import (
	"crypto/sha256"
	"encoding/binary"
	"unsafe"

	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// MaxEntryOutcomes is the most outcomes that an entry has.
const MaxEntryOutcomes = 1024

// A Key names a ref of a member.
type Key = [16]byte

// A Mark says how far a history has come: how many outcomes it has, and the height and time of the block of the last.
// Each entry and each head has one, so a reader can tell that it has missed nothing without seeing what came before.
type Mark struct{ Outcomes, Height, Time uint64 }

// Append appends the mark's encoding.
func (m Mark) Append(out []byte) []byte { return appendNumbers(out, m.Outcomes, m.Height, m.Time) }

// ReadMark reads what Mark.Append wrote.
func ReadMark(r *wire.Reader) Mark { return Mark{r.Uint64(), r.Uint64(), r.Uint64()} }

// An Entry sums up some of a member's outcomes in one block.
type Entry struct {
	// From and To are the history's marks before and after the entry. Outcomes are numbered from 0, so the entry's first
	// has the number From.Outcomes. To has the height and time of the entry's block.
	From, To Mark
	// Clock is the settlement clock's time before the block. No outcome of this entry or a later one counts as of an
	// earlier time. That tells the reader of an old day where to stop.
	Clock uint64
	// Leaves is HashLeaves of its outcomes. Keys is HashKeys of the refs that the member used in them.
	Leaves, Keys merkle.Hash
}

// EntrySize is the size of an entry's encoding.
const EntrySize = 7*8 + 2*sha256.Size

// Count returns how many outcomes the entry has.
func (e *Entry) Count() uint64 { return e.To.Outcomes - e.From.Outcomes }

// Append appends the entry's encoding.
func (e *Entry) Append(out []byte) []byte {
	return append(append(appendNumbers(e.To.Append(e.From.Append(out)), e.Clock), e.Leaves[:]...), e.Keys[:]...)
}

// ReadEntry reads what Entry.Append wrote.
func ReadEntry(r *wire.Reader) Entry {
	return Entry{ReadMark(r), ReadMark(r), r.Uint64(), readHash(r), readHash(r)}
}

// Hash returns the entry's hash in its mountain range.
func (e *Entry) Hash() merkle.Hash {
	var buffer [1 + EntrySize]byte
	return sha256.Sum256(e.Append(buffer[:1]))
}

// HashLeaves hashes the hashes that some outcomes have in their block's tree.
func HashLeaves(leaves []merkle.Hash) merkle.Hash { return sha256.Sum256(joined(leaves)) }

// HashKeys hashes the keys of some refs.
func HashKeys(keys []Key) merkle.Hash { return sha256.Sum256(joined(keys)) }

// joined returns the bytes of some arrays, without copying them.
func joined[Array merkle.Hash | Key](arrays []Array) []byte {
	var one Array
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(arrays))), len(arrays)*len(one))
}

// AppendKeys appends a count and that many keys.
func AppendKeys(out []byte, keys []Key) []byte {
	return append(binary.AppendUvarint(out, uint64(len(keys))), joined(keys)...)
}

// ReadKeys reads what AppendKeys wrote for one entry.
func ReadKeys(r *wire.Reader) []Key {
	keys := make([]Key, r.Count(MaxEntryOutcomes))
	r.Fill(joined(keys))
	return keys
}

func appendNumbers(out []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		out = binary.BigEndian.AppendUint64(out, number)
	}
	return out
}

// A Cursor is a place in a member's history: the first outcome whose number, height and block time are at least these.
// The zero Cursor is the start.
type Cursor struct {
	Number, Height uint64
	// Time is in Unix milliseconds.
	Time uint64
	// Restarts counts those that the network had had when the cursor was made. Store it with the rest.
	Restarts int `json:",omitzero"`
}

// HasPassed reports whether all the outcomes up to a mark come before the cursor.
func (c Cursor) HasPassed(m Mark) bool {
	return m.Outcomes <= c.Number || m.Height < c.Height || m.Time < c.Time
}

// A State is what a block's state hash is the hash of. None of it is secret.
type State struct {
	// Rest is a hash of what only ledger nodes need.
	Rest merkle.Hash
	// Holdings, Days and Heads are the roots over the members' positions at a recent checkpoint, over their books of
	// every day, and over their heads.
	Holdings, Days, Heads merkle.Hash
	// Clock is the settlement clock's time. No outcome of a later block counts as of an earlier time.
	Clock uint64
}

// Hash returns the state hash.
func (s State) Hash() merkle.Hash { return sha256.Sum256(s.Append([]byte("tidewater/state 2"))) }

// Append appends the state's encoding.
func (s State) Append(out []byte) []byte {
	for _, hash := range [...]merkle.Hash{s.Rest, s.Holdings, s.Days, s.Heads} {
		out = append(out, hash[:]...)
	}
	return appendNumbers(out, s.Clock)
}

// ReadState reads what State.Append wrote.
func ReadState(r *wire.Reader) State {
	return State{readHash(r), readHash(r), readHash(r), readHash(r), r.Uint64()}
}

func readHash(r *wire.Reader) (hash merkle.Hash) {
	r.Fill(hash[:])
	return hash
}

// A Salt keeps those who see a hash from testing guesses at what is under it.
type Salt [16]byte
