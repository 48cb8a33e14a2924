package stake

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

var uneven = []uint64{50, 1, 20, 7, 300, 100, 22}

func seed(number int) Seed { return sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(number))) }

// A change here forks the network. The vectors were computed by a separate
// program, in Python.
func TestFixedVectors(t *testing.T) {
	table := mustTable(t, uneven...)
	for number, want := range []Index{4, 5, 5, 4, 5, 4, 2, 4, 6, 5} {
		if got := table.Draw(seed(number), table.indexes()); got != want {
			t.Errorf("draw %d: got %d, want %d", number, got, want)
		}
	}
	if got := (&draws{seed: seed(0)}).shuffle(table.indexes()); !slices.Equal(got, []Index{5, 0, 1, 4, 6, 3, 2}) {
		t.Errorf("shuffle: %v", got)
	}
	if got := table.Order(seed(0), table.indexes()); !slices.Equal(got, []Index{4, 5, 0, 6, 2, 3, 1}) {
		t.Errorf("order: %v", got)
	}
	for validator, want := range []uint64{1, 0, 0, 1, 10, 4, 0} {
		if got := table.Committee(seed(0), 16).Of(Index(validator)); got != want {
			t.Errorf("validator %d: got %d seats, want %d", validator, got, want)
		}
	}
}

func TestDrawsAreFair(t *testing.T) {
	const draws = 20_000
	table := mustTable(t, uneven...)
	byStake := func(validator Index) float64 { return float64(table.Of(validator)) / float64(table.Total()) }
	for name, test := range map[string]struct {
		picks  func(Seed, Index) bool
		chance func(Index) float64
	}{
		"proposer":        {func(s Seed, v Index) bool { return table.Draw(s, table.indexes()) == v }, byStake},
		"first collector": {func(s Seed, v Index) bool { return table.Order(s, table.indexes())[0] == v }, byStake},
		"single seat":     {func(s Seed, v Index) bool { return table.Committee(s, 1).Of(v) == 1 }, byStake},
	} {
		for _, validator := range table.indexes() {
			count, chance := 0.0, test.chance(validator)
			for number := range draws {
				if test.picks(seed(number), validator) {
					count++
				}
			}
			if deviation := math.Sqrt(draws * chance * (1 - chance)); math.Abs(count-draws*chance) > 4*deviation {
				t.Errorf("%s: validator %d drawn %.0f times, expected %.0f", name, validator, count, draws*chance)
			}
		}
	}
}

func TestEveryoneGetsAFairNumberOfSeatsToWithinOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, seats := anyTable(t), rapid.Uint32Range(1, 4096).Draw(t, "seats")
		committee := table.Committee(seed(rapid.Int().Draw(t, "seed")), seats)
		var set Set
		var held uint64
		for _, validator := range table.indexes() {
			high, low := bits.Mul64(table.Of(validator), uint64(seats))
			fair, remainder := bits.Div64(high, low, table.Total())
			if got := committee.Of(validator); got != fair && (got != fair+1 || remainder == 0) {
				t.Fatalf("validator %d has %d seats for a share of %d", validator, got, fair)
			}
			set.Add(validator)
			held += committee.Of(validator)
			if committee.IsQuorum(set) != naiveQuorum(held, uint64(seats)) {
				t.Fatalf("%d of %d seats: quorum %t", held, seats, committee.IsQuorum(set))
			}
		}
		if held != uint64(seats) {
			t.Fatalf("%d of %d seats are filled", held, seats)
		}
	})
}

func TestOrderNamesEachOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := anyTable(t)
		given := table.LargestHolding(Percent(table.Total(), 67), 0)
		order := table.Order(seed(rapid.Int().Draw(t, "seed")), given)
		if len(order) != len(given) || !slices.Equal(SetOf(order...), SetOf(given...)) {
			t.Fatalf("%v became %v", given, order)
		}
	})
}
