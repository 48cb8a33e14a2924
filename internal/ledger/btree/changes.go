package btree

import "iter"

// A Change is what two trees have under one key. The value is zero in the tree that lacks it.
type Change[Value any] struct{ Old, New Value }

// Changes yields, in order, the keys whose values differ between two trees. The second must have come from the first by
// forks. It looks only at the nodes that they don't share, so its cost follows what has changed.
func Changes[Key Words, Value comparable](old, next *Tree[Key, Value]) iter.Seq2[Key, Change[Value]] {
	return func(yield func(Key, Change[Value]) bool) {
		shared := map[*node[Key, Value]]bool{}
		is := next.root.appendLeaves(nil, func(n *node[Key, Value]) bool {
			if n.generation <= old.generation {
				shared[n] = true
			}
			return n.generation <= old.generation
		})
		was := old.root.appendLeaves(nil, func(n *node[Key, Value]) bool { return shared[n] })
		for a, b := (cursor[Key, Value]{leaves: was}), (cursor[Key, Value]{leaves: is}); len(a.leaves)+len(b.leaves) > 0; {
			var key Key
			var change Change[Value]
			inOld, inNew := !b.precedes(&a), !a.precedes(&b)
			if inOld {
				key, change.Old = a.take()
			}
			if inNew {
				key, change.New = b.take()
			}
			if change.Old != change.New && !yield(key, change) {
				return
			}
		}
	}
}

// appendLeaves appends the leaves under a node, which may be nil, but for those that are empty or under a skipped node.
func (n *node[Key, Value]) appendLeaves(leaves []*node[Key, Value], skip func(*node[Key, Value]) bool) []*node[Key, Value] {
	switch {
	case n == nil || n.count == 0 || skip(n):
	case n.children == nil:
		leaves = append(leaves, n)
	default:
		for _, child := range n.children[:n.count] {
			leaves = child.appendLeaves(leaves, skip)
		}
	}
	return leaves
}

// A cursor goes through the entries of some leaves.
type cursor[Key Words, Value any] struct {
	leaves []*node[Key, Value]
	at     int
}

// precedes counts a cursor that has ended as following all others.
func (c *cursor[Key, Value]) precedes(other *cursor[Key, Value]) bool {
	return len(c.leaves) > 0 && (len(other.leaves) == 0 || precedes(&c.leaves[0].keys[c.at], &other.leaves[0].keys[other.at]))
}

func (c *cursor[Key, Value]) take() (key Key, value Value) {
	key, value = c.leaves[0].keys[c.at], c.leaves[0].values[c.at]
	if c.at++; c.at == c.leaves[0].count {
		c.leaves, c.at = c.leaves[1:], 0
	}
	return key, value
}
