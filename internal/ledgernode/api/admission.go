package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// An arrival is what the admission check made of one instruction: rejected, answered already, or else pending.
type arrival struct {
	instruction instruction.Instruction
	replica.Verdict
	// unwatched says that it has yet to end, and that there is no room to note who is owed its receipts.
	unwatched bool
}

// isRejected reports whether the answer is one that only a node that is current may give.
func (a *arrival) isRejected() bool { return a.Rejection != nil }

func (a *arrival) isPending() bool { return !a.Answered && !a.isRejected() }

func (a *arrival) isOpen() bool { return a.Answered && a.Place.Open }

// A submission is instructions that are taken in together.
type submission struct {
	encoded [][]byte
	// session, if not nil, is the Settle stream that the submission came on. It is told what becomes of the submission,
	// under number.
	session *session
	number  uint64
}

// isPlaceholder reports whether an instruction is only an empty placeholder. A client that resends a submission on a
// session leaves the answered instructions empty, so that the others keep their indexes.
func (s submission) isPlaceholder(encoded []byte) bool { return len(encoded) == 0 && s.session != nil }

var errFlooding = errors.New("more is waiting for a block than the relays can check in time, or more than a sender's share")

// admit checks instructions, answers retries from the ledger, and hands the
// rest to the pool. If it fails, the node is overloaded and has kept nothing.
func (s *Server) admit(ctx context.Context, sent submission) ([]*arrival, error) {
	present := slices.DeleteFunc(slices.Clone(sent.encoded), sent.isPlaceholder)
	flooding := s.isFlooding(ctx, present) // This is checked before the signatures, which are most of the work.
	if flooding && s.hasNoRoomForNew(ctx, present) {
		return nil, errFlooding
	}
	faults, charged, err := s.check(ctx, present)
	if err != nil {
		return nil, err
	}
	if flooding && cmp.Or(faults...) != nil { // Any other answer would tell a stranger that the refs are used.
		return nil, errFlooding
	}
	arrivals, watches := s.sortOut(sent, faults)
	s.waiting.add(watches)
	var fresh [][]byte
	var answered []*watch
	for _, w := range watches {
		if a := arrivals[w.slot.index]; !s.checkRef(a).isPending() {
			w.open, answered = a.isOpen(), append(answered, w)
		} else {
			fresh = append(fresh, w.encoded)
		}
	}
	s.waiting.remove(answered)
	connectionOf(ctx).account.charge(submissionPrice(watches, arrivals, len(faults)-len(watches)-charged))
	for _, w := range watches {
		a := arrivals[w.slot.index]
		a.unwatched = w.unwatched && (a.isPending() || a.isOpen())
	}
	replicated := func() {
		if sent.session != nil {
			sent.session.notify(notice{submission: sent.number})
		}
	}
	if len(fresh) == 0 {
		replicated()
	} else if err := s.submit(ctx, fresh, replicated); err != nil {
		s.waiting.remove(watches)
		return nil, err
	}
	return arrivals, nil
}

// hasNoRoomForNew is for a submission that the pool has no room for. It reports whether that is so even without the
// instructions that may be retries: a desk whose relay lags asks another relay for the receipts, and must get them
// however full that relay is.
func (s *Server) hasNoRoomForNew(ctx context.Context, encoded [][]byte) bool {
	var in instruction.Instruction
	fresh := slices.DeleteFunc(slices.Clone(encoded), func(one []byte) bool {
		return in.Parse(one) == nil && s.backend.Ledger.FinalRefs().Check(nameOf(&in).keyed(), in.Checked) != nil
	})
	return len(fresh) == len(encoded) || s.isFlooding(ctx, fresh)
}

// isFlooding and submit are the only ways to the pool, since each call of it must wait its turn.
func (s *Server) isFlooding(ctx context.Context, encoded [][]byte) (flooding bool) {
	return s.inTurn(ctx, usingPool, func() { flooding = s.backend.Pool.Flooding(encoded) }) != nil || flooding
}

func (s *Server) submit(ctx context.Context, encoded [][]byte, replicated func()) (err error) {
	if ended := s.inTurn(ctx, usingPool, func() { err = s.backend.Pool.Submit(encoded, replicated) }); ended != nil {
		return ended
	}
	return err
}

