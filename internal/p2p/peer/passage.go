package peer

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// Nobody knows a standby's address, so two that have both taken over can't call each other. They call each other's
// validator instead, which passes the connection on. It can't read it, since the handshake is between the two ends.
//
// Only a caller with a pass is passed on, and each key has one connection at a time.

var errPassedOn = errors.New("the call is for another node")

type passage struct {
	protocol, address string
	lifetime          context.Context
	close             context.CancelFunc
	// hangUps has the context.CancelFunc of each key's last call.
	hangUps sync.Map
}

// PassOn says where the node of another network is, if anywhere, so that its calls go there. A change ends
// those that were passed on before. Calls of it may not overlap.
func (t *Transport) PassOn(network [32]byte, address string) {
	old := t.passage.Load()
	if old != nil && old.address == address {
		return
	}
	if old != nil {
		old.close()
	}
	next := &passage{protocol: protocolsOf(network).link, address: address}
	next.lifetime, next.close = context.WithCancel(t.lifetime)
	t.passage.Store(next)
}

// passOn takes over a socket whose first message has been read, if the protocols that it offers show it to be such a call.
func (t *Transport) passOn(socket *corkedSocket, offered []string, visit *visit) bool {
	p := t.passage.Load()
	if p == nil || p.address == "" {
		return false
	}
	b, found := t.bearerOf(offered, p.protocol)
	if !found || !visit.sit(b) {
		return false
	}
	socket.passedOn.Store(true)
	t.spawn(func() { p.carry(b.key, socket.Conn, socket.opening) })
	return true
}

func (p *passage) carry(key genesis.Key, caller net.Conn, opening []byte) {
	ctx, hangUp := context.WithCancel(p.lifetime)
	defer hangUp()
	context.AfterFunc(ctx, func() { caller.Close() })
	if earlier, found := p.hangUps.Swap(key, hangUp); found {
		earlier.(context.CancelFunc)()
	}
	callee, err := dial(ctx, p.address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { callee.Close() })
	if _, err := callee.Write(opening); err != nil || tune(callee) != nil {
		return
	}
	go func() {
		defer hangUp()
		_, _ = io.Copy(callee, caller) // However either direction ends, so does the call.
	}()
	_, _ = io.Copy(caller, callee)
}
