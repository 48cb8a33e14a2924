package api

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

// farewellTime is how long a node that stops gives its last answers to leave, before it closes their connections.
const farewellTime = time.Second

var errStopping = errors.New("this node is stopping")

// serveHTTP answers on a listener until ctx ends, and then ends the calls in progress with errStopping as the cause.
func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) (err error) {
	calls, endCalls := context.WithCancelCause(context.WithoutCancel(ctx))
	var inProgress atomic.Int64
	server := newHTTPServer(calls, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		inProgress.Add(1)
		defer inProgress.Add(-1)
		handler.ServeHTTP(w, r)
	}))
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err = <-failed:
	case <-ctx.Done():
		defer func() { <-failed }() // Only then is the port sure to be free.
	}
	owesAnswers := inProgress.Load() > 0
	endCalls(errStopping)
	if owesAnswers {
		farewell, cancel := context.WithTimeout(context.Background(), farewellTime)
		defer cancel()
		_ = server.Shutdown(farewell) // A caller that is too slow loses its connection, which means the same.
	}
	server.Close()
	return err
}

// stopInterceptor makes a call that the node's stop has ended say `unavailable`. It would otherwise say `canceled`,
// which means that the caller gave up, so that gRPC's callers don't try another node.
type stopInterceptor struct{}

func (stopInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, blameStop(ctx, err)
	}
}

func (stopInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return blameStop(ctx, next(ctx, stream))
	}
}

func (stopInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func blameStop(ctx context.Context, err error) error {
	if err != nil && errors.Is(context.Cause(ctx), errStopping) {
		return retryError(connect.CodeUnavailable, errStopping.Error(), catchUpPause)
	}
	return err
}
