//go:build unix

package replica

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Run these with GOGC=25 -cpu 1 -benchtime 128x, which spans two checkpoints.

const blockTransfers = 6000

// market has a million accounts.
type market struct{ *ledgertest.Market }

func newMarket() *market { return &market{ledgertest.NewMarket(1_000_000)} }

func (m *market) found(b *testing.B) *world {
	var holdings []ledger.Holding
	var open []ledger.Account
	m.Holdings(func(account instruction.Account, asset string, quantity uint64) {
		holdings = append(holdings, ledger.Holding{Account: account, Asset: asset, Quantity: quantity})
		open = append(open, ledger.Account{Account: account, Unsolicited: true})
	})
	return foundWorld(b, holdings, m.Found, open...)
}

func processTime() time.Duration {
	var usage syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func heap() (stats runtime.MemStats) {
	runtime.ReadMemStats(&stats)
	return stats
}

// cacheSpoiler stands in for the two seconds of other work between blocks. It
// lives outside the Go heap, so as not to slow the collector's rhythm.
func cacheSpoiler(b *testing.B) func() {
	memory := must.Get(syscall.Mmap(-1, 0, 512<<20, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))
	b.Cleanup(func() { must.Do(syscall.Munmap(memory)) })
	return func() {
		for i := 0; i < len(memory); i += 64 {
			memory[i]++
		}
	}
}

func (w *world) onDisk(directory string) *validator {
	saved := must.Get(store.Open(disk.OS{}, directory, store.Options{}))
	return &validator{Replica: must.Get(w.open(saved)), world: w}
}

// BenchmarkBlocks measures the CPU time of all that a replica does for a block:
// execution, the tree, the ref index, the store, checkpoints and collection.
func BenchmarkBlocks(b *testing.B) {
	m := newMarket()
	w := m.found(b)
	b.Run("two signatures", func(b *testing.B) { m.run(b, w.onDisk(b.TempDir()), instruction.DVP, 0) })
	b.Run("beside 100000 unmatched", func(b *testing.B) { m.run(b, w.onDisk(b.TempDir()), instruction.DVP, 100_000) })
	b.Run("matched a block later", func(b *testing.B) { m.run(b, w.onDisk(b.TempDir()), instruction.Deliver, 0) })
}

// deliveries returns instructions that nobody will match.
func (m *market) deliveries(count int) (bodies [][]byte) {
	for len(bodies) < count {
		if in := m.Transfer(instruction.Deliver); in.Kind == instruction.Deliver {
			in.From.Member = uint64(len(bodies) % ledgertest.MarketMembers)
			bodies = append(bodies, ledgertest.Body(in, nil))
		}
	}
	return bodies
}

func (m *market) run(b *testing.B, v *validator, paid instruction.Kind, backlog int) {
	defer v.stop()
	v.settle(m.deliveries(backlog)...)
	var next [][]byte
	spoil := cacheSpoiler(b)
	runtime.GC()
	var executing, finalizing, saving time.Duration
	timed := func(total *time.Duration, work func()) {
		spoil()
		start := processTime()
		work()
		*total += processTime() - start
	}
	for b.Loop() {
		instructions := next
		next = nil
		for range blockTransfers {
			in := m.Transfer(paid)
			instructions = append(instructions, ledgertest.Body(in, nil))
			if in.Kind == instruction.Deliver {
				in.Kind = instruction.Receive
				next = append(next, ledgertest.Body(in, nil))
			}
		}
		l := v.world.child(v.tip(), instructions)
		for _, held := range l.batches {
			must.Do(v.store.PutBatch(held.Digest, held.Data))
		}
		timed(&executing, func() { l.results = must.Get(v.Execute(l.Block, l.batches)) })
		final := v.world.proof(l)
		timed(&finalizing, func() { must.Do(v.Finalize(final)) })
		if l.Height%uint64(v.network.Parameters.CheckpointInterval) == 0 {
			timed(&saving, v.saveCheckpoints)
		}
	}
	transfers := float64(b.N * blockTransfers)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(executing)/transfers, "execute-ns/transfer")
	b.ReportMetric(float64(finalizing)/transfers, "finalize-ns/transfer")
	b.ReportMetric(float64(saving)/transfers, "checkpoint-ns/transfer")
	runtime.GC()
	b.ReportMetric(float64(heap().HeapAlloc)/1e6, "live-MB")
}

