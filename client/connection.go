package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/frugal"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/tradepage"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

const (
	// maxAnswerBytes bounds one message from a node. It is enough for the longest proof with a message's worth of
	// receipts, or for a page of any listing.
	maxAnswerBytes = 4 << 20
	// maxBulkBytes is for an answer with many proofs: an authorisation, or the receipts of 1,024 refs. No node holds more
	// than this for all its callers together.
	maxBulkBytes = 64 << 20
	// maxAnswerFields bounds the fields of one message. A page of positions has the most, 32,768. With their decoded
	// copies, which only a caller of Service gets, a page of trades may have maxWholeFields.
	maxAnswerFields, maxWholeFields = 1 << 16, 1 << 19
	// maxTradeFields is for the largest page of open trades, which the client takes from one node at a time.
	maxTradeFields = 11 * tradepage.MaxPageSize
)

// A Connection talks to one node, with no failover. It connects when first
// used, and only to a validator of the latest table or to the observer that its address names.
type Connection struct {
	client *Client
	// Each of these is made when first needed, since that takes longer than a call that is refused.
	settle  func() *connect.Client[v1.SettleRequest, v1.SettleResponse]
	service func() tidewaterv1connect.DeskServiceClient
	// tradePages is like service, but a message may have maxTradeFields.
	tradePages func() tidewaterv1connect.DeskServiceClient
	bulk       func() tidewaterv1connect.DeskServiceClient // like service, but a message may have maxBulkBytes
	whole      func() tidewaterv1connect.DeskServiceClient // like bulk, but receipts come with their decoded fields too
	ctx        context.Context
	close      context.CancelFunc
	tokens     sync.Map // of madeToken, by tokenName

	mutex      sync.Mutex
	identified bool
	identity   stake.Index
	key        genesis.Key
}

// Connect returns a Connection to any node, listed in the client's options or not.
func (c *Client) Connect(node Node) *Connection { return c.connect(node, true) }

// connectKnown is Connect, but asks for no handovers if the node shows a key that the client doesn't know.
func (c *Client) connectKnown(node Node) *Connection { return c.connect(node, false) }

func (c *Client) connect(node Node, mayLearn bool) *Connection {
	n := &Connection{client: c}
	n.ctx, n.close = context.WithCancel(c.ctx)
	base, observer, _ := parseAddress(node.Address) // Every call reports a bad address.
	handshake := access.KeyTLS(func(key genesis.Key) error { return n.identify(node, key, mayLearn) })
	if observer != nil {
		handshake, n.identified, n.identity = access.ObserverTLS(*observer), true, access.ObserverNumber(*observer)
	}
	n.open(base, handshake)
	return n
}

func (n *Connection) open(base string, handshake *tls.Config) {
	transport := &http.Transport{
		DialContext:            n.dial,
		TLSClientConfig:        handshake,
		TLSHandshakeTimeout:    greetingTimeout,
		DisableCompression:     true,
		MaxResponseHeaderBytes: frugal.MaxHeaderBytes,
		Protocols:              new(http.Protocols),
	}
	transport.Protocols.SetHTTP2(true)
	over := func(transport http.RoundTripper, maxBytes, maxFields int) func() tidewaterv1connect.DeskServiceClient {
		return sync.OnceValue(func() tidewaterv1connect.DeskServiceClient {
			return tidewaterv1connect.NewDeskServiceClient(access.NewCaller(transport), base, frugal.Options(maxBytes, maxFields))
		})
	}
	n.settle = func() *connect.Client[v1.SettleRequest, v1.SettleResponse] {
		return connect.NewClient[v1.SettleRequest, v1.SettleResponse](access.NewCaller(bytesOnly{transport}),
			base+tidewaterv1connect.DeskServiceSettleProcedure, frugal.Options(maxAnswerBytes, maxAnswerFields))
	}
	n.whole = over(dated{transport}, maxBulkBytes, maxWholeFields)
	n.tradePages = over(bytesOnly{transport}, 2*maxAnswerBytes, maxTradeFields)
	n.service, n.bulk = over(bytesOnly{transport}, maxAnswerBytes, maxAnswerFields), over(bytesOnly{transport}, maxBulkBytes, maxAnswerFields)
}

