package btree

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

type testTree = Tree[[2]uint64, uint64]

// testKey spreads a number over both words.
func testKey(number uint64) [2]uint64 { return [2]uint64{number / 100, number % 100} }

func firstNumbers(entries iter.Seq2[[2]uint64, uint64], limit int) (numbers []uint64) {
	for key := range entries {
		if len(numbers) == limit {
			break
		}
		numbers = append(numbers, key[0]*100+key[1])
	}
	return numbers
}

func compareTree(t *testing.T, got *testTree, want map[uint64]uint64, random *rand.Rand, among uint64) {
	t.Helper()
	sorted := slices.Sorted(maps.Keys(want))
	if got.Len() != len(want) || !slices.Equal(firstNumbers(got.All(), -1), sorted) {
		t.Fatalf("it has %d keys instead of %d, or other ones", got.Len(), len(want))
	}
	if key, value, found := got.First(); found != (len(sorted) > 0) || found && (key != testKey(sorted[0]) || value != want[sorted[0]]) {
		t.Fatalf("its first entry is %v: %d", key, value)
	}
	for range 100 {
		number := random.Uint64N(among)
		at, present := slices.BinarySearch(sorted, number)
		above := sorted[at:min(at+40, len(sorted))]
		if present {
			at++
		}
		below := slices.Clone(sorted[max(at-40, 0):at])
		slices.Reverse(below)
		if key := testKey(number); got.Get(key) != want[number] ||
			!slices.Equal(firstNumbers(got.From(key), 40), above) || !slices.Equal(firstNumbers(got.DownFrom(key), 40), below) {
			t.Fatalf("it is wrong at or around %d", number)
		}
	}
}

// The tree grows to three levels and shrinks to nothing, with keys in order and at random, and is forked all along.
func TestATreeAndItsEarlierVersionsAgreeWithMaps(t *testing.T) {
	const among, rounds, changes = 8000, 60, 1000
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 1))
		var current testTree
		model := map[uint64]uint64{}
		for round := range uint64(rounds) {
			earlier, earlierModel := current, maps.Clone(model)
			current = current.Fork()
			for change := range uint64(changes) {
				number := (round*changes + change) % among
				if round/10%2 == seed%2 {
					number = random.Uint64N(among)
				}
				if grows := round%30 < 10; grows || seed > 1 && random.IntN(20) == 0 {
					model[number] = random.Uint64()
					current.Put(testKey(number), model[number])
				} else {
					delete(model, number)
					current.Remove(testKey(number))
				}
			}
			compareTree(t, &current, model, random, among)
			compareTree(t, &earlier, earlierModel, random, among)
		}
	}
}

func countNodes(n *node[[2]uint64, uint64]) int {
	count := 1
	for i := 0; n.children != nil && i < n.count; i++ {
		count += countNodes(n.children[i])
	}
	return count
}

func TestATreeGivesBackTheNodesThatItNoLongerNeeds(t *testing.T) {
	const count, keptOneIn = 100_000, 100
	var sparse testTree
	for number := range uint64(count) {
		sparse.Add(testKey(number))
	}
	for _, number := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
		if number%keptOneIn != 0 {
			sparse.Remove(testKey(uint64(number)))
		}
	}
	if nodes := countNodes(sparse.root); nodes > sparse.Len()/(fanOut/4) {
		t.Fatalf("%d keys take %d nodes", sparse.Len(), nodes)
	}
}
