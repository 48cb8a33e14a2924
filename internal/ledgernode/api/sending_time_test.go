package api_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// The caller's clock is three seconds ahead of the node's and the chain's, and by that clock the transfer has expired.
func TestAKeptRequestDoesNotSettleAfterItsExpiryThoughAllOtherClocksAreSlow(t *testing.T) {
	d := newDesk(t)
	d.Step()
	d.Step()
	late, sentAt := d.Transfer("late", 5), time.Now().Unix()+3
	late.Expiry = sentAt*1000 - 1
	must.Succeed(t, late.Sign(d.ID, ledgertest.Signer(1, 0)))
	request := &v1.SubmitRequest{Instructions: [][]byte{late.Encode()}, FreshUntilMs: 1}
	send := func(header string) (*v1.SubmitResponse, error) {
		ctx, call := connect.NewClientContext(d.ctx)
		call.RequestHeader().Set(access.SentAtHeader, header)
		return d.Submit(ctx, request)
	}
	for header, want := range map[string]connect.Code{"": connect.CodeFailedPrecondition, "noon": connect.CodeInvalidArgument,
		fmt.Sprint(sentAt * 1000): connect.CodeInvalidArgument, fmt.Sprint(sentAt): connect.CodeUnavailable} {
		if _, err := send(header); connect.CodeOf(err) != want {
			t.Errorf("with %q it gives %v", header, err)
		}
	}
	d.Run(50 * time.Millisecond)
	request.WaitMs = 60_000
	for _, header := range []string{fmt.Sprint(sentAt), ""} { // What has ended is answered in any case.
		if response, err := send(header); err != nil || response.Statuses[0].Outcome != "expired" {
			t.Errorf("with %q it gives %v, %v", header, response, err)
		}
	}
}
