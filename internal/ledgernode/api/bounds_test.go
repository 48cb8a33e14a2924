package api_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

func heapInUse() uint64 {
	runtime.GC()
	runtime.GC() // which empties the pools of buffers
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return memory.HeapAlloc
}

// A countedZeros is an endless body.
type countedZeros struct{ atomic.Int64 }

func (z *countedZeros) Read(into []byte) (int, error) {
	clear(into)
	z.Add(int64(len(into)))
	return len(into), nil
}

func TestNoRouteTakesAnEndlessBody(t *testing.T) {
	const offered, most = 64 << 20, 32 << 20 // Sockets' buffers take some megabytes.
	const part = "--b\r\nContent-Disposition: form-data; name=\"f\"; filename=\"f\"\r\n\r\n"
	d := newDesk(t)
	for _, http2 := range []bool{false, true} {
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: http2}}
		for _, route := range []string{"GET /overview.json", "GET /", "POST /nowhere", "POST /tidewater.v1.DeskService/Submit"} {
			method, path, _ := strings.Cut(route, " ")
			var sent countedZeros
			request := must.Get(http.NewRequest(method, "https://"+d.Nodes[0].Address+path, io.MultiReader(strings.NewReader(part), io.LimitReader(&sent, offered))))
			request.Header.Set("Content-Type", "multipart/form-data; boundary=b")
			if method == http.MethodPost {
				request.Header.Set("Content-Type", "application/json")
			}
			if response, err := web.Do(request); err == nil {
				response.Body.Close()
			}
			if sent.Load() > most {
				t.Errorf("%s, HTTP/2 %v: the node took %d MiB", route, http2, sent.Load()>>20)
			}
		}
	}
}

// After a stall, a block may be dated long ago.
func TestADeskIsNotRejectedBecauseTheChainsTimeIsBehind(t *testing.T) {
	d := newDesk(t)
	d.Lag = time.Hour
	signed := func(ref any, ahead time.Duration) *instruction.Instruction {
		in := d.Transfer(ref, 1)
		in.Sign(d.ID, ledgertest.Signer(1, 0).At(time.Now().Add(ahead)))
		return in
	}
	d.finalize(d.Transfer("earlier", 1))
	statuses := d.submit(0, signed("on time", 0), signed("ahead", time.Hour))
	if statuses[0].Stage != v1.Stage_STAGE_PENDING || statuses[1].GetRejection().GetReason() != v1.Reason_REASON_SIGNED_AHEAD {
		t.Errorf("got %v", statuses)
	}
}

// A request of a few kilobytes can ask for a thousand receipts.
func TestUnreadAnswersHoldLittleMemory(t *testing.T) {
	testkit.Slow(t)
	const calls, most = 250, 128 << 20
	d := newDesk(t)
	d.ctx = t.Context() // The answers can take a slow machine minutes to make, which is not what this is about.
	in := d.Transfer("ref", 1)
	d.finalize(in)
	body, token := `{"refs": ["ref"`+strings.Repeat(`,"ref"`, 1023)+`]}`, d.token(1, 0)
	web := &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1024},
	}}
	before := heapInUse()
	for range calls {
		request := must.Get(http.NewRequest(http.MethodPost, "https://"+d.Nodes[0].Address+"/tidewater.v1.DeskService/GetStatus", strings.NewReader(body)))
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + token}}
		response := must.Get(web.Do(request))
		defer response.Body.Close()
		if response.StatusCode == http.StatusTooManyRequests {
			break
		}
	}
	if after := heapInUse(); after > before+most {
		t.Errorf("they hold %d MiB", (after-before)>>20)
	}
	if _, err := d.fromElsewhere().Submit(d.ctx, &v1.SubmitRequest{Instructions: slices.Repeat([][]byte{in.Encode()}, 1024)}); err != nil {
		t.Errorf("another address got %v", err)
	}
}

// The node keeps each block in memory until every session has been sent it.
func TestASettleStreamThatFallsFarBehindIsEnded(t *testing.T) {
	const blocks = 100
	d := newDesk(t)
	transport := &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1024},
	}
	slow := tidewaterv1connect.NewDeskServiceClient(&http.Client{Transport: sentLongAgo{transport}}, "https://"+d.Nodes[0].Address, connect.WithGRPC())
	stream, prompt := must.Get(slow.Settle(d.ctx)), must.Get(d.Settle(d.ctx))
	for _, each := range []*connect.BidiStreamForClientSimple[v1.SettleRequest, v1.SettleResponse]{stream, prompt} {
		must.Do(each.Send(&v1.SettleRequest{}))
		must.Get(each.Receive())
	}
	d.Step()
	for range blocks {
		d.Step()
		must.Get(prompt.Receive())
	}
	for range blocks {
		if _, err := stream.Receive(); connect.CodeOf(err) == connect.CodeResourceExhausted {
			return
		}
	}
	t.Error("the node kept every block for it")
}

