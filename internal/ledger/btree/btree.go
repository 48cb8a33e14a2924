// Package btree is a sorted map that can be copied at no cost, so that each block can have its own version.
package btree

import (
	"iter"

	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
)

// Words are the keys of trees: a few words, the most significant first.
type Words interface {
	~[1]uint64 | ~[2]uint64 | ~[3]uint64 | ~[4]uint64 | ~[5]uint64 | ~[6]uint64 | ~[8]uint64
}

func precedes[Key Words](a, b *Key) bool {
	for i := range len(*a) {
		if (*a)[i] != (*b)[i] {
			return (*a)[i] < (*b)[i]
		}
	}
	return false
}

// A Tree is a B+ tree. The zero value is empty. We have our own, and not a library's, because keys of plain words can
// be compared without a call, and a node's keys lie in the node itself.
//
// A copy that is made by Fork shares its nodes with the original, and copies each before it first changes it.
type Tree[Key Words, Value any] struct {
	root *node[Key, Value]
	size int
	// height counts the levels above the leaves.
	height int
	// generation counts the forks that led to this tree. The nodes of the same generation are this tree's own, and it
	// may change them in place.
	generation uint64
}

// A Set is a tree of keys alone.
type Set[Key Words] = Tree[Key, struct{}]

// With 30 entries, the nodes of sets just fill sizes that the allocator has.
const fanOut = 30

// A node has either values or children. A child's keys are at least its own key in the node, and below the next child's.
type node[Key Words, Value any] struct {
	children   *[fanOut]*node[Key, Value]
	generation uint64
	count      int
	values     [fanOut]Value
	keys       [fanOut]Key
}

// Fork returns a tree that may be changed. The original must never change again.
func (t Tree[Key, Value]) Fork() Tree[Key, Value] {
	t.generation++
	return t
}

// Len returns the number of keys.
func (t *Tree[Key, Value]) Len() int { return t.size }

// rank counts a node's keys that are not above the given key. It goes in order, first by long steps and then by short
// ones. That is faster than bisecting, since the processor then loads the keys ahead.
func (n *node[Key, Value]) rank(key *Key) (at int) {
	const longStep = 5
	keys := n.keys[:n.count]
	for at+longStep <= len(keys) && !precedes(key, &keys[at+longStep-1]) {
		at += longStep
	}
	for at < len(keys) && !precedes(key, &keys[at]) {
		at++
	}
	return at
}

func (n *node[Key, Value]) childFor(key *Key) int { return max(n.rank(key)-1, 0) }

// Get returns the zero value for a key that is absent.
func (t *Tree[Key, Value]) Get(key Key) Value {
	value, _ := t.Find(key)
	return value
}

func (t *Tree[Key, Value]) Find(key Key) (value Value, found bool) {
	n := t.root
	if n == nil {
		return value, false
	}
	for n.children != nil {
		n = n.children[n.childFor(&key)]
	}
	if at := n.rank(&key) - 1; at >= 0 && n.keys[at] == key {
		return n.values[at], true
	}
	return value, false
}

// Prefetch asks for the leaf in which a key belongs, if the tree is too large to stay in the cache.
func (t *Tree[Key, Value]) Prefetch(key Key) {
	if n := t.root; t.height > 1 {
		for range t.height {
			n = n.children[n.childFor(&key)]
		}
		prefetch.Whole(n)
	}
}

// Seek returns the first key that doesn't precede the pivot.
func (t *Tree[Key, Value]) Seek(pivot Key) (first Key, found bool) {
	if t.size == 0 {
		return first, false
	}
	if leaf, at := t.root.seek(&pivot); leaf != nil {
		return leaf.keys[at], true
	}
	return first, false
}

// seek returns a nil leaf if all keys under n precede the pivot.
func (n *node[Key, Value]) seek(pivot *Key) (leaf *node[Key, Value], at int) {
	for i := n.childFor(pivot); i < n.count && leaf == nil; i++ {
		if n.children != nil {
			leaf, at = n.children[i].seek(pivot)
		} else if !precedes(&n.keys[i], pivot) {
			return n, i
		}
	}
	return leaf, at
}

// First returns the entry with the lowest key.
func (t *Tree[Key, Value]) First() (key Key, value Value, found bool) {
	if t.size == 0 {
		return key, value, false
	}
	leaf, at := t.root.seek(&key)
	return leaf.keys[at], leaf.values[at], true
}

// From yields the entries that don't precede the pivot, in order. The tree must not change meanwhile.
func (t *Tree[Key, Value]) From(pivot Key) iter.Seq2[Key, Value] {
	return func(yield func(Key, Value) bool) { _ = t.root == nil || t.root.ascend(&pivot, yield) }
}

func (t *Tree[Key, Value]) All() iter.Seq2[Key, Value] { return t.From(*new(Key)) }

// DownFrom yields the entries that don't follow the pivot, the last first.
func (t *Tree[Key, Value]) DownFrom(pivot Key) iter.Seq2[Key, Value] {
	return func(yield func(Key, Value) bool) { _ = t.root == nil || t.root.descend(&pivot, yield) }
}

func (n *node[Key, Value]) ascend(pivot *Key, yield func(Key, Value) bool) (more bool) {
	for i := n.childFor(pivot); i < n.count; i++ {
		if n.children != nil && !n.children[i].ascend(pivot, yield) ||
			n.children == nil && !precedes(&n.keys[i], pivot) && !yield(n.keys[i], n.values[i]) {
			return false
		}
	}
	return true
}

