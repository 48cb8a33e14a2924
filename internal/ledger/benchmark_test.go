package ledger

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A crowdedLedger has a million positions, and blocks as a network at 3,000 transfers a second has.
type crowdedLedger struct {
	*Ledger
	*ledgertest.Market
	file *genesis.File
	now  int64
}

const blockTransfers, waitingTrades = 6000, 1_000_000

func newCrowdedLedger() *crowdedLedger {
	c := &crowdedLedger{Market: ledgertest.NewMarket(330_000), now: 1 << 40, file: &genesis.File{Settlement: genesis.Settlement{MaxOpen: waitingTrades}}}
	var holdings []Holding
	var accounts []Account
	c.Holdings(func(account instruction.Account, asset string, quantity uint64) {
		holdings = append(holdings, Holding{account, asset, quantity})
		accounts = append(accounts, Account{Account: account, Unsolicited: true})
	})
	var opening bytes.Buffer
	c.file.Opening = must.Get(WriteOpening(&opening, holdings, accounts...))
	c.Found(c.file)
	c.file.Validators, c.file.Parameters = founding().Validators, founding().Parameters
	c.Ledger = must.Get(Open(c.file, &opening, int64(opening.Len())))
	return c
}

// pair executes a block of transfers and its closing block, and times each.
func (c *crowdedLedger) pair(bodies [][]byte) (took [2]time.Duration) {
	c.now += 2000
	for i, block := range []Block{{Time: c.now, Bodies: bodies}, {Time: c.now}} {
		start := time.Now()
		c.Apply(block)
		c.Commit()
		took[i] = time.Since(start)
	}
	return took
}

func (c *crowdedLedger) fill(change func(*instruction.Instruction)) {
	for range waitingTrades / blockTransfers {
		var bodies [][]byte
		for len(bodies) < blockTransfers {
			if in := c.Transfer(instruction.DVP); in.Kind == instruction.DVP {
				in.Schedule.Wait = true
				change(&in)
				bodies = append(bodies, ledgertest.Body(in, nil))
			}
		}
		c.pair(bodies)
	}
}

// BenchmarkBesideAMillion times ordinary blocks while a million trades wait. Run it with -benchtime 100x.
// The ordinary transfers are among the same accounts, so they keep crediting what the trades lack.
func BenchmarkBesideAMillion(b *testing.B) {
	const opening = 1_000_000_000
	for _, test := range []struct {
		name   string
		change func(*instruction.Instruction)
	}{
		{"none waiting", nil},
		{"far short of cash", func(in *instruction.Instruction) { in.Amount += 1000 * opening }},
		{"a little short of cash", func(in *instruction.Instruction) { in.Amount += opening }},
		{"a little short of securities", func(in *instruction.Instruction) { in.Quantity += opening }},
		{"all falling due", func(in *instruction.Instruction) { in.Schedule.Due = 1<<40 + 340_000 }},
	} {
		b.Run(test.name, func(b *testing.B) {
			c := newCrowdedLedger()
			if test.change != nil {
				c.fill(test.change)
			}
			c.logState(b)
			c.timeBlocks(b)
		})
	}
}

func (c *crowdedLedger) timeBlocks(b *testing.B) {
	open := c.tip().register.Len()
	var transfers, closing []time.Duration
	for b.Loop() {
		took := c.pair(c.Block(blockTransfers))
		transfers, closing = append(transfers, took[0]), append(closing, took[1])
	}
	for name, times := range map[string][]time.Duration{"transfers": transfers, "closing": closing} {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-median-ms")
		b.ReportMetric(times[len(times)-1].Seconds()*1000, name+"-worst-ms")
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(open-c.tip().register.Len()), "trades-ended")
}

func (c *crowdedLedger) logState(b *testing.B) {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	start := time.Now()
	snapshot := encode(c.Snapshot())
	written := time.Since(start)
	must.Get(restore(c.file, c.tip().Height, snapshot))
	b.Logf("%d open; %d MB live; a snapshot of %d MB takes %v to write and %v to restore", c.tip().register.Len(),
		memory.HeapAlloc/1e6, len(snapshot)/1e6, written.Round(time.Millisecond), (time.Since(start) - written).Round(time.Millisecond))
}
