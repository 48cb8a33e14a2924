//go:build unix

package catchup

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A busy chain makes a height a second: a block of 6,000 transfers, then an empty one.
// The relays leave just before a checkpoint, so they have the most to replay from their own disks.
const (
	oldHeight, leavingHeight = 127, 319
	blockTransfers           = 6000
	// A fifth of the relays stay, as 40 of 200 would.
	relayCount, stayingCount = 20, 4
)

// BenchmarkReturn measures how long a relay takes from opening its data to having caught up with a
// chain that waits for it: alone, and in a crowd of sixteen. One kept its disk while it was away for two
// minutes; one has a copy from three minutes before that; one has none.
//
// The work is real, on real files, and each relay has one core, which is charged the processor time that
// the work takes here. The clock, the network and the wait for the disk are simulated: see machine and
// meter. So a busy computer hardly changes the result. Run it with -benchtime 1x -cpu 1.
// The largest size needs about 20 GB of memory and as much disk.
func BenchmarkReturn(b *testing.B) {
	for _, millions := range []int{3, 10, 30} {
		b.Run(fmt.Sprint(millions, "M-positions"), func(b *testing.B) {
			c, disks := foundMarket(b, millions*1_000_000/3, 2*time.Minute)
			for _, kind := range []string{"kept", "old", "empty"} {
				b.Run(kind, func(b *testing.B) { c.playReturn(b, disks, 1, kind) })
			}
			crowd := slices.Repeat([]string{"kept", "kept", "old", "empty"}, (relayCount-stayingCount)/4)
			b.Run("crowd", func(b *testing.B) { c.playReturn(b, disks, 1, crowd...) })
			b.Run("crowd-on-half-cores", func(b *testing.B) { c.playReturn(b, disks, 2, crowd...) })
		})
	}
}

// BenchmarkAbsence is BenchmarkReturn after a longer absence, and so on an older chain.
func BenchmarkAbsence(b *testing.B) {
	for _, absence := range []time.Duration{10 * time.Minute, time.Hour, 2 * time.Hour} {
		b.Run(absence.String(), func(b *testing.B) {
			c, disks := foundMarket(b, 1_000_000, absence)
			for _, kind := range []string{"kept", "empty"} {
				b.Run(kind, func(b *testing.B) { c.playReturn(b, disks, 1, kind) })
			}
			crowd := slices.Repeat([]string{"kept", "kept", "old", "empty"}, (relayCount-stayingCount)/4)
			b.Run("crowd", func(b *testing.B) { c.playReturn(b, disks, 1, crowd...) })
		})
	}
}

// So little is kept that old and empty disks must take a checkpoint, as they would on an older chain.
var shortHistory = store.Options{KeepHeights: 128}

// foundMarket makes the chain, and a directory for each kind of disk that a relay may return with.
func foundMarket(b *testing.B, accounts int, absence time.Duration) (c *cluster, disks map[string]string) {
	market := ledgertest.NewMarket(accounts)
	var holdings []ledger.Holding
	var open []ledger.Account
	market.Holdings(func(account instruction.Account, asset string, quantity uint64) {
		holdings = append(holdings, ledger.Holding{Account: account, Asset: asset, Quantity: quantity})
		open = append(open, ledger.Account{Account: account, Unsolicited: true})
	})
	found := func(file *genesis.File) {
		market.Found(file)
		file.Parameters.BlockInterval = 1000 // Here it is the time between any two heights.
	}
	c, disks = foundNetwork(b, relayCount, holdings, found, open...), map[string]string{"empty": b.TempDir()}
	c.author = c.newNode(meter{waited: new(time.Duration)}, b.TempDir(), shortHistory)
	c.author.open()
	for height := 1; height <= leavingHeight+int(absence.Seconds()); height++ {
		var block [][]byte
		for _, body := range market.Block(height % 2 * blockTransfers) {
			block = append(block, append(body, make([]byte, 96)...)) // half have two signatures
		}
		c.extend(block)
		c.batches = nil
		if kind := map[int]string{oldHeight: "old", leavingHeight: "kept"}[height]; kind != "" {
			disks[kind] = copyOf(b, c.author.directory)
		}
	}
	return c, disks
}

func copyOf(b *testing.B, directory string) string {
	copied := b.TempDir()
	must.Succeed(b, os.CopyFS(copied, os.DirFS(directory)))
	return copied
}

// A sync takes syncLatency, and then the bytes written since the last one at diskRate a second.
const syncLatency, diskRate = 5 * time.Millisecond, 200e6

// meter is the real file system, but that it only adds up how long its syncs would take.
type meter struct {
	disk.OS
	waited *time.Duration
}

type meteredFile struct {
	disk.File
	waited *time.Duration
	synced int64
}

func (m meter) watch(file disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return &meteredFile{file, m.waited, file.Size()}, nil
}

func (m meter) Create(path string) (disk.File, error) { return m.watch(m.OS.Create(path)) }
func (m meter) Open(path string) (disk.File, error)   { return m.watch(m.OS.Open(path)) }
func (f *meteredFile) StartSync()                     {}

func (m meter) SyncDirectory(string) error {
	*m.waited += syncLatency
	return nil
}

func (f *meteredFile) Sync() error {
	*f.waited += syncLatency + time.Duration(float64(max(f.Size()-f.synced, 0))/diskRate*float64(time.Second))
	f.synced = f.Size()
	return nil
}

// stopwatch counts processor time so many times over, and the waits for the disk once.
func (m meter) stopwatch(slowdown int) func() time.Duration {
	return func() time.Duration {
		var usage syscall.Rusage
		must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(slowdown)*time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) + *m.waited
	}
}

func (c *cluster) playReturn(b *testing.B, disks map[string]string, slowdown int, kinds ...string) {
	files := meter{waited: new(time.Duration)}
	c.TB, c.nodes, c.events, c.stopwatch = b, nil, nil, files.stopwatch(slowdown)
	for index := range relayCount {
		c.nodes = append(c.nodes, c.newNode(files, "", shortHistory))
		if n := c.nodes[index]; index < stayingCount {
			n.serve(c.author.Store, c.author.Replica)
			n.connect()
			b.Cleanup(func() { n.Service = nil }) // The store is the author's.
		}
	}
	c.run(time.Second)
	began, returning := c.now, c.nodes[stayingCount:][:len(kinds)]
	slowest := map[string]time.Duration{}
	for i, n := range returning {
		n.directory = copyOf(b, disks[kinds[i]])
		runtime.GC()
		opening := c.timed(0, n.open)
		slowest[kinds[i]+"-open-s"] = max(slowest[kinds[i]+"-open-s"], opening)
		c.schedule(began.Add(opening), n.connect)
		// A handshake and a seal take three round trips.
		c.schedule(began.Add(opening+3*120*time.Millisecond), func() { c.reach(n) })
	}
	c.runUntil(10*time.Minute, func() (caughtUp bool) {
		caughtUp = true
		for i, n := range returning {
			if len(n.applied) == 0 || n.Active() {
				caughtUp, slowest[kinds[i]+"-level-s"] = false, c.now.Sub(began)
			}
		}
		return caughtUp
	})
	must.Succeed(b, c.catchUp(returning...))
	for name, took := range slowest {
		b.ReportMetric(took.Seconds(), name)
	}
	c.reportTraffic(b, returning)
}

func (c *cluster) reportTraffic(b *testing.B, returning []*node) {
	var received, sent int
	for _, n := range returning {
		received, sent = received+n.received, sent+n.sent
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(received/len(returning))/1e6, "MB-each")
	b.ReportMetric(100*float64(sent)/float64(received), "%-from-the-crowd")
}
