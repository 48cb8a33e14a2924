package api_test

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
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

func TestAfterARestartACursorMustCountIt(t *testing.T) {
	d := newDesk(t)
	d.Offer(d.Transfer("kept", 5).Encode())
	d.Restart()
	d.Step()
	common := d.History.Cuts()[0].Common() | 1
	feed := func(request *v1.FeedRequest) (uint32, error) {
		stream := must.Get(d.Feed(d.as(1), request))
		defer stream.Close()
		stream.Receive()
		return stream.Msg().GetRestarts(), stream.Err()
	}
	watch := func(request *v1.FeedRequest) (uint32, error) {
		stream := must.Get(d.WatchOutcomes(d.as(1), &v1.WatchOutcomesRequest{FromHeight: max(request.FromHeight, 1), Restarts: request.Restarts}))
		defer stream.Close()
		stream.Receive()
		return stream.Msg().GetRestarts(), stream.Err()
	}
	for i, c := range []struct {
		read    func(*v1.FeedRequest) (uint32, error)
		from    *v1.FeedRequest
		isTaken bool
	}{
		{feed, &v1.FeedRequest{}, true},
		{feed, &v1.FeedRequest{FromHeight: common}, true},
		{feed, &v1.FeedRequest{FromHeight: common + 1}, false},
		{feed, &v1.FeedRequest{FromTimeMs: 1}, false},
		{feed, &v1.FeedRequest{FromNumber: 1}, false},
		{feed, &v1.FeedRequest{FromNumber: 1, Restarts: 1}, true},
		{feed, &v1.FeedRequest{FromNumber: 1, Restarts: 2}, false},
		{watch, &v1.FeedRequest{FromHeight: common + 1}, false},
		{watch, &v1.FeedRequest{FromHeight: common + 1, Restarts: 1}, true},
	} {
		c.from.AllowStale = true
		if restarts, err := c.read(c.from); c.isTaken && (err != nil || restarts != 1) || !c.isTaken && connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("case %d, from {%v}: it counts %d restarts, and says %v", i, c.from, restarts, err)
		}
	}
}