func (n *node[Key, Value]) descend(pivot *Key, yield func(Key, Value) bool) (more bool) {
	for i := n.rank(pivot) - 1; i >= 0; i-- {
		if n.children != nil && !n.children[i].descend(pivot, yield) || n.children == nil && !yield(n.keys[i], n.values[i]) {
			return false
		}
	}
	return true
}

// own returns the node that a link leads to, ready to be changed. If the node is shared with an earlier tree, own first
// replaces it by a copy.
func (t *Tree[Key, Value]) own(link **node[Key, Value]) *node[Key, Value] {
	if (*link).generation != t.generation {
		copied := new(**link)
		copied.generation = t.generation
		if copied.children != nil {
			copied.children = new(*copied.children)
		}
		*link = copied
	}
	return *link
}

func (t *Tree[Key, Value]) newNode(withChildren bool) *node[Key, Value] {
	n := &node[Key, Value]{generation: t.generation}
	if withChildren {
		n.children = new([fanOut]*node[Key, Value])
	}
	return n
}

func (t *Tree[Key, Value]) Add(key Key) { t.Put(key, *new(Value)) }

func (t *Tree[Key, Value]) Put(key Key, value Value) {
	if t.root == nil {
		t.root = t.newNode(false)
	}
	if split := t.putUnder(t.own(&t.root), &key, value, true); split != nil {
		root := t.newNode(true)
		root.count, root.keys[1], root.children[0], root.children[1] = 2, split.keys[0], t.root, split
		t.root, t.height = root, t.height+1
	}
}

// putUnder puts a key and value in the subtree under n. If n had to split, it returns the new node to the right of n.
// isLast says that n is the rightmost node of its level.
func (t *Tree[Key, Value]) putUnder(n *node[Key, Value], key *Key, value Value, isLast bool) (split *node[Key, Value]) {
	at := n.count // Many keys come in order.
	if !isLast || at == 0 || !precedes(&n.keys[at-1], key) {
		at = n.rank(key)
	}
	switch {
	case n.children != nil:
		child := t.putUnder(t.own(&n.children[at-1]), key, value, isLast && at == n.count)
		if child == nil {
			return nil
		}
		n, at, split = t.makeRoom(n, at, isLast)
		n.keys[at], n.children[at] = child.keys[0], child
	case at > 0 && n.keys[at-1] == *key:
		n.values[at-1] = value
	default:
		n, at, split = t.makeRoom(n, at, isLast)
		n.keys[at], n.values[at] = *key, value
		t.size++
	}
	return split
}

// makeRoom opens a gap for one entry in a node, and splits the node first if it is full. It returns the node and the
// index of the gap, and the new node if there was a split. When the gap is at the very end of the tree, the old node
// stays full and the new one starts empty, so that keys which come in order fill their nodes.
func (t *Tree[Key, Value]) makeRoom(n *node[Key, Value], at int, isLast bool) (_ *node[Key, Value], gap int, split *node[Key, Value]) {
	if n.count == fanOut {
		kept := fanOut / 2
		if isLast && at == fanOut {
			kept = fanOut
		}
		split = t.newNode(n.children != nil)
		split.extend(n, kept)
		n.truncate(kept)
		if at >= kept {
			n, at = split, at-kept
		}
	}
	n.move(at+1, n, at)
	n.count++
	return n, at, split
}

// move copies another node's entries, from one of them to its last, to a place in this one.
func (n *node[Key, Value]) move(to int, other *node[Key, Value], from int) {
	copy(n.keys[to:], other.keys[from:other.count])
	if n.children != nil {
		copy(n.children[to:], other.children[from:other.count])
	} else {
		copy(n.values[to:], other.values[from:other.count])
	}
}

func (n *node[Key, Value]) extend(other *node[Key, Value], from int) {
	n.move(n.count, other, from)
	n.count += other.count - from
}

// truncate cuts a node down to count entries. It clears the rest, so that no stale pointer keeps memory from being
// freed.
func (n *node[Key, Value]) truncate(count int) {
	if n.children != nil {
		clear(n.children[count:n.count])
	} else {
		clear(n.values[count:n.count])
	}
	n.count = count
}

func (n *node[Key, Value]) cut(at int) {
	n.move(at, n, at+1)
	n.truncate(n.count - 1)
}

func (t *Tree[Key, Value]) Remove(key Key) {
	if t.root == nil {
		return
	}
	t.removeUnder(t.own(&t.root), &key)
	for t.root.children != nil && t.root.count == 1 {
		t.root, t.height = t.root.children[0], t.height-1
	}
}

// removeUnder removes a key from the subtree under n. If that leaves a child a quarter full or less, it merges the
// child with a neighbour, provided that the two fill at most three quarters of a node or the child is empty.
func (t *Tree[Key, Value]) removeUnder(n *node[Key, Value], key *Key) {
	at := n.rank(key) - 1
	if n.children == nil {
		if at >= 0 && n.keys[at] == *key {
			n.cut(at)
			t.size--
		}
		return
	}
	child := t.own(&n.children[at])
	t.removeUnder(child, key)
	if child.count > fanOut/4 {
		return
	}
	for left := max(at-1, 0); left <= at && left+1 < n.count; left++ {
		if right := n.children[left+1]; child.count == 0 || n.children[left].count+right.count <= fanOut*3/4 {
			t.own(&n.children[left]).extend(right, 0)
			n.cut(left + 1)
			return
		}
	}
}
