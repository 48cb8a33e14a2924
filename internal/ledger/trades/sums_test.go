package trades

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// The table grows large enough for its changes to be sorted, and shrinks again. Some sums take both words, or fall below zero.
func TestSumsThatLagComeToTheSame(t *testing.T) {
	const positions, changes = 3 * keysPerChange * leastSorted, 400_000
	random := rand.New(rand.NewPCG(1, 2))
	var offsetting sums
	var counting laggingSums
	want, crossed := map[uint64]state.Supply{}, 0
	apply := func(a addition, change int) {
		if want[a.position] = want[a.position].ChangedBy(a.quantity * int64(change)); want[a.position] == (state.Supply{}) {
			delete(want, a.position)
		}
		offsetting.offset(a.position, uint64(a.quantity), change)
		crossed += counting.add(a.position, uint64(a.quantity), change).change
		if random.IntN(20_000) > 0 && len(want) > 0 {
			return
		}
		for counting.lags() {
			crossed += counting.makeNext().change
		}
		for position, sum := range want {
			if offsetting.Get(position) != sum || counting.lagged(position) != sum || crossed != len(want) {
				t.Fatalf("position %d has %v and not %v, or %d positions count as %d", position, offsetting.Get(position), sum, len(want), crossed)
			}
		}
	}
	var made []addition
	for range changes {
		next := addition{1 + random.Uint64N(positions)>>random.IntN(2)>>(random.IntN(50)/49*14), random.Int64() >> random.IntN(64)}
		if apply(next, 1); random.IntN(4) == 0 {
			apply(next, -1)
		} else {
			made = append(made, next)
		}
	}
	if counting.gatheredAtOnce() < leastSorted {
		t.Fatal("no changes were sorted")
	}
	below := addition{positions + 1, 5}
	apply(below, -1)
	for _, i := range random.Perm(len(made)) {
		apply(made[i], -1)
	}
	if apply(below, 1); offsetting.Len() != 0 || crossed != 0 {
		t.Errorf("%d words and %d positions are left", offsetting.Len(), crossed)
	}
}
