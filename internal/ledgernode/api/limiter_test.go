package api_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

// stranger dials from another address than the desk's.
func stranger(d *desk) *net.Dialer {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	socket, err := dialer.Dial("tcp", d.Nodes[0].Address)
	if err != nil {
		d.t.Skip("this system has one loopback address:", err)
	}
	socket.Close()
	return dialer
}

func (d *desk) fromElsewhere() tidewaterv1connect.DeskServiceClient { return d.connect(stranger(d)) }

// connect returns a client with connections of its own.
func (d *desk) connect(dialer *net.Dialer) tidewaterv1connect.DeskServiceClient {
	transport := &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}
	return tidewaterv1connect.NewDeskServiceClient(&http.Client{Transport: sentLongAgo{transport}}, "https://"+d.Nodes[0].Address, connect.WithGRPC())
}

func settles(ctx context.Context, node tidewaterv1connect.DeskServiceClient) error {
	stream, err := node.Settle(ctx)
	if err == nil {
		context.AfterFunc(ctx, func() { stream.CloseRequest() })
		stream.Send(&v1.SettleRequest{})
		_, err = stream.Receive()
	}
	return err
}

func TestAStrangersIdleStreamsShutNoDeskOut(t *testing.T) {
	d := newDesk(t)
	hog := d.fromElsewhere()
	var err error
	for err == nil {
		err = settles(d.ctx, hog)
	}
	if connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Fatal("the stranger was stopped by: ", err)
	}
	if err := settles(d.ctx, d); err != nil {
		t.Error(err)
	}
}

func TestAStrangersIdleConnectionsShutNoDeskOut(t *testing.T) {
	d := newDesk(t)
	dialer := stranger(d)
	for range 2100 {
		defer must.Get(dialer.Dial("tcp", d.Nodes[0].Address)).Close()
	}
	// Less than the time after which the node hangs up on silent connections anyway.
	ctx, cancel := context.WithTimeout(d.ctx, 8*time.Second)
	defer cancel()
	if err := settles(ctx, d); err != nil {
		t.Error(err)
	}
}

func TestARequestOfEmptyElementsIsNotDecoded(t *testing.T) {
	d := newDesk(t)
	const elements = 300_000
	binary := &v1.SubmitRequest{Instructions: make([][]byte, elements)}
	text := `{"instructions":[""` + strings.Repeat(`,""`, elements) + `]}`
	_, err := d.Submit(d.ctx, binary)
	_, answer := d.curl("Submit", text)
	for _, refusal := range []string{fmt.Sprint(err), answer} {
		if !strings.Contains(refusal, "too many elements") {
			t.Errorf("got %s", refusal)
		}
	}
}

func TestUnfinishedRequestsHoldLittleMemory(t *testing.T) {
	testkit.Slow(t)
	const calls, size, most = 250, 900 << 10, 256 << 20
	d := newDesk(t)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}}
	begun := make([]byte, size)
	for range calls {
		body, sender := io.Pipe()
		defer sender.Close()
		go web.Post("https://"+d.Nodes[0].Address+"/tidewater.v1.DeskService/Submit", "application/proto", body)
		sender.Write(begun)
	}
	if held := heapInUse(); held > most {
		t.Errorf("%d MiB are in use", held>>20)
	}
}

// A slow machine can only make this take longer, which passes.
func TestRejectedInstructionsSlowTheirConnection(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	rubbish := &v1.SubmitRequest{Instructions: slices.Repeat([][]byte{{0}}, 1024)}
	began := time.Now()
	for range 5 {
		must.Get(d.Submit(d.ctx, rubbish))
	}
	if took := time.Since(began); took < time.Second {
		t.Errorf("5,000 were rejected in %v", took)
	}
}
