package history

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A history says what changed, and a statement also needs somewhere to start from. So once a day the chain commits to
// each member's books: its positions and its open instructions. Every later block's state covers all the days, so the
// newest stake table vouches for the oldest books.

// A BooksLeaf says what one member's books were after one block.
type BooksLeaf struct {
	Salt                 Salt
	Height, Time, Member uint64
	// Outcomes is how many the member had had.
	Outcomes uint64
	// Size and Contents are the length and the SHA-256 of the encoded books.
	Size     uint64
	Contents merkle.Hash
}

// BooksSalt returns the salt of a member's BooksLeaf.
func BooksSalt(secret merkle.Hash, member uint64) Salt {
	sum := sha256.Sum256(appendNumbers(append([]byte("tidewater/books"), secret[:]...), member))
	return Salt(sum[:])
}

// Append appends the leaf's contents.
func (l *BooksLeaf) Append(out []byte) []byte {
	return append(appendNumbers(append(out, l.Salt[:]...), l.Height, l.Time, l.Member, l.Outcomes, l.Size), l.Contents[:]...)
}

// ReadBooksLeaf reads what BooksLeaf.Append wrote.
func ReadBooksLeaf(r *wire.Reader) (l BooksLeaf) {
	r.Fill(l.Salt[:])
	return BooksLeaf{l.Salt, r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64(), readHash(r)}
}

// Hash returns the leaf's hash in its day's tree.
func (l *BooksLeaf) Hash() merkle.Hash { return merkle.Leaf(l.Append(nil)) }

// BooksTree returns the tree over one day's leaves.
func BooksTree(leaves []BooksLeaf) *merkle.Tree {
	hashes := make([]merkle.Hash, len(leaves))
	for i := range leaves {
		hashes[i] = leaves[i].Hash()
	}
	return merkle.NewTree(hashes)
}

// A Day names the block after which a day's books were taken, and has the root of their tree.
type Day struct {
	Height, Time uint64
	Root         merkle.Hash
}

// Days are all the days so far, oldest first.
type Days []Day

// Tree returns the tree over the days' roots.
func (all Days) Tree() *merkle.Tree {
	roots := make([]merkle.Hash, len(all))
	for i, day := range all {
		roots[i] = day.Root
	}
	return merkle.NewTree(roots)
}

// Append appends the days' encoding.
func (all Days) Append(out []byte) []byte {
	out = binary.AppendUvarint(out, uint64(len(all)))
	for _, day := range all {
		out = append(appendNumbers(out, day.Height, day.Time), day.Root[:]...)
	}
	return out
}

// ReadDays reads what Days.Append wrote.
func ReadDays(r *wire.Reader) (all Days) {
	for count := r.Count(math.MaxInt32); count > 0 && r.Err() == nil; count-- {
		all = append(all, Day{r.Uint64(), r.Uint64(), readHash(r)})
	}
	return all
}

// A BooksProof ties a member's books of any day to a block's state hash.
type BooksProof struct {
	State State
	Leaf  BooksLeaf
	// InDay leads from the leaf to its day's root, and AmongDays from there to State.Days.
	InDay, AmongDays merkle.Path
}

// Append appends the proof's encoding.
func (p *BooksProof) Append(out []byte) []byte {
	return p.AmongDays.Append(p.InDay.Append(p.Leaf.Append(p.State.Append(out))))
}

// ReadBooksProof reads what BooksProof.Append wrote.
func ReadBooksProof(r *wire.Reader) *BooksProof {
	return &BooksProof{ReadState(r), ReadBooksLeaf(r), merkle.ReadPath(r), merkle.ReadPath(r)}
}

// LeadsTo reports whether the leaf is under a state hash.
func (p *BooksProof) LeadsTo(state merkle.Hash) bool {
	return p.AmongDays.Climb(p.InDay.Climb(p.Leaf.Hash())) == p.State.Days && p.State.Hash() == state
}
