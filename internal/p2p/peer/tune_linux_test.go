package peer_test

import (
	"encoding/binary"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer/peertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The kernel's buffers fill, so the sender also has to leave part of a write for later.
func TestAPeerThatStopsReadingKeepsItsLinkAndLosesNothing(t *testing.T) {
	socket := must.Get(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
	defer unix.Close(socket)
	if unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, 1000) != nil {
		t.Skip("before Linux 6.15, such a link is given up")
	}
	const count, size = 400, 30 << 10
	inbox, events := make(chan []byte), make(chan bool, 100)
	network := peertest.Start(t, 2, func(self stake.Index, transport *peer.Transport) {
		transport.Handle(peer.CatchUp, func(_ stake.Index, payload []byte) {
			select {
			case inbox <- payload:
			case <-t.Context().Done():
			}
		})
		if self == 0 {
			transport.OnLink(func(_ stake.Index, up bool) { events <- up })
		}
	})
	network.Transports[0].Keep([]stake.Index{1})
	next(t, events)
	for number := range uint32(count) {
		network.Transports[0].Send(1, peer.CatchUp, binary.BigEndian.AppendUint32(make([]byte, size), number))
	}
	select {
	case <-events:
		t.Fatal("the link was given up")
	case <-time.After(4 * time.Second):
	}
	for number := range uint32(count) {
		if got := binary.BigEndian.Uint32(next(t, inbox)[size:]); got != number {
			t.Fatalf("message %d came in place of %d", got, number)
		}
	}
}
