package history

import (
	"crypto/sha256"
	"iter"
	"math/bits"

	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Range is a Merkle mountain range: a row of perfect trees of falling size, one for each set bit of its size. It keeps
// only their roots, the peaks. The zero Range is empty.
//
// A Range never changes. A longer one shares its older peaks, so each block can have its own for the price of one peak.
type Range struct {
	size uint64
	last *peak
}

type peak struct {
	// root is that of the range which ends with this peak. Keeping it makes a new root cost one hash.
	hash, root merkle.Hash
	before     *peak
}

// A Subtree names the perfect tree over the 2^Level entries that end just before the index End.
type Subtree struct {
	End   uint64
	Level int
}

// Between returns the fewest subtrees that cover the entries from one index up to another, in order. Those from 0 are
// a range's peaks.
func Between(from, to uint64) iter.Seq[Subtree] {
	return func(yield func(Subtree) bool) {
		for at := from; at < to; {
			level := min(bits.TrailingZeros64(at), bits.Len64(to-at)-1)
			at += 1 << level
			if !yield(Subtree{at, level}) {
				return
			}
		}
	}
}

// Size returns the number of entries.
func (r Range) Size() uint64 { return r.size }

// Root returns the hash over all the peaks.
func (r Range) Root() merkle.Hash {
	if r.last == nil {
		return merkle.Hash{}
	}
	return r.last.root
}

// With returns the range that has a further subtree, whose size must divide the range's. An entry has level 0. If made
// is not nil, it is told of that subtree and of each larger one that it completes.
func (r Range) With(level int, hash merkle.Hash, made func(Subtree, merkle.Hash)) Range {
	size := r.size + 1<<level
	for ; ; level++ {
		if made != nil {
			made(Subtree{size, level}, hash)
		}
		if r.size>>level&1 == 0 {
			break
		}
		hash, r.last = merkle.Node(&r.last.hash, &hash), r.last.before
	}
	const rootPrefix = 2
	buffer, soFar := [1 + 2*sha256.Size]byte{rootPrefix}, r.Root()
	root := sha256.Sum256(append(append(buffer[:1], soFar[:]...), hash[:]...))
	return Range{size, &peak{hash, root, r.last}}
}

// Append appends the range's size, and then its peaks, oldest first.
func (r Range) Append(out []byte) []byte { return r.last.append(appendNumbers(out, r.size)) }

func (p *peak) append(out []byte) []byte {
	if p == nil {
		return out
	}
	return append(p.before.append(out), p.hash[:]...)
}

// ReadRange reads what Range.Append wrote.
func ReadRange(r *wire.Reader) (read Range) {
	for subtree := range Between(0, r.Uint64()) {
		read = read.With(subtree.Level, readHash(r), nil)
	}
	return read
}
