package api_test

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A client of release 0.2 gives no header.
func TestAfterARestartOnlyACallerThatNamesItMaySubmit(t *testing.T) {
	d := newDesk(t)
	d.Restart()
	for header, isTaken := range map[string]bool{"": false, "0": false, "1000": true} {
		ctx, call := connect.NewClientContext(d.ctx)
		if header != "" {
			call.RequestHeader().Set(access.RestartHeader, header)
		}
		_, err := d.Submit(ctx, &v1.SubmitRequest{Instructions: [][]byte{d.Transfer("ref", 5).Encode()}})
		if isTaken && err != nil || !isTaken && connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("with %q: %v", header, err)
		}
	}
}

func TestANodeThatLacksTheCallersRestartAnswersNoRead(t *testing.T) {
	d := newDesk(t)
	ctx, call := connect.NewClientContext(d.ctx)
	call.RequestHeader().Set(access.RestartHeader, "1000")
	if _, err := d.ListMembers(ctx, &v1.ListMembersRequest{AllowStale: true}); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("its chain may have been given up, and it gives %v", err)
	}
}
