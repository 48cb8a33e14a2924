package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

// A lie changes what passes between a desk and a node.
type lie struct {
	request  func(*v1.SettleRequest)
	response func(*v1.SettleResponse)
	status   func(*v1.InstructionStatus)
	watch    func(*v1.FeedRequest)
	page     func(*v1.FeedResponse) error
	blocks   func() error
	// positions answers in the honest node's place.
	positions func(*v1.ListPositionsRequest) *v1.ListPositionsResponse
	// any is given every response of every kind, after the others.
	any func(proto.Message)
	// feed may refuse a call for the feed.
	feed func(*v1.FeedRequest) error
	// perStream completes a copy of the lie for each Settle stream.
	perStream func(*lie)
	// instead replaces a response by any number.
	instead func(*v1.SettleResponse) []*v1.SettleResponse
}

// A liar holds a validator's key and stands in front of its honest node.
type liar struct {
	tidewaterv1connect.UnimplementedDeskServiceHandler
	lie
	honest tidewaterv1connect.DeskServiceClient
}

func startLiar(t *testing.T, chain *apitest.Chain, validator int, l lie) Node {
	config, err := access.NodeTLS(func() ed25519.PrivateKey { return chain.NetworkKeys[validator] }, nil)
	if err != nil {
		t.Fatal(err)
	}
	listener := bubble.Listen()
	transport := &http.Transport{DialContext: bubble.Dial, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}
	honest := tidewaterv1connect.NewDeskServiceClient(&http.Client{Transport: transport}, "https://"+chain.Nodes[validator].Address, connect.WithGRPC())
	_, handler := tidewaterv1connect.NewDeskServiceHandler(&liar{lie: l, honest: honest}, connect.WithInterceptors(tampering(l.any)))
	server := &http.Server{Handler: handler, TLSConfig: config, ErrorLog: log.New(io.Discard, "", 0)}
	go server.ServeTLS(listener, "", "")
	t.Cleanup(func() { server.Close() })
	// Without its name it would not count as a relay, and no first copy would go to it.
	return Node{Address: listener.Addr().String(), Name: chain.Genesis.Validators[validator].Name}
}

func (l *liar) Settle(ctx context.Context, desk *connect.BidiStream[v1.SettleRequest, v1.SettleResponse]) error {
	if l.perStream != nil {
		l = new(*l)
		l.perStream(&l.lie)
	}
	ctx, outgoing := connect.NewClientContext(ctx)
	outgoing.RequestHeader().Set(access.RestartHeader, desk.RequestHeader().Get(access.RestartHeader))
	node, err := l.honest.Settle(ctx)
	if err != nil {
		return err
	}
	go func() {
		defer node.CloseRequest()
		for request, err := desk.Receive(); err == nil; request, err = desk.Receive() {
			if l.request != nil {
				l.request(request)
			}
			node.Send(request)
		}
	}()
	for {
		response, err := node.Receive()
		if err != nil {
			return err
		}
		if l.response != nil {
			l.response(response)
		}
		responses := []*v1.SettleResponse{response}
		if l.instead != nil {
			responses = l.instead(response)
		}
		for _, response := range responses {
			desk.Send(response)
		}
	}
}

func (l *liar) GetNetwork(ctx context.Context, request *v1.GetNetworkRequest) (*v1.GetNetworkResponse, error) {
	return l.honest.GetNetwork(ctx, request)
}

func (l *liar) ListHandovers(ctx context.Context, request *v1.ListHandoversRequest) (*v1.ListHandoversResponse, error) {
	return l.honest.ListHandovers(ctx, request)
}

func (l *liar) ListBlocks(_ context.Context, request *v1.ListBlocksRequest) (*v1.ListBlocksResponse, error) {
	if l.blocks != nil {
		if err := l.blocks(); err != nil {
			return nil, err
		}
	}
	return l.honest.ListBlocks(context.Background(), request)
}

// asCaller returns a context for passing a call on, with its token.
func asCaller(call context.Context) context.Context {
	incoming, _ := connect.CallInfoForHandlerContext(call)
	ctx, outgoing := connect.NewClientContext(context.Background())
	outgoing.RequestHeader().Set("Authorization", incoming.RequestHeader().Get("Authorization"))
	outgoing.RequestHeader().Set(access.SentAtHeader, incoming.RequestHeader().Get(access.SentAtHeader))
	outgoing.RequestHeader().Set(access.RestartHeader, incoming.RequestHeader().Get(access.RestartHeader))
	return ctx
}

func (l *liar) GetStatus(ctx context.Context, request *v1.GetStatusRequest) (*v1.GetStatusResponse, error) {
	response, err := l.honest.GetStatus(asCaller(ctx), request)
	if err == nil && l.status != nil {
		l.status(response.Statuses[0])
	}
	return response, err
}

