package api

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/validator/gate"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

// A pipeListener accepts the connections that a test hands it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if socket, open := <-l; open {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return nil }

func TestNoCallerCanHoldARequestOpen(t *testing.T) {
	const unfinished = " HTTP/1.1\r\nHost: n\r\nContent-Length: 9\r\n\r\n1"
	for name, sent := range map[string]string{
		"half a header":         "GET / HTTP/1.1\r\n",
		"half a page's body":    "GET /" + unfinished,
		"half of OPTIONS *":     "OPTIONS *" + unfinished,
		"half a call":           "POST " + tidewaterv1connect.DeskServiceSubmitProcedure + unfinished,
		"half a Settle request": "POST " + tidewaterv1connect.DeskServiceSettleProcedure + unfinished,
		"a page left unread":    "GET / HTTP/1.1\r\nHost: n\r\n\r\n",
		"an answer left unread": "POST " + tidewaterv1connect.DeskServiceSubmitProcedure + " HTTP/1.1\r\nHost: n\r\n\r\n",
		"a stream's unread end": "POST " + tidewaterv1connect.DeskServiceWatchBlocksProcedure + " HTTP/1.1\r\nHost: n\r\n\r\n",
	} {
		synctest.Test(t, func(t *testing.T) {
			answer := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				io.Copy(io.Discard, r.Body)
				w.Write(make([]byte, 1<<16))
			})
			routes := http.NewServeMux()
			routes.Handle("/", limitPages(answer))
			routes.Handle("/"+tidewaterv1connect.DeskServiceName+"/", New(Backend{}).limitCalls(answer))
			server, listener, connections := newHTTPServer(t.Context(), routes), make(pipeListener), newLimiter(1)
			go server.Serve(limit(listener, connections, nil))
			defer server.Close()
			caller, socket := net.Pipe()
			defer caller.Close()
			listener <- socket
			caller.Write([]byte(sent))
			time.Sleep(3 * slowCaller)
			if connections.anyFrom(gate.AddressOf(socket)) != nil {
				t.Errorf("%s keeps its connection", name)
			}
		})
	}
}

// A pipe has no buffer, so the node's first write waits for good, and all that the caller can write has been read.
func TestACallerThatPingsAndReadsNothingIsHungUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const settings, ping = "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x00\x00\x08\x06\x00\x00\x00\x00\x00anything"
		caller, socket := net.Pipe()
		defer caller.Close()
		newOffice(t, 1).listener <- socket
		caller.SetDeadline(time.Now().Add(time.Second))
		sent, _ := caller.Write([]byte(http2Preface + settings + strings.Repeat(ping, 9000)))
		if pings := sent / len(ping); pings > 2000 {
			t.Errorf("the node has queued the answers to %d pings", pings)
		}
	})
}
