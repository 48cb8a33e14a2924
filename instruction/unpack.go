package instruction

import (
	"bytes"
	"crypto/ed25519"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A slot stands for one signature of one instruction. An instruction with two signers has two slots.
type slot struct {
	signer   signerName
	signedAt int64
	body     int32
	// signedSize is the size of the instruction's terms and expiry, with which its body starts.
	signedSize int32
	// ownKey is the signer's key if the instruction is a petition, which carries its own key. Otherwise it is nil, and
	// the key is looked up by signer.
	ownKey *Key

	// tree is the number, from 1, of the tree that has a leaf for this slot, or 0 until that leaf has been read. leaf
	// is the index of that leaf in Packed.nodes.
	tree, leaf int32
	// salt is the offset of the leaf's salt in the packed bytes, or 0 if the instruction was signed alone.
	salt int32
}

type signerName struct{ member, keyVersion uint64 }

// An unpackedNode is a node of any of the trees. A root's parent is noParent.
type unpackedNode struct {
	hash            merkle.Hash
	parent, sibling int32
}

const noParent = -1

// A packedTree is one signature, with the index in Packed.nodes of the root that it signs.
type packedTree struct {
	signature []byte
	root      int32
}

// A Packed is some instructions with their packed signatures, which have been read and not yet checked. It has the hash of every node of their trees.
type Packed struct {
	reader *wire.Reader
	bodies [][]byte
	packed []byte
	// firstSlots has the index of each body's first slot. Its last element is the total number of slots.
	firstSlots []int
	slots      []slot
	nodes      []unpackedNode
	trees      []packedTree
	// next is the slot after that of the last leaf read.
	next int
}

// ReadPacked reads what Pack wrote, and validates the bodies. If parsed is not nil, it is called with each parsed body,
// and must not keep the body, whose memory is reused.
func ReadPacked(bodies [][]byte, packed []byte, parsed func(index int, body *Instruction)) (*Packed, error) {
	p := &Packed{reader: wire.NewReader(packed), bodies: bodies, packed: packed}
	if err := p.makeSlots(parsed); err != nil {
		return nil, err
	}
	p.nodes, p.trees = make([]unpackedNode, 0, 2*len(p.slots)), make([]packedTree, p.reader.Count(len(p.slots)))
	for i := range p.trees {
		p.trees[i].signature = p.reader.Take(ed25519.SignatureSize)
		p.trees[i].root = p.readTree(int32(i+1), 0)
	}
	for i := range p.slots {
		if p.slots[i].tree == 0 {
			p.reader.Fail("a signature is missing")
		}
	}
	if err := p.reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadSignature, err)
	}
	return p, nil
}

// Unpack returns the instructions as their desks sent them.
func (p *Packed) Unpack() [][]byte {
	whole := make([][]byte, len(p.bodies))
	for index := range whole {
		whole[index] = p.encode(index)
	}
	return whole
}

// Parts returns the bodies and the packed signatures that were given to ReadPacked.
func (p *Packed) Parts() (bodies [][]byte, packed []byte) { return p.bodies, p.packed }

// Signatures returns the bytes of each signature. A group's signature appears only once.
func (p *Packed) Signatures() [][]byte {
	signatures := make([][]byte, len(p.trees))
	for i, tree := range p.trees {
		signatures[i] = tree.signature
	}
	return signatures
}

// toCheck yields the slots whose signatures must be checked. That is usually one slot for each tree. It is more only if
// the tree's leaves name different signers or times, which an honest packer's never do, or are petitions.
//
// One slot is enough because the tree's hashes were computed here from the bodies, so the paths of all its leaves lead
// to the same root. Two leaves that name the same signer and time therefore have the same key, message and signature.
func (p *Packed) toCheck(yield func(*slot) bool) {
	checkedAs := make([]*slot, 1+len(p.trees))
	for i := range p.slots {
		next := &p.slots[i]
		if next.ownKey == nil {
			if checked := checkedAs[next.tree]; checked != nil && checked.signer == next.signer && checked.signedAt == next.signedAt {
				continue
			}
			checkedAs[next.tree] = next
		}
		if !yield(next) {
			return
		}
	}
}

