package api

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/p2p/gate/gatetest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

// An office is one address, whose callers reach a server through pipes.
type office struct {
	listener pipeListener
	refused  atomic.Int64
}

func newOffice(t *testing.T, connections int) *office {
	o := &office{listener: make(pipeListener)}
	node := New(Backend{Ledger: new(replica.Replica), Status: func() Status { return Status{} }, Evidence: func() []chain.Evidence { return nil }})
	server := newHTTPServer(t.Context(), node.handler(nil))
	go server.Serve(limit(o.listener, newConnectionLimiter(connections), nil))
	t.Cleanup(func() {
		synctest.Wait() // for a dial that has outlived its call
		server.Close()
	})
	return o
}

func inTheClear() *http.Protocols {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return protocols
}

// caller returns a client with a connection of its own.
func (o *office) caller(freshEachTime bool) tidewaterv1connect.DeskServiceClient {
	transport := &http.Transport{Protocols: inTheClear(), DisableKeepAlives: freshEachTime, DialContext: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		o.listener <- far
		return near, nil
	}}
	return tidewaterv1connect.NewDeskServiceClient(&http.Client{Transport: transport}, "http://node", connect.WithGRPC())
}

func (o *office) callWithoutAToken(ctx context.Context, node tidewaterv1connect.DeskServiceClient) {
	if _, err := node.GetStatus(ctx, new(v1.GetStatusRequest)); connect.CodeOf(err) == connect.CodeUnauthenticated {
		o.refused.Add(1)
	}
}

// flood offers 2,000 calls a second until ctx ends.
func (o *office) flood(ctx context.Context, freshEachTime bool) (wait func()) {
	var flooders sync.WaitGroup
	for range 2 {
		node := o.caller(freshEachTime)
		flooders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				o.callWithoutAToken(ctx, node)
			}
		})
	}
	return flooders.Wait
}

func TestAFloodOfRefusedCallsIsSlowedAndADeskAtItsAddressIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOffice(t, maxConnections)
		ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
		defer stop()
		wait, desk := o.flood(ctx, false), o.caller(false)
		for round := 1; round < 1000; round++ {
			time.Sleep(9 * time.Millisecond)
			began := time.Now()
			if round%10 == 0 {
				o.callWithoutAToken(ctx, desk)
			}
			if _, err := desk.ListEvidence(ctx, new(v1.ListEvidenceRequest)); err != nil || time.Since(began) > 0 {
				t.Errorf("the desk waited %v: %v", time.Since(began), err)
				break
			}
		}
		wait()
		if o.refused.Load() > 3000 {
			t.Errorf("%d calls were refused in 10 s", o.refused.Load())
		}
	})
}

func TestHangingUpClearsNoDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOffice(t, 16)
		ctx, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		o.flood(ctx, true)()
		if o.refused.Load() > 300 {
			t.Errorf("%d calls were refused in a second", o.refused.Load())
		}
	})
}

func TestManyConnectionsGetAnAddressNoMoreRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOffice(t, maxConnections)
		ctx, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		for range 16 {
			node := o.caller(false)
			for range 400 {
				o.callWithoutAToken(ctx, node)
			}
		}
		if o.refused.Load() > 3000 {
			t.Errorf("%d calls were refused in a second", o.refused.Load())
		}
	})
}

func TestAStrangersIdleConnectionsShutOutNoNewcomerAtItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections = 16
		o := newOffice(t, connections)
		for range connections {
			must.Get(o.caller(false).ListEvidence(t.Context(), new(v1.ListEvidenceRequest)))
		}
		time.Sleep(2 * slowCaller)
		if _, err := o.caller(false).ListEvidence(t.Context(), new(v1.ListEvidenceRequest)); err != nil {
			t.Errorf("the newcomer got %v", err)
		}
	})
}

// A farSocket is a pipe from some address.
type farSocket struct {
	net.Conn
	address byte
}

func (s farSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, s.address)} }

// The node answers none of these frames, and no handler hears of them.
func TestFramesAreRationedForTheWholeNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections, unknownKind = 100, 0xf0
		o, filler := newOffice(t, maxConnections), frameOf(unknownKind, 0, 0, "")
		var frames atomic.Int64
		var flood sync.WaitGroup
		for address := range byte(connections) {
			caller, socket := net.Pipe()
			o.listener <- farSocket{socket, address}
			go io.Copy(io.Discard, caller)
			caller.SetWriteDeadline(time.Now().Add(time.Second))
			flood.Go(func() {
				sent, _ := caller.Write([]byte(http2Preface + emptySettings + strings.Repeat(filler, 2000)))
				frames.Add(int64(sent / len(filler)))
			})
		}
		if flood.Wait(); frames.Load() > 50_000 {
			t.Errorf("%d frames were read in a second", frames.Load())
		}
	})
}

