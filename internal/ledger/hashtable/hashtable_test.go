package hashtable

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// The table fills and empties by turns.
func TestTableAgreesWithMapAndGivesBackItsMemory(t *testing.T) {
	var subject Table
	random, reference := rand.New(rand.NewPCG(1, 1)), map[uint64]uint64{}
	for step := range 200_000 {
		key := random.Uint64N(2000)
		if subject.Get(key) != reference[key] || subject.Len() != len(reference) {
			t.Fatalf("step %d: key %d has %d among %d, not %d among %d", step, key, subject.Get(key), subject.Len(), reference[key], len(reference))
		}
		if reference[key] = 1 + random.Uint64N(9); random.IntN(100) < []int{30, 99}[step/20_000%2] {
			delete(reference, key)
		}
		subject.Set(key, reference[key])
	}
	if len(subject.slots) > 1000 {
		t.Errorf("%d keys have %d slots", subject.Len(), len(subject.slots))
	}
}

func TestAnIndexNumbersLowAndHighKeys(t *testing.T) {
	var index Index
	keys := []uint64{7, 0, lowKeys, 1 << 63, lowKeys - 1}
	for number, key := range keys {
		before := index.Clone()
		if index.Set(key, uint32(number)); before.Get(key) != None || index.Get(key+2) != None {
			t.Errorf("around %d, a key that was not set has a number", key)
		}
	}
	for number, key := range keys {
		if got := index.Get(key); got != uint32(number) {
			t.Errorf("%d has the number %d", key, got)
		}
	}
}

// Some sums come to zero, which removes their keys in the middle of a batch.
func TestAddingSeveralAtOnceIsAddingEach(t *testing.T) {
	var subject, reference Table
	random := rand.New(rand.NewPCG(1, 1))
	for step := range 4000 {
		var keys, more, want []uint64
		for range 1 + random.IntN(MostAdded) {
			key, change := random.Uint64N(1<<(2+step%12)), random.Uint64N(9)
			if random.IntN(200) < []int{1, 190}[step/500%2] {
				change = -reference.Get(key)
			}
			keys, more, want = append(keys, key), append(more, change), append(want, Add(&reference, key, change))
		}
		if AddAll(&subject, keys, more); !slices.Equal(more, want) || subject.Len() != reference.Len() {
			t.Fatalf("step %d: %d keys had %v, and not %d with %v", step, subject.Len(), more, reference.Len(), want)
		}
	}
	if got := maps.Collect(subject.All()); len(got) != subject.Len() || !maps.Equal(got, maps.Collect(reference.All())) {
		t.Error("the tables differ")
	}
}
