// Package api serves desks: proto/tidewater/v1 as gRPC and as JSON, over TLS.
// docs/api.md describes it from the outside.
//
// It owns no state that matters. Answers come from the replica, submissions go
// to the pool, and all that the package remembers is who is waiting for what.
// With no caller it runs no timer and reads no block.
package api

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

const (
	maxConnections = 2048
	// Streams and other calls are bounded apart, so that neither starves the other.
	maxStreams = 1024
	maxCalls   = 512
	// maxRequestBytes and maxRequestItems bound one request or parcel.
	maxRequestBytes = 1 << 20
	maxRequestItems = 1024
	// maxAwaited bounds the instructions that calls look up again at every block.
	maxAwaited = 16384
	// maxWaitingCalls leaves room for calls that don't wait.
	maxWaitingCalls = maxCalls / 2
	maxWait         = time.Minute
	// slowCaller is how long a caller may take to send a request or read an answer.
	slowCaller  = 10 * time.Second
	idleTimeout = 2 * time.Minute
)

// A Condition is how a node and the network are doing, in a word.
type Condition = v1.Condition

// The conditions; the schema says what each means.
const (
	Healthy    = v1.Condition_CONDITION_HEALTHY
	Emergency  = v1.Condition_CONDITION_EMERGENCY
	Stalled    = v1.Condition_CONDITION_STALLED
	CatchingUp = v1.Condition_CONDITION_CATCHING_UP
)

// Status is what only the node knows about itself.
type Status struct {
	Condition    Condition
	Reason       string
	Voting       bool
	StakePresent uint64
	CatchUp      Progress
	// Unsure means that the node may know less than it reported before it started.
	Unsure bool
}

// Progress is how far catching up has come. Target is 0 until it is known.
type Progress struct{ Height, Target uint64 }

// A Pool gets instructions into blocks. *batch.Pool is the real one.
type Pool interface {
	// Submit takes all of the instructions, or fails because it is overloaded.
	// It calls spread, if not nil, once other validators hold them.
	Submit(encoded [][]byte, spread func()) error
	// Flooding reports whether one of their senders has too many waiting already.
	Flooding(encoded [][]byte) bool
	// Vouches says of each whether its signatures have been checked already. Desks
	// send again what takes long, which must not make it take longer.
	Vouches(encoded [][]byte) []bool
}

// Backend is the rest of the node.
type Backend struct {
	Network *chain.Network
	Self    stake.Index
	Ledger  *replica.Replica
	Pool    Pool
	// Status is called for every request, so it must be cheap.
	Status   func() Status
	Evidence func() []chain.Evidence
	// Interceptors, if any, wrap every call.
	Interceptors []connect.Interceptor
}

// TLS holds the node's keys for the API. The files are optional.
type TLS struct {
	NetworkKey               ed25519.PrivateKey
	CertificateFile, KeyFile string
}

// A Server answers desks. Its exported methods are those of the schema, and
// the three with which the node drives it: Serve, Attested and Finalized.
type Server struct {
	backend Backend
	waiting waitingList
	reports reportLog

	streams, calls, large *places
	awaited               *semaphore.Weighted
	// open is held for reading by every call, and for good once the server has stopped.
	open sync.RWMutex
	// However many desks call, voting keeps its share of the cores: one call at
	// a time lists positions, and at most half of the cores check signatures.
	listing, checking *semaphore.Weighted
}

// New returns a server that is not yet listening.
func New(backend Backend) *Server {
	return &Server{
		backend: backend,
		waiting: waitingList{watches: map[name]*watch{}, bySender: map[uint64]int{}, sessions: map[*session]bool{}},
		streams: newPlaces(maxStreams), calls: newPlaces(maxCalls), large: newPlaces(maxLargeRequests),
		awaited: semaphore.NewWeighted(maxAwaited), listing: semaphore.NewWeighted(1),
		checking: newCheckers(),
	}
}

// Serve answers on the listener until ctx ends, and returns once no call is
// using the backend. Paths outside the schema go to others, if it is not nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener, keys TLS, others http.Handler) error {
	defer listener.Close()
	config, err := access.NodeTLS(keys.NetworkKey, keys.CertificateFile, keys.KeyFile)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	server := &http.Server{
		Handler:           s.handler(others),
		TLSConfig:         config,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       withVisitor,
		ReadHeaderTimeout: slowCaller,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          log.New(io.Discard, "", 0), // or any stranger's handshake could fill the log
	}
	next := s.backend.Ledger.Final().Height + 1
	group.Go(func() error { s.follow(ctx, next); return nil })
	group.Go(func() error { return server.ServeTLS(doorway{listener, newPlaces(maxConnections)}, "", "") })
	<-ctx.Done()
	server.Close()
	s.open.Lock()
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) handler(others http.Handler) http.Handler {
	path, service := tidewaterv1connect.NewDeskServiceHandler(s,
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithInterceptors(s.backend.Interceptors...),
		connect.WithCompression("gzip", nil, nil), // hashes and signatures don't compress
		connect.WithCodec(protoCodec{}), connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
	mux := http.NewServeMux()
	mux.Handle(path, s.admit(service))
	if others != nil {
		mux.Handle("/", others)
	}
	return mux
}

// admit bounds the calls in progress and the time that a caller can hold one up.
func (s *Server) admit(service http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		control, limit := http.NewResponseController(w), s.streams
		switch r.URL.Path {
		case tidewaterv1connect.DeskServiceSettleProcedure:
		case tidewaterv1connect.DeskServiceWatchBlocksProcedure, tidewaterv1connect.DeskServiceWatchOutcomesProcedure:
			control.SetReadDeadline(time.Now().Add(slowCaller))
		default:
			limit = s.calls
			control.SetReadDeadline(time.Now().Add(slowCaller))
			control.SetWriteDeadline(time.Now().Add(maxWait + 2*slowCaller))
		}
		if !s.open.TryRLock() {
			return // Its connection is closed.
		}
		defer s.open.RUnlock()
		release := limit.take(visitorOf(r.Context()))
		if release == nil {
			errorWriter.Write(w, r, overloaded("too many calls in progress"))
			return
		}
		defer release()
		body := &meteredBody{ReadCloser: r.Body, visitor: visitorOf(r.Context()), large: s.large}
		defer body.finishRequest()
		r = r.WithContext(context.WithValue(r.Context(), controlKey{}, callControl{control, body}))
		r.Body = body
		service.ServeHTTP(w, r)
	})
}

type controlKey struct{}

// callControl is what a handler needs of the layer below the schema.
type callControl struct {
	*http.ResponseController
	body *meteredBody
}

func controlOf(ctx context.Context) callControl { return ctx.Value(controlKey{}).(callControl) }

// sendPromptly fails the stream if its caller has stopped reading.
func sendPromptly[Message any](ctx context.Context, send func(*Message) error, message *Message) error {
	control := controlOf(ctx)
	control.SetWriteDeadline(time.Now().Add(slowCaller))
	defer control.SetWriteDeadline(time.Time{})
	return send(message)
}