func (l *liar) Submit(call context.Context, request *v1.SubmitRequest) (*v1.SubmitResponse, error) {
	return l.honest.Submit(asCaller(call), request)
}

func (l *liar) Feed(ctx context.Context, request *v1.FeedRequest, desk *connect.ServerStream[v1.FeedResponse]) error {
	if l.watch != nil {
		l.watch(request)
	}
	if l.feed != nil {
		if err := l.feed(request); err != nil {
			return err
		}
	}
	call, cancel := context.WithCancel(asCaller(ctx))
	defer cancel()
	context.AfterFunc(ctx, cancel)
	node, err := l.honest.Feed(call, request)
	for err == nil {
		if !node.Receive() {
			return node.Err()
		}
		if l.page != nil {
			err = l.page(node.Msg())
		}
		if err == nil {
			err = desk.Send(node.Msg())
		}
	}
	return err
}

func onReceipts(change func(*v1.FinalReceipts, *v1.SharedProof)) func(*v1.SettleResponse) {
	return func(response *v1.SettleResponse) {
		if proof := response.GetFinal().GetShared(); proof != nil {
			change(response.GetFinal(), proof)
		}
	}
}

func proofOfNothing() *v1.SharedProof {
	return &v1.SharedProof{Submissions: []uint64{0}, Indexes: []uint32{0}, Places: []uint32{0}}
}

// substitute has the node settle another instruction in place of the desk's.
func substitute(in *instruction.Instruction) lie {
	return lie{request: func(request *v1.SettleRequest) {
		for i := range request.Instructions {
			request.Instructions[i] = in.Encode()
		}
	}}
}

var forgeries = map[string]func(*apitest.Chain) lie{
	"another outcome": func(*apitest.Chain) lie {
		return lie{response: onReceipts(func(_ *v1.FinalReceipts, r *v1.SharedProof) { r.Leaves[1] = byte(instruction.ShortOfCash) })}
	},
	"a wrong seal": func(*apitest.Chain) lie {
		return lie{response: onReceipts(func(final *v1.FinalReceipts, _ *v1.SharedProof) { final.Finality[len(final.Finality)-2]++ })}
	},
	"a false height": func(*apitest.Chain) lie {
		return lie{response: func(response *v1.SettleResponse) {
			if final := response.GetFinal(); final != nil {
				final.Finality[1], final.Shared = 1, nil
			}
		}}
	},
	"a true receipt of another ref": func(chain *apitest.Chain) lie { return substitute(chain.Transfer("other", 1)) },
	"a true receipt of other terms": func(chain *apitest.Chain) lie { return substitute(chain.Transfer("mine", 2)) },
}

func TestAForgeryIsNeverAnAnswer(t *testing.T) {
	t.Parallel()
	for name, pass := range forgeries {
		t.Run(name, bubble.Test(func(t *testing.T) {
			chain := startChain(t, 1)
			c := warmClient(t, chain, []Node{startLiar(t, chain, 0, pass(chain))})
			ctx, cancel := context.WithCancel(testContext(t))
			answered := make(chan error)
			go func() {
				_, err := c.Transfer(ctx, chain.Transfer("mine", 1))
				answered <- err
			}()
			chain.Run(testInterval)
			eventually(t, "the liar is caught", func() bool {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				return errors.Is(c.lastFailure, ErrForged) && len(c.links) == 0 && c.final < 1000
			})
			cancel()
			if !errors.Is(<-answered, context.Canceled) {
				t.Error("the transfer was answered")
			}
		}))
	}
}

var falseRejections = lie{
	request: func(request *v1.SettleRequest) { request.Instructions = nil },
	response: func(response *v1.SettleResponse) {
		if acknowledgement := response.GetAcknowledgement(); acknowledgement != nil {
			acknowledgement.Rejections = map[uint32]*v1.FieldError{0: {Field: "signatures", Problem: "wrong signature", Reason: v1.Reason_REASON_BAD_SIGNATURE}}
		}
	},
}

func TestLiarsOnlyDelay(t *testing.T) {
	t.Parallel()
	for name, l := range map[string]lie{
		"forged receipts": {response: onReceipts(func(_ *v1.FinalReceipts, r *v1.SharedProof) { r.Leaves[4]++ })},
		"withheld receipts": {response: func(response *v1.SettleResponse) {
			if final := response.GetFinal(); final != nil {
				final.Shared = nil
			}
		}},
		"a block that never ends": {response: func(response *v1.SettleResponse) {
			if final := response.GetFinal(); final != nil {
				final.Shared, final.Complete = proofOfNothing(), false
			}
		}},
		"false rejections": falseRejections,
	} {
		t.Run(name, bubble.Test(func(t *testing.T) {
			// Two validators of seven lie, and they are two of the desk's three nodes.
			chain := startChain(t, 7)
			c := warmClient(t, chain, []Node{nodesOf(chain)[0], startLiar(t, chain, 1, l), startLiar(t, chain, 2, l)})
			wait := submitMany(t, c, chain, "", 20)
			chain.Run(testInterval)
			wait()
		}))
	}
}

