package history

import (
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Head is where one member's history has got to.
type Head struct {
	Member uint64
	Mark
	Entries Range
}

// With returns the head after the member's next entry. made is as for Range.With.
func (h Head) With(entry *Entry, made func(Subtree, merkle.Hash)) Head {
	return Head{h.Member, entry.To, h.Entries.With(0, entry.Hash(), made)}
}

// Hash returns the head's hash in the tree of heads.
func (h Head) Hash(salt Salt) merkle.Hash {
	var buffer [1 + len(salt) + 5*8 + sha256.Size]byte
	contents, root := appendNumbers(h.Mark.Append(appendNumbers(append(buffer[:1], salt[:]...), h.Member)), h.Entries.size), h.Entries.Root()
	return sha256.Sum256(append(contents, root[:]...))
}

// HeadSalts returns a function that gives the salt of the head at an index. The secret is new in each block that has
// outcomes, so every head's hash changes then, and a member can't tell from its path whether a neighbour has been busy.
func HeadSalts(secret merkle.Hash) func(index int) Salt {
	cipher, _ := aes.NewCipher(secret[:]) // Can't fail: the key has 32 bytes.
	var salt Salt
	return func(index int) Salt {
		cipher.Encrypt(salt[:], appendNumbers(salt[:0], 0, uint64(index)))
		return salt
	}
}

// Append appends the head's encoding.
func (h Head) Append(out []byte) []byte {
	return h.Entries.Append(h.Mark.Append(appendNumbers(out, h.Member)))
}

// ReadHead reads what Head.Append wrote.
func ReadHead(r *wire.Reader) Head { return Head{r.Uint64(), ReadMark(r), ReadRange(r)} }

// Heads are those of all members, in the order of their admission.
type Heads []Head

// Tree returns the tree over the heads.
func (all Heads) Tree(secret merkle.Hash) *merkle.Tree {
	hashes, salt := make([]merkle.Hash, len(all)), HeadSalts(secret)
	for i, head := range all {
		hashes[i] = head.Hash(salt(i))
	}
	return merkle.NewTree(hashes)
}

// Append appends the heads' encoding.
func (all Heads) Append(out []byte) []byte {
	out = binary.AppendUvarint(out, uint64(len(all)))
	for _, head := range all {
		out = head.Append(out)
	}
	return out
}

// ReadHeads reads what Heads.Append wrote.
func ReadHeads(r *wire.Reader) (all Heads) {
	for count := r.Count(math.MaxInt32); count > 0 && r.Err() == nil; count-- {
		all = append(all, ReadHead(r))
	}
	return all
}
