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
