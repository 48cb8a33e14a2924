package client

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
)

func TestARelayThatIsCatchingUpIsSparedHandshakesWhileEnoughOthersServe(t *testing.T) {
	for name, test := range map[string]struct{ relays, least, most int }{"many": {poolSize/2 + 1, 5, 14}, "few": {4, 25, 60}} {
		t.Run(name, bubble.Test(func(t *testing.T) {
			chain := startChain(t, test.relays, allRelays)
			returning := chain.Nodes[0]
			returning.Fail(apitest.CatchingUp)
			var calls atomic.Int64
			c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain), Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				if strings.HasSuffix(returning.Address, address) {
					calls.Add(1)
				}
				return bubble.Dial(ctx, network, address)
			}})
			time.Sleep(30 * time.Second)
			if calls := int(calls.Load()); calls < test.least || calls > test.most {
				t.Errorf("in 30 s it was called %d times", calls)
			}
			t.Log(calls.Load(), "calls")
			returning.Fail(apitest.None)
			eventually(t, "it is in the pool again", func() bool { return slices.Contains(c.workingRelays(), 0) })
		}))
	}
}
