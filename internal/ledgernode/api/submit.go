package api

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// Submit implements the schema. It needs no token: whoever holds a signed instruction may see its receipt.
func (s *Server) Submit(ctx context.Context, request *v1.SubmitRequest) (*v1.SubmitResponse, error) {
	sent := new(submission)
	err := sent.read(request.Instructions, func(bytes int) error { return hold(ctx, bytes) })
	if err := cmp.Or(err, checkWait(request.WaitMs), s.checkRestart(ctx)); err != nil {
		return nil, err
	}
	if refusal := s.checkServing(); refusal != nil {
		return s.answerEnded(ctx, sent, request, refusal)
	}
	if sent.sentAt, err = s.sendingTimeOf(ctx, request); err != nil {
		return s.answerEnded(ctx, sent, request, err)
	}
	height, err := s.admitInTime(ctx, sent, request)
	if err != nil {
		return nil, err
	}
	response, err := s.report(ctx, sent, request)
	response.FinalHeight = height
	return response, cmp.Or(err, s.checkServing())
}

// report waits for as long as the request asks, and says what has become of a submission that has been judged.
func (s *Server) report(ctx context.Context, sent *submission, request *v1.SubmitRequest) (_ *v1.SubmitResponse, err error) {
	response, firstUse := new(v1.SubmitResponse), s.firstUses(ctx, sent)
	response.Statuses, err = s.await(ctx, request.WaitMs, request.StepsAfterHeight, len(sent.bodies), func(i int, last *v1.InstructionStatus) *v1.InstructionStatus {
		in, verdict := sent.parse(i), &sent.verdicts[i]
		if isPending(*verdict) || sent.isOpen(uint32(i)) {
			*verdict = s.backend.Ledger.CheckRef(&in)
		}
		switch {
		case verdict.Rejection != nil:
			return &v1.InstructionStatus{Ref: in.Ref, Stage: v1.Stage_STAGE_REJECTED, Rejection: rejection(verdict.Rejection), FirstUse: firstUse(i)}
		case verdict.Answered && request.SharedProofs:
			return &v1.InstructionStatus{Ref: in.Ref, Stage: stageAt(verdict.Place), Height: verdict.Place.Height}
		case verdict.Answered:
			return s.finalStatus(nameOf(&in), verdict.Place, last)
		}
		return &v1.InstructionStatus{Ref: in.Ref, Stage: v1.Stage_STAGE_PENDING}
	})
	if err != nil || !request.SharedProofs {
		return response, err
	}
	return response, s.addSharedProofs(ctx, sent, response)
}

func (s *Server) addSharedProofs(ctx context.Context, sent *submission, response *v1.SubmitResponse) error {
	for outcomes, matches := range s.recall(sent) {
		if outcomes == nil {
			continue
		}
		for _, m := range matches {
			if _, outcome := outcomes.Leaf(m.leaf); outcome.Ended() {
				response.Statuses[m.index].Outcome = outcome.String()
			} else {
				response.Statuses[m.index].Step = outcome.String()
			}
		}
		for message := range receiptMessages(outcomes, matches, true) {
			if err := hold(ctx, proto.Size(message)); err != nil {
				return err
			}
			response.Finals = append(response.Finals, message)
		}
	}
	return nil
}

// firstUses returns a function that gives, for an instruction that is rejected as ledger.ErrUsed, the newest receipt of
// the instruction that used the ref. It gives nil unless the call bears the sender's token: a cosigner holds the signed
// instruction too, and may not learn what else the sender has done. It gives at most maxRequestItems.
func (s *Server) firstUses(ctx context.Context, sent *submission) func(index int) []byte {
	caller, given := sync.OnceValues(func() (access.Token, error) { return s.caller(ctx) }), 0
	return func(index int) []byte {
		place := sent.verdicts[index].Place
		if place.Height == 0 || given == maxRequestItems {
			return nil
		}
		in := sent.parse(index)
		token, err := caller()
		if err != nil || token.Member != in.Sender() {
			return nil
		}
		given++
		first := s.shownTo(token, s.finalStatus(nameOf(&in), place, nil))
		return slices.Concat(first.Receipt, first.StepReceipt) // At most one is set.
	}
}

// answerEnded is Submit for a node that is behind, as it may be for as long as a stall lasts. No later block changes how
// an instruction has ended, so it gives their receipts if it has them all. Otherwise it returns the refusal.
func (s *Server) answerEnded(ctx context.Context, sent *submission, request *v1.SubmitRequest, refusal error) (*v1.SubmitResponse, error) {
	if !s.holds(1) || s.check(ctx, sent) != nil {
		return nil, refusal
	}
	for _, a := range sent.sound() {
		a.isCopy = true // Nothing is taken, so nothing is earned.
		s.judge(sent, a)
	}
	connectionOf(ctx).account.charge(submissionPrice(sent))
	for _, verdict := range sent.verdicts {
		if !verdict.Answered || verdict.Place.Open {
			return nil, refusal
		}
	}
	response, err := s.report(ctx, sent, request)
	if err != nil || slices.ContainsFunc(response.Statuses, func(status *v1.InstructionStatus) bool { return status.Outcome == "" }) {
		return nil, refusal
	}
	return response, nil
}

// admitWhenCurrent is like admit, but turns nothing away unless the node is current. It returns the final height at
// which the instructions were judged, or 0 if the node was not current.
func (s *Server) admitWhenCurrent(ctx context.Context, sent *submission) (uint64, error) {
	for current := s.checkCurrent() == nil; ; current = true {
		height := s.backend.Ledger.Final().Height
		switch err := s.admit(ctx, sent); {
		case err != nil:
			return 0, overloaded(err.Error())
		case current:
			return height, nil
		case !sent.hasRejections():
			return 0, nil
		}
		if err := s.awaitCurrent(); err != nil {
			return 0, err
		}
		sent.forgetVerdicts()
	}
}
