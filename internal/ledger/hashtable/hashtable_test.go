package hashtable

import (
	"math/rand/v2"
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
