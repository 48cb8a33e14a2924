package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// The times are the bubble's, so they don't depend on the machine.
func TestSilentFeedsDoNotMakeAFirstUnorderedRefLate(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const silent = 5
		chain := startChainWithArchives(t, poolSize, poolSize, keeping(0))
		settleDirectly(chain, chain.Transfer("old", 5))
		chain.Run(testInterval / 2)
		var asked atomic.Int64
		var nodes []Node
		for validator := range poolSize {
			nodes = append(nodes, startPruned(t, chain, validator, func(*v1.FeedRequest) error {
				if asked.Add(1) <= silent {
					<-t.Context().Done()
				}
				return nil
			}))
		}
		c, began := warmClient(t, chain, nodes), time.Now()
		if r, err := c.Transfer(testContext(t), chain.Transfer("new", 5), payer); err != nil || r.Outcome != instruction.Settled {
			t.Fatalf("got %+v, %v", r, err)
		}
		if waited := time.Since(began); waited >= silent*time.Second {
			t.Errorf("the transfer waited %v for %d silent feeds", waited, silent)
		}
	})
}
