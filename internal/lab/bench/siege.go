package bench

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

// siegePause is how long an attacker waits before it calls again. It shares its victims' machine, and a run should
// measure their work and not its own.
const siegePause = 100 * time.Millisecond

// maxUnanswered is how many submissions an attacker keeps waiting on a stream. That keeps a node as busy as any more would.
const maxUnanswered = 32

// http2Opening begins a connection whose caller will take no byte of any answer's body.
const http2Opening = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x06\x04\x00\x00\x00\x00\x00" + "\x00\x04\x00\x00\x00\x00"

// An assault is so many callers at one port. Each makes its call again whenever that has ended.
type assault struct {
	callers int
	call    func(context.Context)
}

// playSiege has a stranger and a member attack every relay's ports, from the desks' own address, until ctx ends. It
// leaves out the relays that are down, those included that are killed as it begins.
func (d *desk) playSiege(ctx context.Context) {
	if d.SiegeFrom == 0 || sleep(ctx, time.Until(d.start.Add(d.SiegeFrom+siegePause))) != nil {
		return
	}
	d.display.say("a stranger and a member attack every relay's ports")
	var callers sync.WaitGroup
	defer callers.Wait()
	for _, relay := range d.chain.Relays() {
		if !d.listens(relay) {
			continue
		}
		callers.Go(func() { d.callAfresh(ctx, relay) })
		for _, each := range slices.Concat(d.assaultsOnCalls(relay), d.assaultsOnSockets(relay)) {
			for range each.callers {
				callers.Go(func() {
					for sleep(ctx, siegePause) == nil {
						each.call(ctx)
					}
				})
			}
		}
	}
}

// callAfresh makes one new connection after another to a relay, as a desk would that starts during the siege.
func (d *desk) callAfresh(ctx context.Context, relay stake.Index) {
	var failed int
	var longest time.Duration
	for sleep(ctx, siegePause) == nil {
		began, connection := time.Now(), d.client.Connect(d.network.Nodes([]int{int(relay)})[0])
		if _, err := connection.Status(ctx); err != nil && ctx.Err() == nil {
			failed++
		}
		longest = max(longest, time.Since(began))
		connection.Close()
	}
	d.display.say("new connections to validator %d took up to %.1f s, and %d failed", relay, longest.Seconds(), failed)
}

// listens reports whether a relay's API takes calls.
func (d *desk) listens(relay stake.Index) bool {
	socket, err := net.Dial("tcp", strings.TrimPrefix(d.network.Addresses[relay].API, "https://"))
	return err == nil && socket.Close() == nil
}

func (d *desk) assaultsOnCalls(relay stake.Index) []assault {
	members := d.everyMember
	api, member := d.network.Addresses[relay].API, d.signers[members[len(members)-1]]
	token, _ := access.NewToken(d.chain.ID, member, relay, time.Now().Add(time.Hour)) // The key is in memory.
	forgery := instruction.Instruction{Kind: instruction.Open, Ref: "forged", Expiry: d.expiry, To: instruction.Account{Member: member.Member, ID: "forged"}}
	forgery.Sign([32]byte{}, member)
	forgeries, badByte := slices.Repeat([][]byte{forgery.Encode()}, 1024), [][]byte{{1}}
	return []assault{
		{230, submitting(api, "", 1, badByte)},
		{1, submitting(api, "", 230, make([][]byte, 1024))},
		{16, submitting(api, "", 1, forgeries)},
		{64, submitting(api, token, 1, badByte)},
		{16, submitting(api, token, 1, forgeries)},
		{17, calling(api, func(ctx context.Context, node tidewaterv1connect.DeskServiceClient) {
			_, _ = node.GetStatus(bearing(ctx, token), &v1.GetStatusRequest{Refs: slices.Repeat([]string{"never"}, 1024), WaitMs: 60_000})
		})},
		{16, calling(api, func(ctx context.Context, node tidewaterv1connect.DeskServiceClient) {
			for err := error(nil); err == nil; {
				_, err = node.ListBlocks(ctx, &v1.ListBlocksRequest{FromHeight: 1})
			}
		})},
	}
}

