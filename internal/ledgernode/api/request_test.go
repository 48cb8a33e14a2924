package api

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/frugal"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func FuzzRequest(f *testing.F) {
	f.Add([]byte("\x0a\x01x\x0a\x00\x10\x05"))
	f.Add([]byte(`{"instructions": ["eA==", ""], "waitMs": 5}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, codec := range []connect.Codec{frugal.Codec{MaxFields: maxFields}, jsonCodec("json")} {
			var request v1.SubmitRequest
			codec.Unmarshal(data, &request)
			if len(request.Instructions) > maxCommas+1 {
				t.Errorf("%s decoded %d elements", codec.Name(), len(request.Instructions))
			}
		}
	})
}
