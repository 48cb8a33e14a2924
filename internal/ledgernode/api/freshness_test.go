package api_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// sentAt is the context of member 1's call, with that header. If that is empty, the node goes by its own clock.
func (d *desk) sentAt(header string) context.Context {
	ctx, call := connect.NewClientContext(d.ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+d.token(1, 0))
	call.RequestHeader().Set(access.SentAtHeader, header)
	return ctx
}

// unprovenReads has a call of each kind whose answer has no proof.
func (d *desk) unprovenReads(header string, stale bool) map[string]func() (any, error) {
	ctx := func() context.Context { return d.sentAt(header) }
	return map[string]func() (any, error){
		"GetStatus": func() (any, error) {
			return d.GetStatus(ctx(), &v1.GetStatusRequest{Refs: []string{"settled", "other"}, AllowStale: stale})
		},
		"GetAdmission": func() (any, error) {
			return d.GetAdmission(ctx(), &v1.GetAdmissionRequest{Member: 5, AllowStale: stale})
		},
		"ListPositions":  func() (any, error) { return d.ListPositions(ctx(), &v1.ListPositionsRequest{AllowStale: stale}) },
		"ListOpenTrades": func() (any, error) { return d.ListOpenTrades(ctx(), &v1.ListOpenTradesRequest{AllowStale: stale}) },
		"GetForecast":    func() (any, error) { return d.GetForecast(ctx(), &v1.GetForecastRequest{AllowStale: stale}) },
		"ListUsers":      func() (any, error) { return d.ListUsers(ctx(), &v1.ListUsersRequest{AllowStale: stale}) },
		"ListAssets":     func() (any, error) { return d.ListAssets(ctx(), &v1.ListAssetsRequest{AllowStale: stale}) },
		"ListMembers":    func() (any, error) { return d.ListMembers(ctx(), &v1.ListMembersRequest{AllowStale: stale}) },
		"ListHolidays":   func() (any, error) { return d.ListHolidays(ctx(), &v1.ListHolidaysRequest{AllowStale: stale}) },
		"GetGovernance":  func() (any, error) { return d.GetGovernance(ctx(), &v1.GetGovernanceRequest{AllowStale: stale}) },
		"ListBlocks":     func() (any, error) { return d.ListBlocks(ctx(), &v1.ListBlocksRequest{AllowStale: stale}) },
		"ListBlocks, beyond the newest": func() (any, error) {
			return d.ListBlocks(ctx(), &v1.ListBlocksRequest{FromHeight: 1000, AllowStale: stale})
		},
		"Feed": func() (any, error) {
			stream := must.Get(d.Feed(ctx(), &v1.FeedRequest{AllowStale: stale}))
			pages := 0
			for ; stream.Receive(); pages++ {
			}
			if pages == 0 {
				return nil, fmt.Errorf("the pages have proofs, and yet none came: %v", stream.Err())
			}
			return nil, stream.Err()
		},
	}
}

func allAtOnce(reads map[string]func() (any, error), check func(name string, answer any, err error)) {
	var calls sync.WaitGroup
	for name, read := range reads {
		calls.Go(func() { answer, err := read(); check(name, answer, err) })
	}
	calls.Wait()
}

// newOldDesk's node has no block of the last minute, and doesn't know it.
func newOldDesk(t *testing.T) *desk {
	d := newDesk(t)
	d.StoppedAt = time.Now().Add(-time.Minute)
	in := d.Transfer("settled", 1)
	d.finalize(in)
	return d
}

func TestAReadOfAnOldLedgerFails(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	d := newOldDesk(t)
	reads := d.unprovenReads("", false)
	reads["GetStatus, by the caller's clock"] = d.unprovenReads(fmt.Sprint(time.Now().Unix()), false)["GetStatus"]
	reads["GetStatus, by a slow clock"] = d.unprovenReads(fmt.Sprint(d.StoppedAt.Unix()), false)["GetStatus"]
	reads["Feed, by a slow clock"] = d.unprovenReads(fmt.Sprint(d.StoppedAt.Unix()), false)["Feed"]
	ahead := newDesk(t)
	ahead.Lag, ahead.RunsAhead = -time.Hour, true
	ahead.finalize(ahead.Transfer("settled", 1))
	reads["ListMembers, of a chain whose time is ahead"] = func() (any, error) {
		for range 100 { // Its block is fresh for an interval and the tolerance.
			if answer, err := ahead.unprovenReads("", false)["ListMembers"](); err != nil {
				return answer, err
			}
			time.Sleep(100 * time.Millisecond)
		}
		return "always fresh", nil
	}
	reads["GetAuthorisation"] = func() (any, error) {
		return d.GetAuthorisation(d.sentAt(""), &v1.GetAuthorisationRequest{Sender: 1, Ref: "other"})
	}
	allAtOnce(reads, func(name string, answer any, err error) {
		if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "stale") {
			t.Errorf("%s: got %v, %v", name, answer, err)
		}
	})
}

func TestAStaleReadGivesItsTimeAndAReceiptNeverWaits(t *testing.T) {
	d := newOldDesk(t)
	allAtOnce(d.unprovenReads("", true), func(name string, answer any, err error) {
		if dated, isDated := answer.(interface{ GetFinalTimeMs() int64 }); err != nil || isDated && dated.GetFinalTimeMs() != d.StoppedAt.UnixMilli() {
			t.Errorf("%s: got %v, %v", name, answer, err)
		}
	})
	if said := must.Get(d.GetStatus(d.sentAt(""), &v1.GetStatusRequest{Refs: []string{"settled"}})); said.Statuses[0].Outcome != "settled" {
		t.Errorf("got %v", said)
	}
	if said := must.Get(d.ListBlocks(d.sentAt(""), &v1.ListBlocksRequest{FromHeight: 1})); len(said.Blocks) != 1 {
		t.Errorf("got %v", said)
	}
	if clock := must.Get(d.GetNetwork(d.ctx, &v1.GetNetworkRequest{})).SettlementClock; !clock.Stopped {
		t.Errorf("the settlement clock is %v", clock)
	}
}

func TestAReadWaitsForTheBlockThatIsDue(t *testing.T) {
	d := newOldDesk(t)
	old := d.StoppedAt.UnixMilli()
	d.StoppedAt = time.Time{}
	d.Run(100 * time.Millisecond)
	allAtOnce(d.unprovenReads("", false), func(name string, answer any, err error) {
		if dated, isDated := answer.(interface{ GetFinalTimeMs() int64 }); err != nil || isDated && dated.GetFinalTimeMs() <= old {
			t.Errorf("%s: got %v, %v", name, answer, err)
		}
	})
}