// Each question has 31 bytes, and its answer is the whole schema. The caller's windows are so wide that it need send no more.
func TestReflectionIsRationedThoughItsQuestionsHaveAllArrived(t *testing.T) {
	const (
		wideWindows = "\x00\x00\x06\x04\x00\x00\x00\x00\x00\x00\x04\x70\x00\x00\x00" + "\x00\x00\x04\x08\x00\x00\x00\x00\x00\x70\x00\x00\x00"
		head        = "\x83\x86\x04\x39/grpc.reflection.v1.ServerReflection/ServerReflectionInfo\x0f\x10\x10application/grpc"
		question    = "\x00\x00\x00\x00\x1a\x22\x18" + tidewaterv1connect.DeskServiceName
	)
	synctest.Test(t, func(t *testing.T) {
		caller, socket := net.Pipe()
		defer caller.Close()
		newOffice(t, 1).listener <- socket
		questions := strings.Repeat(frameOf(dataFrame, 0, 1, strings.Repeat(question, 500)), 4)
		go caller.Write([]byte(http2Preface + wideWindows + frameOf(headersFrame, 4, 1, head) + questions))
		caller.SetDeadline(time.Now().Add(10 * time.Millisecond))
		if answered, _ := io.Copy(io.Discard, caller); answered < 1<<20 || answered > 10<<20 {
			t.Errorf("%d KiB were sent at once", answered>>10)
		}
	})
}

func TestHandshakesAreRationedForTheWholeNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hellos atomic.Int64
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			hellos.Add(1)
			return nil, io.EOF
		}}
		server, listener := newHTTPServer(t.Context(), nil), make(pipeListener)
		go server.Serve(limit(listener, newConnectionLimiter(maxConnections), config))
		defer server.Close()
		for number := range 2000 {
			caller, socket := net.Pipe()
			listener <- farSocket{socket, byte(number)}
			go tls.Client(caller, gatetest.Config("h2")).Handshake()
			time.Sleep(time.Second / 2000)
		}
		if hellos.Load() > 700 {
			t.Errorf("%d handshakes were begun in a second", hellos.Load())
		}
	})
}

func TestADeskThatHasProvedAMemberWaitsForNoStrangersConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newBudget()
		defer shared.end()
		owing := func(debt time.Duration, proved bool) *account {
			a := &account{budget: shared, party: func() party { return party{proved: proved} }}
			a.charge(debt)
			return a
		}
		for range 900 {
			owing(20*instalment, false)
		}
		time.Sleep(time.Second)
		for proved, most := range map[bool]time.Duration{true: 10 * instalment, false: 3 * time.Second} {
			began := time.Now()
			if owing(handshakePrice, proved).await(instalment, nil); time.Since(began) > most {
				t.Errorf("proved %v: it waited %v", proved, time.Since(began))
			}
		}
	})
}

// The budget pays nothing for a while, as on a machine that has no time to spare.
func TestTheWaitForItsTurnToPayIsNotHeldAgainstACaller(t *testing.T) {
	const post, unknownKind = "\x83\x87\x84", 0xf0
	opening, debt := http2Preface+emptySettings, strings.Repeat(frameOf(unknownKind, 0, 0, ""), 300)
	for name, c := range map[string]struct {
		sent  string
		calls int64
	}{
		"many calls":              {opening + onEveryStream(headersFrame, 5, post), 250},
		"a body behind a debt":    {opening + frameOf(headersFrame, 4, 1, post) + debt + frameOf(dataFrame, 1, 1, "x"), 1},
		"a long body of HTTP/1.1": {"POST / HTTP/1.1\r\nHost: n\r\nContent-Length: 500000\r\n\r\n" + strings.Repeat("x", 500_000), 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var answered atomic.Int64
			answer := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if _, err := io.Copy(io.Discard, r.Body); err == nil && r.Context().Err() == nil {
					answered.Add(1)
				}
			})
			pipes := make(pipeListener)
			server, listener := newHTTPServer(t.Context(), New(Backend{}).limitCalls(answer)), limit(pipes, newLimiter(1), nil)
			go server.Serve(listener)
			defer server.Close()
			go listener.budget.turns.do(t.Context(), party{}, func() { time.Sleep(3 * slowCaller) })
			synctest.Wait()
			caller, socket := net.Pipe()
			pipes <- socket
			go io.Copy(io.Discard, caller)
			go caller.Write([]byte(c.sent))
			if time.Sleep(4 * slowCaller); answered.Load() != c.calls {
				t.Errorf("%s: %d of %d were answered", name, answered.Load(), c.calls)
			}
		})
	}
}
