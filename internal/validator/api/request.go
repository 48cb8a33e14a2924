package api

import (
	"bytes"
	"errors"
	"io"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
)

const (
	// A request of over smallRequestBytes needs one of maxLargeRequests places.
	smallRequestBytes = 64 << 10
	maxLargeRequests  = 128
	// An empty element takes two bytes, and 24 once decoded, so they are counted
	// first. In JSON the commas stand for them, though a ref may be all commas.
	maxFields = 2 * maxRequestItems
	maxCommas = maxFields + maxRequestItems*instruction.MaxRefLength
)

var errTooManyElements = errors.New("too many elements")

// A meteredBody takes a place once a request turns out to be large. Otherwise
// every call could hold a megabyte by never sending its last byte.
type meteredBody struct {
	io.ReadCloser
	visitor *visitor
	large   *places
	size    int
	release func()
}

func (b *meteredBody) Read(into []byte) (int, error) {
	if b.size > smallRequestBytes && b.release == nil {
		if b.release = b.large.take(b.visitor); b.release == nil {
			return 0, overloaded("too many large requests in progress")
		}
	}
	read, err := b.ReadCloser.Read(into)
	b.size += read
	return read, err
}

// finishRequest is for when the request that was last read has been dealt with.
func (b *meteredBody) finishRequest() {
	if b.release != nil {
		b.release()
	}
	b.size, b.release = 0, nil
}

type protoCodec struct{}

func (protoCodec) Name() string { return "proto" }

func (protoCodec) Marshal(message any) ([]byte, error) { return proto.Marshal(message.(proto.Message)) }

func (protoCodec) MarshalAppend(out []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(out, message.(proto.Message))
}

// Unmarshal relies on requests having no nested messages.
func (protoCodec) Unmarshal(data []byte, message any) error {
	for rest, fields := data, 0; len(rest) > 0; fields++ {
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if rest = rest[size:]; fields == maxFields {
			return errTooManyElements
		}
	}
	return proto.Unmarshal(data, message.(proto.Message))
}

// jsonCodec differs from connect's own in two ways that a person with curl
// needs: a misspelt field is an error, and zero and false are written out.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	switch {
	case len(data) == 0:
		return nil
	case bytes.Count(data, []byte(",")) > maxCommas:
		return errTooManyElements
	}
	return protojson.Unmarshal(data, message.(proto.Message))
}
