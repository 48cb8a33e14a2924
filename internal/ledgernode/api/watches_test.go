package api

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func TestNoCrowdOfSendersTakesAllTheWatches(t *testing.T) {
	for flooders, sender := range map[string]func(uint32) uint64{
		"petitioners": instruction.ValidatorSender, "members": func(n uint32) uint64 { return uint64(100 + n) },
	} {
		index := newWatchIndex()
		add := func(sender uint64, ref, weight int) bool {
			return index.add(&watchedEnvelope{sender: sender, watches: []watch{{name: name{sender, fmt.Sprint(ref)}}}, weight: weight}, new(submission).wants)
		}
		for ref := range maxWatchesOfOne / 1000 {
			for flooder := range uint32(9) {
				add(sender(flooder), ref, 1000)
			}
		}
		for ref := range 50_000 {
			if !add(1, ref, 1) || index.weight > maxWatches {
				t.Fatalf("after a flood by %v there are %d watches, and room for %d of a desk's", flooders, index.weight, ref)
			}
		}
	}
}

func TestTheTableOfWatchesAgreesWithAList(t *testing.T) {
	table, random := newWatchTable(), rand.New(rand.NewPCG(1, 2))
	var newestFirst []*watch
	for range 3000 {
		w := &watch{name: name{random.Uint64N(3), fmt.Sprint(random.IntN(100))}}
		w.hash = w.name.hash()
		table.add(w)
		if newestFirst = slices.Insert(newestFirst, 0, w); random.IntN(2) == 0 {
			at := random.IntN(len(newestFirst))
			table.remove(newestFirst[at])
			newestFirst = slices.Delete(newestFirst, at, at+1)
		}
		want := slices.DeleteFunc(slices.Clone(newestFirst), func(other *watch) bool { return other.name != w.name })
		if got := table.find(nil, w.name, maxWatches); !slices.Equal(got, want) {
			t.Fatalf("it finds %d watches of %v, and should find %d in their order", len(got), w.name, len(want))
		}
	}
}
