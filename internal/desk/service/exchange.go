package service

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/protocol/strictjson"
)

const (
	// MaxBytes and MaxInstructions bound one request.
	MaxBytes        = 8 << 20
	MaxInstructions = 10_000
	// maxBytesAtOnce bounds the requests that are being served, of which each counts as leastWeight or more.
	maxBytesAtOnce, leastWeight = 64 << 20, 4 << 10
	// There are spareBytes more for requests of up to smallBytes, so that a backlog of large ones shuts no hold out.
	spareBytes, smallBytes = 8 << 20, 64 << 10
	maxDropped             = 16 * MaxBytes
	// patience is how long a caller may take to send its request, or to make room for more of the answer.
	patience = time.Minute
)

var errTooLarge = &Error{Status: http.StatusRequestEntityTooLarge,
	Err: fmt.Errorf("nothing was sent: a request may have %d instructions and %d bytes", MaxInstructions, MaxBytes)}

// An Exchange is a request and its answer.
type Exchange struct {
	*http.Request
	Query url.Values

	writer    http.ResponseWriter
	body      *weighedBody
	answering bool
	// lines is nil unless the answer is a stream.
	lines *bufio.Writer
}

// Flag reads a parameter that is true, false or absent.
func (x *Exchange) Flag(name string) (bool, error) {
	if text := x.Query.Get(name); text != "" && text != "true" && text != "false" {
		return false, Invalid(fmt.Errorf("%s: is neither true nor false", name))
	}
	return x.Query.Get(name) == "true", nil
}

// Instructions reads a body that is a list of flat objects, and gives each value as text.
func (x *Exchange) Instructions() ([]map[string]string, error) {
	control := http.NewResponseController(x.writer)
	_ = control.SetReadDeadline(time.Now().Add(patience)) // If the connection has ended, the read says so.
	text, err := io.ReadAll(http.MaxBytesReader(x.writer, x.body, MaxBytes))
	if errors.As(err, new(*http.MaxBytesError)) {
		return nil, errTooLarge
	} else if err != nil {
		return nil, err
	}
	_ = control.SetReadDeadline(time.Time{})
	parsed, err := strictjson.Parse(text)
	list, isList := parsed.([]any)
	if err != nil || !isList {
		return nil, Invalid(fmt.Errorf("nothing was sent: %w", cmp.Or(err, errors.New("the body must be a list of instructions"))))
	} else if len(list) > MaxInstructions {
		return nil, errTooLarge
	}
	all := make([]map[string]string, len(list))
	for i, item := range list {
		if all[i], err = asFields(item); err != nil {
			return nil, Invalid(fmt.Errorf("nothing was sent: line %d: %w", i+1, err))
		}
	}
	return all, nil
}

// dropBody reads the rest of a body that is refused. Some clients read no answer until they have sent it all.
func (x *Exchange) dropBody() {
	awaitsConsent := x.Header.Get("Expect") != "" && (x.body == nil || x.body.read == 0)
	if awaitsConsent || x.answering || x.lines != nil {
		return
	}
	_ = http.NewResponseController(x.writer).SetReadDeadline(time.Now().Add(patience))
	_, _ = io.CopyN(io.Discard, x.Body, maxDropped) // A caller that goes on for longer is cut off.
}

// maxField is more than any field can hold. It keeps a fault's message short.
const maxField = 1 << 10

func asFields(item any) (map[string]string, error) {
	object, isObject := item.(map[string]any)
	if !isObject {
		return nil, errors.New("an instruction must be an object")
	}
	fields := make(map[string]string, len(object))
	for name, value := range object {
		switch value := value.(type) {
		case string:
			fields[name] = value
		case bool:
			if kind, _ := object["kind"].(string); value || !bulk.IsEmptyIfFalse(name, kind) {
				fields[name] = strconv.FormatBool(value)
			}
		case json.Number:
			if number, err := strconv.ParseUint(string(value), 10, 64); err != nil || number >= 1<<53 {
				return nil, fmt.Errorf("%.60s: a number must be whole, and in quotes from 2^53, where programs round; amounts are in minor units", name)
			}
			fields[name] = string(value)
		case nil:
			fields[name] = ""
		default:
			return nil, fmt.Errorf("%.60s: must be a text, a whole number or a truth value", name)
		}
		if len(fields[name]) > maxField {
			return nil, fmt.Errorf("%.60s: is too long", name)
		}
	}
	return fields, nil
}

// Write adds to the answer, whose status is then 200.
func (x *Exchange) Write(text []byte) (int, error) {
	x.answering = true
	control := http.NewResponseController(x.writer)
	_ = control.SetWriteDeadline(time.Now().Add(patience))
	defer control.SetWriteDeadline(time.Time{})
	return x.writer.Write(text)
}

// Answer writes the whole answer.
func (x *Exchange) Answer(body any) error { return json.NewEncoder(x).Encode(body) }

// Line adds a line to an answer that is a stream.
func (x *Exchange) Line(body any) error {
	if x.lines == nil {
		x.writer.Header().Set("Content-Type", "application/x-ndjson")
		x.writer.Header().Set("X-Accel-Buffering", "no") // nginx would hold the lines until its buffer is full.
		x.lines = bufio.NewWriterSize(x, 64<<10)
	}
	return json.NewEncoder(x.lines).Encode(body)
}

// Flush sends the lines so far. There must be one.
func (x *Exchange) Flush() error {
	return cmp.Or(x.lines.Flush(), http.NewResponseController(x.writer).Flush())
}
