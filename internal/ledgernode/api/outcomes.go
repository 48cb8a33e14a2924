package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// GetStatus implements the schema.
func (s *Server) GetStatus(ctx context.Context, request *v1.GetStatusRequest) (*v1.GetStatusResponse, error) {
	token, err := s.caller(ctx)
	if err := cmp.Or(err, checkCount("refs", len(request.Refs))); err != nil {
		return nil, err
	}
	if err := cmp.Or(checkWait(request.WaitMs), hold(ctx, itemBytes*len(request.Refs))); err != nil {
		return nil, err
	}
	response := &v1.GetStatusResponse{FinalHeight: s.backend.Ledger.Final().Height}
	response.Statuses, err = s.await(ctx, request.WaitMs, request.StepsAfterHeight, len(request.Refs), func(i int, last *v1.InstructionStatus) *v1.InstructionStatus {
		return s.shownTo(token, s.lookUp(name{token.Member, request.Refs[i]}, last))
	})
	if err := cmp.Or(err, s.authorise(token)); err != nil { // The key may have been replaced during the wait.
		return nil, err
	}
	return response, nil
}

// shownTo leaves nothing of a status but that the ref is used, if its receipt is not for the token's key to read.
func (s *Server) shownTo(token access.Token, status *v1.InstructionStatus) *v1.InstructionStatus {
	view, _ := s.viewOf(token)
	if receiptSize(status) == 0 || view.ShowsAll() {
		return status
	}
	if in, err := receipt.UnverifiedInstruction(slices.Concat(status.Receipt, status.StepReceipt)); err == nil && view.Shows(&in) {
		return status
	}
	return &v1.InstructionStatus{Ref: status.Ref, Stage: v1.Stage_STAGE_FINAL}
}

// lookUp returns the status of a ref. It asks about the stages in the order that instructions pass through them, so
// that an instruction that moves on meanwhile is still found.
func (s *Server) lookUp(of name, last *v1.InstructionStatus) *v1.InstructionStatus {
	status := &v1.InstructionStatus{Ref: of.ref, Stage: v1.Stage_STAGE_UNKNOWN}
	if s.waiting.has(of) || s.taken.has(of, s.backend.Ledger.Final().Height) {
		status.Stage = v1.Stage_STAGE_PENDING
	}
	if header, executed := s.backend.Ledger.Executed(of.keyed()); executed {
		status.Stage = v1.Stage_STAGE_PENDING
		if s.reports.attests(header) {
			status.Stage, status.Height = v1.Stage_STAGE_ATTESTED, header.Height
		}
	}
	find := s.backend.Ledger.FindUse
	if status.Stage != v1.Stage_STAGE_UNKNOWN {
		find = s.backend.Ledger.FindRecentUse
	}
	use := find(of.keyed())
	switch {
	case !use.Used:
		status.ForgottenHeight, status.LeastChecked = use.Forgotten, s.backend.Ledger.FinalRefs().Bar(of.keyed())
		return status
	case use.Height == 0:
		return &v1.InstructionStatus{Ref: of.ref, Stage: v1.Stage_STAGE_FINAL}
	}
	return s.finalStatus(of, use.Place, last)
}

// finalStatus returns the status, with its receipt, of a leaf in a final block. last is the status from the previous
// look, if any. If that shows the same step, it is returned, which saves reading the block again.
func (s *Server) finalStatus(of name, place replica.Place, last *v1.InstructionStatus) *v1.InstructionStatus {
	status := &v1.InstructionStatus{Ref: of.ref, Stage: stageAt(place), Height: place.Height}
	if place.Open && last.GetStage() == status.Stage && last.Height == status.Height {
		return last
	}
	outcomes, err := s.backend.Ledger.ExcerptFor(of.member, place.Height, place.Index)
	if err != nil {
		return status
	}
	_, outcome := outcomes.Leaf(place.Index)
	proof := receipt.Join(outcomes.Final.Finality.Append(nil), inclusion(outcomes, place.Index))
	if place.Open {
		status.Step, status.StepReceipt = outcome.String(), proof
	} else {
		status.Outcome, status.Receipt = outcome.String(), proof
	}
	return status
}

func stageAt(place replica.Place) v1.Stage {
	if place.Open {
		return v1.Stage_STAGE_OPEN
	}
	return v1.Stage_STAGE_FINAL
}

func receiptSize(status *v1.InstructionStatus) int {
	return len(status.GetReceipt()) + len(status.GetStepReceipt())
}

func inclusion(outcomes *replica.Excerpt, index int) []byte {
	var buffer [320]byte
	var siblings [20]chain.Hash
	leaf, path := outcomes.AppendLeaf(buffer[:0], index), outcomes.AppendPath(siblings[:0], index)
	out := make([]byte, 0, 16+len(leaf)+len(path)*len(chain.Hash{}))
	return receipt.AppendInclusion(out, leaf, index, outcomes.Len(), path)
}

func checkWait(waitMs uint32) error {
	if int64(waitMs) > maxWait.Milliseconds() {
		return invalid("wait_ms", "must be at most %d", maxWait.Milliseconds())
	}
	return nil
}

// await looks each of count instructions up, now and after each final block, until all are done or the wait is over. An
// instruction is done once it has ended or been rejected. If stepsAfter is not nil, a step above
// that height will do too. If there is no room for another call to wait, it looks only once.
func (s *Server) await(ctx context.Context, waitMs uint32, stepsAfter *uint64, count int,
	look func(i int, last *v1.InstructionStatus) *v1.InstructionStatus) ([]*v1.InstructionStatus, error) {
	statuses, last := make([]*v1.InstructionStatus, count), make([]bool, count)
	deadline := time.Now()
	if waitMs > 0 {
		if leave := s.awaited.enter(connectionOf(ctx).address, count); leave != nil {
			defer leave()
			deadline = deadline.Add(time.Duration(waitMs) * time.Millisecond)
		}
	}
	for {
		advanced, waiting := s.backend.Ledger.Advanced(), false
		for i := range statuses {
			if last[i] {
				continue
			}
			held := receiptSize(statuses[i])
			statuses[i] = look(i, statuses[i])
			if err := cmp.Or(ctx.Err(), hold(ctx, receiptSize(statuses[i])-held)); err != nil {
				return nil, err
			}
			stage := statuses[i].Stage
			last[i] = stage == v1.Stage_STAGE_FINAL || stage == v1.Stage_STAGE_REJECTED
			// One that has had its step is still looked at, since it may end while the call waits for the others.
			stepped := stage == v1.Stage_STAGE_OPEN && stepsAfter != nil && statuses[i].Height > *stepsAfter
			waiting = waiting || !last[i] && !stepped
		}
		if !waiting || !time.Now().Before(deadline) {
			return statuses, nil
		}
		select {
		case <-advanced:
		case <-time.After(time.Until(deadline)):
		case <-ctx.Done():
		}
	}
}

func (s *Server) awaitHeight(ctx context.Context, height uint64) error {
	for ctx.Err() == nil {
		advanced := s.backend.Ledger.Advanced()
		if s.backend.Ledger.Final().Height >= height {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func storeError(height uint64, err error) error {
	if errors.Is(err, store.ErrPruned) {
		return connect.NewError(connect.CodeNotFound, fmt.Errorf("from_height: this node no longer has block %d; ask one that keeps the archive", height))
	} else if store.IsGap(err) {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w; ask another node meanwhile", err))
	}
	return connect.NewError(connect.CodeInternal, err)
}
