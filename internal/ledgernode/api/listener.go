package api

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

// Every listener of a node gets its server from newHTTPServer, and every route passes through limitPages or limitCalls.
// So a new route needs no limits of its own on the size of a request's body, on its time, or on how many requests are
// in progress.

// newHTTPServer gives a request's head slowCaller to arrive. The rest is timed from when the node takes the request up, by
// limitPages or limitCalls, so net/http's other deadlines are only a last resort.
func newHTTPServer(ctx context.Context, handler http.Handler) *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true) // A connection does its own TLS, so that it can see what passes.
	// HTTP/2 ends a stream whose time is up by writing to the caller. If that can't be done, only WriteByteTimeout ends it.
	http2 := &http.HTTP2Config{MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerConnection: maxUnreadBytes, WriteByteTimeout: slowCaller}
	return &http.Server{
		Handler:                      countRequests(limitHeaders(oncePaid(handler))),
		Protocols:                    protocols,
		BaseContext:                  func(net.Listener) context.Context { return ctx },
		ConnContext:                  withConnection,
		ReadHeaderTimeout:            slowCaller,
		ReadTimeout:                  idleTimeout,
		WriteTimeout:                 idleTimeout,
		IdleTimeout:                  idleTimeout,
		MaxHeaderBytes:               maxHeaderBytes,
		HTTP2:                        http2,
		DisableGeneralOptionsHandler: true,
		// Otherwise any stranger's failed handshakes could fill the log.
		ErrorLog: log.New(io.Discard, "", 0),
	}
}

// ServePlain answers the same calls as Serve, which must be running too, but over plain HTTP. It is for
// a loopback address, where a browser can open the console without a warning about the certificate.
func (s *Server) ServePlain(ctx context.Context, listener net.Listener, pages http.Handler) error {
	return serveHTTP(ctx, limit(listener, newConnectionLimiter(ConnectionRoom()), nil), s.handler(pages))
}

// countRequests keeps each request counted for as long as net/http holds it. Over HTTP/2 that is until its stream is
// closed, which is long after its handler has returned if the caller won't read the answer. A caller that leaves
// the end of an answer unread for slowCaller is hung up on.
func countRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from := connectionOf(r.Context())
		counted, backlog := &request{from: from, leave: func() {}}, &from.backlog
		if r.ProtoMajor == 2 {
			//lint:ignore SA1019 The request's context, which replaces this, ends with the handler and not with the stream.
			closed := w.(http.CloseNotifier).CloseNotify()
			backlog.change(func() { backlog.handled++ })
			counted.leave = func() { backlog.change(func() { backlog.requests--; backlog.handled-- }) }
			defer func() {
				stop := ifSlow(func() { from.hangUp() }, nil)
				go func() { <-closed; stop(); counted.leave() }()
			}()
		} else {
			from.account.charge(requestPrice)
			backlog.change(func() { backlog.head, backlog.handling = 0, true })
			defer backlog.change(func() { backlog.handling = false })
			defer func() { counted.leave() }()
			defer func() { from.SetDeadline(time.Now().Add(slowCaller)) }() // for the rest of the answer, and of the body
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), requestKey{}, counted)))
	})
}

// limitHeaders refuses a request with more header fields than any caller needs. Parsed, an empty field takes 25 times
// its size, for as long as the request is in progress.
func limitHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fields := 0
		for _, values := range r.Header {
			fields += len(values)
		}
		if fields > maxHeaderFields {
			http.Error(w, "too many header fields", http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// oncePaid holds a request back while its connection owes too much. net/http may have read a hundred more already.
func oncePaid(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if from := connectionOf(r.Context()); !from.account.await(overdraft, from.closed) {
			return
		}
		next.ServeHTTP(w, r)
	})
}

