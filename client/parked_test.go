package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
)

func TestARelayThatIsCatchingUpIsAskedAgainWithoutHandshakes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		behind := chain.Nodes[0]
		behind.Fail(apitest.CatchingUp)
		var calls atomic.Int64
		c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain), Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if base, _, _ := parseAddress(behind.Address); base == "https://"+address {
				calls.Add(1)
			}
			return bubble.Dial(ctx, network, address)
		}})
		time.Sleep(2 * parkingTime)
		if calls.Load() != 1 {
			t.Errorf("it was called %d times", calls.Load())
		}
		behind.Fail(apitest.None)
		eventually(t, "it serves", func() bool { return len(c.workingRelays()) == 4 })
	})
}
