package client

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// BenchmarkWait is what journal/failover.md measures: the wait for receipts when
// the five busiest of the client's relays fail at once. Consensus is a stand-in that
// never falters, so anything above the healthy wait was lost by the client.
// Each run takes about 20 s: go test ./client -run - -bench Wait -benchtime 1x
func BenchmarkWait(b *testing.B) {
	for _, fault := range append([]apitest.Fault{apitest.None}, faults...) {
		b.Run(string(fault), func(b *testing.B) { measureWait(b, fault) })
	}
}

func measureWait(b *testing.B, fault apitest.Fault) {
	const rate, seconds, interval = 1000, 12, 2 * time.Second
	chain := startChain(b, poolSize+1, allRelays)
	chain.ReplicationDelay = 200 * time.Millisecond
	c := startClient(b, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain)[1:]})
	eventually(b, "the client is warm", func() bool { return len(c.workingRelays()) >= poolSize })
	chain.Run(interval)
	// The worst moment: what is sent next only just makes it into a block.
	time.AfterFunc(3*interval-chain.ReplicationDelay-100*time.Millisecond, func() {
		busiestFirst := slices.SortedFunc(slices.Values(chain.Nodes[1:]), func(a, b *apitest.Node) int {
			return cmp.Compare(b.Submitted.Load(), a.Submitted.Load())
		})
		for _, node := range busiestFirst[:5] {
			node.Fail(fault)
		}
	})
	waits, start := make([]time.Duration, rate*seconds), time.Now()
	var answers sync.WaitGroup
	for i := range waits {
		due := start.Add(time.Duration(i) * time.Second / rate)
		time.Sleep(time.Until(due))
		answers.Add(1)
		c.Submit(b.Context(), chain.Transfer(i, 1), func(_ *receipt.Ending, err error) {
			waits[i] = time.Since(due)
			if err != nil {
				b.Error(err)
			}
			answers.Done()
		})
	}
	answers.Wait()
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)*99/100].Seconds(), "p99-s")
	b.ReportMetric(waits[len(waits)-1].Seconds(), "worst-s")
	b.ReportMetric(float64(submitted(chain))/float64(len(waits)), "copies/transfer")
}