// check runs the admission check, and returns a fault or nil for each instruction. Only a few calls may verify
// signatures at once, and check gives up its turn as soon as it has done that. The checks against the ledger may have
// to read an old block for each of a thousand retries, and keeping the turn meanwhile would hold up every other
// submission.
//
// Each instruction that proves no member is charged at once as a rejection, and charged says how many those were. Until
// a caller has proved a member, its instructions are checked a few at a time, as it pays for them.
func (s *Server) check(ctx context.Context, encoded [][]byte) (faults []error, charged int, _ error) {
	from := connectionOf(ctx)
	for len(faults) < len(encoded) {
		some := encoded[len(faults):]
		if !from.party().proved {
			from.account.await(overdraft, ctx.Done())
			some = some[:min(len(some), maxOnTrust)]
		}
		var verdicts []error
		if err := s.inTurn(ctx, checking, func() { verdicts = s.backend.Ledger.CheckSignatures(some) }); err != nil {
			return nil, 0, err
		}
		unproving := proveBy(from, some, verdicts)
		from.account.charge(time.Duration(unproving) * rejectionPrice)
		faults, charged = append(faults, verdicts...), charged+unproving
	}
	s.backend.Ledger.CheckParties(encoded, faults)
	return faults, charged, nil
}

// proveBy has a connection prove the members that signed some instructions, and returns how many no member signed.
func proveBy(from *connection, encoded [][]byte, verdicts []error) (unproving int) {
	for i, one := range encoded {
		if verdicts[i] != nil {
			unproving++
		} else if sender, _ := instruction.NameOf(one); instruction.IsPetitioner(sender) {
			unproving++
		} else {
			from.prove(sender)
		}
	}
	return unproving
}

// sortOut returns an arrival for every instruction of a submission, and a watch for each instruction that is not
// rejected. faults has a fault, or nil, for each instruction that is not a placeholder.
func (s *Server) sortOut(sent submission, faults []error) ([]*arrival, []*watch) {
	final := s.backend.Ledger.Final()
	now, tolerance := max(s.backend.Now().UnixMilli(), int64(final.Time)), s.backend.Ledger.Succession().Epoch.Parameters.ClockTolerance
	// Placeholders share one blank arrival, since an arrival has hundreds of bytes, and a placeholder takes two to send.
	arrivals, watches := slices.Repeat([]*arrival{new(arrival)}, len(sent.encoded)), make([]*watch, 0, len(faults))
	for i, encoded := range sent.encoded {
		if sent.isPlaceholder(encoded) {
			continue
		}
		a, fault := new(arrival), faults[0]
		arrivals[i], faults = a, faults[1:]
		if a.instruction.Parse(encoded) != nil {
			a.instruction = instruction.Instruction{} // Not even its ref is safe to repeat in the answer.
		}
		// What has had an outcome is not rejected, whatever this node's clock makes of it.
		if fault == nil && a.instruction.IsAheadOf(now, tolerance.Duration()) && s.checkRef(a).isPending() {
			fault = instruction.ErrSignedAhead
		}
		if a.Rejection = fault; a.isRejected() {
			continue
		}
		w := newWatch(&a.instruction, encoded)
		w.session, w.slot, w.since = sent.session, slot{sent.number, uint32(i)}, final.Height
		watches = append(watches, w)
	}
	return arrivals, watches
}

// checkRef brings an arrival's verdict up to the final block, and returns the arrival.
func (s *Server) checkRef(a *arrival) *arrival {
	a.Verdict = s.backend.Ledger.CheckRef(&a.instruction)
	return a
}

// firstUses returns a function that gives, for an instruction that is rejected as ledger.ErrUsed, the newest receipt of
// the instruction that used the ref. It gives nil unless the call bears the sender's token: a cosigner holds the signed
// instruction too, and may not learn what else the sender has done.
func (s *Server) firstUses(ctx context.Context) func(*arrival) []byte {
	caller := sync.OnceValues(func() (access.Token, error) { return s.caller(ctx) })
	return func(a *arrival) []byte {
		if a.Place.Height == 0 {
			return nil
		}
		token, err := caller()
		if err != nil || token.Member != a.instruction.Sender() {
			return nil
		}
		first := s.shownTo(token, s.finalStatus(nameOf(&a.instruction), a.Place, nil))
		return slices.Concat(first.Receipt, first.StepReceipt) // At most one is set.
	}
}

