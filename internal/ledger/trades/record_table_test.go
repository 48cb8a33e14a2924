package trades

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEachForkOfATableKeepsItsOwnRecords(t *testing.T) {
	type version struct {
		table recordTable
		model map[uint64]*record
	}
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(round int) uint64 { return random.Uint64N(200) << random.IntN(1+round/10) }
	versions := []version{{model: map[uint64]*record{}}}
	for round := range 400 {
		if random.IntN(5) == 0 { // A block is undone.
			versions = versions[:max(1, len(versions)-1)]
		}
		last := versions[len(versions)-1]
		next := version{last.table.fork(), maps.Clone(last.model)}
		open := slices.Sorted(maps.Keys(last.model))
		for range random.IntN(1 << random.IntN(11)) {
			if number := draw(round); random.IntN(100) >= round%100 || len(open) == 0 {
				next.model[number] = new(record)
				next.table.set(number, next.model[number])
			} else {
				number = open[random.IntN(len(open))]
				delete(next.model, number)
				next.table.set(number, nil)
			}
		}
		versions = append(versions, next)
		old := versions[max(0, len(versions)-1-random.IntN(6))]
		for _, v := range []version{old, next} {
			first := draw(round)
			want, got := slices.DeleteFunc(slices.Sorted(maps.Keys(v.model)), func(number uint64) bool { return number < first }), []uint64{}
			for key, r := range v.table.from(first) {
				if got = append(got, key[0]); r != v.model[key[0]] || v.table.get(key[0]) != r {
					t.Fatalf("round %d: number %d has another record", round, key[0])
				}
			}
			if !slices.Equal(got, want) || v.table.size != len(v.model) || v.table.get(first) != v.model[first] {
				t.Fatalf("round %d: from %d on it has %v, and not %v", round, first, got, want)
			}
		}
		got, least := maps.Clone(old.model), uint64(0)
		for key, change := range next.table.changesSince(&old.table) {
			if key[0] < least || change.Old != got[key[0]] || change.Old == change.New {
				t.Fatalf("round %d: %v is said to have changed by %v", round, key, change)
			}
			if least, got[key[0]] = key[0]+1, change.New; change.New == nil {
				delete(got, key[0])
			}
		}
		if !maps.Equal(got, next.model) {
			t.Fatalf("round %d: some changes are missing", round)
		}
	}
}

func TestATradeThatOutlastsItsNeighboursKeepsLittleRoom(t *testing.T) {
	var table recordTable
	const count, apart = 1 << 18, 1 << 13
	for number := range uint64(count) {
		table.set(number, new(record))
	}
	for number := range uint64(count) {
		if number%apart != 0 {
			table.set(number, nil)
		}
	}
	var room func(n *digitNode) int
	room = func(n *digitNode) int {
		entries := cap(n.children) + cap(n.records)
		for i := range n.children {
			entries += room(&n.children[i])
		}
		return entries
	}
	if entries := room(&table.root); entries > 10*table.size {
		t.Errorf("%d trades keep room for %d entries", table.size, entries)
	}
}
