package instruction

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

const (
	maxPathLength = 12
	saltSize      = 16
	// pathHeaderSize is the size of the start of a Path: the salt, and two bytes of sides.
	pathHeaderSize = saltSize + 2
	maxPathSize    = pathHeaderSize + maxPathLength*sha256.Size
)

// A Path leads from an instruction to the root that a signer of its envelope signed, so that an authorisation can show the
// signature without the rest of the envelope. It is empty if the signer signed the instruction alone.
//
// It holds the leaf's salt, two bytes of sides, and the hashes of the siblings from the bottom up. Each bit of the sides,
// from the lowest, is set if that step's sibling is on the left.
type Path string

func newPath(salt Salt, way merkle.Path) Path {
	b := binary.BigEndian.AppendUint16(salt[:], uint16(way.Sides))
	for i := range way.Siblings {
		b = append(b, way.Siblings[i][:]...)
	}
	return Path(b)
}

func (p Path) length() int   { return max(len(p)-pathHeaderSize, 0) / sha256.Size }
func (p Path) salt() Salt    { return Salt([]byte(p[:saltSize])) }
func (p Path) sides() uint64 { return uint64(p[saltSize])<<8 | uint64(p[saltSize+1]) }

func (p Path) sibling(step int) (hash merkle.Hash) {
	copy(hash[:], p[pathHeaderSize+step*sha256.Size:])
	return hash
}

func (p Path) validate() error {
	length := p.length()
	if p == "" || length >= 1 && length <= maxPathLength && len(p) == pathHeaderSize+length*sha256.Size && p.sides()>>length == 0 {
		return nil
	}
	return invalid("signatures", "a path is malformed")
}

// root returns the root that the path leads to from a body. The path must be valid, and not empty.
func (p Path) root(body []byte) merkle.Hash {
	siblings := make([]merkle.Hash, p.length())
	for step := range siblings {
		siblings[step] = p.sibling(step)
	}
	return merkle.Climb(envelopeLeaf(p.salt(), body), p.sides(), siblings)
}

// Extract returns one instruction with its signatures and their paths. Verifier.Verify can check that by itself, but it
// can be submitted only if it has no path.
func (e *Envelope) Extract(index int) Instruction {
	in, _ := DecodeBody(e.Bodies[index]) // Can't fail: Open has read it.
	for i := range in.Signatures {
		signature, signer := &in.Signatures[i], 0
		if i > 0 {
			signer = e.cosigners[signature.signing()]
		}
		if copy(signature.Bytes[:], e.signature(signer)); e.consents[signer].count > 1 {
			leaves := e.leaves(new(workspace), e.seed(), e.Bodies)
			way := merkle.NewTree(leaves[signer]).PathOf(slices.Index(leaves[signer], leaves[0][index]))
			signature.Path = newPath(NewSalts([seedSize]byte(e.seed())).Of(index), way)
		}
	}
	return in
}
