package merkle

import (
	"slices"
	"testing"
)

func TestAProofOfAnyLeavesGivesTheRootAndTheirPaths(t *testing.T) {
	var all []Hash
	for count := 1; count <= 11; count++ {
		all = append(all, Leaf([]byte{byte(count)}))
		tree := NewTree(all)
		for choice := 1; choice < 1<<count; choice++ {
			var indexes []int
			var leaves []Hash
			for index := range count {
				if choice>>index&1 == 1 {
					indexes, leaves = append(indexes, index), append(leaves, all[index])
				}
			}
			proof := AppendProof(nil, count, indexes, tree.Node)
			partial, err := NewPartial(count, indexes, leaves, proof)
			if err != nil || partial.Root() != tree.Root() {
				t.Fatalf("%v of %d give another root, or %v", indexes, count, err)
			}
			for i, index := range indexes {
				if got := partial.PathOf(i); got.Sides != tree.Sides(index) || !slices.Equal(got.Siblings, tree.Path(index)) {
					t.Fatalf("%v of %d give another path for %d", indexes, count, index)
				}
			}
			if _, err := NewPartial(count, indexes, leaves, append(proof, Hash{})); err == nil {
				t.Fatalf("%v of %d pass with a hash too many", indexes, count)
			}
		}
	}
}

// A leaf that was never joined to the others would pass for proven.
func TestAProofWithMisplacedLeavesIsRefused(t *testing.T) {
	for _, indexes := range [][]int{{}, {0}, {0, 0}, {1, 0}, {-1, 0}, {0, 4}, {0, 1, 2}} {
		for hashes := range 5 {
			if _, err := NewPartial(4, indexes, make([]Hash, 2), make([]Hash, hashes)); err == nil {
				t.Errorf("two leaves pass at %v, with %d hashes", indexes, hashes)
			}
		}
	}
}
