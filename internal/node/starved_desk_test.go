package node_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A starvedSocket is on a machine that takes 11 s to get round to a relay's first answer.
type starvedSocket struct {
	net.Conn
	first sync.Once
}

func (s *starvedSocket) Read(into []byte) (int, error) {
	s.first.Do(func() { time.Sleep(11 * time.Second) })
	return s.Conn.Read(into)
}

// This was one way to the symptom of bug 98: the relay hung up after 10 s, and so it all began again.
func TestADeskWhoseHandshakesAreSlowStillGetsItsReceipt(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 1)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return &starvedSocket{Conn: socket}, err
	}
	desk := must.Get(client.New(client.Options{Genesis: n.cluster.Genesis, Nodes: n.cluster.Nodes([]int{0}), Dial: dial}))
	defer desk.Close()
	ctx, stop := context.WithTimeout(t.Context(), 25*time.Second)
	defer stop()
	if _, err := desk.Transfer(ctx, n.instruction("slow")); err != nil {
		t.Errorf("no receipt: %v", err)
	}
}
