package merkle

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"slices"
	"testing"
)

func leaves(count int) (hashed []Hash) {
	for i := range count {
		hashed = append(hashed, Leaf([]byte{byte(i)}))
	}
	return hashed
}

// recursiveRoot is RFC 6962's definition: split at the largest power of two below the count.
func recursiveRoot(hashed []Hash) Hash {
	switch len(hashed) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return hashed[0]
	}
	split := 1
	for 2*split < len(hashed) {
		split *= 2
	}
	left, right := recursiveRoot(hashed[:split]), recursiveRoot(hashed[split:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func TestCertificateTransparencyVector(t *testing.T) {
	var hashed []Hash
	for _, text := range []string{"", "00", "10", "2021", "3031", "40414243", "5051525354555657", "606162636465666768696a6b6c6d6e6f"} {
		contents, _ := hex.DecodeString(text)
		hashed = append(hashed, Leaf(contents))
	}
	if root := Root(hashed).String(); root != "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328" {
		t.Errorf("root %s", root)
	}
}

func TestRootsAndPaths(t *testing.T) {
	for count := range 70 {
		hashed := leaves(count)
		root, tree := recursiveRoot(hashed), NewTree(hashed)
		if Root(hashed) != root || tree.Root() != root || !slices.Equal(hashed, leaves(count)) {
			t.Fatalf("%d leaves: the root is wrong, or the leaves were modified", count)
		}
		for index, leaf := range hashed {
			if !Verify(root, leaf, index, count, tree.Path(index)) {
				t.Errorf("leaf %d of %d does not verify", index, count)
			}
		}
	}
}

func TestForgedPaths(t *testing.T) {
	hashed := leaves(11)
	tree := NewTree(hashed)
	root, path := tree.Root(), tree.Path(4)
	inner := Leaf(slices.Concat(hashed[4][:], hashed[5][:]))
	for name, accepted := range map[string]bool{
		"another leaf":         Verify(root, hashed[5], 4, 11, path),
		"another index":        Verify(root, hashed[4], 5, 11, path),
		"negative index":       Verify(root, hashed[4], -4, 11, path),
		"index past the count": Verify(root, root, 1, 1, nil),
		"enormous count":       Verify(root, hashed[4], 4, math.MaxInt, path),
		"short path":           Verify(root, hashed[4], 4, 11, path[:3]),
		"long path":            Verify(root, hashed[4], 4, 11, append(path[:4:4], root)),
		"inner node as a leaf": Verify(root, inner, 2, 6, path[1:]),
	} {
		if accepted {
			t.Errorf("accepted: %s", name)
		}
	}
}

func FuzzVerify(f *testing.F) {
	tree := NewTree(leaves(11))
	f.Add(byte(4), 4, 11, byte(4))
	f.Fuzz(func(t *testing.T, contents byte, index, count int, pathOf byte) {
		if Verify(tree.Root(), Leaf([]byte{contents}), index, count, tree.Path(int(pathOf%11))) && contents != pathOf%11 {
			t.Errorf("leaf %d verifies with the path of leaf %d", contents, pathOf%11)
		}
	})
}

func TestTreesThatAreBuiltTogetherAreThoseBuiltAlone(t *testing.T) {
	const height = 4
	for count := 1; count < 300; count++ {
		hashed := leaves(count)
		subtrees, reduced := NewSubtrees(hashed, height), slices.Collect(slices.Chunk(leaves(count), 1<<height))
		Reduce(reduced)
		for i, part := range slices.Collect(slices.Chunk(hashed, 1<<height)) {
			root, last := recursiveRoot(part), len(part)-1
			if reduced[i][0] != root || subtrees[i].Root() != root || !Verify(root, part[last], last, len(part), subtrees[i].Path(last)) {
				t.Fatalf("%d leaves: tree %d has the wrong root or path", count, i)
			}
		}
	}
}