// BenchmarkOpen measures a first start, and a restart with the most to replay.
func BenchmarkOpen(b *testing.B) {
	m := newMarket()
	w, directory := m.found(b), b.TempDir()
	open := func(b *testing.B) {
		start := processTime()
		var v *validator
		for b.Loop() {
			v = w.onDisk(directory)
			v.stop()
		}
		b.ReportMetric(float64(processTime()-start)/float64(b.N)/1e6, "cpu-ms/op")
		runtime.GC()
		b.ReportMetric(float64(heap().HeapAlloc)/1e6, "live-MB")
		runtime.KeepAlive(v)
	}
	b.Run("opening", open)
	v := w.onDisk(directory)
	for height := range 2*int(w.Parameters.CheckpointInterval) - 1 {
		v.settle(m.Block((height + 1) % 2 * blockTransfers)...)
	}
	v.saveCheckpoints()
	v.stop()
	b.Run("checkpoint and an interval", open)
}

// BenchmarkCriticalPath measures what desks wait for between a block's validation and their receipts.
func BenchmarkCriticalPath(b *testing.B) {
	m := newMarket()
	v := m.found(b).onDisk(b.TempDir())
	defer v.stop()
	spoil, spent := cacheSpoiler(b), map[string]time.Duration{}
	timed := func(name string, work func()) {
		start := time.Now()
		work()
		spent[name] += time.Since(start)
	}
	execute := func(name string, parent link, size int) link {
		l := v.world.child(parent, m.Block(size))
		for _, held := range l.batches {
			must.Do(v.store.PutBatch(held.Digest, held.Data))
		}
		must.Do(v.store.Sync())
		spoil()
		timed(name, func() { l.results = must.Get(v.Execute(l.Block, l.batches)) })
		return l
	}
	finalize := func(name string, l link) {
		final := v.world.proof(l)
		timed(name, func() { must.Do(v.Finalize(final)) })
		must.Do(v.upkeep())
	}
	for b.Loop() {
		execute("execute-ms", v.tip(), blockTransfers)
		sibling := execute("switch-ms", v.tip(), blockTransfers)
		empty := execute("execute-empty-ms", sibling, 0)
		finalize("finalize-ms", sibling)
		finalize("finalize-empty-ms", empty)
	}
	b.ReportMetric(0, "ns/op")
	for name, total := range spent {
		b.ReportMetric(total.Seconds()*1000/float64(b.N), name)
	}
}

// BenchmarkOldReceipt measures what a retry costs once its block has left memory.
func BenchmarkOldReceipt(b *testing.B) {
	const blocks = archivedBlocks + 1
	m := newMarket()
	v := m.found(b).onDisk(b.TempDir())
	defer v.stop()
	for range blocks + recentBlocks {
		v.settle(m.Block(blockTransfers)...)
	}
	b.Run("whole block", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			must.Get(v.Outcomes(uint64(1 + i%blocks))).Path(m.IntN(blockTransfers))
		}
	})
	b.Run("excerpt", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			index := m.IntN(blockTransfers)
			must.Get(v.Excerpt(uint64(1+i%blocks), index)).Path(index)
		}
	})
}

// BenchmarkRetries measures an old receipt while desks retry all over twelve large blocks, half of them matched trades.
func BenchmarkRetries(b *testing.B) {
	const blocks, size = 12, 100_000
	m := newMarket()
	v := m.found(b).onDisk(b.TempDir())
	defer v.stop()
	var next [][]byte
	for range blocks {
		bodies := append(next, m.Block(size/2)...)
		for next = nil; len(next) < size/4; {
			if in := m.Transfer(instruction.Deliver); in.Kind == instruction.Deliver {
				bodies = append(bodies, ledgertest.Body(in, nil))
				in.Kind = instruction.Receive
				next = append(next, ledgertest.Body(in, nil))
			}
		}
		v.settle(bodies...)
	}
	for range recentBlocks {
		v.settle()
	}
	for name, inARow := range map[string]int{"one": 1, "100 in a row": 100} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				height, first := uint64(1+m.IntN(blocks)), m.IntN(size/2)
				for index := first; index < first+inARow; index++ {
					must.Get(v.Excerpt(height, index)).Path(index)
				}
			}
		})
	}
}
