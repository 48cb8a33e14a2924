// Package frugal decodes the API's messages in little more memory than they take on the wire.
//
// A limit on a message's bytes is not enough. An empty element takes 2 bytes on the wire and up to 200 in memory, so
// 16 MiB of them would take 1.6 GiB. So the fields of a message are counted before any is decoded.
package frugal

import (
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxHeaderBytes is for the transport of a client that has Options. It bounds an answer's headers, and so its error.
const MaxHeaderBytes = 64 << 10

// ErrTooManyElements is the error for a message with too many fields.
var ErrTooManyElements = errors.New("too many elements")

// Options has a client refuse any message with more bytes or fields than these. The client speaks gRPC, which has its
// errors in headers. Connect's own protocol has them in JSON, whose elements nothing would count.
func Options(maxBytes, maxFields int) connect.ClientOption {
	return connect.WithClientOptions(connect.WithGRPC(), connect.WithCodec(Codec{MaxFields: maxFields}),
		connect.WithReadMaxBytes(maxBytes), connect.WithAcceptCompression("gzip", nil, nil))
}

// A Codec is the usual one for protobuf, but refuses a message with over MaxFields fields, at all depths together.
type Codec struct{ MaxFields int }

// Name implements connect.Codec.
func (Codec) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (c Codec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets connect reuse its buffers.
func (Codec) MarshalAppend(out []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(out, message.(proto.Message))
}

// Unmarshal implements connect.Codec.
func (c Codec) Unmarshal(data []byte, message any) error {
	into := message.(proto.Message)
	if _, err := spend(c.MaxFields, data, into.ProtoReflect().Descriptor()); err != nil {
		return err
	}
	return proto.Unmarshal(data, into)
}

// spend takes an encoded message's fields off an allowance, and returns what is left.
func spend(allowance int, data []byte, of protoreflect.MessageDescriptor) (_ int, err error) {
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			return 0, protowire.ParseError(size)
		}
		allowance--
		if field := of.Fields().ByNumber(number); field != nil && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			value, _ := protowire.ConsumeBytes(data[tagSize:])
			if field.Message() != nil {
				allowance, err = spend(allowance, value, field.Message())
			} else if field.IsList() && field.Kind() != protoreflect.BytesKind && field.Kind() != protoreflect.StringKind {
				allowance -= len(value) // These numbers are packed, and each may be one byte.
			}
		}
		if err != nil {
			return 0, err
		}
		if allowance < 0 {
			return 0, ErrTooManyElements
		}
		data = data[size:]
	}
	return allowance, nil
}