// appendMessage appends the message against which a slot's signature must be verified.
func (p *Packed) appendMessage(b []byte, chainID [32]byte, of *slot) []byte {
	signer := Signature{Member: of.signer.member, KeyVersion: of.signer.keyVersion, SignedAt: of.signedAt}
	if of.salt == 0 {
		return signer.appendMessage(b, signingDomain, chainID, p.bodies[of.body][:of.signedSize])
	}
	return signer.appendMessage(b, groupDomain, chainID, p.nodes[p.trees[of.tree-1].root].hash[:])
}

func (p *Packed) makeSlots(parsed func(int, *Instruction)) error {
	p.firstSlots, p.slots = make([]int, 1, 1+len(p.bodies)), make([]slot, 0, len(p.bodies)*8/5)
	var in Instruction
	for index, body := range p.bodies {
		if err := in.ParseBody(body); err != nil {
			return err
		}
		if len(in.Signatures) == 0 {
			return ErrMalformed // Only the ledger may write an instruction that nobody signs.
		}
		signedSize := int32(len(in.signedIn(body)))
		for i := range in.Signatures {
			p.slots = append(p.slots, slot{signer: in.Signatures[i].signer(), signedAt: in.Signatures[i].SignedAt, body: int32(index), signedSize: signedSize, ownKey: in.ownKey()})
		}
		p.firstSlots = append(p.firstSlots, len(p.slots))
		if parsed != nil {
			parsed(index, &in)
		}
	}
	return nil
}

func (p *Packed) slotsOf(body int) []slot { return p.slots[p.firstSlots[body]:p.firstSlots[body+1]] }

// readTree reads a subtree of the tree with that number, and returns the place of its root among the nodes.
func (p *Packed) readTree(tree int32, depth int) int32 {
	node := unpackedNode{parent: noParent}
	switch tag := p.reader.Uvarint(); {
	case p.reader.Err() != nil:
	case tag == innerTag && depth < maxPathLength:
		left := p.readTree(tree, depth+1)
		right := p.readTree(tree, depth+1)
		p.nodes[left].parent, p.nodes[left].sibling = int32(len(p.nodes)), right
		p.nodes[right].parent, p.nodes[right].sibling = int32(len(p.nodes)), left
		node.hash = merkle.Node(&p.nodes[left].hash, &p.nodes[right].hash)
	case tag == absentTag && depth > 0:
		p.reader.Fill(node.hash[:])
	case tag >= firstLeafTag && tag-firstLeafTag < uint64(len(p.slots)):
		node.hash = p.readLeaf(tree, int(tag-firstLeafTag), depth)
	default:
		p.reader.Fail("a tree is malformed")
	}
	p.nodes = append(p.nodes, node)
	return int32(len(p.nodes) - 1)
}

func (p *Packed) readLeaf(tree int32, skipped, depth int) (hash merkle.Hash) {
	at := (p.next + skipped) % len(p.slots)
	filled := &p.slots[at]
	if filled.tree != 0 {
		p.reader.Fail("a signature is repeated")
	}
	p.next, filled.tree, filled.leaf = at+1, tree, int32(len(p.nodes))
	if depth > 0 {
		filled.salt = int32(len(p.packed) - p.reader.Remaining())
		hash = groupLeaf(p.reader.Take(saltSize), p.bodies[filled.body][:filled.signedSize])
	}
	return hash
}

// encode returns one instruction, as its desk sent it.
func (p *Packed) encode(body int) []byte {
	slots, grouped := p.slotsOf(body), false
	encoded := append(make([]byte, 0, 1024), p.bodies[body]...)
	for i := range slots {
		encoded, grouped = append(encoded, p.trees[slots[i].tree-1].signature...), grouped || slots[i].salt != 0
	}
	for i := 0; grouped && i < len(slots); i++ {
		var path [maxPathSize]byte
		encoded = wire.AppendBytes(encoded, p.appendPath(path[:0], &slots[i]))
	}
	return bytes.Clone(encoded)
}

func (p *Packed) appendPath(b []byte, of *slot) []byte {
	if of.salt == 0 {
		return b
	}
	siblings, sides := make([]merkle.Hash, 0, maxPathLength), uint64(0)
	for at := of.leaf; p.nodes[at].parent != noParent; at = p.nodes[at].parent {
		sibling := p.nodes[at].sibling
		if sibling < at {
			sides |= 1 << len(siblings)
		}
		siblings = append(siblings, p.nodes[sibling].hash)
	}
	return appendPath(b, p.packed[of.salt:][:saltSize], sides, siblings)
}
