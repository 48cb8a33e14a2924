// Package api serves desks: proto/tidewater/v1 as gRPC and as JSON, over TLS. docs/api.md describes it from the
// outside.
//
// It owns no state that must survive a restart. Answers come from the replica, submissions go to the pool, and all that
// the package remembers is who is waiting for what. With no caller it runs no timer and reads no block.
package api

import (
	"context"
	"crypto/ed25519"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/frugal"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

// A Condition is how a node and the network are doing, in a word.
type Condition = v1.Condition

// The conditions; the schema says what each means.
const (
	Healthy         = v1.Condition_CONDITION_HEALTHY
	WrongClock      = v1.Condition_CONDITION_WRONG_CLOCK
	UnapprovedBuild = v1.Condition_CONDITION_UNAPPROVED_BUILD
	Repairing       = v1.Condition_CONDITION_REPAIRING
	Emergency       = v1.Condition_CONDITION_EMERGENCY
	Stalled         = v1.Condition_CONDITION_STALLED
	Retired         = v1.Condition_CONDITION_RETIRED
	CatchingUp      = v1.Condition_CONDITION_CATCHING_UP
)

// Status is what only the node knows about itself.
type Status struct {
	Condition    Condition
	Reason       string
	Voting       bool
	StakePresent uint64
	CatchUp      Progress
	// Unsure means that the node has not seen the chain move since it started, and so may know less than it reported
	// before the restart.
	Unsure bool
	// HeightStands means that its height has not fallen, though it may be Unsure since it stands by or has halted.
	HeightStands bool
	// IsReadyStandby means that it serves no desk, but could take over now.
	IsReadyStandby bool
	// Fetched means that the node has every final block that its peers have told it of. It may still be catching up,
	// while it makes sure that there are no newer blocks.
	Fetched bool
	// MayBeRestored means that the ledger may be a backup of a chain that was given up.
	MayBeRestored bool
	// KnownFinal is the highest height that the node knows to be final. Its ledger may have yet to get there.
	KnownFinal uint64
	// Halted means that the node answers nothing about the chain. Stopped is set too if the reason is that it can't
	// follow the chain, and not that it has raised an alarm.
	Halted, Stopped bool
	// Fork is the proof, if the node has halted for a fork. Observers are shown it.
	Fork *chain.Fork
	// Electorate is the electorate that votes now. Nil means that of the genesis.
	Electorate *chain.Network
	// Proposal is the change that is proposed, if any. Versions are the protocol versions that this build supports.
	Proposal *v1.Proposal
	Versions []uint32
	// Final is the newest block that the node has announced as final. Its ledger, if it has one, is usually at that
	// block or beyond it.
	Final chain.FinalBlock
}

// Progress is how far catching up has come. Target is 0 until it is known.
type Progress struct{ Height, Target uint64 }

// A Pool gets instructions into blocks. On a relay it leads to the mempool, and on an observer to a client.
type Pool interface {
	// Submit takes all of the instructions, or fails because it is overloaded.
	// It calls replicated, if not nil, once other validators hold them.
	Submit(envelopes []*instruction.Envelope, replicated func()) error
	// Flooding reports whether Submit would turn these instructions away for want of room.
	Flooding(envelopes []instruction.Sealed) bool
	// Room reports whether Submit would take so much load from a member.
	Room(member uint64, load int) bool
	// Rationed is mempool.Pool.Rationed.
	Rationed(member uint64, bodies [][]byte) (is bool, places []int)
}

// Backend is the rest of the node.
type Backend struct {
	Network *chain.Network
	Self    stake.Index
	// ObserverOf is, on an observer, the id of the member that runs it. It is nil on other nodes.
	ObserverOf *uint64
	// ServesObservers has a relay offer its feed.
	ServesObservers bool
	// FoundFork halts a relay that serves observers, for a proof that has been verified.
	FoundFork func(*chain.Fork)
	// OfferNonce, if not nil, tries once to get the nonce of a member's observer into a block.
	OfferNonce func(member uint64, nonce chain.Nonce)
	// A validator has neither Ledger nor Pool, and answers only the calls in forLeaves.
	Ledger *replica.Replica
	Pool   Pool
	// Status is called for every request, so it must be cheap.
	Status   func() Status
	Evidence func() []chain.Evidence
	// Builds is nil unless the node is a relay's ledger node.
	Builds func() *v1.Builds
	// Interceptors, if any, wrap every call.
	Interceptors []connect.Interceptor
	// Now, if not nil, replaces the wall clock in the checks of signing times, tokens, permits and freshness.
	Now func() time.Time
	// DatedAhead, if not nil, replaces the clock tolerance as how far ahead a block may be dated. It is for tests
	// that date a block ahead so that it stays fresh.
	DatedAhead func() time.Duration
}

// TLS holds the node's keys for the API. The certificate is optional.
type TLS struct {
	NetworkKey  func() ed25519.PrivateKey
	Certificate *access.Certificate
}

// A Server answers desks. Its exported methods are those of the schema, and
// those for the node: Serve, Attested, Finalized, Qualify and FeedStats. OpenSession and Resolve are for the simulator.
type Server struct {
	backend    Backend
	waiting    waitingList
	taken      recentNames
	sentinels  sentinels
	reports    reportLog
	feeds      feeds
	chainClock *chainClock
	// deliveringSince is when the server began to match the newest final blocks with those who wait, or nil if it has finished.
	deliveringSince atomic.Pointer[time.Time]

	streams, calls, bytes *limiter
	awaited               waitingRoom
	// open is held for reading by every call. When the server stops, it takes the lock for writing and keeps it, which
	// waits for the calls in progress and keeps new calls out.
	open sync.RWMutex
	// However many desks call, voting keeps its share of the cores: one call at
	// a time makes a page of a listing, and at most half of the cores check signatures.
	listing *memberQueue
	// recalling is likewise for the pages of histories and books.
	recalling *memberQueue
	// forecasting is for forecasts.
	forecasting *memberQueue
	// tailing is for the pages of the newest blocks, which are in memory.
	tailing  *memberQueue
	queues   [tasks]*queue
	toVerify riders[unverified]
	toPool   riders[func()]
	// appointments are for the desks that are refused for lack of room.
	appointments appointments
	// atDoor is the bytes of the submissions that are being checked, or wait for that.
	atDoor atomic.Int64
}

// New returns a server that is not yet listening.
func New(backend Backend) *Server {
	if backend.Now == nil {
		backend.Now = time.Now
	}
	if backend.DatedAhead == nil {
		backend.DatedAhead = func() time.Duration { return backend.Network.Parameters.ClockTolerance.Duration() }
	}
	return &Server{
		backend: backend, chainClock: &chainClock{now: backend.Now, tolerance: backend.DatedAhead},
		waiting: waitingList{watches: newWatchIndex(), sessions: map[*session]bool{}, followers: newFollowers()},
		streams: newLimiter(maxStreams), calls: newLimiter(maxCalls), bytes: newByteLimiter(),
		awaited: waitingRoom{byAddress: map[netip.Prefix]int{}}, listing: newMemberQueue(), recalling: newMemberQueue(), tailing: newMemberQueue(),
		queues: newQueues(), forecasting: newMemberQueue(),
		feeds: feeds{all: newFeedShare(feedRate), admitting: newLimiter(maxAdmitting), byMember: map[uint64]*feedShare{}, reading: semaphore.NewWeighted(1)},
	}
}

// Serve answers on the listener until ctx ends, and returns once no call is using the ledger. A server that has no
// ledger can then serve again. Paths outside the schema go to pages.
func (s *Server) Serve(ctx context.Context, listener net.Listener, keys TLS, pages http.Handler) error {
	defer listener.Close()
	config, err := access.NodeTLS(keys.NetworkKey, keys.Certificate)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	config.NextProtos = []string{"h2", "http/1.1"}
	if s.backend.Ledger != nil {
		next := s.backend.Ledger.Final().Height + 1
		group.Go(func() error { s.follow(ctx, next); return nil })
	}
	group.Go(func() error {
		return serveHTTP(ctx, limit(listener, newConnectionLimiter(ConnectionRoom()), config), s.handler(pages))
	})
	err = group.Wait()
	if s.backend.Ledger != nil {
		s.open.Lock()
	}
	return err
}

func (s *Server) handler(pages http.Handler) http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequestBytes),
		connect.WithInterceptors(stopInterceptor{}, connect.UnaryInterceptorFunc(markServed)),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(abridgeForGRPC), connect.UnaryInterceptorFunc(addFieldsToAnswer)),
		connect.WithInterceptors(s.backend.Interceptors...), connect.WithInterceptors(connect.UnaryInterceptorFunc(s.keepFresh)),
		connect.WithCompression("gzip", nil, nil), // hashes and signatures don't compress
		connect.WithCodec(frugal.Codec{MaxFields: maxFields}), connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
	mux := http.NewServeMux()
	serve := func(path string, service http.Handler) { mux.Handle(path, s.limitCalls(s.referToRelays(service))) }
	serve(tidewaterv1connect.NewDeskServiceHandler(s, options))
	serve(tidewaterv1connect.NewFeedServiceHandler(s, options))
	// Reflection lets tools such as grpcurl work without the schema's files. Many know only its older version.
	describe := func(path string, reflection http.Handler) { mux.Handle(path, s.limitCalls(readOncePaid(reflection))) }
	reflector := grpcreflect.NewStaticReflector(tidewaterv1connect.DeskServiceName, tidewaterv1connect.FeedServiceName)
	describe(grpcreflect.NewHandlerV1(reflector, options))
	describe(grpcreflect.NewHandlerV1Alpha(reflector, options))
	mux.Handle("/", limitPages(pages))
	return mux
}
