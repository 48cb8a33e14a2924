package btree

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSetOfHasEachKeyOnceAndInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		keys, shifts := make([][3]uint64, random.IntN(1<<random.IntN(14))), [3]int{random.IntN(70), 50 + random.IntN(20), random.IntN(70)}
		for i := range keys {
			keys[i] = [3]uint64{random.Uint64() >> shifts[0], ^(random.Uint64() >> shifts[1]), random.Uint64() >> shifts[2]}
		}
		want := slices.Compact(slices.SortedFunc(slices.Values(keys), func(a, b [3]uint64) int { return slices.Compare(a[:], b[:]) }))
		if set := SetOf(keys); set.Len() != len(want) || !slices.Equal(slices.Compact(keys), want) {
			t.Fatalf("of %d keys it has %d, or they were not sorted", len(want), set.Len())
		}
	}
}
