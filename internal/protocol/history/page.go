package history

import (
	"encoding/binary"
	"math"

	"github.com/tidewater-clearing/tidewater/internal/protocol/hashqueue"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// MaxPageEntries is the most entries that a page has.
const MaxPageEntries = 4096

// A Page is consecutive entries of one member, with all that ties them to a block's state hash.
type Page struct {
	State State
	// Salt, Member, Mark and Size are of the member's head, where Size counts its entries. Path leads from the head
	// to State.Heads.
	Salt   Salt
	Member uint64
	Mark   Mark
	Size   uint64
	Path   merkle.Path
	// Before is the range of the entries before the page's. After has the hashes of the subtrees between the page's
	// end and the head.
	Before  Range
	Entries []PageEntry
	After   []merkle.Hash
}

// A Detail says how much of an entry is shown.
type Detail uint8

const (
	// Keys shows the keys of the refs that the member used.
	Keys Detail = iota + 1
	// Outcomes shows the leaves.
	Outcomes
	// Receipts shows the leaves, each with its path in its block, and that block's finality proof.
	Receipts
)

// A PageEntry is an entry, and what is shown of its contents.
type PageEntry struct {
	Entry
	Detail   Detail
	UsedKeys []Key
	Finality []byte
	Items    []Item
}

// An Item is one outcome of an entry.
type Item struct {
	Hash merkle.Hash
	// Leaf is empty if the outcome is given only as its hash.
	Leaf []byte
	Path merkle.Path
	// Place is the leaf's index in its block. It is not encoded, so only the node that makes the page knows it.
	Place int
}

// Size returns about how many bytes the entry takes in a page.
func (e *PageEntry) Size() int {
	size := EntrySize + len(joined(e.UsedKeys)) + len(e.Finality)
	for i := range e.Items {
		size += len(e.Items[i].Leaf) + len(joined(e.Items[i].Path.Siblings))
	}
	return size
}

// End returns the index of the entry after the page's last.
func (p *Page) End() uint64 { return p.Before.size + uint64(len(p.Entries)) }

// Append appends the page's encoding.
func (p *Page) Append(out []byte) []byte {
	out = appendNumbers(append(p.State.Append(out), p.Salt[:]...), p.Member)
	out = appendNumbers(p.Mark.Append(out), p.Size)
	out = binary.AppendUvarint(p.Before.Append(p.Path.Append(out)), uint64(len(p.Entries)))
	for i := range p.Entries {
		out = p.Entries[i].append(out)
	}
	return append(out, joined(p.After)...)
}

func (e *PageEntry) append(out []byte) []byte {
	switch out = append(e.Entry.Append(out), byte(e.Detail)); e.Detail {
	case Keys:
		return AppendKeys(out, e.UsedKeys)
	case Receipts:
		out = wire.AppendBytes(out, e.Finality)
	}
	for _, item := range e.Items {
		if out = wire.AppendBytes(out, item.Leaf); len(item.Leaf) == 0 {
			out = append(out, item.Hash[:]...)
		} else if e.Detail == Receipts {
			out = item.Path.Append(out)
		}
	}
	return out
}

// ReadPage reads what Page.Append wrote. It checks all that is shown against its entry, so LeadsTo covers that too.
func ReadPage(r *wire.Reader) *Page {
	p := &Page{State: ReadState(r)}
	r.Fill(p.Salt[:])
	p.Member, p.Mark, p.Size, p.Path, p.Before = r.Uint64(), ReadMark(r), r.Uint64(), merkle.ReadPath(r), ReadRange(r)
	for count := r.Count(MaxPageEntries); count > 0 && r.Err() == nil; count-- {
		p.Entries = append(p.Entries, readPageEntry(r))
	}
	if p.End() > p.Size || p.End() < p.Before.size || len(p.Entries) == 0 && p.End() != p.Size {
		r.Fail("the entries don't fit the head")
	}
	for range Between(p.End(), p.Size) {
		p.After = append(p.After, readHash(r))
	}
	return p
}

func readPageEntry(r *wire.Reader) PageEntry {
	e := PageEntry{Entry: ReadEntry(r), Detail: Detail(r.Byte())}
	switch {
	case e.Count() == 0 || e.Count() > MaxEntryOutcomes || e.Detail < Keys || e.Detail > Receipts:
		r.Fail("no history has such an entry")
	case e.Detail == Keys:
		if e.UsedKeys = ReadKeys(r); HashKeys(e.UsedKeys) != e.Keys {
			r.Fail("the keys are not their entry's")
		}
	default:
		e.readItems(r)
	}
	return e
}

func (e *PageEntry) readItems(r *wire.Reader) {
	if e.Detail == Receipts {
		e.Finality = r.Bytes(math.MaxInt32)
	}
	hashes := make([]merkle.Hash, e.Count())
	e.Items = make([]Item, e.Count())
	q := hashqueue.New()
	for i := range e.Items {
		item := &e.Items[i]
		switch item.Leaf = r.Bytes(math.MaxInt32); {
		case len(item.Leaf) == 0:
			hashes[i] = readHash(r)
		case len(item.Leaf) <= len(Salt{}): // Otherwise two bytes of a message could claim a hundred of memory.
			r.Fail("a leaf is too short")
		default:
			copy(merkle.QueueLeaf(q, &hashes[i], len(item.Leaf)), item.Leaf)
			if e.Detail == Receipts {
				item.Path = merkle.ReadPath(r)
			}
		}
	}
	q.Close()
	for i := range e.Items {
		e.Items[i].Hash = hashes[i]
	}
	if HashLeaves(hashes) != e.Leaves {
		r.Fail("the outcomes are not their entry's")
	}
}

// LeadsTo reports whether a page that ReadPage has read without an error is under a state hash.
func (p *Page) LeadsTo(state merkle.Hash) bool {
	head := Head{p.Member, p.Mark, p.rebuild(nil)}
	return p.Path.Climb(head.Hash(p.Salt)) == p.State.Heads && p.State.Hash() == state
}

// Through returns the range that ends with the page's entries. made is as for Range.With.
func (p *Page) Through(made func(Subtree, merkle.Hash)) Range {
	through := p.Before
	for i := range p.Entries {
		through = through.With(0, p.Entries[i].Hash(), made)
	}
	return through
}

// rebuild returns the whole range that the page claims.
func (p *Page) rebuild(made func(Subtree, merkle.Hash)) Range {
	whole, after := p.Through(made), p.After
	for subtree := range Between(p.End(), p.Size) {
		whole, after = whole.With(subtree.Level, after[0], made), after[1:]
	}
	return whole
}

// Start returns the history's mark before the page. The page leaves out nothing for a cursor that has passed it.
func (p *Page) Start() Mark {
	if len(p.Entries) == 0 {
		return p.Mark
	}
	return p.Entries[0].From
}

// Narrowing returns a function that cuts the page down to one outcome of one entry. The entry's other outcomes become
// hashes, so the result may be shown to a counterparty.
func (p *Page) Narrowing() func(entry, item int) *Page {
	hashes, before := map[Subtree]merkle.Hash{}, []Range{p.Before}
	p.rebuild(func(subtree Subtree, hash merkle.Hash) { hashes[subtree] = hash })
	for i := range p.Entries {
		before = append(before, before[i].With(0, p.Entries[i].Hash(), nil))
	}
	return func(entry, item int) *Page {
		narrow, only := *p, PageEntry{Entry: p.Entries[entry].Entry, Detail: Outcomes}
		for _, other := range p.Entries[entry].Items {
			only.Items = append(only.Items, Item{Hash: other.Hash})
		}
		only.Items[item].Leaf = p.Entries[entry].Items[item].Leaf
		narrow.Before, narrow.Entries, narrow.After = before[entry], []PageEntry{only}, nil
		for subtree := range Between(narrow.End(), p.Size) {
			narrow.After = append(narrow.After, hashes[subtree])
		}
		return &narrow
	}
}
