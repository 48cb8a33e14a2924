package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Bug 1805.
func TestARelayWithAStandbyIsReachedOverASlowLine(t *testing.T) {
	for _, delay := range []time.Duration{7 * time.Second, 25 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) { reachOverASlowLine(t, delay) })
	}
}

func reachOverASlowLine(t *testing.T, delay time.Duration) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		chain.Run(time.Second)
		nodes := nodesOf(chain)
		nodes[0].Standby = "standby:7401"
		c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodes, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			select {
			case <-time.After(delay):
				return bubble.Dial(ctx, network, chain.Nodes[0].Address)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}})
		ctx, cancel := context.WithTimeout(t.Context(), 8*delay)
		defer cancel()
		_, err := c.Transfer(ctx, chain.Transfer("T-1", 1))
		must.Succeed(t, err)
	})
}
