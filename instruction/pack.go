package instruction

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Packing stores the signatures of many instructions without repeating what they share. Each group's
// signature is written once, with its tree in place of the paths. A hash is written only for a branch
// that leads to none of these instructions, so a whole group takes 64 bytes, and about 19 for each leaf.
//
// It is only compression. Unpacking gives back each instruction with its own path, to be checked as if a desk
// had sent it. So however a relay packs, splits or mixes groups, it can't make anything pass that was not signed.
//
// The packed form is the number of signatures, and then each one's bytes and tree. A tree is written from the
// root down, left before right, and each node starts with a varint that says what it is.
const (
	// innerTag is followed by two subtrees.
	innerTag = iota
	// absentTag is followed by the hash of a subtree that is not here.
	absentTag
	// firstLeafTag is followed by the leaf's salt, unless it is the whole tree: that is an instruction signed alone. Each signer
	// of each body has a slot. The tag is higher by the number of slots between the last leaf's and this one's, counting round.
	firstLeafTag
)

// A packNode is a node of a group's tree, of which only some leaves may be known.
type packNode struct {
	children [2]*packNode
	// tag is absentTag until a path goes through it. A leaf has firstLeafTag, and a slot.
	tag, slot int
	// data is an absent node's hash, or a leaf's salt.
	data string
}

// insert adds a leaf, unless that very leaf is there already.
func (n *packNode) insert(path Path, slot int) bool {
	for step := path.length() - 1; step >= 0; step-- {
		side := path.sides() >> step & 1
		if n.tag == absentTag {
			sibling, children := path[pathHeaderSize+step*len(merkle.Hash{}):][:len(merkle.Hash{})], new([2]packNode)
			children[side], children[1-side] = packNode{tag: absentTag}, packNode{tag: absentTag, data: string(sibling)}
			*n = packNode{tag: innerTag, children: [2]*packNode{&children[0], &children[1]}}
		}
		n = n.children[side] // Paths to one root agree on which nodes are leaves, or SHA-256 is broken.
	}
	if n.tag != absentTag {
		return false
	}
	n.tag, n.slot, n.data = firstLeafTag, slot, string(path[:min(len(path), saltSize)])
	return true
}

// A packer writes trees. Of so many slots, next is the one after the last leaf's.
type packer struct {
	packed      []byte
	slots, next int
}

func (p *packer) writeTree(n *packNode) {
	tag := n.tag
	if tag == firstLeafTag {
		tag, p.next = tag+(n.slot-p.next+p.slots)%p.slots, n.slot+1
	}
	p.packed = append(binary.AppendUvarint(p.packed, uint64(tag)), n.data...)
	if tag == innerTag {
		p.writeTree(n.children[0])
		p.writeTree(n.children[1])
	}
}

// A groupName tells groups apart. The root is needed, since a weak key's signature fits any message.
type groupName struct {
	signature [ed25519.SignatureSize]byte
	root      merkle.Hash
}

type packedGroup struct {
	signature [ed25519.SignatureSize]byte
	tree      packNode
}

// Pack cuts encoded instructions into their bodies and their packed signatures. An instruction
// that is malformed is taken as a body, and the result then can't be unpacked.
func Pack(encoded [][]byte) (bodies [][]byte, packed []byte) {
	var groups []*packedGroup
	byName := map[groupName]*packedGroup{}
	var p packer
	var in Instruction
	for _, data := range encoded {
		body, _ := Split(data)
		bodies = append(bodies, body)
		r := wire.NewReader(data)
		if in.read(r); r.Finish() != nil || in.validatePaths() != nil {
			continue
		}
		for signer := range in.Signatures {
			signature, slot := &in.Signatures[signer], p.slots
			p.slots++
			name := groupName{signature: signature.Bytes}
			if signature.Path != "" {
				name.root = signature.Path.root(in.signedIn(body))
			}
			if known := byName[name]; known != nil && known.tree.insert(signature.Path, slot) {
				continue
			}
			group := &packedGroup{signature.Bytes, packNode{tag: absentTag}}
			group.tree.insert(signature.Path, slot)
			groups, byName[name] = append(groups, group), group
		}
	}
	p.packed = binary.AppendUvarint(make([]byte, 0, 68*len(groups)+32*len(encoded)), uint64(len(groups)))
	for _, group := range groups {
		p.packed = append(p.packed, group.signature[:]...)
		p.writeTree(&group.tree)
	}
	return bodies, p.packed
}

