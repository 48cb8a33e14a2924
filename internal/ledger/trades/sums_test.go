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

// Some sums take both words, some only the high one, and some pass below zero.
func TestSumsThatAreFilledComeToTheSame(t *testing.T) {
	random, want := rand.New(rand.NewPCG(1, 2)), map[uint64]state.Supply{}
	var filled sums
	filled.beginFilling(10)
	for range 100_000 {
		position, quantity, change := 1+random.Uint64N(5000), random.Uint64()>>1>>random.IntN(64), 1-2*(random.IntN(4)/3)
		if position%2 == 0 {
			quantity = 1 << 62
		}
		if want[position] = want[position].ChangedBy(int64(quantity) * int64(change)); want[position] == (state.Supply{}) {
			delete(want, position)
		}
		filled.offset(position, quantity, change)
	}
	filled.endFilling()
	for position := range filled.positions {
		if sum, found := want[position]; !found || filled.Get(position) != sum {
			t.Fatalf("position %d has %v, and not %v", position, filled.Get(position), sum)
		}
		delete(want, position)
	}
	if len(want) > 0 {
		t.Errorf("%d positions are missing", len(want))
	}
}
