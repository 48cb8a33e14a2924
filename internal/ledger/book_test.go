package ledger

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func expectPositions(t *testing.T, b *book, reference map[position]uint64) {
	t.Helper()
	var got, want []entry
	for entries := range b.all() {
		got = append(got, entries...)
	}
	for p, quantity := range reference {
		want = append(want, entry{p, quantity})
	}
	slices.SortFunc(want, func(a, b entry) int { return cmp.Or(cmp.Compare(a.account, b.account), cmp.Compare(a.asset, b.asset)) })
	if b.size != len(want) || !slices.Equal(got, want) {
		t.Fatal("the book's contents differ from the map's")
	}
}

// Fields of every width make pages widen, and the book fills and empties by turns.
func TestBookAgreesWithMap(t *testing.T) {
	random, reference := rand.New(rand.NewPCG(1, 1)), map[position]uint64{}
	subject, copied := newBook(), newBook()
	var near hint
	for step := range 400_000 {
		p := position{random.Uint64N(256) << (8 * random.UintN(8)), random.Uint32N(3) << (9 * random.UintN(3))}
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
			subject.copyTo(copied)
			changed := maps.Clone(reference)
			for asset := range uint32(100) {
				changed[position{p.account, asset}] = 7
				copied.set(position{p.account, asset}, near, 7)
			}
			expectPositions(t, copied, changed)
			expectPositions(t, subject, reference)
		}
	}
	if len(subject.index) > 1+subject.size/3 || len(subject.index)+len(subject.free) != slabPages*len(subject.slabs) {
		t.Errorf("%d pages in use and %d free, for %d positions", len(subject.index), len(subject.free), subject.size)
	}
}
