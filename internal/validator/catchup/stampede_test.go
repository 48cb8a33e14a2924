package catchup

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger/ledgertest"
)

// BenchmarkStampede is one core's share of the stampede, and more: eight
// validators, two with empty disks, return after 60 blocks of 6,000 transfers
// among a million accounts. They and the twelve that serve them share one core,
// 160 ms apart. Disks are in memory, which takes about 10 GB. Run it with -benchtime=1x.
func BenchmarkStampede(b *testing.B) {
	const accounts, blockSize, left, returned = 1_000_000, 6000, 60, 120
	account := func(number uint64) instruction.Account {
		return instruction.Account{Member: number % 4, Number: 2 + number}
	}
	var holdings []ledger.Holding
	for number := range uint64(accounts) {
		for _, asset := range []string{ledgertest.Bonds[0], ledgertest.Currencies[0]} {
			holdings = append(holdings, ledger.Holding{Account: account(number), Asset: asset, Quantity: 1 << 30})
		}
	}
	c := foundCluster(b, 20, archive, 64, holdings)
	for height := range returned {
		var block [][]byte
		for i := range blockSize {
			in := instruction.Instruction{
				Kind: instruction.FOP, Ref: fmt.Sprintf("trade-%06d-%06d", height, i), Expiry: 1 << 42, Quantity: 1000,
				From: account(rand.Uint64N(accounts)), To: account(rand.Uint64N(accounts)), ISIN: ledgertest.Bonds[0],
			}
			if i%2 == 0 {
				in.Kind, in.Currency, in.Amount = instruction.DVP, ledgertest.Currencies[0], 99_000
			}
			block = append(block, ledgertest.Body(in, nil))
		}
		c.extend(block)
	}
	c.follow(left, c.nodes[12:18]...)
	c.follow(returned, c.nodes[:12]...)
	c.links.SetDelay(80 * time.Millisecond)
	runtime.GC()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	b.ResetTimer()
	var group sync.WaitGroup
	for _, n := range c.nodes[12:] {
		n.timing = usualTiming
		group.Go(func() {
			if err := c.catchUp(n); err != nil {
				b.Error(err)
			}
		})
	}
	group.Wait()
	b.ReportMetric(float64(served(askStanding, c.nodes)), "standings")
	b.ReportMetric(float64(served(askBatches, c.nodes)), "batch-requests")
	b.ReportMetric(float64(served(askBatches, c.nodes[:4])), "of-them-to-relays")
	b.ReportMetric(float64(served(askPiece, c.nodes)), "piece-requests")
}
