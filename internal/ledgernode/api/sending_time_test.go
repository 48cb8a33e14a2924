package api_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func (d *desk) signedAt(ref string, signedAt, expiry time.Time) *instruction.Instruction {
	in := d.Transfer(ref, 5)
	in.Expiry = expiry.UnixMilli()
	must.Do(in.Sign(d.ID, ledgertest.Signer(1, 0).At(signedAt)))
	return in
}

// The caller's clock is three seconds ahead of the node's and the chain's, and by that clock the transfer has expired.
func TestAKeptRequestDoesNotSettleAfterItsExpiryThoughAllOtherClocksAreSlow(t *testing.T) {
	d := newDesk(t)
	d.finalize()
	sentAt := time.Now().Unix() + 3
	request := &v1.SubmitRequest{Instructions: [][]byte{d.signedAt("late", time.Now(), time.UnixMilli(sentAt*1000-1)).Encode()}, WaitMs: 1}
	for header, want := range map[string]connect.Code{"": connect.CodeFailedPrecondition, "0": connect.CodeFailedPrecondition, "noon": connect.CodeInvalidArgument,
		fmt.Sprint(sentAt * 1000): connect.CodeInvalidArgument, fmt.Sprint(sentAt): connect.CodeUnavailable} {
		if _, err := d.Submit(d.sentAt(header), request); connect.CodeOf(err) != want {
			t.Errorf("with %q it gives %v", header, err)
		}
	}
	d.Run(50 * time.Millisecond)
	request.WaitMs = 60_000
	for _, header := range []string{fmt.Sprint(sentAt), ""} { // What has ended is answered in any case.
		if response, err := d.Submit(d.sentAt(header), request); err != nil || response.Statuses[0].Outcome != "expired" {
			t.Errorf("with %q it gives %v, %v", header, response, err)
		}
	}
}

// The chain's time is a minute behind. A caller sends what has expired, and says truly when. The relay puts the time of
// the signature in its place, and an honest node can't tell that from a call which was slow to arrive.
func TestAKeptRequestDoesNotSettleAfterItsExpiryThoughItsRelayIsFaulty(t *testing.T) {
	if openbug.Fails(t, 1467, "it is settled") {
		return
	}
	d := newDesk(t)
	d.Lag = time.Minute
	d.finalize()
	d.Run(50 * time.Millisecond)
	signed := time.Now().Add(-time.Minute)
	request := &v1.SubmitRequest{Instructions: [][]byte{d.signedAt("late", signed, signed.Add(55*time.Second)).Encode()}, WaitMs: 60_000}
	if response := must.Get(d.Submit(d.sentAt(fmt.Sprint(signed.Unix())), request)); response.Statuses[0].Outcome != "expired" {
		t.Errorf("it is %s", response.Statuses[0].Outcome)
	}
}

// The node's clock and the chain's time are an hour slow, so the day that has ended for the caller is still open.
func TestNothingIsBackdatedThoughEveryClockButTheCallersIsSlow(t *testing.T) {
	d := newDesk(t)
	d.finalize()
	now := time.Now().Add(time.Hour)
	old := d.signedAt("old", time.Now(), now.Add(time.Hour))
	stream := must.Get(d.Settle(d.ctx))
	must.Do(stream.Send(&v1.SettleRequest{Submission: 1, Instructions: [][]byte{old.Encode()}, SentAtMs: now.UnixMilli()}))
	var said *v1.Acknowledgement
	for said == nil {
		said = must.Get(stream.Receive()).GetAcknowledgement()
	}
	_, err := d.Submit(d.sentAt(fmt.Sprint(now.Unix())), &v1.SubmitRequest{Instructions: [][]byte{old.Encode()}, WaitMs: 1})
	if !slices.Equal(said.AskAgain, []uint32{0}) || len(said.Rejections) > 0 || connect.CodeOf(err) != connect.CodeUnavailable || d.Nodes[0].Submitted.Load() > 0 {
		t.Errorf("Settle says %v, Submit says %v, and the pool got %d", said, err, d.Nodes[0].Submitted.Load())
	}
}

func TestWhatIsSignedAsItIsSentWaitsForNoBlock(t *testing.T) {
	d := newOldDesk(t)
	now := time.Now()
	request := &v1.SubmitRequest{Instructions: [][]byte{d.signedAt("new", now, now.Add(time.Hour)).Encode()}}
	if said, err := d.Submit(d.sentAt(fmt.Sprintf("%d.%03d", now.Unix(), now.UnixMilli()%1000)), request); err != nil || said.Statuses[0].Stage != v1.Stage_STAGE_PENDING {
		t.Errorf("got %v, %v", said, err)
	}
}

func TestOnlyVersion3TakesASubmissionWithoutItsTime(t *testing.T) {
	for version, want := range map[genesis.Version]connect.Code{genesis.Version3: 0, genesis.Version4: connect.CodeFailedPrecondition} {
		d := newDesk(t, func(file *genesis.File) { file.Version = version })
		d.finalize()
		encoded := [][]byte{d.Transfer("ref", 1).Encode()}
		_, submitErr := d.Submit(d.sentAt(""), &v1.SubmitRequest{Instructions: encoded})
		stream := must.Get(d.Settle(d.ctx))
		settleErr := stream.Send(&v1.SettleRequest{Submission: 1, Instructions: encoded})
		for said := new(v1.SettleResponse); settleErr == nil && said.GetAcknowledgement() == nil; {
			said, settleErr = stream.Receive()
		}
		for _, err := range []error{submitErr, settleErr} {
			if (err == nil) != (want == 0) || err != nil && connect.CodeOf(err) != want {
				t.Errorf("version %d gives %v", version, err)
			}
		}
		//lint:ignore SA1019 Release 0.2 prints it.
		if _, err := d.Submit(d.sentAt(""), &v1.SubmitRequest{Instructions: encoded, FreshUntilMs: 1}); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("in version %d a kept request gives %v", version, err)
		}
	}
}
