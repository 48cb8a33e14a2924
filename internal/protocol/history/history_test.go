package history

import (
	"bytes"
	"crypto/sha256"
	"math/bits"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// plainRoot is a range's root as docs/specification/receipts.md defines it.
func plainRoot(entries []merkle.Hash) (root merkle.Hash) {
	for len(entries) > 0 {
		size := 1 << (bits.Len(uint(len(entries))) - 1)
		peak := merkle.Root(entries[:size])
		root, entries = sha256.Sum256(slices.Concat([]byte{2}, root[:], peak[:])), entries[size:]
	}
	return root
}

func TestARangeHasOneRootHoweverItIsPutTogether(t *testing.T) {
	entries, ranges := []merkle.Hash{}, []Range{{}}
	for size := range uint64(70) {
		for split := range size + 1 {
			joined := ReadRange(wire.NewReader(ranges[split].Append(nil)))
			for subtree := range Between(split, size) {
				joined = joined.With(subtree.Level, merkle.Root(entries[subtree.End-1<<subtree.Level:subtree.End]), nil)
			}
			if joined.Size() != size || joined.Root() != plainRoot(entries) {
				t.Fatalf("%d entries, split after %d, have another root", size, split)
			}
		}
		entries = append(entries, merkle.Hash{byte(size)})
		ranges = append(ranges, ranges[size].With(0, entries[size], nil))
	}
}

// samplePage shows entries 1 to 3 of five, each at another detail.
func samplePage() *Page {
	page, head := &Page{Member: 7, Salt: Salt{1}, Size: 5, Path: merkle.Path{Sides: 1, Siblings: []merkle.Hash{{2}}}}, Head{Member: 7}
	for index := range uint64(5) {
		leaf, keys := bytes.Repeat([]byte{byte(index)}, 40), []Key{{byte(index)}}
		entry := Entry{head.Mark, Mark{head.Outcomes + 2, 1 + index, 1000 * index}, index, HashLeaves([]merkle.Hash{merkle.Leaf(leaf), {3}}), HashKeys(keys)}
		head = head.With(&entry, nil)
		switch index {
		case 0:
			page.Before = head.Entries
		case 4:
			page.After = []merkle.Hash{entry.Hash()}
		default:
			page.Entries = append(page.Entries, PageEntry{Entry: entry, Detail: Detail(index), UsedKeys: keys, Items: []Item{{Leaf: leaf}, {Hash: merkle.Hash{3}}}})
		}
	}
	page.Mark, page.State.Heads = head.Mark, page.Path.Climb(head.Hash(page.Salt))
	return page
}

func verifies(encoded []byte, state merkle.Hash) bool {
	r := wire.NewReader(encoded)
	page := ReadPage(r)
	return r.Finish() == nil && page.LeadsTo(state)
}

func TestEveryBitOfAPageCounts(t *testing.T) {
	encoded, state := samplePage().Append(nil), samplePage().State.Hash()
	if !verifies(encoded, state) {
		t.Fatal("the page does not verify")
	}
	for bit := range 8 * len(encoded) {
		changed := slices.Clone(encoded)
		if changed[bit/8] ^= 1 << (bit % 8); verifies(changed, state) {
			t.Errorf("bit %d of byte %d can be changed", bit%8, bit/8)
		}
	}
}

func FuzzReadPage(f *testing.F) {
	f.Add(samplePage().Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		if page := ReadPage(r); r.Finish() == nil && (page.LeadsTo(merkle.Hash{}) || !bytes.Equal(page.Append(nil), data)) {
			t.Fatal("a page leads anywhere, or has two encodings")
		}
	})
}

func FuzzReadBooksProof(f *testing.F) {
	f.Add((&BooksProof{InDay: samplePage().Path}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		if proof := ReadBooksProof(r); r.Finish() == nil && (proof.LeadsTo(merkle.Hash{}) || !bytes.Equal(proof.Append(nil), data)) {
			t.Fatal("a proof leads anywhere, or has two encodings")
		}
	})
}

func FuzzReadHeadsAndDays(f *testing.F) {
	f.Add(Days{{1, 2, merkle.Hash{3}}}.Append(Heads{{Member: 4, Entries: samplePage().Through(nil)}}.Append(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		if heads, days := ReadHeads(r), ReadDays(r); r.Finish() == nil && !bytes.Equal(days.Append(heads.Append(nil)), data) {
			t.Fatal("they have two encodings")
		}
	})
}
