//go:build unix

package replica

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/hugepages"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var (
	deepAccounts = flag.Int("accounts", 5_000_000, "accounts in BenchmarkDeepBook, which has four positions for each, and a bond for every five")
	deepTrades   = flag.Int("open-trades", 2_000_000, "open trades in BenchmarkDeepBook")
	deepRate     = flag.Int("rate", 3000, "transfers a second in BenchmarkDeepBook")
	deepHeights  = flag.Int("heights", 256, "heights that BenchmarkDeepBook plays at that rate")
)

// A deepBook has accounts with cash and three bonds. Half of its transfers are between a busy few, and half between any.
type deepBook struct {
	*rand.Rand
	busy  *rand.Zipf
	bonds []string
	refs  int
}

func newDeepBook() *deepBook {
	d := &deepBook{Rand: rand.New(rand.NewPCG(1, 2))}
	d.busy = rand.NewZipf(d.Rand, 1.05, 10, uint64(*deepAccounts-1))
	for i := range *deepAccounts / 5 {
		body := fmt.Sprintf("XS%09d", i+1)
		digit, _ := instruction.ISINCheckDigit(body)
		d.bonds = append(d.bonds, body+string(digit))
	}
	return d
}

func (d *deepBook) account(n int) instruction.Account {
	return instruction.Account{Member: uint64(n % ledgertest.MarketMembers), ID: strconv.Itoa(n / ledgertest.MarketMembers)}
}

func (d *deepBook) bond(account, which int) string { return d.bonds[(account*7919+which)%len(d.bonds)] }

func (d *deepBook) found(b *testing.B) *world {
	var holdings []ledger.Holding
	var open []ledger.Account
	for n := range *deepAccounts {
		open = append(open, ledger.Account{Account: d.account(n), Unsolicited: true})
		for _, asset := range []string{"USD", d.bond(n, 0), d.bond(n, 1), d.bond(n, 2)} {
			holdings = append(holdings, ledger.Holding{Account: open[n].Account, Asset: asset, Quantity: 1e9})
		}
	}
	began := time.Now()
	defer func() { b.ReportMetric(time.Since(began).Seconds(), "s-to-found") }()
	return foundWorld(b, holdings, func(file *genesis.File) {
		ledgertest.NewMarket(1).Found(file)
		file.Settlement.MaxOpen = genesis.DefaultMaxOpen
	}, open...)
}

func (d *deepBook) transfer() instruction.Instruction {
	seller, buyer := d.IntN(*deepAccounts), d.IntN(*deepAccounts)
	if d.refs++; d.IntN(2) == 0 {
		seller, buyer = int(d.busy.Uint64()), int(d.busy.Uint64())
	}
	in := instruction.Instruction{Kind: instruction.FOP, Ref: fmt.Sprintf("TRADE-%010d", d.refs), Expiry: 1 << 42,
		From: d.account(seller), To: d.account(buyer), ISIN: d.bond(seller, d.IntN(3)), Quantity: 1 + d.Uint64N(1000)}
	if d.IntN(2) == 0 {
		in.Kind, in.Currency, in.Amount = instruction.DVP, "USD", in.Quantity*99
	}
	return in
}

// block draws transfers, or trades that wait for more bonds than their sellers will ever have.
func (d *deepBook) block(size int, short bool) (bodies [][]byte) {
	for range size {
		in := d.transfer()
		if short {
			in.Kind, in.Currency, in.Amount, in.Quantity, in.Schedule.Wait = instruction.DVP, "USD", 99, 1e12, true
			in.From = d.account(d.IntN(*deepAccounts))
		}
		bodies = append(bodies, ledgertest.Body(in, nil))
	}
	return bodies
}

// countedDisk counts the bytes that are written.
type countedDisk struct {
	disk.OS
	written *atomic.Int64
}

type countedFile struct {
	disk.File
	written *atomic.Int64
}

func (d countedDisk) Create(path string) (disk.File, error) {
	file, err := d.OS.Create(path)
	return countedFile{file, d.written}, err
}

func (d countedDisk) Open(path string) (disk.File, error) {
	file, err := d.OS.Open(path)
	return countedFile{file, d.written}, err
}

func (f countedFile) Write(data []byte) (int, error) {
	f.written.Add(int64(len(data)))
	return f.File.Write(data)
}

// A deepNode is a replica on real files.
type deepNode struct {
	*validator
	directory string
	written   atomic.Int64
	// spent is the processor time of its blocks, and upkeeping that of its other work.
	spent, upkeeping time.Duration
}

