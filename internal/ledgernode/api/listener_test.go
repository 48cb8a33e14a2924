package api

import (
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/gate"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

const emptySettings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"

// No caller may send a pushPromise. noWindow is settings that let no byte of an answer's body be sent.
const resetFrame, pushPromise, noWindow = 3, 5, "\x00\x00\x06\x04\x00\x00\x00\x00\x00" + "\x00\x04\x00\x00\x00\x00"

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
		"HTTP/2 left unread":    http2Preface + emptySettings + "\x00\x00\x03\x01\x05\x00\x00\x00\x01\x82\x87\x84", // GET /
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
			if !connections.claim(&connection{address: gate.AddressOf(socket)}).grow(1) {
				t.Errorf("%s keeps its connection", name)
			}
		})
	}
}

// A pipe has no buffer, so the node's first write waits for good, and all that the caller can write has been read.
func TestACallerThatPingsAndReadsNothingIsHungUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ping = "\x00\x00\x08\x06\x00\x00\x00\x00\x00anything"
		caller, socket := net.Pipe()
		defer caller.Close()
		newOffice(t, 1).listener <- socket
		caller.SetDeadline(time.Now().Add(time.Second))
		sent, _ := caller.Write([]byte(http2Preface + emptySettings + strings.Repeat(ping, 9000)))
		if pings := sent / len(ping); pings > 2000 {
			t.Errorf("the node has queued the answers to %d pings", pings)
		}
	})
}

func TestConnectionsOfHTTP1ThatAreBetweenRequestsCrowdNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, listener := newHTTPServer(t.Context(), limitPages(http.NotFoundHandler())), make(pipeListener)
		go server.Serve(limit(listener, newConnectionLimiter(maxConnections), nil))
		defer server.Close()
		callers := make([]net.Conn, maxConnections)
		for round := range 2 {
			for i := range callers {
				if round == 0 {
					var socket net.Conn
					callers[i], socket = net.Pipe()
					listener <- socket
				}
				callers[i].Write([]byte("GET / HTTP/1.1\r\nHost: n\r\n\r\n"))
				if _, err := callers[i].Read(make([]byte, 1024)); err != nil {
					t.Fatalf("caller %d, in round %d: %v", i, round, err)
				}
			}
		}
	})
}

func frameOf(kind, flags byte, stream uint32, body string) string {
	return string(binary.BigEndian.AppendUint32([]byte{0, byte(len(body) >> 8), byte(len(body)), kind, flags}, stream)) + body
}

// onEveryStream returns a frame for each of the 250 streams that a connection may have.
func onEveryStream(kind, flags byte, body string) (frames string) {
	for stream := uint32(1); stream < 500; stream += 2 {
		frames += frameOf(kind, flags, stream, body)
	}
	return frames
}

// A caller reads once after each of its writes, but takes no byte of any answer's body.
func TestNoBreachOfHTTP2HidesUnreadAnswers(t *testing.T) {
	requests := onEveryStream(headersFrame, 5, "\x82\x87\x84")
	for name, sent := range map[string][]string{
		"resets that net/http no longer heeds": {requests + frameOf(pushPromise, 4, 1, "\x00\x00\x00\x02") + onEveryStream(resetFrame, 0, "\x00\x00\x00\x08")},
		"a bad request with a high number":     {frameOf(headersFrame, 5, 999, "\x00\x01A\x00") + requests},
		"resets that cross their requests":     {onEveryStream(windowFrame, 0, "\x00\x00\x00\x00"), requests},
	} {
		synctest.Test(t, func(t *testing.T) {
			var kept atomic.Int64
			server, listener := newHTTPServer(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				kept.Add(1)
				defer kept.Add(-1)
				w.Write(make([]byte, 8<<10))
			})), make(pipeListener)
			go server.Serve(limit(listener, newConnectionLimiter(maxConnections), nil))
			defer time.Sleep(idleTimeout) // Time stands still once the test has returned, and something may be waiting to pay.
			defer server.Close()
			for range 24 {
				caller, socket := net.Pipe()
				listener <- socket
				caller.Write([]byte(http2Preface + noWindow))
				caller.SetReadDeadline(time.Now().Add(time.Millisecond))
				io.Copy(io.Discard, caller)
				for _, frames := range sent {
					caller.SetDeadline(time.Now().Add(time.Millisecond))
					caller.Write([]byte(frames))
					synctest.Wait()
					caller.Read(make([]byte, 1<<16))
					synctest.Wait()
				}
			}
			if kept.Load() > maxBacklog {
				t.Errorf("after %s, the node keeps %d answers that nobody reads", name, kept.Load())
			}
		})
	}
}

