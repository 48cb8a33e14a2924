package api_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func TestTheLargestSubmitGetsAnAnswerThatGRPCTakes(t *testing.T) {
	d := newDesk(t)
	var all []*instruction.Instruction
	for i := range instruction.MaxEnvelopeCount {
		all = append(all, d.Transfer(fmt.Sprintf("T-%030d", i), 1))
	}
	d.finalize(all...)
	d.Run(10 * time.Millisecond)
	request := &v1.SubmitRequest{WaitMs: 60_000, Instructions: [][]byte{d.seal(all...)}}
	answer := must.Get(d.Submit(d.ctx, request))
	if size := proto.Size(answer); size > 4<<20 || size < 4<<20-8<<10 {
		t.Fatalf("the answer has %d bytes", size)
	}
	var left []string
	for _, status := range answer.Statuses {
		if status.Outcome == "" || status.Abridged != (status.Receipt == nil) {
			t.Fatalf("got %v", status)
		}
		if status.Abridged {
			left = append(left, status.Ref)
		}
	}
	last := must.Get(d.GetStatus(d.as(1), &v1.GetStatusRequest{Refs: left[:min(len(left), 1024)]})).Statuses
	if d.verify(last[len(last)-1].Receipt); last[len(last)-1].Abridged {
		t.Error("a smaller call is abridged too")
	}
}