// oneBlockBehind ends each block only once it has begun the next, and so always
// seems to be sending the newest block's receipts.
func oneBlockBehind() lie {
	var unended []*v1.SettleResponse
	return lie{instead: func(response *v1.SettleResponse) []*v1.SettleResponse {
		if response.GetFinal() == nil {
			return []*v1.SettleResponse{response}
		}
		begun := &v1.SettleResponse{Event: &v1.SettleResponse_Final{Final: &v1.FinalReceipts{
			Finality: response.GetFinal().Finality, Shared: proofOfNothing(),
		}}}
		responses := append(append([]*v1.SettleResponse{begun}, unended...), begun)
		unended = []*v1.SettleResponse{response}
		return responses
	}}
}

func TestCensorsThatStayOneBlockBehindLoseTheirCopies(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 7)
		nodes := nodesOf(chain)[:1]
		for _, censor := range []int{1, 2} {
			chain.Nodes[censor].Fail(apitest.Deceiving)
			nodes = append(nodes, startLiar(t, chain, censor, oneBlockBehind()))
		}
		c := warmClient(t, chain, nodes)
		wait := submitMany(t, c, chain, "", 20)
		chain.Run(testInterval / 2)
		wait()
	})
}

func TestRejections(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 7)
		chain.Run(testInterval)
		c := warmClient(t, chain, nodesOf(chain))
		for _, test := range []struct {
			name, field  string
			change       func(*instruction.Instruction)
			seenByClient bool
		}{
			{"bad check digit", "isin", func(in *instruction.Instruction) { in.ISIN = "US0378331006" }, true},
			{"wrong signature", "signatures", func(in *instruction.Instruction) { in.Quantity++ }, true},
			{"unknown member", "to", func(in *instruction.Instruction) {
				in.To.Member = 999
				in.Sign(chain.ID, ledgertest.Signer(1, 0))
			}, false},
		} {
			in := chain.Transfer("bad", 1)
			test.change(in)
			wait := submitMany(t, c, chain, test.name, 1)
			_, err := c.Transfer(testContext(t), in)
			rejection, ok := errors.AsType[*RejectedError](err)
			undecided, said := errors.AsType[*UndecidedError](err)
			if ok != test.seenByClient || said == ok || ok && !strings.HasPrefix(rejection.Field, test.field) || said && !strings.HasPrefix(undecided.Field, test.field) {
				t.Errorf("%s: got %#v", test.name, err)
			}
			wait()
		}
	})
}

func TestStatusIsFinalOnlyWithItsOwnReceipt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 1)
		chain.Run(testInterval)
		honest := warmClient(t, chain, nodesOf(chain))
		var receipts [][]byte
		for _, in := range []*instruction.Instruction{chain.Transfer("mine", 1), chain.Transfer("other", 1)} {
			r, err := honest.Transfer(testContext(t), in)
			if err != nil {
				t.Fatal(err)
			}
			receipts = append(receipts, r.Compact())
		}
		var shown atomic.Int32
		c := warmClient(t, chain, []Node{startLiar(t, chain, 0, lie{status: func(status *v1.InstructionStatus) { status.Receipt = receipts[shown.Load()] }})})
		for i := range receipts {
			shown.Store(int32(i))
			status, err := c.Status(testContext(t), ledgertest.Signer(1, 0), "mine")
			if i == 0 && (err != nil || !bytes.Equal(status.Receipt.Compact(), receipts[0])) || i > 0 && !errors.Is(err, ErrForged) {
				t.Errorf("shown receipt %d, it says %+v, %v", i, status, err)
			}
		}
	})
}

func TestOnlyGenesisValidatorsAreHeard(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain, larger := startChain(t, 2), startChain(t, 3)
		c := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain)})
		for name, node := range map[string]Node{
			"a stranger":  {Address: larger.Nodes[2].Address},
			"an impostor": {Address: chain.Nodes[0].Address, Name: chain.Genesis.Validators[1].Name},
		} {
			if _, err := c.Connect(node).Status(testContext(t)); err == nil {
				t.Errorf("%s was heard", name)
			}
		}
	})
}

func TestAPrunedReceiptIsSoughtElsewhereAndNeverCalledRejected(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 7)
		chain.Run(testInterval)
		nodes := []Node{startLiar(t, chain, 1, falsePruning), startLiar(t, chain, 2, falsePruning)}
		if _, err := warmClient(t, chain, nodes).Transfer(testContext(t), chain.Transfer("old", 1)); !isUndecidedFor(err, instruction.Used) {
			t.Errorf("from two of seven: %v", err)
		}
		submitMany(t, warmClient(t, chain, append(nodes, nodesOf(chain)[0])), chain, "", 10)()
	})
}
