// Package histories makes and keeps the members' histories on a ledger node. Package history defines them.
//
// A Cutter turns a block's outcomes into entries. A Log keeps the entries of final blocks, and finds those of one member
// with their proof. A BooksShelf keeps each day's books. The outcomes themselves stay in the store's blocks.
package histories

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// fullEntryBytes ends an entry early, once its instructions' bodies have so many bytes. An entry travels whole, and
// 1,024 of the longest instructions would not fit a message.
const fullEntryBytes = 256 << 10

// A Block is what the histories need to know of a block.
type Block struct {
	// Clock is the settlement clock's time before the block.
	Height, Time, Clock uint64
	// Count is the number of outcomes, and Leaf returns one of them. It is called for each in turn.
	Count int
	Leaf  func(index int) Leaf
}

// A Leaf is one outcome of a block.
type Leaf struct {
	Body    []byte
	Outcome instruction.Outcome
	// UsesRef says that this is the outcome with which the instruction used its ref, and Key is then that ref's.
	// It has used its cosigners' refs too.
	UsesRef bool
	Key     history.Key
	// Hash is that of the whole leaf, with its salt and progress.
	Hash merkle.Hash
}

// Founders returns the heads before the first block.
func Founders(file *genesis.File) history.Heads {
	heads := make(history.Heads, len(file.Members))
	for i, member := range file.Members {
		heads[i].Member = member.ID
	}
	return heads
}

// A Cut is a new entry, as a Log takes it.
type Cut struct {
	// member is an index among the heads.
	member  int
	entry   history.Entry
	details []byte
}

// A Cutter deals a block's outcomes out to the members, and cuts them into entries. It is not safe for concurrent use.
type Cutter struct {
	// indexes has each member's index among the heads. It may also have members that only another fork admitted.
	indexes hashtable.Index
	// hands has, by index, the outcomes that are in no entry yet. Between blocks it only keeps their memory.
	hands []hand

	// These are of the block that is being cut.
	block Block
	heads history.Heads
	cuts  []Cut
	arena []byte
	dealt int
	// parties is memory for reading an outcome's instruction.
	parties instruction.Instruction
}

type hand struct {
	places []int
	hashes []merkle.Hash
	keys   []history.Key
	bytes  int
}

// NewCutter returns a Cutter for these heads, and any that it makes from them.
func NewCutter(heads history.Heads) *Cutter {
	c := &Cutter{hands: make([]hand, len(heads))}
	for index, head := range heads {
		c.indexes.Set(head.Member, uint32(index))
	}
	return c
}

// Extend returns the heads after a block, and the block's entries. It leaves the heads before as they are.
func (c *Cutter) Extend(before history.Heads, block Block) (history.Heads, []Cut) {
	c.Begin(before, block)
	for place := range block.Count {
		leaf := block.Leaf(place)
		c.Deal(&leaf)
	}
	return c.End()
}

// Begin, Deal and End are Extend for a block whose outcomes are still being made. Its Count is then only a guess, and its
// Leaf is not called.
func (c *Cutter) Begin(before history.Heads, block Block) { c.block, c.heads = block, before }

// Deal takes the block's next outcome.
func (c *Cutter) Deal(leaf *Leaf) {
	if c.dealt == 0 {
		const usualBytesPerOutcome, usualBytesPerEntry = 20, 40
		entries := min(len(c.heads), 2*c.block.Count)
		c.heads, c.cuts = slices.Clone(c.heads), make([]Cut, 0, entries)
		c.arena = make([]byte, 0, usualBytesPerOutcome*c.block.Count+usualBytesPerEntry*entries)
	}
	in := &c.parties
	in.ParseParties(leaf.Body)
	if in.Kind == instruction.Admit && leaf.Outcome == instruction.Settled {
		c.admit(in.Subject)
	}
	c.deal(in, leaf, c.dealt)
	c.dealt++
}

// End returns what Extend does.
func (c *Cutter) End() (history.Heads, []Cut) {
	for member := 0; member < len(c.heads) && c.dealt > 0; member++ {
		if len(c.hands[member].places) > 0 {
			c.cut(member)
		}
	}
	heads, cuts := c.heads, c.cuts
	*c = Cutter{indexes: c.indexes, hands: c.hands}
	return heads, cuts
}

// admit starts a member's history. Outcomes that named it before it was a member are in nobody's but their sender's.
func (c *Cutter) admit(member uint64) {
	c.indexes.Set(member, uint32(len(c.heads)))
	if c.heads = append(c.heads, history.Head{Member: member}); len(c.hands) < len(c.heads) {
		c.hands = append(c.hands, hand{})
	}
}

// deal gives an outcome to each member that it concerns, once.
func (c *Cutter) deal(in *instruction.Instruction, leaf *Leaf, place int) {
	var room [4]uint64
	for _, party := range in.AppendParties(room[:0]) {
		member := int(c.indexes.Get(party))
		if member < 0 || member >= len(c.heads) || c.heads[member].Member != party {
			continue
		}
		h := &c.hands[member]
		h.places, h.hashes, h.bytes = append(h.places, place), append(h.hashes, leaf.Hash), h.bytes+len(leaf.Body)
		prefetch.Soon(h.hashes)
		prefetch.Soon(h.places)
		if leaf.UsesRef && party == in.Sender() {
			prefetch.Soon(h.keys)
			h.keys = append(h.keys, leaf.Key)
		} else if leaf.UsesRef {
			for _, cosigner := range instruction.CosignersWithRefs(leaf.Body) {
				if cosigner.Member == party {
					h.keys = append(h.keys, instruction.KeyOfRef(party, cosigner.Ref))
				}
			}
		}
		if len(h.places) == history.MaxEntryOutcomes || h.bytes >= fullEntryBytes {
			c.cut(member)
		}
	}
}

func (c *Cutter) cut(member int) {
	h, head := &c.hands[member], c.heads[member]
	to := history.Mark{Outcomes: head.Outcomes + uint64(len(h.places)), Height: c.block.Height, Time: c.block.Time}
	entry := history.Entry{From: head.Mark, To: to, Clock: c.block.Clock, Leaves: history.HashLeaves(h.hashes), Keys: history.HashKeys(h.keys)}
	start := len(c.arena)
	c.heads[member] = head.With(&entry, func(made history.Subtree, hash merkle.Hash) {
		if made.Level > 0 {
			c.arena = append(c.arena, hash[:]...)
		}
	})
	c.arena = appendPlaces(history.AppendKeys(c.arena, h.keys), h.places)
	c.cuts = append(c.cuts, Cut{member, entry, c.arena[start:]})
	*h = hand{places: h.places[:0], hashes: h.hashes[:0], keys: h.keys[:0]}
}
