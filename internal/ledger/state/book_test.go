package state

import (
	"cmp"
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
	for skipped := 0; skipped < len(want); skipped += 1 + skipped/2 {
		if got := b.Read(nil, Span{want[skipped].Position, Position{Account: 1 << 20}}, 200); !slices.Equal(got[:min(201, len(got))], want[skipped:min(skipped+201, len(want))]) {
			t.Fatalf("the book's contents from %v on differ from the map's", want[skipped])
		}
	}
}

// Accounts hold anything from one asset to a thousand, and the book fills and empties by turns.
func TestBookAgreesWithMap(t *testing.T) {
	random, reference := rand.New(rand.NewPCG(1, 1)), map[Position]uint64{}
	subject := NewBook()
	for step := range 400_000 {
		account := random.Uint64N(32)
		p := Position{3 * account, 977 * random.Uint32N(1+uint32(account*account))}
		quantity := random.Uint64() >> (1 + random.UintN(63))
		if random.IntN(100) < []int{10, 99}[step/100_000%2] {
			quantity = 0
		}
		if got := subject.set(p, quantity); got != reference[p] || subject.get(p) != quantity {
			t.Fatalf("step %d: %v held %d, want %d", step, p, got, reference[p])
		}
		reference[p] = quantity
		if quantity == 0 {
			delete(reference, p)
		}
		if step%5000 == 0 {
			expectPositions(t, subject, reference)
		}
	}
	if used := len(subject.cells) - subject.gaps; used > 4*(subject.Size+len(subject.extents)) {
		t.Errorf("%d cells are in use, for %d positions", used, subject.Size)
	}
}