// limitPages guards the routes outside the schema: the console, health, metrics and
// profiles. It refuses any body, since merely asking net/http for a form's value
// would save that body to disk.
func limitPages(pages http.Handler) http.Handler {
	inProgress := newLimiter(maxPages)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.NewResponseController(w).SetWriteDeadline(time.Now().Add(slowCaller)) // A page that needs more must ask for it.
		if r.ContentLength != 0 {
			w.Header().Set("Connection", "close")
			http.Error(w, "this route takes no body", http.StatusRequestEntityTooLarge)
			return
		}
		if !requestOf(r.Context()).letIn(inProgress) {
			http.Error(w, "too many requests in progress", http.StatusTooManyRequests)
			return
		}
		account := &connectionOf(r.Context()).account
		account.charge(pagePrice)
		pages.ServeHTTP(meteredWriter{w, account}, r)
	})
}

// limitCalls bounds the schema's calls in progress, and the memory and time that each takes.
func (s *Server) limitCalls(service http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !s.open.TryRLock() {
			return // The server has stopped, and the connection is closed.
		}
		defer s.open.RUnlock()
		from, inProgress := connectionOf(r.Context()), s.streams
		c := &call{ResponseController: http.NewResponseController(w), ReadCloser: r.Body, account: &from.account, held: s.bytes.claim(from), bytesOnly: r.Header.Get(access.BytesOnlyHeader) != ""}
		c.sentAt, c.restart = r.Header.Get(access.SentAtHeader), r.Header.Get(access.RestartHeader)
		c.isPatient = r.Header.Get(access.PatientHeader) != ""
		defer c.held.release()
		switch r.URL.Path {
		case tidewaterv1connect.DeskServiceSettleProcedure:
			c.manyRequests = true
			c.SetWriteDeadline(time.Time{})
		case tidewaterv1connect.DeskServiceWatchBlocksProcedure, tidewaterv1connect.DeskServiceWatchOutcomesProcedure, tidewaterv1connect.DeskServiceFeedProcedure, tidewaterv1connect.FeedServiceFollowProcedure:
			c.SetWriteDeadline(time.Time{})
		default:
			inProgress, w = s.calls, meteredWriter{w, &from.account}
			c.SetWriteDeadline(time.Now().Add(maxWait + 2*slowCaller))
		}
		writer := &promptWriter{ResponseWriter: w, control: c.ResponseController, moreFollows: &c.moreFollows}
		defer writer.end()
		if !requestOf(r.Context()).letIn(inProgress) {
			errorWriter.Write(writer, r, overloaded("too many calls in progress"))
			return // This is no more work than any request, and no fault of the caller's, so it has no refusalPrice.
		}
		defer c.end(r.Context())
		if c.SetReadDeadline(time.Time{}); !c.manyRequests {
			c.beginRequest()
		}
		r = r.WithContext(context.WithValue(r.Context(), callKey{}, c))
		r.Body = c
		service.ServeHTTP(writer, r)
	})
}

// A call is what a handler needs to know and control of its HTTP request, which the generated service code hides. It
// also stands in for the request's body, so that it can count the bytes that arrive.
type call struct {
	*http.ResponseController
	io.ReadCloser
	account *account
	// held is the call's share of maxHeldBytes.
	held *claim
	// manyRequests says that the call is a stream of requests, whose caller may be silent between one request and the
	// next.
	manyRequests bool
	// bytesOnly says that the caller wants only canonical bytes, without the decoded fields.
	bytesOnly bool
	// isPatient says that the caller has given access.PatientHeader.
	isPatient bool
	// sentAt and restart are the caller's access.SentAtHeader and access.RestartHeader.
	sentAt, restart string
	// received is the size so far of the request that is being read.
	received int
	// stopTiming is nil unless a request has begun.
	stopTiming func()
	// begun, if not nil, is called at the first byte of each request of a stream.
	begun  func()
	served atomic.Bool
	// moreFollows says that the stream's next message is ready, so that the two can share a packet.
	moreFollows atomic.Bool
}

type callKey struct{}