// bytesOnly asks a node to leave out the decoded copies of receipts that it adds for other callers.
// The client reads only the bytes that it can verify. It judges their freshness itself too, so the node need not.
type bytesOnly struct{ http.RoundTripper }

// nodeJudgesKey marks the context of a call to one node, which the client has no block to judge by. Its value is an access.Moment.
type nodeJudgesKey struct{}

func (b bytesOnly) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(access.BytesOnlyHeader, "1")
	request.Header.Set(access.PatientHeader, "1")
	asked, _ := request.Context().Value(nodeJudgesKey{}).(access.Moment)
	request.Header.Set(access.SentAtHeader, asked.String())
	return b.RoundTripper.RoundTrip(request)
}

// dated gives a call this machine's time, unless it has one.
type dated struct{ http.RoundTripper }

func (d dated) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header.Get(access.SentAtHeader) == "" {
		request = request.Clone(request.Context())
		request.Header.Set(access.SentAtHeader, access.MomentOf(time.Now()).String())
	}
	return d.RoundTripper.RoundTrip(request)
}

// parseAddress returns a node's URL, and its key if it is an observer.
func parseAddress(address string) (base string, observer *genesis.Key, _ error) {
	parsed, err := url.Parse("https://" + strings.TrimSuffix(strings.TrimPrefix(address, "https://"), "/"))
	if err != nil || parsed.Hostname() == "" || parsed.Path != "" {
		return address, nil, fmt.Errorf("node: %q is neither https://host:port nor host:port", address)
	}
	if parsed.User != nil {
		observer = new(genesis.Key)
		if observer.UnmarshalText([]byte(parsed.User.String())) != nil {
			return address, nil, fmt.Errorf("node: what comes before the @ in %q is not an observer's public key", address)
		}
	}
	return "https://" + parsed.Host, observer, nil
}

func (n *Connection) dial(ctx context.Context, network, address string) (net.Conn, error) {
	dial := n.client.options.Dial
	if dial == nil {
		dial = (&net.Dialer{Timeout: answerTimeout}).DialContext
	}
	socket, err := dial(ctx, network, address)
	if err == nil {
		context.AfterFunc(n.ctx, func() { socket.Close() })
	}
	return socket, err
}

// identify checks the key that a node shows in its handshake, and ties the connection to the first validator that
// answers. So after a reconnection, a token that was made for that validator is never shown to another.
func (n *Connection) identify(node Node, key genesis.Key, mayLearn bool) error {
	validator, name, err := n.client.holderOf(key)
	if err != nil && mayLearn { // The node may have joined, or replaced its key, since the client's latest handover.
		n.client.fetchFromStranger(n.ctx, node.Address)
		validator, name, err = n.client.holderOf(key)
	}
	if err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if node.Name != "" && node.Name != name || n.identified && n.identity != validator {
		return fmt.Errorf("the wrong validator, %q, answers at %s", name, node.Address)
	}
	n.identified, n.identity, n.key = true, validator, key
	return nil
}

// holderOf returns the validator whose network key this is. It looks only in the latest table, since a
// key that has been replaced may have been stolen.
func (c *Client) holderOf(key genesis.Key) (_ stake.Index, name string, _ error) {
	validators := c.receipts.History().Latest().Validators
	for i := range validators {
		if validators[i].NetworkKey == key {
			return stake.Index(i), validators[i].Name, nil
		}
	}
	return 0, "", errors.New("the node is not a validator of this genesis file, or shows a key that has been replaced; give an observer as KEY@HOST:PORT")
}

// hasOldKey reports whether the validator has replaced the key that it showed.
func (n *Connection) hasOldKey() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.identified && !access.IsObserver(n.identity) && n.client.receipts.History().Latest().Validators[n.identity].NetworkKey != n.key
}

func (n *Connection) validator() (_ stake.Index, known bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.identity, n.identified
}

