package node

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/validator/api"
)

// serveDesks runs one API server after another: a relay's while the engine has a ledger to
// serve, and otherwise a leaf's. Callers' connections end with each, and they make new ones.
func (n *node) serveDesks(ctx context.Context) error {
	for {
		servers, serving := errgroup.WithContext(ctx)
		servers.Go(func() error { return n.serveAPI(serving) })
		servers.Go(func() error { return n.serveAdmin(serving) })
		servers.Go(func() error { return n.loop.awaitServing(serving, !n.keepsLedger()) })
		if err := servers.Wait(); !errors.Is(err, errRoleChanged) {
			return err
		}
		n.loop.urgently(func(time.Time) {
			n.giveBack()
			n.newServer()
		})
	}
}

// newServer is called on the loop, or before it starts, so that the server misses no block.
func (n *node) newServer() {
	backend := n.backend
	backend.Ledger, n.giveBack = n.engine.Borrow()
	n.api.Store(api.New(backend))
	if backend.Ledger != nil {
		n.watchingRelay.Do(func() { n.metrics.watchRelay(n) })
	}
}

// A turn is one server's use of a listener. Closing it leaves the port open, so callers wait for the next server.
type turn struct {
	*net.TCPListener
	over atomic.Bool
}

func takeTurn(listener net.Listener) *turn {
	t := &turn{TCPListener: listener.(*net.TCPListener)}
	_ = t.SetDeadline(time.Time{}) // If it is closed, Accept says so.
	return t
}

func (t *turn) Accept() (net.Conn, error) {
	connection, err := t.TCPListener.Accept()
	if err != nil && t.over.Load() {
		return nil, net.ErrClosed
	}
	return connection, err
}

func (t *turn) Close() error {
	if t.over.Swap(true) {
		return nil
	}
	return t.SetDeadline(time.Unix(1, 0))
}
