package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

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

// Of three validators a quorum needs all. So one that went by its clock would stop transfers, and three would run the
// chain's time ahead.
func TestClocksThatJumpNeitherStopTransfersNorRunTheChainsTimeAhead(t *testing.T) {
	n := startNetwork(t, 3)
	first := n.transfer("before").Height
	for _, v := range n.validators {
		v.awaitVoting(first + 2) // A clock that no block has fitted yet would be followed.
	}
	for _, v := range n.validators {
		v.clockOffset.Store(int64(2 * day))
		for i := range 2 {
			if ahead := time.Until(time.UnixMilli(int64(n.transfer(fmt.Sprint(v.number, " ", i)).Time))); ahead > time.Minute {
				t.Fatalf("a block is dated %v ahead", ahead)
			}
		}
		if v.awaitReason("has jumped 48h0m0s forward"); v.metric("clock_jumped") != "1" {
			t.Error("no alert would fire")
		}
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
	if _, err := v.api.Positions(t.Context(), n.member); err == nil || !strings.Contains(err.Error(), "the token lasts longer") {
		t.Errorf("it doesn't judge tokens by the same clock: %v", err)
	}
	v.clockOffset.Store(0)
	v.awaitCondition(v1.Condition_CONDITION_HEALTHY)
}
