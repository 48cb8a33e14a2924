package client

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Its time includes that of two nodes. A profile tells them from the client.
func BenchmarkABusyDesk(b *testing.B) {
	chain := startChain(b, 2)
	chain.Run(200 * time.Millisecond)
	c := warmClient(b, chain, nodesOf(chain))
	in := chain.Transfer("", 1)
	var answered sync.WaitGroup
	answered.Add(b.N)
	b.ResetTimer()
	for i := range b.N {
		in.Ref = fmt.Sprint(1_000_000_000 + i)
		must.Do(c.Submit(b.Context(), in, func(_ *receipt.Ending, err error) { must.Do(err); answered.Done() }, SignWith(payer)))
	}
	answered.Wait()
}