// The caller has the node end half of its streams, breaks the protocol, and resets the other half, which net/http no
// longer heeds. The handlers of the first half return only then.
func TestHandlersThatAreSlowToReturnHideNoUnreadAnswers(t *testing.T) {
	testkit.Slow(t)
	var faults, resets string
	for stream := uint32(1); stream < 250; stream += 2 {
		faults, resets = faults+frameOf(dataFrame, 0, stream, ""), resets+frameOf(resetFrame, 0, stream+250, "\x00\x00\x00\x08")
	}
	synctest.Test(t, func(t *testing.T) {
		var kept atomic.Int64
		server, listener := newHTTPServer(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			kept.Add(1)
			w.Write(make([]byte, 8<<10))
			kept.Add(-1)
			time.Sleep(time.Millisecond)
		})), make(pipeListener)
		go server.Serve(limit(listener, newConnectionLimiter(maxConnections), nil))
		defer time.Sleep(time.Second)
		defer server.Close()
		for range 48 {
			caller, socket := net.Pipe()
			listener <- socket
			go io.Copy(io.Discard, caller)
			for _, frames := range []string{http2Preface + noWindow, onEveryStream(headersFrame, 5, "\x82\x87\x84"), faults, frameOf(pushPromise, 4, 1, "\x00\x00\x00\x02") + resets} {
				caller.Write([]byte(frames))
				synctest.Wait()
			}
			time.Sleep(2 * time.Millisecond)
		}
		if kept.Load() > maxBacklog {
			t.Errorf("the node keeps %d answers that nobody reads", kept.Load())
		}
	})
}

// A client that asks several nodes cancels the calls that lose, so a slow node may answer none of them.
func TestACallerKeepsItsConnectionHoweverManyCallsItCancels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		server, listener := newHTTPServer(t.Context(), limitPages(slow)), make(pipeListener)
		go server.Serve(limit(listener, newConnectionLimiter(maxConnections), nil))
		defer server.Close()
		caller, socket := net.Pipe()
		listener <- socket
		go io.Copy(io.Discard, caller)
		caller.Write([]byte(http2Preface + emptySettings))
		for call := range uint32(2 * maxBacklog) {
			for _, sent := range []string{frameOf(headersFrame, 5, 2*call+1, "\x82\x87\x84"), frameOf(resetFrame, 0, 2*call+1, "\x00\x00\x00\x08")} {
				if _, err := caller.Write([]byte(sent)); err != nil {
					t.Fatalf("after %d cancelled calls: %v", call, err)
				}
				synctest.Wait()
			}
		}
	})
}

func TestAConnectionThatIsLeftWithOnlyMalformedRequestsIsClosed(t *testing.T) {
	for name, head := range map[string]string{"a bad field": "\x00\x01A\x00", "no path": "\x82\x87", "a field of HTTP/1.1": "\x82\x87\x84\x00\x07upgrade\x00"} {
		synctest.Test(t, func(t *testing.T) {
			caller, socket := net.Pipe()
			defer caller.Close()
			newOffice(t, 1).listener <- socket
			go caller.Write([]byte(http2Preface + noWindow + onEveryStream(headersFrame, 5, head)))
			caller.SetReadDeadline(time.Now().Add(3 * idleTimeout))
			if _, err := io.Copy(io.Discard, caller); err != nil {
				t.Errorf("with %s: %v", name, err)
			}
		})
	}
}

func TestACallerThatLeavesTheEndOfAnAnswerUnreadIsHungUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		brief := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("brief")) })
		server, listener := newHTTPServer(t.Context(), New(Backend{}).limitCalls(brief)), make(pipeListener)
		go server.Serve(limit(listener, newLimiter(1), nil))
		defer server.Close()
		caller, socket := net.Pipe()
		listener <- socket
		go caller.Write([]byte(http2Preface + noWindow + frameOf(headersFrame, 5, 1, "\x82\x87\x84")))
		caller.SetReadDeadline(time.Now().Add(slowCaller + time.Second))
		if _, err := io.Copy(io.Discard, caller); err != nil {
			t.Error(err)
		}
	})
}

// The streams stay open, so the connection is never idle. Each case leaves two requests that reach no handler: net/http
// runs 250 handlers for a connection, and drops a request that is cancelled while it waits for one of them to return.
func TestAConnectionThatCanNoLongerBeReadIsClosed(t *testing.T) {
	request := func(stream uint32) string { return frameOf(headersFrame, 5, stream, "\x82\x87\x84") }
	cancel := func(stream uint32) string { return frameOf(resetFrame, 0, stream, "\x00\x00\x00\x08") }
	for name, sent := range map[string]string{
		"malformed heads":              request(1) + frameOf(headersFrame, 5, 3, "\x82") + frameOf(headersFrame, 5, 5, "\x82"),
		"calls cancelled at the limit": onEveryStream(headersFrame, 5, "\x82\x87\x84") + cancel(1) + request(501) + cancel(501) + request(503) + cancel(503),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				streams, connections := newLimiter(maxStreams), newLimiter(1)
				server, listener := newHTTPServer(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					http.NewResponseController(w).SetWriteDeadline(time.Time{})
					requestOf(r.Context()).letIn(streams)
					<-r.Context().Done()
					time.Sleep(time.Second)
				})), make(pipeListener)
				go server.Serve(limit(listener, connections, nil))
				defer time.Sleep(2 * time.Second)
				defer server.Close()
				caller, socket := net.Pipe()
				listener <- socket
				go caller.Write([]byte(http2Preface + emptySettings + sent + request(505)))
				caller.SetReadDeadline(time.Now().Add(slowCaller + time.Second))
				if _, err := io.Copy(io.Discard, caller); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Second)
				if !connections.claim(&connection{address: gate.AddressOf(socket)}).grow(1) {
					t.Error("the connection keeps its place")
				}
			})
		})
	}
}