func (d *desk) assaultsOnSockets(relay stake.Index) []assault {
	const unknownKind, headers, ping = 0xf0, 1, 6
	address := d.network.Addresses[relay]
	api, link := strings.TrimPrefix(address.API, "https://"), fmt.Sprintf("tidewater/1/%x", d.chain.ID[:])
	requests, head := []byte(http2Opening), []byte("GET /health HTTP/1.1\nHost: a\n")
	for stream := uint32(1); stream < 500; stream += 2 {
		requests = append(requests, frame(headers, 5, stream, "\x82\x87\x84\x01\x01x")...) // GET https://x/
		head = fmt.Appendf(head, "a%x:\nb%[1]x:\nc%[1]x:\nd%[1]x:\ne%[1]x:\nf%[1]x:\n", stream)
	}
	assaults := []assault{
		{128, sending(api, requests, nil, "h2")},
		{16, sending(api, []byte(http2Opening), frame(unknownKind, 0, 0, ""), "h2")},
		{16, sending(api, []byte(http2Opening), frame(ping, 0, 0, "anything"), "h2")},
		{16, sending(api, nil, []byte("GET /overview.json HTTP/1.1\nHost: a\n\n"), "http/1.1")},
		{64, sending(api, head, nil, "http/1.1")},
		{32, sending(api, []byte("no protocol\n"), nil, append(slices.Repeat([]string{"a"}, 2000), "h2")...)},
	}
	for _, port := range []string{address.Peer, address.Ledger} {
		assaults = append(assaults, assault{32, sending(port, nil, nil, link)}, assault{128, sending(port, nil, nil)})
	}
	return assaults
}

func frame(kind, flags byte, stream uint32, body string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0, 0, byte(len(body)), kind, flags}, stream), body...)
}

// dial returns a socket that is closed when ctx ends.
func dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		context.AfterFunc(ctx, func() { socket.Close() })
		_ = socket.(*net.TCPConn).SetWriteBuffer(64 << 10) // or the kernel would keep megabytes for each
	}
	return socket, err
}

// sending shakes hands, unless it is given no protocol. It sends an opening, then repeats something as fast as it is
// taken, and drops whatever comes back until the node hangs up.
func sending(address string, opening, repeated []byte, protocols ...string) func(context.Context) {
	repeated = bytes.Repeat(repeated, 256)
	return func(ctx context.Context) {
		ctx, hangUp := context.WithCancel(ctx)
		defer hangUp()
		socket, err := dial(ctx, address)
		if err != nil {
			return
		}
		secured := socket
		if len(protocols) > 0 {
			secured = tls.Client(socket, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols})
		}
		go func() {
			for _, err := secured.Write(opening); err == nil && len(repeated) > 0; {
				_, err = secured.Write(repeated)
			}
		}()
		_, _ = io.Copy(io.Discard, secured)
	}
}

// calling gives work a connection of its own.
func calling(api string, work func(context.Context, tidewaterv1connect.DeskServiceClient)) func(context.Context) {
	return func(ctx context.Context) {
		ctx, hangUp := context.WithCancel(ctx)
		defer hangUp()
		dialling := func(_ context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }
		transport := &http.Transport{DialContext: dialling, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
		work(ctx, tidewaterv1connect.NewDeskServiceClient(&http.Client{Transport: transport}, api, connect.WithGRPC()))
	}
}

// submitting sends one submission over and over on so many streams. With a token, it first proves a member.
func submitting(api, token string, streams int, instructions [][]byte) func(context.Context) {
	return calling(api, func(ctx context.Context, node tidewaterv1connect.DeskServiceClient) {
		_, _ = node.GetStatus(bearing(ctx, token), &v1.GetStatusRequest{Refs: []string{"never"}})
		var open sync.WaitGroup
		defer open.Wait()
		for range streams {
			open.Go(func() {
				pester(ctx, node, &v1.SettleRequest{Submission: 1, Instructions: instructions, SentAtMs: time.Now().UnixMilli()})
			})
		}
	})
}

func pester(ctx context.Context, node tidewaterv1connect.DeskServiceClient, request *v1.SettleRequest) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	stream, err := node.Settle(ctx)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { stream.CloseRequest() })
	unanswered := semaphore.NewWeighted(maxUnanswered)
	go func() {
		for unanswered.Acquire(ctx, 1) == nil && stream.Send(request) == nil {
		}
	}()
	for response, err := stream.Receive(); err == nil; response, err = stream.Receive() {
		if response.GetAcknowledgement() != nil {
			unanswered.Release(1)
		}
	}
}

func bearing(ctx context.Context, token string) context.Context {
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+token)
	return ctx
}
