package api_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/p2p/gate/gatetest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

// http2Opening begins a connection whose caller will take no byte of any answer's body.
const http2Opening = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x06\x04\x00\x00\x00\x00\x00" + "\x00\x04\x00\x00\x00\x00"

func appendFrame(out []byte, kind, flags byte, stream uint32, body []byte) []byte {
	out = append(binary.BigEndian.AppendUint32(out, uint32(len(body))<<8|uint32(kind)), flags)
	return append(binary.BigEndian.AppendUint32(out, stream), body...)
}

// unreadRequests returns 250 requests for a page. The first puts 60 header fields in HPACK's table, and the others only
// name them. Each ends with the fields in last.
func unreadRequests(last string) []byte {
	const headers, endsStreamAndHeaders = 1, 5
	out := []byte(http2Opening)
	for stream := uint32(1); stream < 500; stream += 2 {
		block := []byte{0x82, 0x87, 0x84, 0x01, 1, 'x'} // GET https://x/
		for i := range byte(60) {
			if stream == 1 {
				block = fmt.Appendf(block, "\x40\x03x%02d\x00", i)
			} else {
				block = append(block, 0x80|(62+i))
			}
		}
		out = appendFrame(out, headers, endsStreamAndHeaders, stream, append(block, last...))
	}
	return out
}

// endlessHead returns the beginning of a request of HTTP/1.1, which is all empty header fields.
func endlessHead(size int) []byte {
	const letters = "abcdefghijklmnopqrstuvwxyz0123456789!#$%&'*+-.^_`|~"
	head := []byte("GET /health HTTP/1.1\nHost: a\n")
	for i := 0; len(head) < size; i++ {
		head = append(head, letters[i%len(letters)], letters[i/len(letters)%len(letters)], letters[i/len(letters)/len(letters)], ':', '\n')
	}
	return head
}

// A recorder is a socket that keeps what is written to it, and has nothing to read.
type recorder struct {
	net.Conn
	written []byte
}

func (r *recorder) Write(data []byte) (int, error) {
	r.written = append(r.written, data...)
	return len(data), nil
}

func (r *recorder) Read([]byte) (int, error) { return 0, net.ErrClosed }

// An attack makes one connection to an address, and leaves it open. The node may hang up at any point.
type attack func(t *testing.T, address string)

// offering sends a ClientHello with so many protocols, and nothing more. It may wait until the node has had time for it.
func offering(protocols int, waits bool) attack {
	hello, config := new(recorder), gatetest.Config("h2")
	config.NextProtos = append(slices.Repeat([]string{"a"}, protocols), "h2")
	_ = tls.Client(hello, config).Handshake()
	return func(t *testing.T, address string) {
		socket := gatetest.Dial(t, address)
		if _, _ = socket.Write(hello.written); waits {
			_, _ = socket.Read(make([]byte, 1))
		}
	}
}

func sending(protocol string, data []byte) attack {
	return func(t *testing.T, address string) {
		_, _ = tls.Client(gatetest.Dial(t, address), gatetest.Config(protocol)).Write(data)
	}
}

// sendingALateCertificate begins a certificate of 256 KiB once the handshake is over, and never ends it.
func sendingALateCertificate(t *testing.T, address string) {
	caller := gatetest.Forge(t, address, gatetest.Config("h2"))
	out := caller.Append(nil, gatetest.DataRecord, []byte(http2Opening))
	out = caller.Append(out, gatetest.HandshakeRecord, []byte{11, 4, 0, 0})
	for range 15 {
		out = caller.Append(out, gatetest.HandshakeRecord, make([]byte, 16<<10))
	}
	_, _ = caller.Write(out)
}

func TestAStrangersConnectionsHoldLittleMemory(t *testing.T) {
	testkit.Slow(t)
	for name, c := range map[string]struct {
		attack
		connections, mostMiB int
	}{
		"huge hellos":               {offering(32_000, true), 256, 16},
		"huge hellos at once":       {offering(32_000, false), 256, 16},
		"hellos that fit":           {offering(2800, true), 1000, 72},
		"hellos that fit, at once":  {offering(2800, false), 1000, 72},
		"huge heads":                {sending("http/1.1", endlessHead(20_000)), 256, 16},
		"heads that fit":            {sending("http/1.1", endlessHead(12_000)), 512, 96},
		"heads in place of HTTP/2":  {sending("h2", endlessHead(12_000)), 512, 96},
		"heads behind a request":    {sending("http/1.1", append([]byte("GET /health HTTP/1.1\nHost: a\n\n"), endlessHead(4000)...)), 512, 48},
		"late certificates":         {sendingALateCertificate, 256, 16},
		"unread answers":            {sending("h2", unreadRequests("")), 128, 64},
		"unread errors of net/http": {sending("h2", unreadRequests("\x00\x07upgrade\x00")), 128, 64},
	} {
		t.Run(name, func(t *testing.T) {
			d, before := newDesk(t), gatetest.Memory()
			for range c.connections {
				c.attack(t, d.Nodes[0].Address)
			}
			if held := gatetest.Held(before); held > c.mostMiB {
				t.Errorf("%d connections hold %d MiB", c.connections, held)
			}
			must.Succeed(t, settles(d.ctx, d.fromElsewhere()))
		})
	}
}

