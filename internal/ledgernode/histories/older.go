package histories

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Older has the histories of the heights that an archive has left to its bucket. Its calls wait for the network, and the
// caller must check what they give against the chain. member is an index among the heads.
type Older interface {
	// Portion returns a member's first portion that ends beyond some position. There must be one.
	Portion(member int, isBeyond func(Position) bool, withLeaves bool) (*Portion, error)
	// Subtrees returns the hashes of some subtrees of a member's entries.
	Subtrees(member int, subtrees []history.Subtree) ([]merkle.Hash, error)
}

// reliance is how far Older reaches, with the heads there.
type reliance struct {
	Older
	height uint64
	heads  history.Heads
}

// RelyOn says that the log need not have the entries up to a height, after which the heads are these.
func (l *Log) RelyOn(older Older, height uint64, heads history.Heads) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.older = reliance{older, height, heads}
	l.findHoles()
}

// A Packer gathers the members' entries for a span of heights. Unlike a segment it puts the outcomes beside them, so
// that a member's day can be read without the day's blocks, which are a hundred times as large.
type Packer struct {
	cutter        *Cutter
	draft         *draft
	leaves        [][][]byte // by member and entry
	leaf, encoded []byte
}

// saltSize is that of the salt, which follows a leaf's first byte.
const saltSize = len(instruction.Salt{})

// NewPacker starts after a height, at which the heads are these.
func NewPacker(height uint64, heads history.Heads) *Packer {
	return &Packer{cutter: NewCutter(heads), draft: newDraft(height, heads)}
}

// Heads returns the heads after the last block.
func (p *Packer) Heads() history.Heads { return p.draft.closing }

// Add takes the next block, and returns how many bytes its outcomes take. appendLeaf appends one of them as it was hashed.
// If their salts are made from a seed, each entry has that in their place, since salts can't be compressed.
func (p *Packer) Add(block Block, seed []byte, appendLeaf func(out []byte, index int) []byte) (size int) {
	before := p.draft.closing
	p.draft.add(p.cutter.Extend(before, block))
	p.leaves = append(p.leaves, make([][][]byte, len(p.draft.closing)-len(p.leaves))...)
	for member, head := range p.draft.closing {
		first := headIn(before, member).Entries.Size()
		if first == head.Entries.Size() {
			continue
		}
		entries, _ := p.draft.section(member).read(first, math.MaxInt32) // Can't fail: they have just been written.
		for _, entry := range entries {
			p.encoded = wire.AppendBytes(p.encoded[:0], seed)
			for _, place := range entry.Places {
				p.leaf = appendLeaf(p.leaf[:0], place)
				if size += len(p.leaf); len(seed) > 0 {
					p.leaf[saltSize] = p.leaf[0]
					p.encoded = wire.AppendBytes(p.encoded, p.leaf[saltSize:])
				} else {
					p.encoded = wire.AppendBytes(p.encoded, p.leaf)
				}
			}
			p.leaves[member] = append(p.leaves[member], slices.Clone(p.encoded))
		}
	}
	return size
}

// Take returns a member's entries and their outcomes, as ReadPortion takes them. Both are empty if it has none.
func (p *Packer) Take(member int) (entries, leaves []byte) {
	s := p.draft.sections[member]
	if len(s.rows) == 0 {
		return nil, nil
	}
	leaves, p.leaves[member] = slices.Concat(p.leaves[member]...), nil
	return append(wire.AppendBytes(headIn(p.draft.opening, member).Entries.Append(nil), s.rows), s.details...), leaves
}

// A Portion is one member's entries for a span of heights, in memory.
type Portion struct {
	section
	// Size is about how much memory it takes.
	Size int
}

// ReadPortion reads what Packer.Take returned. leaves may be nil, for a portion without them.
func ReadPortion(entries, leaves []byte) (*Portion, error) {
	r := wire.NewReader(entries)
	before, rows := history.ReadRange(r), r.Bytes(len(entries))
	details := r.Take(r.Remaining())
	p := &Portion{section: section{before: before, count: uint64(len(rows) / rowSize), rows: bytes.NewReader(rows), details: bytes.NewReader(details)}}
	if r.Finish() != nil || p.count == 0 || len(rows)%rowSize != 0 || !isWithin(rows, len(details)) {
		return nil, fmt.Errorf("a portion is malformed: %w", store.ErrCorrupt)
	}
	held, err := p.read(before.Size(), p.count)
	if err != nil {
		return nil, err
	}
	const entryBytes, outcomeBytes = 256, 48
	p.section, p.Size = section{before: before, count: p.count, held: held}, len(entries)+len(leaves)
	var salted []byte
	if r = wire.NewReader(leaves); leaves != nil {
		outcomes := min(held[len(held)-1].To.Outcomes-held[0].From.Outcomes, uint64(len(leaves)))
		salted = make([]byte, 0, len(leaves)+saltSize*int(outcomes))
	}
	for i := range held {
		held[i].IsOlder, p.Size = true, p.Size+entryBytes+outcomeBytes*len(held[i].Places)
		if leaves != nil {
			salted = held[i].readOutcomes(r, salted)
		}
	}
	return p, finish(r)
}

// readOutcomes appends an entry's leaves to a buffer, with their salts.
func (s *Stored) readOutcomes(r *wire.Reader, buffer []byte) []byte {
	var salts *instruction.Salts
	if seed := r.Bytes(saltSize); len(seed) == saltSize {
		salts = instruction.NewSalts([saltSize]byte(seed))
	}
	s.Outcomes = make([][]byte, len(s.Places))
	for i, place := range s.Places {
		leaf, start := r.Bytes(r.Remaining()), len(buffer)
		if salts != nil && len(leaf) > 0 {
			salt := salts.Of(place)
			buffer, leaf = append(append(buffer, leaf[0]), salt[:]...), leaf[1:]
		}
		buffer = append(buffer, leaf...)
		s.Outcomes[i] = buffer[start:]
	}
	return buffer
}

// isWithin reports whether some rows say that their details start at 0, and end at a size.
func isWithin(rows []byte, size int) bool {
	return binary.BigEndian.Uint32(rows[history.EntrySize:]) == 0 && int(binary.BigEndian.Uint32(rows[len(rows)-4:])) == size
}

// Opening returns where the member's history stood before the portion.
func (p *Portion) Opening() Position { return Position{p.held[0].From, p.before.Size()} }

// HashOf returns the hash of a subtree, if that ends in the portion.
func (p *Portion) HashOf(subtree history.Subtree) (merkle.Hash, bool) {
	if !p.has(subtree.End - 1) {
		return merkle.Hash{}, false
	}
	return p.held[subtree.End-1-p.before.Size()].subtree(subtree.Level), true
}