func (n *deepNode) open(w *world, withOpening bool) {
	config := Config{Network: w.Network.Network, Beside: inGoroutine}
	if withOpening {
		config.Opening = w.opening
	}
	config.Store = must.Get(store.Open(countedDisk{written: &n.written}, n.directory, store.Options{KeepCheckpoints: 2 * ledger.MostTurns}))
	n.validator = &validator{Replica: must.Get(Open(config)), world: w}
}

func (n *deepNode) close() {
	n.stop()
	n.validator = nil
	debug.FreeOSMemory()
}

// play makes pairs of blocks, which stand for two seconds each.
func (n *deepNode) play(heights int, bodies func() [][]byte) {
	for range heights {
		var l link
		if tip := n.tip(); tip.Height%2 == 0 {
			l = n.world.child(tip, bodies())
		} else {
			l = n.world.child(tip, nil)
		}
		start := processTime()
		for _, held := range l.batches {
			must.Do(n.store.PutBatch(held.Digest, held.Data))
		}
		l.results = must.Get(n.Execute(l.Block, l.batches))
		n.spent += processTime() - start
		final, start := n.world.proof(l), processTime()
		must.Do(n.Finalize(final))
		n.spent, start = n.spent+processTime()-start, processTime()
		must.Do(n.upkeep())
		n.upkeeping += processTime() - start
	}
}

// BenchmarkDeepBook measures one ledger node, without signatures or a network. Run it with GOGC=50 -cpu 2 -benchtime 1x.
func BenchmarkDeepBook(b *testing.B) {
	hugepages.BackHeap()
	d := newDeepBook()
	w, n := d.found(b), &deepNode{directory: b.TempDir()}
	timed := func(name string, work func()) {
		began, start := time.Now(), processTime()
		work()
		b.ReportMetric(time.Since(began).Seconds(), "s-to-"+name)
		b.ReportMetric((processTime() - start).Seconds(), "cpu-s-to-"+name)
	}
	transfers := func() [][]byte { return d.block(2**deepRate, false) }
	for b.Loop() {
		debug.FreeOSMemory()
		empty := heap().HeapAlloc
		timed("open", func() { n.open(w, true) })
		const entered = 20_000
		n.play(2**deepTrades/entered, func() [][]byte { return d.block(entered, true) })
		n.play(int(2*w.Parameters.CheckpointInterval), transfers)
		n.measure(b, transfers)
		runtime.GC()
		scanned := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
		metrics.Read(scanned)
		b.ReportMetric(float64(heap().HeapAlloc-empty)/1e6, "live-MB")
		b.ReportMetric(float64(scanned[0].Value.Uint64())/1e6, "scanned-MB")

		n.play(int(w.Parameters.CheckpointInterval), transfers)
		n.close()
		timed("restart", func() { n.open(w, true) })
		n.play(int(w.Parameters.CheckpointInterval), transfers)
		m, _ := n.manifest()
		returning := &deepNode{directory: b.TempDir()}
		returning.open(w, false)
		b.ReportMetric(float64(returning.ErrandFor(m, true).Fetched)/1e6, "MB-whole")
		timed("import-whole", func() { must.Do(returning.importFrom(n.validator)) })

		n.play(int(3*w.Parameters.CheckpointInterval), transfers)
		m, _ = n.manifest()
		errand := returning.ErrandFor(m, false)
		b.ReportMetric(float64(errand.Fetched)/float64(errand.SkippedRefs), "B/transfer-skipped")
		timed("import-24s", func() { must.Do(returning.importFrom(n.validator)) })
		must.Do(returning.Replay(n.past(m.Height+1, n.Final().Height)...))
		returning.close()
		n.close()
	}
	b.ReportMetric(0, "ns/op")
}

// measure plays transfers, and then none.
func (n *deepNode) measure(b *testing.B, transfers func() [][]byte) {
	n.spent, n.upkeeping = 0, 0
	n.written.Store(0)
	n.play(*deepHeights, transfers)
	count := float64(*deepHeights * *deepRate)
	b.ReportMetric(n.spent.Seconds()*1e6/count, "µs/transfer-in-blocks")
	b.ReportMetric(n.upkeeping.Seconds()*1e6/count, "µs/transfer-in-upkeep")
	b.ReportMetric(float64(n.written.Load())/1e6/float64(*deepHeights), "MB/s-written")

	none, idle := func() [][]byte { return nil }, int(ledger.MostTurns*n.network.Parameters.CheckpointInterval)
	n.play(idle+8, none)
	n.spent, n.upkeeping = 0, 0
	n.written.Store(0)
	n.play(idle, none)
	b.ReportMetric(float64(n.written.Load())/1e6/float64(idle), "MB/s-written-idle")
	b.ReportMetric((n.spent+n.upkeeping).Seconds()/float64(idle), "cores-idle")
}
