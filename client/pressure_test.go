package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
)

func TestABacklogIsNotSentAgainAndAgainToRelaysThatAreFull(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		var offers atomic.Int64
		for _, node := range chain.Nodes {
			node.AtPool = func([][]byte) { offers.Add(1) }
		}
		d := startBusyDesk(t, chain, nodesOf(chain))
		time.Sleep(2 * pingInterval)
		for _, node := range chain.Nodes {
			node.Fail(apitest.Overloaded)
		}
		before, full := offers.Load(), 4*pressureMemory
		time.AfterFunc(full, func() {
			if refused := offers.Load() - before; refused > int64(len(chain.Nodes)) {
				t.Errorf("%d relays refused one envelope %d times", len(chain.Nodes), refused)
			}
			chain.Nodes[2].Fail(apitest.None)
		})
		if took := d.settle(d.transfers("", 2*quietLimit)...); took > full+roomInterval+3*testInterval {
			t.Errorf("the backlog waited %v after there was room", took-full)
		}
	})
}
