package stake

import (
	"bytes"
	"math"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

func mustTable(t rapid.TB, stakes ...uint64) *Table {
	t.Helper()
	table, err := NewTable(stakes)
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func anyTable(t *rapid.T) *Table {
	most := rapid.SampledFrom([]uint64{3, 1000, math.MaxInt64 / 20}).Draw(t, "most")
	return mustTable(t, rapid.SliceOfN(rapid.Uint64Range(1, most), 1, 20).Draw(t, "stakes")...)
}

func naiveQuorum(held, total uint64) bool {
	times := func(amount uint64, factor int64) *big.Int {
		return new(big.Int).Mul(new(big.Int).SetUint64(amount), big.NewInt(factor))
	}
	return times(held, 3).Cmp(times(total, 2)) > 0
}

func TestQuorumIsTheLeastAboveTwoThirds(t *testing.T) {
	for offset := range uint64(1000) {
		for _, total := range []uint64{1 + offset, 1<<53 + offset, math.MaxInt64 - offset, math.MaxUint64 - offset} {
			if quorum := Quorum(total); !naiveQuorum(quorum, total) || naiveQuorum(quorum-1, total) {
				t.Errorf("Quorum(%d) = %d", total, quorum)
			}
		}
	}
}

func TestIsQuorumAgreesWithBigIntegers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, set, held := anyTable(t), SetOf(500), uint64(0) // A stranger counts for nothing.
		for validator, amount := range table.stakes {
			if rapid.IntRange(0, 3).Draw(t, "signs") > 0 {
				set.Add(Index(validator))
				held += amount
			}
		}
		if table.Sum(set) != held || table.IsQuorum(set) != naiveQuorum(held, table.Total()) {
			t.Fatalf("%d of %d: sum %d, quorum %t", held, table.Total(), table.Sum(set), table.IsQuorum(set))
		}
	})
}

func TestLargestHolding(t *testing.T) {
	table := mustTable(t, 10, 40, 10, 20, 10) // The two largest hold exactly two-thirds.
	for atLeast, want := range map[int][]Index{0: {1, 3, 0}, 4: {1, 3, 0, 2}, 9: {1, 3, 0, 2, 4}} {
		if got := table.LargestHolding(Percent(table.Total(), 67), atLeast); !slices.Equal(got, want) {
			t.Errorf("at least %d: got %v, want %v", atLeast, got, want)
		}
	}
}

func TestBadTables(t *testing.T) {
	for name, stakes := range map[string][]uint64{
		"empty": nil, "no stake": {0, 0}, "64 bits": {math.MaxInt64, 1}, "wrapping": {2, math.MaxUint64},
		"too many": slices.Repeat([]uint64{1}, MaxValidators+1),
	} {
		if _, err := NewTable(stakes); err == nil {
			t.Errorf("accepted: %s", name)
		}
	}
}

func TestTwoSetsShareWhoeverIsInBoth(t *testing.T) {
	for shared := range Index(300) {
		if got := slices.Collect(SetOf(shared, 301, 400).Shared(SetOf(shared, 302, 400, 900))); !slices.Equal(got, []Index{shared, 400}) {
			t.Errorf("they share %v, and not %d and 400", got, shared)
		}
	}
}

func TestSet(t *testing.T) {
	set := SetOf(9, 0, 9)
	set.AddAll(SetOf(3, 16))
	if members := slices.Collect(set.All()); !slices.Equal(members, []Index{0, 3, 9, 16}) || set.Len() != 4 {
		t.Errorf("members %v, length %d", members, set.Len())
	}
	if !set.Has(9) || set.Has(8) || set.Has(math.MaxUint32) || !set.Within(17) || set.Within(16) {
		t.Error("Has or Within is wrong")
	}
	if encoded := set.Append(nil); !bytes.Equal(encoded, []byte{3, 0b1001, 0b10, 0b1}) {
		t.Errorf("encoded as %b", encoded)
	}
}

func FuzzReadSet(f *testing.F) {
	f.Add(SetOf(0, 9).Append(nil))
	f.Add([]byte{2, 1, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		set := ReadSet(r)
		if r.Finish() == nil && (!set.Within(MaxValidators) || !bytes.Equal(SetOf(slices.Collect(set.All())...).Append(nil), data)) {
			t.Errorf("%b is too large, or has two encodings", set)
		}
	})
}

func TestACapIsTheLowestThatLeavesEnough(t *testing.T) {
	table, chosen := mustTable(t, 50, 20, 10, 5, 15), []Index{0, 1, 2, 3}
	for total, want := range map[uint64][]uint64{
		60:  {25, 20, 10, 5, 0},
		46:  {16, 16, 10, 5, 0},
		100: {50, 20, 10, 5, 0},
	} {
		capped := table.Capped(chosen, total)
		if !slices.Equal(capped.stakes, want) || capped.Total() != capped.Sum(SetOf(chosen...)) {
			t.Errorf("for %d the stakes are %v, and their total is %d", total, capped.stakes, capped.Total())
		}
	}
}
