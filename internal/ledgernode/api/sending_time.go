package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A request that was made ready earlier has the bytes of one that is sent at once. If this node's clock and the chain's
// time are both slow, only the caller's clock can tell them apart. So every submission gives its sending time, and the
// node shows an instruction to nobody while it could count as of an earlier time. The node's own clock plays no part.

var (
	errUndatedCall = connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
		`this copy was not taken, since the call must say when it is sent. Give curl -H "%s: $(date +%%s)"`, access.SentAtHeader))
	errUndatedMessage = connect.NewError(connect.CodeFailedPrecondition, errors.New("sent_at_ms: is required with instructions"))

	// errHeldBack is the verdict on an instruction that must wait for a later block. No caller is told it as a rejection.
	errHeldBack = errors.New("the chain's time is behind the sending time")
)

// sendingTimeOf returns a Submit call's.
func (s *Server) sendingTimeOf(ctx context.Context, request *v1.SubmitRequest) (access.Moment, error) {
	sentAt, err := s.parseMoment(cmp.Or(callOf(ctx).sentAt, "0"))
	if err == nil && sentAt == access.Whenever && !s.takesUndatedCall(request) {
		return 0, errUndatedCall
	}
	return sentAt, err
}

// checkSendingTime returns errHeldBack unless an envelope may go ahead now.
func (s *Server) checkSendingTime(sent *submission, e *instruction.Envelope) error {
	tolerance, until := s.backend.Ledger.Succession().Epoch.Parameters.ClockTolerance.Duration(), int64(0)
	for _, deadline := range e.Deadlines {
		until = max(until, sent.sentAt.HoldUntil(e.SignedAt, deadline, tolerance))
	}
	if until == 0 || s.chainTime() > until {
		return nil
	}
	sent.heldUntil = max(sent.heldUntil, until)
	return errHeldBack
}

func (s *Server) chainTime() int64 {
	if final := s.backend.Ledger.Final(); final.Height > 0 {
		return int64(final.Time)
	}
	return 0
}

// admitInTime is admitWhenCurrent, but waits for the block that lets everything go ahead. It takes its own wait off the request's.
func (s *Server) admitInTime(ctx context.Context, sent *submission, request *v1.SubmitRequest) (uint64, error) {
	height, err := s.admitWhenCurrent(ctx, sent)
	if err != nil || !sent.isHeldBack() {
		return height, err
	}
	began, wait := time.Now(), cmp.Or(time.Duration(request.WaitMs)*time.Millisecond, access.Patience)
	if s.awaitChain(ctx, wait, func() bool { return s.chainTime() > sent.heldUntil }) {
		request.WaitMs -= uint32(min(time.Since(began).Milliseconds(), int64(request.WaitMs)))
		sent.forgetVerdicts()
		if height, err = s.admitWhenCurrent(ctx, sent); err != nil || !sent.isHeldBack() {
			return height, err
		}
	}
	return 0, retryError(connect.CodeUnavailable, fmt.Sprintf("what was signed earlier or has expired was not taken, since the chain's time is %v behind %s",
		time.Duration(int64(sent.sentAt)-s.chainTime())*time.Millisecond, access.SentAtHeader), catchUpPause)
}
