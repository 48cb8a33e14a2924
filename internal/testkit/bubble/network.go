package bubble

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// backlogChunks is how many writes may be on their way in one direction. Like a socket's buffer, it lets a writer go on
// while the other side doesn't read.
const backlogChunks = 4096

var (
	listeners sync.Map // of *listener, by address
	lastHost  atomic.Uint32
)

type listener struct {
	address net.Addr
	calls   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

// Listen returns a listener at a new address, which only Dial can reach.
func Listen() net.Listener {
	host := lastHost.Add(1)
	l := &listener{
		address: &net.TCPAddr{IP: net.IPv4(127, 1+byte(host>>16), byte(host>>8), byte(host)), Port: 1},
		calls:   make(chan net.Conn), closed: make(chan struct{}),
	}
	listeners.Store(l.address.String(), l)
	return l
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case call := <-l.calls:
		return call, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.closing.Do(func() {
		listeners.Delete(l.address.String())
		close(l.closed)
	})
	return nil
}

// Dial connects to a listener from Listen, which must be in the same bubble.
func Dial(ctx context.Context, _, address string) (net.Conn, error) {
	refused := fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	found, listening := listeners.Load(address)
	if !listening {
		return nil, refused
	}
	caller, callersWire := net.Pipe()
	called, calledsWire := net.Pipe()
	select {
	case found.(*listener).calls <- called:
		carry(callersWire, calledsWire)
		carry(calledsWire, callersWire)
		return caller, nil
	case <-found.(*listener).closed:
		return nil, refused
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// carry copies one direction of a connection, and closes the far end after the last byte.
func carry(from, to net.Conn) {
	chunks := make(chan []byte, backlogChunks)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 32<<10); ; {
			size, err := from.Read(buffer)
			if err != nil {
				return
			}
			chunks <- bytes.Clone(buffer[:size])
		}
	}()
	go func() {
		defer to.Close()
		for chunk := range chunks {
			to.Write(chunk) // If the reader has gone, the other direction closes the writer's end.
		}
	}()
}
