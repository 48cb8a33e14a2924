// Package service is the HTTP side of "tidewater serve": its credential, its limits, and the form of its requests and
// answers. What each call does is the commands' own code, which the caller supplies.
//
// It has no state. The ledger answers a repeated instruction with its first receipt, and the caller keeps its cursor, so
// the service may be killed at any moment, and several may run side by side.
package service

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-clearing/tidewater/internal/desk/shell"
)

// OpenAPI describes the calls.
//
//go:embed openapi.json
var OpenAPI []byte

// A Call is one thing that the service does.
type Call struct {
	Method, Path string
	// Parameters are those that its query may have.
	Parameters []string
	// Serve writes the answer. An error is answered with its status, or else as "can't tell".
	Serve func(*Exchange) error
}

// An Error is an answer other than 200.
type Error struct {
	Status int
	Err    error
	// Result, unless it is nil, is what is known all the same.
	Result any
}

func (e *Error) Error() string { return e.Err.Error() }
func (e *Error) Unwrap() error { return e.Err }

// Invalid marks the fault of a request that will never succeed, and has sent nothing.
func Invalid(err error) error { return &Error{Status: http.StatusBadRequest, Err: err} }

type handler struct {
	credential [sha256.Size]byte
	calls      []Call
	room       *semaphore.Weighted
}

// New returns the handler of some calls. Every request must bear the credential.
func New(credential string, calls ...Call) http.Handler {
	describe := Call{Method: http.MethodGet, Path: "/v1/openapi.json", Serve: func(x *Exchange) error { return x.Answer(json.RawMessage(OpenAPI)) }}
	return &handler{sha256.Sum256([]byte(credential)), append(calls, describe), semaphore.NewWeighted(maxBytesAtOnce + spareBytes)}
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x := &Exchange{Request: r, writer: w}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	if err := h.serve(x); err != nil {
		x.fail(err)
	}
}

func (h *handler) serve(x *Exchange) (err error) {
	scheme, given, _ := strings.Cut(x.Header.Get("Authorization"), " ")
	if sum := sha256.Sum256([]byte(given)); subtle.ConstantTimeCompare(sum[:], h.credential[:]) != 1 || !strings.EqualFold(scheme, "Bearer") {
		x.writer.Header().Set("WWW-Authenticate", "Bearer")
		return &Error{Status: http.StatusUnauthorized, Err: errors.New(`send the header "Authorization: Bearer", with the text of the file that --credential names`)}
	}
	shell.Trust(x.Request)
	defer func() {
		if err != nil {
			x.dropBody()
		}
	}()
	at := slices.IndexFunc(h.calls, func(call Call) bool { return call.Path == x.URL.Path })
	if at < 0 {
		return &Error{Status: http.StatusNotFound, Err: errors.New("there is no such call: see /v1/openapi.json")}
	}
	call := h.calls[at]
	if x.Method != call.Method {
		x.writer.Header().Set("Allow", call.Method)
		return &Error{Status: http.StatusMethodNotAllowed, Err: fmt.Errorf("%s takes %s", call.Path, call.Method)}
	}
	if x.Query, err = url.ParseQuery(x.URL.RawQuery); err != nil {
		return Invalid(err)
	}
	for name, values := range x.Query {
		if !slices.Contains(call.Parameters, name) || len(values) > 1 || values[0] == "" {
			return Invalid(fmt.Errorf("the parameter %.60q is empty, repeated, or none of %q", name, call.Parameters))
		}
	}
	if x.ContentLength > MaxBytes {
		return errTooLarge
	}
	x.body = &weighedBody{ReadCloser: x.Body, room: h.room}
	defer func() { h.room.Release(x.body.weight) }()
	if err := x.body.weigh(max(x.ContentLength, leastWeight)); err != nil {
		return err
	}
	return call.Serve(x)
}

// A weighedBody takes room as it is read, if it has given no length.
type weighedBody struct {
	io.ReadCloser
	room         *semaphore.Weighted
	read, weight int64
}

func (b *weighedBody) weigh(weight int64) error {
	if weight <= b.weight {
		return nil
	}
	spare := int64(0)
	if weight > smallBytes {
		spare = spareBytes
	}
	if !b.room.TryAcquire(weight - b.weight + spare) {
		return &Error{Status: http.StatusTooManyRequests, Err: errors.New("too much is on its way already: send this again")}
	}
	b.room.Release(spare)
	b.weight = weight
	return nil
}

func (b *weighedBody) Read(into []byte) (int, error) {
	count, err := b.ReadCloser.Read(into)
	b.read += int64(count)
	return count, cmp.Or(b.weigh(b.read), err)
}

func (x *Exchange) fail(err error) {
	failure, isMarked := errors.AsType[*Error](err)
	if !isMarked {
		failure = &Error{Status: http.StatusServiceUnavailable, Err: err}
	}
	body := struct {
		Type   string `json:"type,omitempty"`
		Error  string `json:"error"`
		Retry  bool   `json:"retry"`
		Result any    `json:"result,omitempty"`
	}{Error: err.Error(), Retry: failure.Status == http.StatusTooManyRequests || failure.Status >= 500, Result: failure.Result}
	switch {
	case x.lines != nil:
		body.Type = "error"
		_ = cmp.Or(x.Line(body), x.Flush()) // The caller may be gone.
		fallthrough
	case x.answering: // To break the connection keeps anyone from taking a part for the whole.
		panic(http.ErrAbortHandler)
	case body.Retry:
		x.writer.Header().Set("Retry-After", "1")
	}
	x.writer.WriteHeader(failure.Status)
	_ = x.Answer(body)
}
