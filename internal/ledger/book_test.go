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

func TestPendingRefsAgreeWithList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var subject pendingRefs
	var reference []Ref
	for step := range uint64(100_000) {
		key := RefKey{byte(random.UintN(256)), 15: byte(random.UintN(8))}
		at := slices.IndexFunc(reference, func(ref Ref) bool { return ref.Key == key })
		if got, found := subject.find(key); found != (at >= 0) || found && got != reference[at] {
			t.Fatalf("step %d: found %v, %v", step, got, found)
		}
		switch count := random.IntN(len(reference) + 1); random.IntN(600) {
		case 0:
			subject.dropOldest(count)
			reference = reference[count:]
		case 1:
			subject.dropNewest(count)
			reference = reference[:len(reference)-count]
		default:
			if at < 0 {
				reference = append(reference, Ref{Key: key, Height: step})
				subject.add(reference[len(reference)-1])
			}
		}
	}
}
