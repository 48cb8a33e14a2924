package btree

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func keysOf(set *Set[[3]uint64]) (keys [][3]uint64) {
	for key := range set.All() {
		keys = append(keys, key)
	}
	return keys
}

func TestABuiltSetHasEachKeyOnceAndInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		keys, shifts := make([][3]uint64, random.IntN(1<<random.IntN(18))), [3]int{random.IntN(70), 50 + random.IntN(20), random.IntN(70)}
		for i := range keys {
			keys[i] = [3]uint64{random.Uint64() >> shifts[0], ^(random.Uint64() >> shifts[1]), random.Uint64() >> shifts[2]}
		}
		want := slices.Compact(slices.SortedFunc(slices.Values(keys), func(a, b [3]uint64) int { return slices.Compare(a[:], b[:]) }))
		keys = slices.Clone(want)
		disordered := keys[random.IntN(2)*random.IntN(len(keys)+1):] // Keys that come in order have a way of their own.
		random.Shuffle(len(disordered), func(i, j int) { disordered[i], disordered[j] = disordered[j], disordered[i] })
		var builder Builder[[3]uint64, struct{}]
		for _, key := range keys {
			builder.Add(key)
		}
		set := builder.Tree()
		for range 3 { // It goes on as any other tree does.
			more := [3]uint64{random.Uint64() >> random.IntN(70)}
			if at, found := slices.BinarySearchFunc(want, more, func(a, b [3]uint64) int { return slices.Compare(a[:], b[:]) }); found {
				want = slices.Delete(want, at, at+1)
				set.Remove(more)
			} else {
				want = slices.Insert(want, at, more)
				set.Add(more)
			}
			set.Prefetch(more)
		}
		if set.Len() != len(want) || !slices.Equal(keysOf(&set), want) {
			t.Fatalf("of %d keys it has %d, or they were not sorted", len(want), set.Len())
		}
	}
}
