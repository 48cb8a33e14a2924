// Package shell is what the agent, the gateway and the JSON service share as programs that run for months: a log that can't stop
// them, and an HTTP server whose callers can't use up their files.
package shell

import (
	"container/list"
	"context"
	"crypto/tls"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/node/logqueue"
)

// Log returns the process's log. Call flush before the process ends.
func Log(output io.Writer) (_ *slog.Logger, flush func()) {
	queue, flush := logqueue.Shield(output)
	return slog.New(slog.NewTextHandler(queue, nil)), flush
}

// Serve answers requests until ctx ends. Strangers get a share of the process's files, and beyond that the oldest is hung up on.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	return serve(ctx, listener, handler, api.ConnectionRoom())
}

func serve(ctx context.Context, listener net.Listener, handler http.Handler, room int) error {
	callers := &strangers{room: room, places: map[net.Conn]*list.Element{}}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, trustKey{}, func() { callers.forget(c) })
		},
		ConnState: callers.note,
		ErrorLog:  log.New(io.Discard, "", 0), // Or anyone's failed handshakes could fill the log, and wait for it.
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

type trustKey struct{}

// Trust says that a request has shown its credential, so that no stranger takes its connection's place.
func Trust(request *http.Request) {
	if trust, isServed := request.Context().Value(trustKey{}).(func()); isServed {
		trust()
	}
}

// strangers are the connections that have shown no credential, in the order in which they last began or ended a request.
type strangers struct {
	room   int
	mutex  sync.Mutex
	order  list.List
	places map[net.Conn]*list.Element
}

func (s *strangers) note(c net.Conn, state http.ConnState) {
	if state == http.StateClosed || state == http.StateHijacked {
		s.forget(c)
	} else if oldest := s.putLast(c, state == http.StateNew); oldest != nil {
		s.forget(oldest)
		if secured, is := oldest.(*tls.Conn); is { // Its own Close would wait to say goodbye.
			oldest = secured.NetConn()
		}
		oldest.Close()
	}
}

// putLast returns the connection that has to make room, if one does.
func (s *strangers) putLast(c net.Conn, isNew bool) net.Conn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isNew {
		s.places[c] = s.order.PushBack(c)
	} else if place := s.places[c]; place != nil {
		s.order.MoveToBack(place)
	}
	if !isNew || s.order.Len() <= s.room {
		return nil
	}
	return s.order.Front().Value.(net.Conn)
}

func (s *strangers) forget(c net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if place := s.places[c]; place != nil {
		s.order.Remove(place)
		delete(s.places, c)
	}
}
