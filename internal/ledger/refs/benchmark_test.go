package refs

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const perBlock, stride = 60_000, 250

// traffic draws blocks of new refs, of which a few members send most.
type traffic struct {
	*Memory
	members int
	zipf    *rand.Zipf
	names   [perBlock]Name
}

// fullTraffic has gone on until the memory has stopped growing fast.
func fullTraffic(members int) *traffic {
	t := &traffic{Memory: new(Memory), members: members, zipf: rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, uint64(members-1))}
	for t.Used() < 4*uint64(genesis.DefaultParameters().RefsKept) {
		t.draw()
		t.execute()
	}
	return t
}

func (t *traffic) draw() {
	for i := range t.names {
		t.names[i] = Name{Sender: t.zipf.Uint64(), Ref: fmt.Sprintf("TRADE-%010d", t.Used()+uint64(i))}
	}
}

// execute does all that the ledger does for a block's refs.
func (t *traffic) execute() {
	t.Memory = t.Next(Block{Height: t.block.Height + 1, Kept: genesis.DefaultParameters().RefsKept, Members: t.members})
	for first := 0; first < perBlock; first += stride {
		names := t.names[first : first+stride]
		for i, name := range names {
			names[i] = NameOf(name.Sender, name.Ref)
		}
		for _, name := range names {
			t.Prefetch(name)
		}
		for _, name := range names {
			if t.Has(name) || t.Bar(name) > 0 {
				panic("a new ref is refused")
			}
			t.Use(name)
		}
	}
}

func BenchmarkABlockWithTheMemoryFull(b *testing.B) {
	for _, members := range []int{1, 180, 2000} {
		b.Run(fmt.Sprint(members, " members"), func(b *testing.B) {
			t := fullTraffic(members)
			var longest time.Duration
			for b.Loop() {
				b.StopTimer()
				t.draw()
				b.StartTimer()
				began := time.Now()
				t.execute()
				longest = max(longest, time.Since(began))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*perBlock), "ns/ref")
			b.ReportMetric(longest.Seconds()*1000, "ms/longest-block")
		})
	}
}

func BenchmarkACheckpoint(b *testing.B) {
	t := fullTraffic(180)
	b.Run("writing", func(b *testing.B) {
		size := 0
		for b.Loop() {
			size = 0
			for _, part := range partsOf(t.Memory) {
				size += len(part)
			}
		}
		b.ReportMetric(float64(size)/1e6, "MB")
	})
	b.Run("reading", func(b *testing.B) {
		parts := partsOf(t.Memory)
		for b.Loop() {
			must.Get(read(parts))
		}
	})
}
