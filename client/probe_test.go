package client

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestHoweverAClientHasJudgedItsRelaysItGetsItsReceipt(t *testing.T) {
	eachLink := func(spoil func(*link)) func(*Client, *atomic.Bool) {
		return func(c *Client, _ *atomic.Bool) {
			for _, l := range c.links {
				spoil(l)
			}
		}
	}
	for name, spoil := range map[string]func(c *Client, streamsAreDeaf *atomic.Bool){
		"every relay seems stuck": eachLink(func(l *link) {
			l.owedSince, l.replicatedAt, l.working, l.taking = time.Unix(1, 0), time.Time{}, false, false
		}),
		"every relay seems behind":   func(c *Client, _ *atomic.Bool) { c.final += 1000 },
		"every relay seems a liar":   eachLink(func(l *link) { l.missedAt, l.node.faults = time.Now().Add(time.Hour), fading{1e9, time.Now()} }),
		"every relay has said full":  eachLink(func(l *link) { l.pressure = pressure{full: true, askAt: time.Now()} }),
		"every relay seems full":     eachLink(func(l *link) { l.unreplicated = window }),
		"its streams show no blocks": func(_ *Client, streamsAreDeaf *atomic.Bool) { streamsAreDeaf.Store(true) },
		"its tail has run ahead": func(c *Client, _ *atomic.Bool) {
			c.tails.all[0].complete, c.tails.all[0].reach = math.MaxInt64, math.MaxInt64
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				chain := startChain(t, 3, allRelays, func(file *genesis.File) { file.Parameters.BlockInterval = 2000 })
				chain.Run(2 * time.Second)
				var areDeaf atomic.Bool
				var nodes []Node
				for validator := range chain.Nodes {
					nodes = append(nodes, startLiar(t, chain, validator, lie{perStream: func(l *lie) {
						isOld := !areDeaf.Load()
						l.instead = func(response *v1.SettleResponse) []*v1.SettleResponse {
							if isOld && areDeaf.Load() && response.GetFinal() != nil {
								return nil
							}
							return []*v1.SettleResponse{response}
						}
					}}))
				}
				c := warmClient(t, chain, nodes)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				transfer := func(ref string) {
					done := make(chan struct{})
					must.Succeed(t, c.Submit(ctx, chain.Transfer(ref, 1), func(r *receipt.Ending, err error) {
						if err != nil || r.Outcome != instruction.Settled {
							t.Errorf("%s: got %v, %v", ref, r, err)
						}
						close(done)
					}, SignWith(payer)))
					<-done
				}
				transfer("A")
				transfer("B")
				c.mutex.Lock()
				spoil(c, &areDeaf)
				c.mutex.Unlock()
				transfer("C")
			})
		})
	}
}
