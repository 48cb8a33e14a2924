package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

const day = 24 * time.Hour

func (v *validator) awaitReason(words string) {
	v.Helper()
	v.await("saying "+words, func(status *v1.GetNetworkResponse) bool { return strings.Contains(status.Reason, words) })
}

func (v *validator) awaitCondition(condition v1.Condition) {
	v.Helper()
	v.await(condition.String(), func(status *v1.GetNetworkResponse) bool { return status.Condition == condition })
}

// startSteadyNetwork starts three validators, of which a quorum needs all, and lets a block fit their clocks.
func startSteadyNetwork(t *testing.T) *network {
	n := startNetwork(t, 3)
	first := n.transfer("before").Height
	for _, v := range n.validators {
		v.awaitVoting(first + 2)
	}
	return n
}

func TestAClockThatJumpsBackIsReportedAndStopsNoTransfer(t *testing.T) {
	n := startSteadyNetwork(t)
	v := n.validators[0]
	v.clockOffset.Store(int64(-2 * day))
	for i := range 4 {
		n.transfer(fmt.Sprint(i))
	}
	if v.awaitReason("has jumped 48h0m0s back"); v.metric("clock_jumped") != "1" {
		t.Error("no alert would fire")
	}
}

// The three others are a quorum until one of them stops.
func TestAClockThatHasJumpedToALaterDayIsCorrectedBeforeItIsNeeded(t *testing.T) {
	n := startNetwork(t, 4)
	v := n.validators[1]
	v.awaitVoting(n.transfer("before").Height + 2)
	v.clockOffset.Store(int64(2 * day))
	v.awaitReason("goes by a poll of the others' clocks")
	n.validators[3].stop()
	for i := range 4 {
		n.transfer(fmt.Sprint(i))
	}
}

// The validators can't tell whether their clocks have gone wrong, or have been set right after a pause of two days. So
// no date would be safe to give a transfer.
func TestClocksThatJumpToAnotherDayNeitherBackdateNorRunTheChainsTimeAhead(t *testing.T) {
	n := startSteadyNetwork(t)
	for _, v := range n.validators {
		v.clockOffset.Store(int64(2 * day))
	}
	for _, v := range n.validators {
		if v.awaitReason("has jumped 48h0m0s forward"); v.metric("clock_jumped") != "1" {
			t.Error("no alert would fire")
		}
		v.awaitReason("refusing blocks for their date")
	}
	for _, v := range n.validators {
		v.clockOffset.Store(0)
	}
	if ahead := time.Until(time.UnixMilli(int64(n.transfer("after").Time))); ahead > time.Minute {
		t.Errorf("a block is dated %v ahead", ahead)
	}
}

func TestANodeWhoseClockIsFarFromTheChainsTimeIsNotHealthyUntilItIsPutRight(t *testing.T) {
	n := startNetwork(t, 4)
	v := n.validators[0]
	v.stop()
	v.clockOffset.Store(int64(-day))
	v.start()
	v.awaitCondition(v1.Condition_CONDITION_WRONG_CLOCK)
	v.awaitReason("ahead of this node's clock")
	v.await("judging tokens by the poll", func(*v1.GetNetworkResponse) bool {
		_, err := v.api.Positions(t.Context(), n.member)
		return err == nil
	})
	// By the node's slow clock, this token would be good for most of a day.
	ctx, call := connect.NewClientContext(t.Context())
	call.RequestHeader().Set("Authorization", "Bearer "+must.Get(v.api.Token(ctx, n.member, -time.Hour)))
	if _, err := v.api.Service().ListPositions(ctx, &v1.ListPositionsRequest{}); err == nil || !strings.Contains(err.Error(), "the token has expired") {
		t.Errorf("to a token that expired an hour ago it says %v", err)
	}
	v.clockOffset.Store(0)
	v.awaitCondition(v1.Condition_CONDITION_HEALTHY)
}