func TestADeskKeepsItsStreamWhileAStrangerAtItsAddressReadsNoAnswers(t *testing.T) {
	d := newDesk(t)
	stream := must.Get(d.Settle(d.ctx))
	for range 32 {
		must.Succeed(t, stream.Send(&v1.SettleRequest{SentAtMs: 1, Instructions: [][]byte{d.Transfer("ref", 1).Encode()}}))
		for must.Get(stream.Receive()).GetAcknowledgement() == nil {
		}
		sending("h2", unreadRequests(""))(t, d.Nodes[0].Address)
	}
}

// A node must stop its API to exit, to become a relay, and to come back to its validator.
func TestACallerThatAsksForNewTLSKeysAndReadsNothingCannotKeepTheServerFromStopping(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	listener, key := must.Get(net.Listen("tcp", "127.0.0.1:0")), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	stopped := make(chan error, 1)
	go func() {
		stopped <- api.New(api.Backend{}).Serve(ctx, listener, api.TLS{NetworkKey: func() ed25519.PrivateKey { return key }}, http.NotFoundHandler())
	}()
	caller := gatetest.Forge(t, listener.Addr().String(), gatetest.Config("h2"))
	must.Get(caller.Write(caller.Append(nil, gatetest.DataRecord, []byte(http2Opening))))
	must.Get(io.ReadFull(caller, make([]byte, 1)))
	caller.Jam(appendFrame(nil, 0xf0, 0, 0, nil)) // HTTP/2 ignores a frame of an unknown kind.
	stop()
	select {
	case err := <-stopped:
		must.Succeed(t, err)
	case <-time.After(gatetest.Patience):
		t.Error("the server has not stopped")
	}
}

// A crowdedPool is as slow as a ledger node's loop, and notes the most calls that were ever at it.
type crowdedPool struct {
	mutex        sync.Mutex
	now, most    int
	placeholders bool
}

func (p *crowdedPool) visit(encoded [][]byte) {
	p.mutex.Lock()
	p.now++
	p.most = max(p.most, p.now)
	p.placeholders = p.placeholders || slices.ContainsFunc(encoded, func(one []byte) bool { return len(one) == 0 })
	p.mutex.Unlock()
	time.Sleep(time.Millisecond)
	p.mutex.Lock()
	p.now--
	p.mutex.Unlock()
}

// Every message from a peer waits behind the calls that are at the pool.
func TestOneCallAtATimeIsAtThePoolAndItSeesNoPlaceholders(t *testing.T) {
	d, pool := newDesk(t), new(crowdedPool)
	d.Nodes[0].AtPool = pool.visit
	var streams sync.WaitGroup
	for number := range 200 {
		request := &v1.SettleRequest{SentAtMs: 1, Submission: 1, Instructions: make([][]byte, 1024)}
		if number%2 == 0 {
			request.Instructions[0] = d.Transfer(number, 1).Encode()
		}
		stream := must.Get(d.Settle(d.ctx))
		streams.Go(func() {
			must.Do(stream.Send(request))
			for must.Get(stream.Receive()).GetAcknowledgement() == nil {
			}
		})
	}
	streams.Wait()
	if pool.most != 1 || pool.placeholders {
		t.Errorf("%d calls were at the pool at once, and placeholders reached it: %v", pool.most, pool.placeholders)
	}
}

// A slow machine can only make this take longer, which passes.
func TestSubmissionsOfNothingButPlaceholdersSlowTheirConnection(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	stream, began := must.Get(d.Settle(d.ctx)), time.Now()
	for range 600 {
		must.Succeed(t, stream.Send(&v1.SettleRequest{SentAtMs: 1, Submission: 1, Instructions: make([][]byte, 1)}))
		for must.Get(stream.Receive()).GetAcknowledgement() == nil {
		}
	}
	if took := time.Since(began); took < time.Second {
		t.Errorf("600 were taken in %v", took)
	}
}

