package merkle

import (
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/hashqueue"
)

// The paths of leaves that lie together are mostly the same, and mostly follow from those leaves. So one proof for many
// leaves has only the hashes that can't be worked out: level by level from the bottom, and from left to right. That is
// about 15 hashes for any number of neighbours in a tree of 100,000, where their paths have 17 each.

// ErrBadProof means that a proof doesn't have the shape that its leaves' indexes call for.
var ErrBadProof = errors.New("the proof doesn't fit its leaves")

// AppendProof appends the proof of the leaves with these ascending indexes, in a tree of count leaves. node gives the
// hash with an index in a level, where the leaves are level 0.
func AppendProof(proof []Hash, count int, indexes []int, node func(level, index int) Hash) []Hash {
	known := slices.Clone(indexes)
	for level := 0; count > 1; level, count = level+1, (count+1)/2 {
		above := known[:0]
		for i := 0; i < len(known); i++ {
			if sibling := known[i] ^ 1; i+1 < len(known) && known[i+1] == sibling {
				i++
			} else if sibling < count {
				proof = append(proof, node(level, sibling))
			}
			above = append(above, known[i]/2)
		}
		known = above
	}
	return proof
}

// Node returns the hash with an index in a level, where the leaves are level 0.
func (t *Tree) Node(level, index int) Hash { return t.levels[level][index] }

// A Partial is the part of a tree that one proof shows.
type Partial struct {
	// nodes begin with the leaves, and end with the root.
	nodes []partialNode
}

type partialNode struct {
	hash Hash
	// parent and sibling are places in nodes.
	parent, sibling int32
	isOnRight       bool
}

// NewPartial puts hashed leaves, which have these ascending indexes among count, together with their proof. As with
// Verify, the right Root proves that the leaves are in the tree, and proves neither their indexes nor the count.
func NewPartial(count int, indexes []int, leaves, proof []Hash) (*Partial, error) {
	type known struct{ index, place int }
	if len(leaves) == 0 || len(leaves) != len(indexes) || count > 1<<MaxPathLength {
		return nil, ErrBadProof
	}
	p, level := &Partial{make([]partialNode, 0, 2*(len(leaves)+len(proof)))}, make([]known, len(leaves))
	for i, index := range indexes {
		if index < 0 || index >= count || i > 0 && index <= indexes[i-1] {
			return nil, ErrBadProof
		}
		level[i] = known{index, p.add(leaves[i])}
	}
	q := hashqueue.New()
	defer q.Close()
	for ; count > 1; count = (count + 1) / 2 {
		above := level[:0]
		for i := 0; i < len(level); i++ {
			own := level[i]
			switch sibling := own.index ^ 1; {
			case i+1 < len(level) && level[i+1].index == sibling:
				i++
				own.place = p.join(q, own.place, level[i].place)
			case sibling >= count:
			case len(proof) == 0:
				return nil, ErrBadProof
			case sibling < own.index:
				own.place, proof = p.join(q, p.add(proof[0]), own.place), proof[1:]
			default:
				own.place, proof = p.join(q, own.place, p.add(proof[0])), proof[1:]
			}
			above = append(above, known{own.index / 2, own.place})
		}
		level = above
		q.Flush()
	}
	if len(proof) > 0 {
		return nil, ErrBadProof
	}
	return p, nil
}

func (p *Partial) add(hash Hash) (place int) {
	p.nodes = append(p.nodes, partialNode{hash: hash})
	return len(p.nodes) - 1
}

// join adds a parent, whose hash is there once the queue has been flushed. The nodes never outgrow their first array.
func (p *Partial) join(q *hashqueue.Queue, left, right int) (parent int) {
	parent = p.add(Hash{})
	l, r := &p.nodes[left], &p.nodes[right]
	queueNode(q, &p.nodes[parent].hash, &l.hash, &r.hash)
	l.parent, l.sibling = int32(parent), int32(right)
	r.parent, r.sibling, r.isOnRight = int32(parent), int32(left), true
	return parent
}

// Root returns the root that the proof claims.
func (p *Partial) Root() Hash { return p.nodes[len(p.nodes)-1].hash }

// PathOf returns the path of the i-th of the leaves that NewPartial was given. It hashes nothing.
func (p *Partial) PathOf(i int) Path { return p.PathIn(nil, i) }

// PathIn is PathOf with the siblings in the memory of buffer.
func (p *Partial) PathIn(buffer []Hash, i int) Path {
	sides, _ := p.Turns(i)
	path := Path{sides, buffer[:0]}
	for ; i < len(p.nodes)-1; i = int(p.nodes[i].parent) {
		path.Siblings = append(path.Siblings, p.nodes[p.nodes[i].sibling].hash)
	}
	return path
}

// Turns returns the Sides of what PathOf does, and how many siblings that has.
func (p *Partial) Turns(i int) (sides uint64, length int) {
	for ; i < len(p.nodes)-1; i, length = int(p.nodes[i].parent), length+1 {
		if p.nodes[i].isOnRight {
			sides |= 1 << length
		}
	}
	return sides, length
}
