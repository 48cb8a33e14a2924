package instruction

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// A member may sign many instructions at once, as a group. The instructions are the leaves of a Merkle tree, and the
// member signs only the root. Each instruction then carries that one signature and its own Path to the root, so it can
// still be submitted, checked and proven without the others. A relay that has several of the group's instructions
// checks the signature once.
//
// Each leaf has a secret salt. Without one, a counterparty could guess at the instruction beside its own, and test the
// guess against the first hash of its path.
const (
	groupDomain = "tidewater group 2\x00"
	saltDomain  = "tidewater group salt 1\x00"

	// MaxGroupSize is how many instructions one signature can cover.
	MaxGroupSize = 1 << 10

	maxPathLength = 12
	saltSize      = 16
	// pathHeaderSize is the size of the start of a Path: the salt, and two bytes of sides.
	pathHeaderSize = saltSize + 2
	maxPathSize    = pathHeaderSize + maxPathLength*sha256.Size
)

// A Path leads from an instruction to the root of the group that it was signed in. It is empty if the instruction was signed alone.
// Otherwise it holds the leaf's salt, two bytes of sides, and the hashes of the siblings from the bottom up.
// Each bit of the sides, from the lowest, is set if that step's sibling is on the left.
type Path string

func appendPath(b, salt []byte, sides uint64, siblings []merkle.Hash) []byte {
	b = binary.BigEndian.AppendUint16(append(b, salt...), uint16(sides))
	for i := range siblings {
		b = append(b, siblings[i][:]...)
	}
	return b
}

func (p Path) length() int   { return max(len(p)-pathHeaderSize, 0) / sha256.Size }
func (p Path) salt() string  { return string(p[:saltSize]) }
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

// root returns the root of the group that the path leads to. signed is the instruction's terms and expiry. The path
// must be valid, and not empty.
func (p Path) root(signed []byte) merkle.Hash {
	var buffer [maxPathLength]merkle.Hash
	siblings := buffer[:p.length()]
	for step := range siblings {
		siblings[step] = p.sibling(step)
	}
	return merkle.Climb(groupLeaf(p.salt(), signed), p.sides(), siblings)
}

func groupLeaf[Salt string | []byte](salt Salt, signed []byte) merkle.Hash {
	return merkle.Leaf(append(append(make([]byte, 0, 192), salt...), signed...))
}

// SignTogether is Sign for many instructions, with one signature for up to MaxGroupSize of them. The instructions are
// no more bound to each other than if each had been signed alone: any may settle without the rest. They take the least
// room in batches if they are submitted together, and in this order.
func SignTogether(chainID [32]byte, signer Signer, instructions ...*Instruction) error {
	for group := range slices.Chunk(instructions, MaxGroupSize) {
		if err := signGroup(chainID, signer, group); err != nil {
			return err
		}
	}
	return nil
}

// saltKey is the secret from which salts are made. Like Ed25519's own nonces, they need no source of randomness if the
// key is in memory.
func (s Signer) saltKey() []byte {
	if secret, inMemory := s.Secret.(ed25519.PrivateKey); inMemory {
		return secret.Seed()
	}
	return []byte(rand.Text())
}

func signGroup(chainID [32]byte, signer Signer, group []*Instruction) (err error) {
	if len(group) == 1 {
		return group[0].Sign(chainID, signer)
	}
	salter := hmac.New(sha256.New, append([]byte(saltDomain), signer.saltKey()...))
	salts, leaves := make([][sha256.Size]byte, len(group)), make([]merkle.Hash, len(group))
	var buffer []byte
	for i, in := range group {
		buffer = in.appendSigned(buffer[:0])
		salter.Reset()
		salter.Write(buffer)
		leaves[i] = groupLeaf(salter.Sum(salts[i][:0])[:saltSize], buffer)
	}
	tree := merkle.NewTree(leaves)
	signature, root := signer.unsigned(), tree.Root()
	if signature.Bytes, err = signer.SignMessage(signature.appendMessage(nil, groupDomain, chainID, root[:])); err != nil {
		return err
	}
	for i, in := range group {
		buffer = appendPath(buffer[:0], salts[i][:saltSize], tree.Sides(i), tree.Path(i))
		signature.Path = Path(buffer)
		in.addSignature(signature)
	}
	return nil
}
