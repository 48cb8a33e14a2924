package api

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/internal/protocol/frugal"
)

var errTooLarge = fmt.Errorf("the request is larger than %d bytes", maxRequestBytes)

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
		return frugal.ErrTooManyElements
	}
	return protojson.Unmarshal(data, message.(proto.Message))
}
