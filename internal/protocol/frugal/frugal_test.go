package frugal

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func TestElementsAreCountedWhereverTheyAre(t *testing.T) {
	for name, with := range map[string]func(count int) proto.Message{
		"bytes": func(count int) proto.Message { return &v1.FollowResponse{Batches: make([][]byte, count)} },
		"nested messages": func(count int) proto.Message {
			final := &v1.FinalReceipts{Receipts: slices.Repeat([]*v1.SubmissionReceipt{{}}, count-1)}
			return &v1.SettleResponse{Event: &v1.SettleResponse_Final{Final: final}}
		},
		"packed numbers": func(count int) proto.Message { return &v1.Acknowledgement{AskAgain: make([]uint32, count-1)} },
	} {
		for count, want := range map[int]error{100: nil, 101: ErrTooManyElements} {
			sent := with(count)
			got := sent.ProtoReflect().New().Interface()
			if err := (Codec{MaxFields: 100}).Unmarshal(must.Get(proto.Marshal(sent)), got); !errors.Is(err, want) || proto.Equal(got, sent) != (want == nil) {
				t.Errorf("%d fields of %s: %v", count, name, err)
			}
		}
	}
}