// The pool holds the first submission until all have been sent. A slow machine can only make this take longer, which passes.
func TestRefusedSubmissionsAreSlowedThoughTheyHaveAllArrived(t *testing.T) {
	t.Parallel()
	d, sent := newDesk(t), make(chan struct{})
	d.Nodes[0].AtPool = func([][]byte) { <-sent }
	stream := must.Get(d.Settle(d.ctx))
	for range 450 {
		must.Do(stream.Send(&v1.SettleRequest{SentAtMs: 1, Submission: 1, Instructions: [][]byte{{1}}}))
	}
	must.Get(d.GetNetwork(d.ctx, new(v1.GetNetworkRequest))) // Now the node has read all that came before it.
	began := time.Now()
	close(sent)
	for range 450 {
		for must.Get(stream.Receive()).GetAcknowledgement() == nil {
		}
	}
	if took := time.Since(began); took < time.Second {
		t.Errorf("450 were taken in %v", took)
	}
}

func TestAPlaceholderTakesLittleMemory(t *testing.T) {
	const submissions, each = 100, 1024
	d := newDesk(t)
	stream, request := must.Get(d.Settle(d.ctx)), &v1.SettleRequest{SentAtMs: 1, Submission: 1, Instructions: make([][]byte, each)}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range submissions {
		must.Do(stream.Send(request))
		for must.Get(stream.Receive()).GetAcknowledgement() == nil {
		}
	}
	runtime.ReadMemStats(&after)
	if taken := (after.TotalAlloc - before.TotalAlloc) / submissions / each; taken > 300 {
		t.Errorf("a placeholder takes %d bytes", taken)
	}
}

// The calls are over twenty times what a node has room for, so they wait, or are rightly refused.
func TestNobodyIsHungUpOnForAnHonestBurstOfCalls(t *testing.T) {
	testkit.Slow(t)
	d, start := newDesk(t), make(chan struct{})
	var calls sync.WaitGroup
	var lost atomic.Int64
	for range 180 {
		transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}
		node := tidewaterv1connect.NewDeskServiceClient(&http.Client{Transport: sentLongAgo{transport}}, "https://"+d.Nodes[0].Address, connect.WithGRPC())
		must.Get(node.GetNetwork(d.ctx, new(v1.GetNetworkRequest)))
		for range 64 {
			calls.Go(func() {
				<-start
				if _, err := node.GetNetwork(d.ctx, new(v1.GetNetworkRequest)); err != nil && !connect.IsWireError(err) {
					lost.Add(1)
				}
			})
		}
	}
	close(start)
	if calls.Wait(); lost.Load() > 0 {
		t.Errorf("%d calls lost their connection", lost.Load())
	}
}

func TestNobodyIsHungUpOnForAnHonestBurstOfHandshakes(t *testing.T) {
	d := newDesk(t)
	var sockets []net.Conn
	for range 900 {
		sockets = append(sockets, gatetest.Dial(t, d.Nodes[0].Address))
	}
	var handshakes sync.WaitGroup
	var lost atomic.Int64
	for _, socket := range sockets {
		handshakes.Go(func() {
			if tls.Client(socket, gatetest.Config("h2")).Handshake() != nil {
				lost.Add(1)
			}
		})
	}
	if handshakes.Wait(); lost.Load() > 0 {
		t.Errorf("%d handshakes failed", lost.Load())
	}
}

// Forgeries take turns with the desk's instructions only as far as they are paid for.
func TestADeskWaitsForFewOfTheForgeriesFromItsAddress(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const strangers = 64
	d := newDesk(t)
	forged := d.Transfer("forged", 1).Encode()
	forged[len(forged)-40]++
	forgeries := &v1.SettleRequest{SentAtMs: 1, Submission: 1, Instructions: slices.Repeat([][]byte{forged}, 1024)}
	var arrived atomic.Int64
	d.Nodes[0].AtPool = func([][]byte) { arrived.Add(1) }
	for range strangers {
		must.Do(must.Get(d.connect(new(net.Dialer)).Settle(d.ctx)).Send(forgeries))
	}
	for arrived.Load() < strangers {
		time.Sleep(time.Millisecond)
	}
	d.submit(0, d.Transfer("honest", 1))
	if checked := d.Nodes[0].Checked.Load(); checked > strangers*1024/2 {
		t.Errorf("the desk waited for %d forgeries", checked)
	}
}

func TestAStrangerWithEveryPlaceShutsOutNoDeskAtItsAddress(t *testing.T) {
	d := newDesk(t)
	for hog := d.connect(new(net.Dialer)); settles(d.ctx, hog) == nil; {
	}
	must.Succeed(t, settles(d.ctx, d))
}