// isLeaf reports whether the node is a validator that is no relay. It is false until the node has shown who it is.
func (n *Connection) isLeaf() bool {
	number, known := n.validator()
	return known && !access.IsObserver(number) && !n.client.receipts.History().Current().IsRelay(number)
}

// name says who the node is. Call it only once the node has answered.
func (n *Connection) name() string {
	number, _ := n.validator()
	if access.IsObserver(number) {
		return "an observer"
	}
	return n.client.receipts.History().Latest().Validators[number].Name
}

// Close ends the connection and every call on it.
func (n *Connection) Close() { n.close() }

// Service gives the whole API, and dates each call. Nothing that comes through it is verified.
func (n *Connection) Service() tidewaterv1connect.DeskServiceClient { return n.whole() }

// Status returns what the node says of itself and the network, unverified.
func (n *Connection) Status(ctx context.Context) (*v1.GetNetworkResponse, error) {
	return n.service().GetNetwork(ctx, &v1.GetNetworkRequest{})
}

// Token returns a bearer token with which this node, and no other, serves the
// signer's positions and history.
func (n *Connection) Token(ctx context.Context, signer instruction.Signer, life time.Duration) (string, error) {
	validator, known := n.validator()
	if !known {
		if _, err := n.Status(ctx); err != nil {
			return "", err
		}
		validator, _ = n.validator()
	}
	return access.NewToken(n.client.network.ID, signer, validator, n.client.now().Add(life))
}

// A tokenName says whose a token is.
type tokenName struct {
	keyName
	key instruction.Key
}

type madeToken struct {
	text   string
	madeAt time.Time
}

// recentToken uses a token again for tokenReuse, since a key in an HSM is slow.
func (n *Connection) recentToken(ctx context.Context, signer instruction.Signer) (string, error) {
	name, now := tokenName{keyName{signer.Member, signer.KeyVersion}, signer.Public()}, n.client.now().Round(0) // The wall clock is what dates it.
	if last, has := n.tokens.Load(name); has && now.Sub(last.(madeToken).madeAt).Abs() < tokenReuse {
		return last.(madeToken).text, nil
	}
	text, err := n.Token(ctx, signer, tokenLife)
	if err == nil {
		n.tokens.Store(name, madeToken{text, now})
	}
	return text, err
}

// as returns a context that carries the signer's token, for one call that only a member may make.
func (n *Connection) as(ctx context.Context, signer instruction.Signer) (context.Context, error) {
	ctx, call := connect.NewClientContext(ctx)
	if supervisor, supervises := ctx.Value(supervisorKey{}).(instruction.Signer); supervises {
		call.RequestHeader().Set(access.SubjectHeader, fmt.Sprint(signer.Member))
		signer = supervisor
	}
	token, err := n.recentToken(ctx, signer)
	call.RequestHeader().Set("Authorization", "Bearer "+token)
	return ctx, err
}

// A Report is a node's unverified word that a block is attested or final.
type Report struct {
	Final     bool
	Height    uint64
	Iteration uint32
	BlockHash genesis.Hash
}

// Reports passes on what the node reports, in order, until the stream breaks.
// It starts with the node's newest final block.
func (n *Connection) Reports(ctx context.Context, each func(Report)) error {
	stream, err := n.service().WatchBlocks(ctx, &v1.WatchBlocksRequest{})
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		for _, block := range stream.Msg().Blocks {
			report := Report{Final: block.Stage == v1.Stage_STAGE_FINAL, Height: block.Height, Iteration: block.Iteration}
			if report.BlockHash.UnmarshalText([]byte(block.Hash)) != nil || !report.Final && block.Stage != v1.Stage_STAGE_ATTESTED {
				return fmt.Errorf("%w: a malformed report", ErrForged)
			}
			each(report)
		}
	}
	return ended(stream.Err())
}

// ended is the error of a stream that should have gone on for ever.
func ended(err error) error {
	if err == nil {
		return errors.New("the node ended the stream")
	}
	return err
}
