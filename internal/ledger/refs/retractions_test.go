package refs

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestARetractionHoldsForEverInBoundedRoom(t *testing.T) {
	m, by := after(new(Memory), 64), &instruction.Signature{Member: 2}
	expect := func(member uint64, ref string, signedAt int64, want bool) {
		t.Helper()
		for _, copied := range []*Memory{m, must.Get(read(partsOf(m)))} {
			if got := copied.IsRetracted(&instruction.Signature{Member: member, SignedAt: signedAt}, ref, func(uint64) bool { return true }); got != want {
				t.Errorf("member %d's signature of %s at %d is retracted: %t", member, ref, signedAt, got)
			}
		}
	}
	m.Retract(by, "A", 100)
	after(m, 64).Retract(by, "B", 100) // This block is undone.
	expect(2, "A", 0, true)
	for i := range 2 * MaxRetractions {
		if i%(MaxRetractions/2) == 0 || i == MaxRetractions-1 {
			expect(2, "A", 100, true)
			expect(2, "B", 100, i >= MaxRetractions)
			expect(2, "B", 0, false)
			expect(2, "A", 201, false)
			expect(1, "A", 100, false)
			expect(3, "A", 100, false)
		}
		m.Retract(by, fmt.Sprint(i), 200)
	}
	if kept := max(m.retractions.inOrder.Len(), m.retractions.byRef.Len()); kept != MaxRetractions+1 {
		t.Errorf("%d are kept", kept)
	}
}