func callOf(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

func (c *call) Read(into []byte) (int, error) {
	const framing = 5 // the flags and length before each message of a stream
	if c.received > maxRequestBytes+framing {
		return 0, connect.NewError(connect.CodeResourceExhausted, errTooLarge)
	}
	read, err := c.ReadCloser.Read(into)
	if c.manyRequests && c.received == 0 && read > 0 {
		if c.beginRequest(); c.begun != nil {
			c.begun()
		}
	}
	if c.received += read; err == io.EOF {
		c.endRequest()
	}
	if !c.held.grow(read) {
		return 0, noMemory()
	}
	return read, err
}

// beginRequest gives the caller slowCaller to send the rest of a request, besides the time in which it is not read.
func (c *call) beginRequest() {
	c.stopTiming = ifSlow(func() { c.SetReadDeadline(longAgo) }, c.account.isOverdrawn)
}

// endRequest resets the limits on size and time, once a request has been read in full.
func (c *call) endRequest() {
	if c.stopTiming != nil {
		c.stopTiming()
	}
	c.received, c.stopTiming = 0, nil
}

// end follows the handler. It charges for a call that has failed while its caller was waiting.
func (c *call) end(ctx context.Context) {
	c.endRequest()
	if !c.served.Load() && ctx.Err() == nil {
		c.account.charge(refusalPrice)
	}
}

// readOncePaid is for a stream whose handler is not ours. Its body may hold 8,000 requests that net/http has read already.
func readOncePaid(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = paidBody{r.Body, connectionOf(r.Context())}
		next.ServeHTTP(w, r)
	})
}

type paidBody struct {
	io.ReadCloser
	from *connection
}

func (b paidBody) Read(into []byte) (int, error) {
	if !b.from.account.await(overdraft, b.from.closed) {
		return 0, net.ErrClosed
	}
	return b.ReadCloser.Read(into)
}

// A meteredWriter charges for an answer by its size. Streams have none, since the chain sets their pace.
type meteredWriter struct {
	http.ResponseWriter
	account *account
}

func (w meteredWriter) Write(data []byte) (int, error) {
	w.account.charge(time.Duration(len(data)) * bytePrice)
	return w.ResponseWriter.Write(data)
}

// Unwrap is for http.ResponseController.
func (w meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// A promptWriter gives the caller slowCaller to read each answer or message.
type promptWriter struct {
	http.ResponseWriter
	control     *http.ResponseController
	moreFollows *atomic.Bool
	// stopTiming is nil unless an answer or a message has begun.
	stopTiming func()
}

func (w *promptWriter) begin() {
	if w.stopTiming == nil {
		w.stopTiming = ifSlow(func() { w.control.SetWriteDeadline(longAgo) }, nil)
	}
}

func (w *promptWriter) end() {
	if w.stopTiming != nil {
		w.stopTiming()
	}
	w.stopTiming = nil
}

func (w *promptWriter) Write(data []byte) (int, error) {
	w.begin()
	return w.ResponseWriter.Write(data)
}

// Flush ends a stream's message, and its timing, since the node may have nothing more to send for any length of
// time.
func (w *promptWriter) Flush() {
	if w.moreFollows.Load() {
		w.end()
		return
	}
	w.begin()
	w.control.Flush()
	w.end()
}

// hold counts bytes against maxHeldBytes until the call's answer has been sent.
func hold(ctx context.Context, bytes int) error {
	if !callOf(ctx).held.grow(bytes) {
		return noMemory()
	}
	return nil
}

// holdAndSend counts a stream's message against maxHeldBytes while it is being sent.
func holdAndSend[Message proto.Message](ctx context.Context, send func(Message) error, message Message) error {
	if !callOf(ctx).bytesOnly {
		addFields(message)
	}
	sending := callOf(ctx).held.limiter.claim(connectionOf(ctx))
	if !sending.grow(proto.Size(message)) {
		return noMemory()
	}
	defer sending.release()
	callOf(ctx).served.Store(true)
	return send(message)
}

func noMemory() error { return overloaded("calls in progress hold too much memory") }
