package api_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// acknowledgementOf sends instructions on a stream of their own.
func (d *desk) acknowledgementOf(instructions ...*instruction.Instruction) *v1.Acknowledgement {
	request := &v1.SettleRequest{SentAtMs: 1, Submission: 1}
	for _, in := range instructions {
		request.Instructions = append(request.Instructions, in.Encode())
	}
	stream := must.Get(d.Settle(d.ctx))
	must.Do(stream.Send(request))
	for {
		if acknowledgement := must.Get(stream.Receive()).GetAcknowledgement(); acknowledgement != nil {
			return acknowledgement
		}
	}
}

func failureOf[Response any](_ Response, err error) error { return err }

// The key that signs the retry is in a block that the node lacks.
func TestANodeThatIsNotCurrentSaysNothingUnproved(t *testing.T) {
	for _, fault := range []apitest.Fault{apitest.Unsure, apitest.Outrun} {
		t.Run(string(fault), func(t *testing.T) {
			d := newDesk(t)
			d.finalize(d.Transfer("settled", 1))
			d.Nodes[0].Fail(fault)
			retry := d.signedWith(1, d.Transfer("later", 1))
			if got := d.acknowledgementOf(d.Transfer("sound", 1), retry); len(got.Rejections) > 0 || !slices.Equal(got.AskAgain, []uint32{1}) {
				t.Errorf("Settle says %v", got)
			}
			if status := d.submit(0, d.Transfer("settled", 1))[0]; status.Outcome != "settled" {
				t.Errorf("a receipt is true at any height, but got %v", status)
			}
			var calls sync.WaitGroup
			defer calls.Wait()
			for name, call := range map[string]func() error{
				"Submit": func() error {
					return failureOf(d.Submit(d.ctx, &v1.SubmitRequest{Instructions: [][]byte{retry.Encode()}}))
				},
				"GetStatus":      func() error { return failureOf(d.GetStatus(d.as(1), &v1.GetStatusRequest{Refs: []string{"later"}})) },
				"GetAdmission":   func() error { return failureOf(d.GetAdmission(d.as(1), &v1.GetAdmissionRequest{Member: 5})) },
				"ListPositions":  func() error { return failureOf(d.ListPositions(d.as(1), &v1.ListPositionsRequest{})) },
				"ListOpenTrades": func() error { return failureOf(d.ListOpenTrades(d.as(1), &v1.ListOpenTradesRequest{})) },
				"ListBlocks":     func() error { return failureOf(d.ListBlocks(d.ctx, &v1.ListBlocksRequest{})) },
				"GetGovernance":  func() error { return failureOf(d.GetGovernance(d.ctx, &v1.GetGovernanceRequest{})) },
			} {
				calls.Go(func() {
					if err := call(); connect.CodeOf(err) != connect.CodeUnavailable {
						t.Errorf("%s: got %v", name, err)
					}
				})
			}
		})
	}
}

func TestAnAnswerIsNoOlderThanWhatTheNodeKnewToBeFinal(t *testing.T) {
	d := newDesk(t)
	d.Offer(d.Transfer("ref", 1).Encode())
	d.Step()
	d.Nodes[0].Fail(apitest.Outrun)
	var step sync.WaitGroup
	defer step.Wait()
	step.Go(d.Step)
	for {
		response, err := d.GetStatus(d.as(1), &v1.GetStatusRequest{Refs: []string{"ref"}})
		if connect.CodeOf(err) == connect.CodeUnavailable {
			continue
		}
		if err != nil || response.FinalHeight != 1 || response.Statuses[0].Stage != v1.Stage_STAGE_FINAL {
			t.Errorf("got %v, %v", response, err)
		}
		return
	}
}

func TestWhatHasNoProofSaysAtWhichHeightItWasTrue(t *testing.T) {
	d := newDesk(t)
	d.finalize()
	d.finalize()
	bad := d.signedWith(1, d.Transfer("bad", 1))
	for name, answer := range map[string]interface{ GetFinalHeight() uint64 }{
		"Settle":       d.acknowledgementOf(bad),
		"Submit":       must.Get(d.Submit(d.ctx, &v1.SubmitRequest{Instructions: [][]byte{bad.Encode()}})),
		"GetStatus":    must.Get(d.GetStatus(d.as(1), &v1.GetStatusRequest{Refs: []string{"bad"}})),
		"GetAdmission": must.Get(d.GetAdmission(d.as(1), &v1.GetAdmissionRequest{Bic: "ALDRGB2LXXX"})),
	} {
		if answer.GetFinalHeight() != 3 {
			t.Errorf("%s: got %v", name, answer)
		}
	}
}

// The chain's clocks let it in, and this node's clock is far behind theirs.
func TestANodesClockRejectsNothingThatHasSettled(t *testing.T) {
	d := newDesk(t)
	d.Lag = -24 * time.Hour
	in := d.Transfer("ref", 1)
	in.Expiry = 1 << 50
	in.Sign(d.ID, ledgertest.Signer(1, 0).At(time.Now().Add(-d.Lag)))
	d.finalize(in)
	if status := d.submit(0, in)[0]; status.Outcome != "settled" {
		t.Errorf("got %v", status)
	}
}
