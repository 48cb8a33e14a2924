package node

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
)

// twinPatience is how long the active twin has to take a call that is passed on.
const twinPatience = time.Second

// A deskPassage is the port for desks on a ledger node's own machine. A desk may know only a relay's first machine. So while
// that stands by, it passes each call on to the active twin, unread: the handshake is between the two ends.
type deskPassage struct {
	net.Listener
	// ctx ends with hangUp, when this ledger node takes over. The twin may have fallen silent, and its desks would wait for it.
	ctx    context.Context
	hangUp context.CancelFunc
	// to is the active twin's address, once the validator has given it.
	to     atomic.Pointer[string]
	places *gate.Places
}

func newDeskPassage(ctx context.Context, listener net.Listener) *deskPassage {
	ctx, hangUp := context.WithCancel(ctx)
	return &deskPassage{Listener: listener, ctx: ctx, hangUp: hangUp, places: gate.NewPlaces(api.RoomForCalls(2))}
}

// notice takes what concerns it of the validator's notices.
func (p *deskPassage) notice(notices []link.Notice) {
	for _, notice := range notices {
		switch notice := notice.(type) {
		case link.Serving:
			p.to.Store(&notice.Address)
		case link.Table:
			if notice.Follows == "" {
				p.hangUp()
			}
		}
	}
}

// Accept returns the next call that is for this ledger node itself.
func (p *deskPassage) Accept() (net.Conn, error) {
	for {
		caller, err := p.Listener.Accept()
		to := p.to.Load()
		if err != nil || to == nil || p.ctx.Err() != nil {
			return caller, err
		}
		go p.carry(caller, *to, p.places.Take(gate.AddressOf(caller), caller.Close))
	}
}

func (p *deskPassage) carry(caller net.Conn, to string, place *gate.Place) {
	defer place.Leave()
	defer caller.Close()
	twin, err := (&net.Dialer{Timeout: twinPatience}).DialContext(p.ctx, "tcp", to)
	if err != nil {
		return
	}
	defer twin.Close()
	defer context.AfterFunc(p.ctx, func() { twin.Close() })()
	go func() {
		defer twin.Close()
		pour(twin, caller)
	}()
	pour(caller, twin)
}

// pour copies one direction of a call until that ends, however it does. It hides the sockets from io, which would splice them
// through a pipe, and so hold two more descriptors.
func pour(to io.Writer, from io.Reader) {
	_, _ = io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, 16<<10))
}
