package refs

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestARetractionHoldsForEverInBoundedRoom(t *testing.T) {
	m := after(new(Memory), 64)
	expect := func(member uint64, ref string, signedAt int64, want bool) {
		t.Helper()
		for _, copied := range []*Memory{m, must.Get(read(partsOf(m)))} {
			if got := copied.IsRetracted(&instruction.Signature{Member: member, SignedAt: signedAt}, ref); got != want {
				t.Errorf("member %d's signature of %s at %d is retracted: %t", member, ref, signedAt, got)
			}
		}
	}
	m.Retract(2, "A", 100, true)
	after(m, 64).Retract(2, "B", 100, true) // This block is undone.
	for i := range 2 * MaxRetractions {
		if i%(MaxRetractions/2) == 0 || i == MaxRetractions-1 {
			for _, signedAt := range []int64{0, 100} {
				expect(2, "A", signedAt, true)
				expect(2, "B", signedAt, i >= MaxRetractions)
				expect(1, "A", signedAt, false)
				expect(3, "A", signedAt, false)
			}
			expect(2, "A", 201, false)
		}
		if byLimited := m.Retract(2, fmt.Sprint(i), 200, false); byLimited != (i < MaxRetractions-1) || !m.Retract(2, fmt.Sprint(i), 200, true) {
			t.Fatalf("a limited key may make retraction %d: %t", i, byLimited)
		}
	}
	if kept := max(m.retractions.inOrder.Len(), m.retractions.byRef.Len()); kept != MaxRetractions+1 {
		t.Errorf("%d are kept", kept)
	}
}
