package instruction

import (
	"bytes"
	"crypto/ed25519"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A slot is one signer's part of one instruction.
type slot struct {
	signer signerName
	body   int32
	// signedSize is that of the instruction's terms and expiry, with which its body starts.
	signedSize int32
	// ownKey says that the instruction itself holds the key, so the signer's name doesn't say which it is.
	ownKey bool

	// tree counts from 1, and is 0 until a leaf has filled the slot. leaf is that one's place among the nodes.
	tree, leaf int32
	// salt is where that starts in the packed bytes, or 0 if the instruction was signed alone.
	salt int32
}

type signerName struct{ member, keyVersion uint64 }

// An unpackedNode is a node of any of the trees. A root's parent is noParent.
type unpackedNode struct {
	hash            merkle.Hash
	parent, sibling int32
}

const noParent = -1

// An unpacker holds the trees of some packed signatures, with the hash of every node.
type unpacker struct {
	*wire.Reader
	bodies [][]byte
	packed []byte
	// firstSlots has the number of slots before each body, and then in all.
	firstSlots []int
	slots      []slot
	nodes      []unpackedNode
	// signatures has that of each tree.
	signatures [][]byte
	// next is the slot after the last leaf's.
	next int
}

// Unpack is the inverse of Pack. It validates the bodies, and checks no signature.
func Unpack(bodies [][]byte, packed []byte) ([][]byte, error) {
	u, err := readPacked(bodies, packed)
	if err != nil {
		return nil, err
	}
	whole := make([][]byte, len(bodies))
	for index := range bodies {
		whole[index] = u.encode(index)
	}
	return whole, nil
}

// UnpackEnough is Unpack for a relay that only wants to check the signatures. It leaves out each instruction
// that must pass if those before it do, so that about one of each group is left.
//
// The paths of all of a tree's leaves lead to the same root, since they are made here from the
// bodies. So two leaves that name the same signer have the same key, message and signature.
func UnpackEnough(bodies [][]byte, packed []byte) ([][]byte, error) {
	u, err := readPacked(bodies, packed)
	if err != nil {
		return nil, err
	}
	enough := make([][]byte, 0, len(u.signatures))
	checkedAs := make([]*signerName, 1+len(u.signatures)) // by tree
	for index := range bodies {
		slots, needed := u.slotsOf(index), false
		for i := range slots {
			checked := checkedAs[slots[i].tree]
			needed = needed || slots[i].ownKey || checked == nil || *checked != slots[i].signer
		}
		if !needed {
			continue
		}
		enough = append(enough, u.encode(index))
		for i := range slots {
			if !slots[i].ownKey {
				checkedAs[slots[i].tree] = &slots[i].signer
			}
		}
	}
	return enough, nil
}

func readPacked(bodies [][]byte, packed []byte) (*unpacker, error) {
	u := &unpacker{Reader: wire.NewReader(packed), bodies: bodies, packed: packed}
	if err := u.makeSlots(); err != nil {
		return nil, err
	}
	u.nodes = make([]unpackedNode, 0, 2*len(u.slots))
	for range u.Count(len(u.slots)) {
		u.signatures = append(u.signatures, u.Take(ed25519.SignatureSize))
		u.readTree(0)
	}
	for i := range u.slots {
		if u.slots[i].tree == 0 {
			u.Fail("a signature is missing")
		}
	}
	if err := u.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadSignature, err)
	}
	return u, nil
}

func (u *unpacker) makeSlots() error {
	u.firstSlots, u.slots = make([]int, 1, 1+len(u.bodies)), make([]slot, 0, len(u.bodies)*8/5)
	var in Instruction
	for index, body := range u.bodies {
		if err := in.ParseBody(body); err != nil {
			return err
		}
		if len(in.Signatures) == 0 {
			return ErrMalformed // Only the ledger writes those that nobody signs.
		}
		signedSize := int32(len(in.signedIn(body)))
		for i := range in.Signatures {
			signer := signerName{in.Signatures[i].Member, in.Signatures[i].KeyVersion}
			u.slots = append(u.slots, slot{signer: signer, body: int32(index), signedSize: signedSize, ownKey: in.holdsItsKey()})
		}
		u.firstSlots = append(u.firstSlots, len(u.slots))
	}
	return nil
}

func (u *unpacker) slotsOf(body int) []slot { return u.slots[u.firstSlots[body]:u.firstSlots[body+1]] }

// readTree reads a subtree, and returns the place of its root among the nodes.
func (u *unpacker) readTree(depth int) int32 {
	node := unpackedNode{parent: noParent}
	switch tag := u.Uvarint(); {
	case u.Err() != nil:
	case tag == innerTag && depth < maxPathLength:
		left := u.readTree(depth + 1)
		right := u.readTree(depth + 1)
		u.nodes[left].parent, u.nodes[left].sibling = int32(len(u.nodes)), right
		u.nodes[right].parent, u.nodes[right].sibling = int32(len(u.nodes)), left
		if depth > 0 { // No path holds the root.
			node.hash = merkle.Node(&u.nodes[left].hash, &u.nodes[right].hash)
		}
	case tag == absentTag && depth > 0:
		u.Fill(node.hash[:])
	case tag >= firstLeafTag && tag-firstLeafTag < uint64(len(u.slots)):
		node.hash = u.readLeaf(int(tag-firstLeafTag), depth)
	default:
		u.Fail("a tree is malformed")
	}
	u.nodes = append(u.nodes, node)
	return int32(len(u.nodes) - 1)
}

func (u *unpacker) readLeaf(skipped, depth int) (hash merkle.Hash) {
	at := (u.next + skipped) % len(u.slots)
	filled := &u.slots[at]
	if filled.tree != 0 {
		u.Fail("a signature is repeated")
	}
	u.next, filled.tree, filled.leaf = at+1, int32(len(u.signatures)), int32(len(u.nodes))
	if depth > 0 {
		filled.salt = int32(len(u.packed) - u.Remaining())
		hash = groupLeaf(u.Take(saltSize), u.bodies[filled.body][:filled.signedSize])
	}
	return hash
}

// encode returns one instruction, as its desk sent it.
func (u *unpacker) encode(body int) []byte {
	slots, grouped := u.slotsOf(body), false
	encoded := append(make([]byte, 0, 1024), u.bodies[body]...)
	for i := range slots {
		encoded, grouped = append(encoded, u.signatures[slots[i].tree-1]...), grouped || slots[i].salt != 0
	}
	for i := 0; grouped && i < len(slots); i++ {
		var path [maxPathSize]byte
		encoded = wire.AppendBytes(encoded, u.appendPath(path[:0], &slots[i]))
	}
	return bytes.Clone(encoded)
}

func (u *unpacker) appendPath(b []byte, of *slot) []byte {
	if of.salt == 0 {
		return b
	}
	siblings, sides := make([]merkle.Hash, 0, maxPathLength), uint64(0)
	for at := of.leaf; u.nodes[at].parent != noParent; at = u.nodes[at].parent {
		sibling := u.nodes[at].sibling
		if sibling < at {
			sides |= 1 << len(siblings)
		}
		siblings = append(siblings, u.nodes[sibling].hash)
	}
	return appendPath(b, u.packed[of.salt:][:saltSize], sides, siblings)
}
