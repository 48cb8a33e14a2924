package state

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func expectPositions(t *testing.T, b *Book, reference map[Position]uint64) {
	t.Helper()
	var got, want []Entry
	for entries := range b.All() {
		got = append(got, entries...)
	}
	for p, quantity := range reference {
		want = append(want, Entry{p, quantity})
	}
	slices.SortFunc(want, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.Asset, b.Asset)) })
	if b.Size != len(want) || !slices.Equal(got, want) {
		t.Fatal("the book's contents differ from the map's")
	}
}

// Fields of every width make pages widen, and the book fills and empties by turns.
func TestBookAgreesWithMap(t *testing.T) {
	random, reference := rand.New(rand.NewPCG(1, 1)), map[Position]uint64{}
	subject, copied := NewBook(), NewBook()
	var near Hint
	for step := range 400_000 {
		p := Position{random.Uint64N(256) << (8 * random.UintN(8)), random.Uint32N(3) << (9 * random.UintN(3))}
		quantity := random.Uint64() >> (1 + random.UintN(63))
		if random.IntN(100) < []int{10, 99}[step/100_000%2] {
			quantity = 0
		}
		if got := subject.set(p, near, quantity); got != reference[p] || subject.get(p, &near) != quantity {
			t.Fatalf("step %d: %v held %d, want %d", step, p, got, reference[p])
		}
		reference[p] = quantity
		if quantity == 0 {
			delete(reference, p)
		}
		if step%5000 == 0 {
			subject.CopyTo(copied)
			changed := maps.Clone(reference)
			for asset := range uint32(100) {
				changed[Position{p.Account, asset}] = 7
				copied.set(Position{p.Account, asset}, near, 7)
			}
			expectPositions(t, copied, changed)
			expectPositions(t, subject, reference)
		}
	}
	if len(subject.index) > 1+subject.Size/3 || len(subject.index)+len(subject.free) != slabPages*len(subject.slabs) {
		t.Errorf("%d pages in use and %d free, for %d positions", len(subject.index), len(subject.free), subject.Size)
	}
}
