package api

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A request that was made ready earlier has the bytes of one that is sent at once. If this node's clock and the chain's
// time are both slow, only the caller's clock can tell them apart. So the caller may give that, and the node then does
// what the clients do for a draft: it shows the instructions to nobody before the chain has reached that time. A request
// can demand this for itself once it is old, so that a caller who keeps requests learns of it while the clocks are right.

var errKept = connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
	`this copy was not taken: the request has been kept, so it must say when it is sent. Give curl -H "%s: $(date +%%s)"`, access.SentAtHeader))

// awaitSendingTime returns an error unless a request's instructions may be taken now. It takes its own wait off the request's.
func (s *Server) awaitSendingTime(ctx context.Context, request *v1.SubmitRequest) error {
	chainTime := func() int64 { return int64(s.backend.Ledger.Final().Time) }
	said := callOf(ctx).sentAt
	if said == "" {
		if request.FreshUntilMs != 0 && uint64(max(s.backend.Now().UnixMilli(), chainTime())) > request.FreshUntilMs {
			return errKept
		}
		return nil
	}
	second, err := strconv.ParseInt(said, 10, 64)
	if err != nil || second <= 0 || second > instruction.MaxTime/1000 {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%s: must be a time in Unix seconds", access.SentAtHeader))
	}
	hasCome := func() bool { return chainTime() >= (second+1)*1000 }
	began := time.Now()
	_, err = s.await(ctx, request.WaitMs, nil, 1, func(int, *v1.InstructionStatus) *v1.InstructionStatus {
		if hasCome() {
			return &v1.InstructionStatus{Stage: v1.Stage_STAGE_FINAL}
		}
		return new(v1.InstructionStatus)
	})
	request.WaitMs -= uint32(min(time.Since(began).Milliseconds(), int64(request.WaitMs)))
	if err == nil && !hasCome() {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("this copy was not taken, since the chain's time is %v behind %s: send it again, with a longer wait_ms",
			time.Unix(second+1, 0).Sub(time.UnixMilli(chainTime())), access.SentAtHeader))
	}
	return err
}
