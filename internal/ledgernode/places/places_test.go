package places

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
)

func block(height uint64, count int) []ledger.Ref {
	refs := make([]ledger.Ref, count)
	for leaf := range refs {
		refs[leaf] = ledger.Ref{Height: height, Leaf: uint32(leaf)}
		binary.BigEndian.PutUint64(refs[leaf].Key[:], height<<32|uint64(leaf))
	}
	return refs
}

func (x *Index) hasAll(refs []ledger.Ref) bool {
	return !slices.ContainsFunc(refs, func(ref ledger.Ref) bool { return !slices.Contains(x.Find(ref.Key), ref) })
}

func TestTheNewestPlacesAreKeptAndNoMore(t *testing.T) {
	x := New(10_000)
	for height := range uint64(500) {
		x.Add(block(height, 100))
		if !x.hasAll(block(max(height, 99)-99, 100)) || x.count > 12_000 {
			t.Fatalf("at height %d it has %d places, or lacks one of the newest", height, x.count)
		}
	}
}

func TestEarlierBlocksFillItUpWithoutPushingOutLaterOnes(t *testing.T) {
	x, oldest, newest := New(10_000), uint64(1000), uint64(999)
	for ; x.AddEarlier(block(oldest-1, 100)); oldest-- {
		newest++
		x.Add(block(newest, 100))
	}
	for height := oldest; height <= newest; height++ {
		if oldest != 950 || !x.hasAll(block(height, 100)) {
			t.Fatalf("it goes back to %d, or lacks height %d", oldest, height)
		}
	}
}

func TestHeightsFarApartAreToldApart(t *testing.T) {
	x, heights := New(10_000), []uint64{1, 1 << 15, 1<<15 + 1, 1 << 16, 1<<31 + 1}
	for _, height := range heights {
		x.Add(block(height, 1))
	}
	for _, height := range heights {
		if !x.hasAll(block(height, 1)) {
			t.Errorf("height %d is lost", height)
		}
	}
}

func BenchmarkAdd(b *testing.B) {
	const perBlock = 60_000
	x := New(1 << 21)
	for height := uint64(1); b.Loop(); height++ {
		b.StopTimer()
		refs := block(height, perBlock)
		b.StartTimer()
		x.Add(refs)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*perBlock), "ns/ref")
}
