package instruction

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Packing stores the signatures of many instructions without repeating what they share. Each group's signature is
// written once, with its tree in place of the paths. A hash is written only for a branch that leads to none of these
// instructions, so a whole group takes 64 bytes, and about 19 for each leaf.
//
// Packing is only compression. Unpacking gives back each instruction with its own path, which is checked as if a desk
// had sent it. So however a relay packs, splits or mixes groups, it can't make anything pass that was not signed.
//
// The packed form is the number of signatures, and then each one's bytes and tree. A tree is written from the root
// down, left before right, and each node starts with a varint that says what it is.
const (
	// innerTag is followed by two subtrees.
	innerTag = iota
	// absentTag is followed by the hash of a subtree that holds none of the packed instructions.
	absentTag
	// firstLeafTag and all higher tags mark a leaf. The leaf's salt follows, unless the leaf is the whole tree, which
	// is how an instruction that was signed alone is written.
	//
	// The tag also says whose signature the leaf is. Each signer of each instruction has a slot, and the slots are
	// numbered in order. The tag is firstLeafTag plus the number of slots that are skipped between the previous leaf's
	// slot and this leaf's, wrapping round after the last slot.
	firstLeafTag
)

// A packNode is a node of a group's tree, of which only some leaves may be known.
type packNode struct {
	children [2]*packNode
	// tag is absentTag until an inserted path goes through the node. A leaf has firstLeafTag, and slot is the number of
	// its slot.
	tag, slot int
	// data is an absent node's hash, or a leaf's salt.
	data string
}

// insert adds the leaf that a path leads to, with its slot. It returns false, and adds nothing, if the tree already has
// that leaf.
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

// A packer writes trees into packed. slots is how many slots there are in all, and next is the slot after that of the
// last leaf written.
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

// A groupName tells groups apart. The signature alone would not do, since with a weak key one signature can be valid
// for many roots.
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

// PackedSignatures returns the number of signatures with which a packed form starts. It doesn't check that they follow.
func PackedSignatures(packed []byte) int {
	return wire.NewReader(packed).Count(len(packed) / ed25519.SignatureSize)
}
