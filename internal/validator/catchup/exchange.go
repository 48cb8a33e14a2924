package catchup

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

var (
	errBusy        = errors.New("the peer is busy")
	errUnavailable = errors.New("the peer doesn't have it")
	errSilent      = errors.New("the peer did not answer")
)

// exchange pairs requests with their replies.
type exchange struct {
	transport *peer.Transport

	mutex   sync.Mutex
	nextID  uint64
	waiting map[uint64]waiter // one for each call of ask under way
}

type waiter struct {
	peer  stake.Index
	reply chan message
}

func newExchange(transport *peer.Transport) *exchange {
	// A late answer to our previous process must not pass for a lie to this one.
	e := &exchange{transport: transport, nextID: rand.Uint64(), waiting: map[uint64]waiter{}}
	transport.OnLink(func(peer stake.Index, up bool) {
		if !up {
			e.abandon(peer)
		}
	})
	return e
}

// ask returns the body of a peer's answer.
func (e *exchange) ask(ctx context.Context, to stake.Index, request message, timeout time.Duration) ([]byte, error) {
	replies := make(chan message, 1)
	e.mutex.Lock()
	request.id = e.nextID
	e.nextID++
	e.waiting[request.id] = waiter{to, replies}
	e.mutex.Unlock()
	defer func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		delete(e.waiting, request.id)
	}()
	if !e.transport.Send(to, peer.CatchUp, request.encode()) {
		return nil, errSilent
	}
	var reply message
	select {
	case reply = <-replies:
	case <-time.After(timeout):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	switch reply.kind {
	case answered:
		return reply.body, nil
	case busy:
		return nil, errBusy
	case unavailable:
		return nil, errUnavailable
	}
	return nil, errSilent
}

func (e *exchange) deliver(from stake.Index, reply message) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if w, found := e.waiting[reply.id]; found && w.peer == from {
		delete(e.waiting, reply.id)
		w.reply <- reply
	}
}

// abandon ends the wait for a peer whose link has broken.
func (e *exchange) abandon(peer stake.Index) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for id, w := range e.waiting {
		if w.peer == peer {
			delete(e.waiting, id)
			close(w.reply)
		}
	}
}