// PackedSignatures returns how many signatures some packed ones say that they are.
func PackedSignatures(packed []byte) int {
	return wire.NewReader(packed).Count(len(packed) / ed25519.SignatureSize)
}

// A slot is one signer's part of one instruction, as the trees are read.
type slot struct {
	// signed is the instruction's terms and expiry.
	signed, signature, salt []byte
	// leaf is its place among the nodes.
	leaf int
}

// An unpackedNode is a node of any of the trees. A root's parent is noParent.
type unpackedNode struct {
	hash            merkle.Hash
	parent, sibling int
}

const noParent = -1

type unpacker struct {
	*wire.Reader
	slots []slot
	nodes []unpackedNode
	// next is the slot after the last leaf's.
	next int
}

// Unpack is the inverse of Pack. It checks no signature, and validates no instruction.
func Unpack(bodies [][]byte, packed []byte) ([][]byte, error) {
	u := unpacker{Reader: wire.NewReader(packed), slots: make([]slot, 0, 2*len(bodies))}
	firstSlots := make([]int, 1, 1+len(bodies))
	for _, body := range bodies {
		signed, signers, size := skim(body)
		if size != len(body) || signers == 0 {
			return nil, ErrMalformed
		}
		for range signers {
			u.slots = append(u.slots, slot{signed: body[:signed]})
		}
		firstSlots = append(firstSlots, len(u.slots))
	}
	u.nodes = make([]unpackedNode, 0, 2*len(u.slots))
	for range u.Count(len(u.slots)) {
		u.readTree(u.Take(ed25519.SignatureSize), 0)
	}
	for i := range u.slots {
		if u.slots[i].signature == nil {
			u.Fail("a signature is missing")
		}
	}
	if err := u.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadSignature, err)
	}
	whole := make([][]byte, len(bodies))
	var buffer []byte
	for index, body := range bodies {
		buffer = u.appendSignatures(append(buffer[:0], body...), u.slots[firstSlots[index]:firstSlots[index+1]])
		whole[index] = bytes.Clone(buffer)
	}
	return whole, nil
}

// readTree reads a subtree, and returns the place of its root among the nodes.
func (u *unpacker) readTree(signature []byte, depth int) int {
	node := unpackedNode{parent: noParent}
	switch tag := u.Uvarint(); {
	case u.Err() != nil:
	case tag == innerTag && depth < maxPathLength:
		left := u.readTree(signature, depth+1)
		right := u.readTree(signature, depth+1)
		u.nodes[left].parent, u.nodes[left].sibling = len(u.nodes), right
		u.nodes[right].parent, u.nodes[right].sibling = len(u.nodes), left
		if depth > 0 { // No path holds the root.
			node.hash = merkle.Node(&u.nodes[left].hash, &u.nodes[right].hash)
		}
	case tag == absentTag && depth > 0:
		u.Fill(node.hash[:])
	case tag >= firstLeafTag && tag-firstLeafTag < uint64(len(u.slots)):
		node.hash = u.readLeaf(signature, int(tag-firstLeafTag), depth)
	default:
		u.Fail("a tree is malformed")
	}
	u.nodes = append(u.nodes, node)
	return len(u.nodes) - 1
}

func (u *unpacker) readLeaf(signature []byte, skipped, depth int) (hash merkle.Hash) {
	at := (u.next + skipped) % len(u.slots)
	filled := &u.slots[at]
	if filled.signature != nil {
		u.Fail("a signature is repeated")
	}
	u.next, filled.signature, filled.leaf = at+1, signature, len(u.nodes)
	if depth > 0 {
		filled.salt = u.Take(saltSize)
		hash = groupLeaf(filled.salt, filled.signed)
	}
	return hash
}

func (u *unpacker) appendSignatures(b []byte, slots []slot) []byte {
	grouped := false
	for _, each := range slots {
		b, grouped = append(b, each.signature...), grouped || each.salt != nil
	}
	for i := 0; grouped && i < len(slots); i++ {
		var path [maxPathSize]byte
		b = wire.AppendBytes(b, u.appendPath(path[:0], slots[i]))
	}
	return b
}

func (u *unpacker) appendPath(b []byte, of slot) []byte {
	if of.salt == nil {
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
	return appendPath(b, of.salt, sides, siblings)
}
