package api

import (
	"bytes"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

var (
	errTooManyElements = errors.New("too many elements")
	errTooLarge        = fmt.Errorf("the request is larger than %d bytes", maxRequestBytes)
)

// protoCodec refuses a request with too many elements before it decodes any of them.
type protoCodec struct{}

func (protoCodec) Name() string { return "proto" }

func (protoCodec) Marshal(message any) ([]byte, error) { return proto.Marshal(message.(proto.Message)) }

func (protoCodec) MarshalAppend(out []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(out, message.(proto.Message))
}

// Unmarshal counts a request's fields, and then decodes it. It counts only the top level, and so relies on requests
// having no nested messages.
func (protoCodec) Unmarshal(data []byte, message any) error {
	for rest, fields := data, 0; len(rest) > 0; fields++ {
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return protowire.ParseError(size)
		}
		rest = rest[size:]
		if fields == maxFields {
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
