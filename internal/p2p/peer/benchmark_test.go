//go:build unix

package peer_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer/peertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// These measure the simulator's costs for the network (journal/machines.md). Each figure is for both ends together.

// BenchmarkPacket pauses after each packet, since most of a real one's cost is in waking the threads that had gone to sleep.
// The case of no bytes sends nothing, and shows what the pause itself costs.
func BenchmarkPacket(b *testing.B) {
	for _, size := range []int{0, 200, 30_000, 200_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			network, arrived := startPair(b)
			payload := make([]byte, size)
			reportProcessorTime(b, func() {
				if size > 0 {
					network.Transports[0].Send(1, peer.Batch, payload)
					<-arrived
				}
				time.Sleep(time.Millisecond)
			})
		})
	}
}

// BenchmarkConnect is a dial, a handshake and the first packet.
func BenchmarkConnect(b *testing.B) {
	network, arrived := startPair(b)
	reportProcessorTime(b, func() {
		network.Restart(0)
		network.Transports[0].Send(1, peer.Batch, nil)
		<-arrived
	})
}

func startPair(b *testing.B) (network *peertest.Network, arrived chan struct{}) {
	arrived = make(chan struct{}, 1)
	return peertest.Start(b, 2, func(_ stake.Index, transport *peer.Transport) {
		transport.Handle(peer.Batch, func(stake.Index, []byte) { arrived <- struct{}{} })
	}), arrived
}

func reportProcessorTime(b *testing.B, once func()) {
	used := func() int64 {
		var usage syscall.Rusage
		must.Succeed(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	before := used()
	for b.Loop() {
		once()
	}
	b.ReportMetric(float64(used()-before)/float64(b.N), "cpu-ns/op")
}
