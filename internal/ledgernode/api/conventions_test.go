package api_test

// These tests hold the API to what callers expect of any gRPC or HTTP server.

import (
	"errors"
	"io"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

type settleStream = connect.BidiStreamForClientSimple[v1.SettleRequest, v1.SettleResponse]

// sendAndHalfClose returns once the node has acknowledged the instruction.
func (d *desk) sendAndHalfClose(in *instruction.Instruction) *settleStream {
	stream := must.Get(d.Settle(d.ctx))
	must.Do(stream.Send(&v1.SettleRequest{SentAtMs: 1, Submission: 1, Instructions: [][]byte{in.Encode()}}))
	must.Do(stream.CloseRequest())
	for must.Get(stream.Receive()).GetAcknowledgement() == nil {
	}
	return stream
}

func expectReceiptsAndEnd(t *testing.T, stream *settleStream, want int) {
	t.Helper()
	for receipts := 0; ; {
		response, err := stream.Receive()
		if err != nil {
			if !errors.Is(err, io.EOF) || receipts != want {
				t.Errorf("after %d of %d receipts: %v", receipts, want, err)
			}
			return
		}
		receipts += len(response.GetFinal().GetReceipts())
	}
}

func TestAHalfClosedStreamEndsAfterItsReceipt(t *testing.T) {
	d := newDesk(t)
	stream := d.sendAndHalfClose(d.Transfer("ref", 5))
	d.finalize()
	expectReceiptsAndEnd(t, stream, 1)
}

func TestAHalfClosedStreamFollowsATradeToItsEnding(t *testing.T) {
	d := newDesk(t)
	trade := d.Transfer("trade", 2*apitest.Holding)
	trade.Schedule.Wait = true
	stream := d.sendAndHalfClose(d.signedWith(0, trade))
	d.finalize()
	d.finalize(d.signedWith(0, &instruction.Instruction{Kind: instruction.Cancel, Ref: "cancel", By: 1, Target: "trade", Expiry: trade.Expiry}))
	expectReceiptsAndEnd(t, stream, 2)
}

func TestAHalfClosedStreamThatIsOwedNothingEndsWithoutABlock(t *testing.T) {
	d := newDesk(t)
	expectReceiptsAndEnd(t, d.sendAndHalfClose(d.signedWith(1, d.Transfer("wrong key", 5))), 0)
}

func TestAHalfClosedStreamIsToldOfAnInstructionThatTheNodeForgets(t *testing.T) {
	d := newDesk(t)
	d.Nodes[0].Fail(apitest.Censoring)
	stream := d.sendAndHalfClose(d.Transfer("ref", 5))
	d.finalize()
	for must.Get(stream.Receive()).GetAskAgain() != 1 {
		d.Step()
	}
	expectReceiptsAndEnd(t, stream, 0)
}

func TestANodeThatStopsTellsWaitingCallsThatItIsUnavailable(t *testing.T) {
	d := newDesk(t)
	stream := d.sendAndHalfClose(d.Transfer("streamed", 5))
	submitted := make(chan error)
	go func() {
		_, err := d.Submit(d.ctx, &v1.SubmitRequest{Instructions: [][]byte{d.Transfer("submitted", 5).Encode()}, WaitMs: 60_000})
		submitted <- err
	}()
	for d.status(1, "submitted").Stage != v1.Stage_STAGE_PENDING {
	}
	d.Nodes[0].Fail(apitest.Killed)
	var streamed error
	for streamed == nil {
		_, streamed = stream.Receive()
	}
	for _, err := range []error{streamed, <-submitted} {
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("a call ended with %v", err)
		}
	}
}

func TestTheSchemeOfATokenMayHaveAnyCase(t *testing.T) {
	d := newDesk(t)
	for _, scheme := range []string{"bearer ", "BEARER  "} {
		ctx, call := connect.NewClientContext(d.ctx)
		call.RequestHeader().Set("Authorization", scheme+d.token(1, 0))
		if _, err := d.ListPositions(ctx, &v1.ListPositionsRequest{}); err != nil {
			t.Errorf("%q: %v", scheme, err)
		}
	}
}