// statusOf returns an arrival's status as of the final block. last is its status from the previous look, if any.
func (s *Server) statusOf(a *arrival, last *v1.InstructionStatus, firstUse func(*arrival) []byte) *v1.InstructionStatus {
	if a.isPending() || a.isOpen() {
		s.checkRef(a)
	}
	switch {
	case a.isRejected():
		return &v1.InstructionStatus{Ref: a.instruction.Ref, Stage: v1.Stage_STAGE_REJECTED, Rejection: rejection(a.Rejection), FirstUse: firstUse(a)}
	case a.Answered:
		return s.finalStatus(nameOf(&a.instruction), a.Place, last)
	}
	return &v1.InstructionStatus{Ref: a.instruction.Ref, Stage: v1.Stage_STAGE_PENDING}
}

// Submit implements the schema. It needs no token: whoever holds a signed instruction may see its receipt.
func (s *Server) Submit(ctx context.Context, request *v1.SubmitRequest) (*v1.SubmitResponse, error) {
	if err := checkCount("instructions", len(request.Instructions)); err != nil {
		return nil, err
	}
	if err := reserve(ctx, request.WaitMs, len(request.Instructions)); err != nil {
		return nil, err
	}
	if refusal := s.checkServing(); refusal != nil {
		return s.answerEnded(ctx, request.Instructions, refusal)
	}
	arrivals, height, err := s.admitWhenCurrent(ctx, submission{encoded: request.Instructions})
	if err != nil {
		return nil, err
	}
	firstUse := s.firstUses(ctx)
	statuses, err := s.await(ctx, request.WaitMs, request.StepsAfterHeight, len(arrivals), func(i int, last *v1.InstructionStatus) *v1.InstructionStatus {
		return s.statusOf(arrivals[i], last, firstUse)
	})
	return &v1.SubmitResponse{Statuses: statuses, FinalHeight: height}, err
}

// answerEnded is Submit for a node that is behind, as it may be for as long as a stall lasts. No later block changes how
// an instruction has ended, so it gives their receipts if it has them all. Otherwise it returns the refusal.
func (s *Server) answerEnded(ctx context.Context, encoded [][]byte, refusal error) (*v1.SubmitResponse, error) {
	if !s.holds(1) {
		return nil, refusal
	}
	faults, charged, err := s.check(ctx, encoded)
	if err != nil {
		return nil, refusal
	}
	arrivals, sound := s.sortOut(submission{encoded: encoded}, faults)
	connectionOf(ctx).account.charge(time.Duration(len(sound))*repeatPrice + time.Duration(len(faults)-len(sound)-charged)*rejectionPrice)
	response := new(v1.SubmitResponse)
	for _, a := range arrivals {
		if a.isRejected() || !s.checkRef(a).Answered {
			return nil, refusal
		}
		status := s.finalStatus(nameOf(&a.instruction), a.Place, nil)
		if status.Receipt == nil {
			return nil, refusal
		}
		if err := hold(ctx, receiptSize(status)); err != nil {
			return nil, err
		}
		response.Statuses = append(response.Statuses, status)
	}
	return response, nil
}

// admitWhenCurrent is like admit, but turns nothing away unless the node is current. It returns the final height at
// which the instructions were judged, or 0 if the node was not current.
func (s *Server) admitWhenCurrent(ctx context.Context, sent submission) ([]*arrival, uint64, error) {
	for current := s.checkCurrent() == nil; ; current = true {
		height := s.backend.Ledger.Final().Height
		arrivals, err := s.admit(ctx, sent)
		switch {
		case err != nil:
			return nil, 0, overloaded(err.Error())
		case current:
			return arrivals, height, nil
		case !slices.ContainsFunc(arrivals, (*arrival).isRejected):
			return arrivals, 0, nil
		}
		if err := s.awaitCurrent(); err != nil {
			return nil, 0, err
		}
	}
}