func TestPositionsComeInPagesOfOneHeight(t *testing.T) {
	const accounts = 10_000
	d := newDesk(t)
	pay := func(ref any, account uint64) {
		in := instruction.Instruction{
			Kind: instruction.FOP, Ref: fmt.Sprint(ref), Expiry: 1 << 50, ISIN: apitest.Bond, Quantity: 1,
			From: instruction.Account{Member: 1, ID: "0"}, To: instruction.Account{Member: 2, ID: fmt.Sprint(account)},
		}
		open := instruction.Instruction{Kind: instruction.Open, Ref: in.Ref, Expiry: in.Expiry, To: in.To, Unsolicited: true}
		d.Offer(append(ledgertest.Body(open, nil), make([]byte, 64)...))
		d.Offer(append(ledgertest.Body(in, nil), make([]byte, 64)...))
	}
	for account := range uint64(accounts) {
		pay(account, account)
	}
	d.finalize()
	first := must.Get(d.ListPositions(d.as(2), &v1.ListPositionsRequest{}))
	if len(first.Positions) >= accounts {
		t.Fatalf("one answer has all %d positions", len(first.Positions))
	}
	pay("later", accounts)
	d.finalize()
	rest := &v1.ListPositionsRequest{PageToken: first.NextPageToken}
	if second := must.Get(d.ListPositions(d.as(2), rest)); second.Height != first.Height || second.NextPageToken != nil || len(first.Positions)+len(second.Positions) != accounts {
		t.Errorf("the second page has %d positions at height %d", len(second.Positions), second.Height)
	}
	reader := must.Get(client.New(client.Options{Genesis: d.Genesis, Nodes: []client.Node{{Address: d.Nodes[0].Address}}}))
	defer reader.Close()
	if read := must.Get(reader.Positions(d.ctx, ledgertest.Signer(2, 0))).Positions; len(read) != accounts+1 {
		t.Errorf("the client read %d positions", len(read))
	}
	d.Lag = -40 * time.Second
	for range 20 {
		d.finalize()
	}
	if _, err := d.ListPositions(d.as(2), rest); connect.CodeOf(err) != connect.CodeAborted {
		t.Errorf("an old listing got %v", err)
	}
}

func TestEvidenceComesInPages(t *testing.T) {
	d := newDesk(t)
	vote := d.Vote(chain.Statement{Kind: chain.Ratify}, 1)
	d.Nodes[0].Evidence = slices.Repeat([]chain.Evidence{{First: vote, Second: vote}}, 300)
	for skip, want := range map[uint32]int{0: 256, 256: 44, 999: 0} {
		if page := must.Get(d.ListEvidence(d.ctx, &v1.ListEvidenceRequest{Skip: skip})); len(page.Evidence) != want || page.More != (skip == 0) {
			t.Errorf("after %d come %d, and more is %v", skip, len(page.Evidence), page.More)
		}
	}
}

// A gateway takes its member's open trades in the order of this listing.
func TestOneMembersUnmatchedInstructionsDoNotBuryAnothersTrade(t *testing.T) {
	checkNoBurial(t, instruction.Instruction{Kind: instruction.Deliver, ISIN: apitest.Bond, Quantity: 1, Currency: "EUR", Amount: 1})
}

func TestOneMembersWaitingPaymentsDoNotBuryAnothersTrade(t *testing.T) {
	checkNoBurial(t, instruction.Instruction{Kind: instruction.Pay, Currency: "EUR", Amount: 1, Schedule: instruction.Schedule{Hold: true}})
}

func checkNoBurial(t *testing.T, terms instruction.Instruction) {
	d := newDesk(t, func(file *genesis.File) { file.Settlement.MaxOpen = 11_650 }) // The default among 180 members.
	deliver := func(from uint64, ref string) {
		in := terms
		in.Ref, in.Expiry, in.From, in.To = ref, 1<<50, instruction.Account{Member: from, ID: "0"}, instruction.Account{Member: 2, ID: "7"}
		in.Sign(d.ID, ledgertest.Signer(from, 0))
		d.Offer(in.Encode())
	}
	for number := range 2100 {
		deliver(1, fmt.Sprint(number))
	}
	deliver(3, "honest")
	d.Step()
	d.Step()
	page := must.Get(d.ListOpenTrades(d.as(2), new(v1.ListOpenTradesRequest)))
	if !slices.ContainsFunc(page.Trades, func(open *v1.OpenTrade) bool { return open.Fields["ref"] == "honest" }) {
		t.Errorf("the honest member's trade is not on the first page, which has %d", len(page.Trades))
	}
}
