package client

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// The times are the bubble's, so they don't depend on the machine.
func TestSilentFeedsDoNotMakeAFirstUnorderedRefLate(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const silent = 5
		chain := startChainWithArchives(t, poolSize, poolSize, keeping(0))
		settleDirectly(chain, chain.Transfer("old", 5))
		chain.Run(testInterval / 2)
		var asked atomic.Int64
		var nodes []Node
		for validator := range poolSize {
			nodes = append(nodes, startPruned(t, chain, validator, func(*v1.FeedRequest) error {
				if asked.Add(1) <= silent {
					<-t.Context().Done()
				}
				return nil
			}))
		}
		c, began := warmClient(t, chain, nodes), time.Now()
		if r, err := c.Transfer(testContext(t), chain.Transfer("new", 5), payer); err != nil || r.Outcome != instruction.Settled {
			t.Fatalf("got %+v, %v", r, err)
		}
		if waited := time.Since(began); waited >= silent*time.Second {
			t.Errorf("the transfer waited %v for %d silent feeds", waited, silent)
		}
	})
}

// openAnswers counts the answers that have begun and have not been closed.
type openAnswers struct {
	http.RoundTripper
	atomic.Int64
}

type countedBody struct {
	io.ReadCloser
	closed func()
}

func (b countedBody) Close() error { b.closed(); return b.ReadCloser.Close() }

func (a *openAnswers) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := a.RoundTripper.RoundTrip(request)
	if err == nil {
		a.Add(1)
		response.Body = countedBody{response.Body, sync.OnceFunc(func() { a.Add(-1) })}
	}
	return response, err
}

// Bug 1395. The pages that nobody reads take up the connection's window until their answer is closed.
func TestAFeedThatIsLeftIsClosed(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network := startPaid(t, 4)
		node := own(nodesOf(network)[0])
		c := warmClient(t, network, []Node{node})
		answers := &openAnswers{RoundTripper: &http.Transport{DialContext: bubble.Dial, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}}
		l := &link{connection: c.Connect(node)}
		defer l.connection.Close()
		must.Get(l.connection.as(t.Context(), payer))
		l.connection.service = func() tidewaterv1connect.DeskServiceClient {
			base, _, _ := parseAddress(node.Address)
			return tidewaterv1connect.NewDeskServiceClient(&http.Client{Transport: answers}, base)
		}
		f := &feedReader{FeedRequest: FeedRequest{Follow: true}, sources: sources{client: c}, signer: payer}
		o := f.prepare(t.Context(), l)
		must.Get(o.receive())
		o.close()
		eventually(t, "the answer is closed", func() bool { return answers.Load() == 0 })
	})
}

// The node refuses a key that it has yet to hear of, and shows the newest block before that refusal arrives.
func TestARefusalCountsAsOfWhenTheFeedWasOpened(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network := startPaid(t, 4)
		var catchUp atomic.Pointer[func()]
		c := warmClient(t, network, []Node{own(startLiar(t, network, 0, lie{feed: func(*v1.FeedRequest) error {
			if first := catchUp.Swap(nil); first != nil {
				(*first)()
				return connect.NewError(connect.CodeUnauthenticated, errors.New("no such key"))
			}
			return nil
		}}))})
		must.Get(c.bestFloor(testContext(t)))
		show := func(behind uint64) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.links[0].height = c.floor() - behind
		}
		show(1)
		catchUp.Store(new(func() { show(0) }))
		must.Succeed(t, c.feedUntil(testContext(t), payer, FeedRequest{}, func(*receipt.FeedPage) (bool, error) { return true, nil }))
	})
}
