package btree

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestChangesTurnATreeIntoAnyOfItsLaterForks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	versions := []Tree[[1]uint64, int]{{}}
	for round := range 300 {
		next := versions[round].Fork()
		for range random.IntN(1 << random.IntN(12)) {
			if key := [1]uint64{random.Uint64N(3000)}; random.IntN(100) < round%100 {
				next.Remove(key)
			} else {
				next.Put(key, 1+random.IntN(3))
			}
		}
		versions = append(versions, next)
		old := &versions[max(0, round+1-random.IntN(5))]
		got, least := maps.Collect(old.All()), uint64(0)
		for key, change := range Changes(old, &next) {
			if key[0] < least || change.Old != got[key] || change.Old == change.New {
				t.Fatalf("round %d: %v is said to have changed by %v", round, key, change)
			}
			if least, got[key] = key[0]+1, change.New; change.New == 0 {
				delete(got, key)
			}
		}
		if !maps.Equal(got, maps.Collect(next.All())) {
			t.Fatalf("round %d: some changes are missing", round)
		}
	}
}
