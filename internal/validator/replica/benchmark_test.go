//go:build unix

package replica

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// Run these with GOGC=25 -cpu 1 -benchtime 128x, which spans two checkpoints.

const (
	marketMembers  = 180
	marketAccounts = 1_000_000
	marketBonds    = 50_000
	blockTransfers = 6000
)

// market has a million accounts, each with cash and two bonds. Half the time an
// account is any at all, and half the time one of a busy few.
type market struct {
	*rand.Rand
	bonds []string
	refs  int
}

func newMarket() *market {
	m := &market{Rand: rand.New(rand.NewPCG(1, 2))}
	for i := range marketBonds {
		body := fmt.Sprintf("XS%09d", i*7919)
		digit, _ := instruction.ISINCheckDigit(body)
		m.bonds = append(m.bonds, body+string(digit))
	}
	return m
}

// skewed maps a fraction to one of count things, the first far likelier than the last.
func skewed(fraction float64, count int) int { return int(math.Pow(float64(count+1), fraction)) - 1 }

func scatter(n int) float64 { return float64(uint64(n)*0x9e3779b97f4a7c15>>11) / (1 << 53) }

func (m *market) account(n int) instruction.Account {
	return instruction.Account{Member: uint64(skewed(scatter(3*n), marketMembers)), Number: uint64(n)}
}

func (m *market) bond(account, which int) string {
	return m.bonds[skewed(scatter(3*account+1+which), marketBonds)]
}

func (m *market) trader() int {
	if m.IntN(2) == 0 {
		return m.IntN(marketAccounts)
	}
	return skewed(m.Float64(), marketAccounts)
}

func (m *market) found(b *testing.B) *world {
	var holdings []ledger.Holding
	for n := range marketAccounts {
		for _, asset := range []string{"USD", m.bond(n, 0), m.bond(n, 1)} {
			holdings = append(holdings, ledger.Holding{Account: m.account(n), Asset: asset, Quantity: 1e9})
		}
	}
	return foundWorld(b, holdings, func(file *genesis.File) {
		for id := range uint64(marketMembers) {
			file.Members = append(file.Members, genesis.Member{ID: id, Key: genesis.Key(ledgertest.Key(id, 0))})
		}
	})
}

// transfer is free of payment, or of the given kind, with equal odds.
func (m *market) transfer(paid instruction.Kind) instruction.Instruction {
	m.refs++
	seller := m.trader()
	in := instruction.Instruction{Kind: instruction.FOP, Ref: fmt.Sprintf("TRADE-%010d", m.refs), Expiry: 1 << 42,
		From: m.account(seller), To: m.account(m.trader()), ISIN: m.bond(seller, m.IntN(2)), Quantity: 1 + m.Uint64N(10_000)}
	if m.IntN(2) == 0 {
		in.Kind, in.Currency, in.Amount = paid, "USD", in.Quantity*99
	}
	return in
}

func (m *market) block() (instructions [][]byte) {
	for range blockTransfers {
		instructions = append(instructions, ledgertest.Body(m.transfer(instruction.DVP), nil))
	}
	return instructions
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

func (m *market) run(b *testing.B, v *validator, paid instruction.Kind, backlog int) {
	defer v.stop()
	var next [][]byte
	for len(next) < backlog {
		if in := m.transfer(instruction.Deliver); in.Kind == instruction.Deliver {
			in.From.Member = uint64(len(next) % marketMembers)
			next = append(next, ledgertest.Body(in, nil))
		}
	}
	v.settle(next...)
	next = nil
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
			in := m.transfer(paid)
			if instructions = append(instructions, ledgertest.Body(in, nil)); in.Kind == instruction.Deliver {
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
	for range 2*w.Parameters.CheckpointInterval - 1 {
		v.settle(m.block()...)
	}
	v.saveCheckpoints()
	v.stop()
	b.Run("checkpoint and 63 blocks", open)
}

// BenchmarkOldReceipt measures what a retry costs once its block has left memory.
func BenchmarkOldReceipt(b *testing.B) {
	const blocks = archivedBlocks + 1
	m := newMarket()
	v := m.found(b).onDisk(b.TempDir())
	defer v.stop()
	for range blocks + recentBlocks {
		v.settle(m.block()...)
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
