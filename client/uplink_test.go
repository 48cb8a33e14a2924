package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A shapedSocket sends a packet at a time, if pass lets it, and else loses it.
type shapedSocket struct {
	net.Conn
	pass func(bytes int) bool
}

const packetSize = 1500

func (s shapedSocket) Write(data []byte) (int, error) {
	for at := 0; at < len(data); at += packetSize {
		if packet := data[at:min(at+packetSize, len(data))]; s.pass(len(packet)) {
			if _, err := s.Conn.Write(packet); err != nil {
				return at, err
			}
		}
	}
	return len(data), nil
}

// A resetting socket drops what it has yet to send when it is closed, as TCP does once the other side says anything.
type resetting struct {
	net.Conn
	far io.Closer
}

func (r resetting) Close() error { return errors.Join(r.far.Close(), r.Conn.Close()) }

// shaped dials with a socket's buffer before the shaping, so that no writer sleeps with a mutex held.
func shaped(passFor func(address string) func(bytes int) bool) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		far, err := bubble.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		router, pass := bubble.Listen(), passFor(address)
		go func() {
			near := must.Get(router.Accept())
			router.Close()
			go func() { io.Copy(near, far); near.Close(); far.Close() }()
			io.Copy(shapedSocket{far, pass}, near)
			far.Close()
		}()
		return resetting{must.Get(bubble.Dial(context.WithoutCancel(ctx), network, router.Addr().String())), far}, nil
	}
}

func TestAFileGetsThroughANarrowUplink(t *testing.T) {
	const bytesPerSecond = 8_000
	bubble.Run(t, func(t *testing.T) {
		chain, line := startChain(t, 4), rate.NewLimiter(bytesPerSecond, packetSize)
		chain.Run(2 * time.Second)
		c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain), Dial: shaped(func(string) func(int) bool {
			return func(bytes int) bool { return line.WaitN(t.Context(), bytes) == nil }
		})})
		const lines, bytesEach = 4000, 100
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second+2*lines*bytesEach*time.Second/bytesPerSecond)
		defer cancel()
		var answers sync.WaitGroup
		var settled atomic.Int32
		for i := range lines {
			in := chain.Transfer(fmt.Sprintf("TRADE-%029d", i), 1)
			in.Signatures = nil
			answers.Add(1)
			must.Do(c.Submit(ctx, in, func(r *receipt.Ending, err error) {
				defer answers.Done()
				if err == nil && r.Outcome == instruction.Settled {
					settled.Add(1)
				}
			}, SignWith(payer)))
		}
		if answers.Wait(); settled.Load() != lines {
			t.Errorf("at %v bytes a second, %d of %d have settled", bytesPerSecond, settled.Load(), lines)
		}
	})
}

func TestConnectionsThatOnlyBringNewsAreMadeAfreshThoughOneRelayHeedsTheClient(t *testing.T) {
	loseWhatIsSentToAllButOne(t, 1, false)
}

func TestConnectionsThatOnlyBringNewsTwiceInAMinuteAreMadeAfreshAsSoon(t *testing.T) {
	if openbug.Fails(t, 677, "credible nodes answer") {
		return
	}
	loseWhatIsSentToAllButOne(t, 2, false)
}

func TestAMembersConnectionsAreMadeAfreshHoweverOftenTheyOnlyBringNews(t *testing.T) {
	loseWhatIsSentToAllButOne(t, 3, true)
}

// loseWhatIsSentToAllButOne breaks the connections that exist, so many times over.
func loseWhatIsSentToAllButOne(t *testing.T, times int, hasSettled bool) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 4)
		chain.Run(time.Second)
		var breaks atomic.Int32
		c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain), Dial: shaped(func(address string) func(int) bool {
			before := breaks.Load()
			return func(int) bool { return address == chain.Nodes[0].Address || breaks.Load() == before }
		})})
		if hasSettled {
			must.Get(c.Transfer(t.Context(), chain.Transfer("T-0", 1)))
		}
		for range times {
			eventually(t, "all four work", func() bool { return len(c.workingRelays()) == 4 })
			if hasSettled {
				time.Sleep(2 * pingInterval) // Each connection shows the member's signature meanwhile.
			}
			breaks.Add(1)
			ctx, cancel := context.WithTimeout(t.Context(), greetingTimeout/2)
			eventually(t, "credible nodes answer", func() bool { _, err := c.Status(ctx, payer, "T-1"); return err == nil })
			cancel()
		}
	})
}
