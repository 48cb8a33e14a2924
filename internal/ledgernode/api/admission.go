package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// An arrival is what the admission check made of one instruction: rejected, already
// final, too old to say, or else pending.
type arrival struct {
	instruction instruction.Instruction
	rejection   *v1.FieldError
	final       bool
	place       replica.Place
	tooOld      bool
	// pruned says that the ref has been used in a block that the node no longer has, and that the instruction's keys may
	// be told no more than that, and place.Open.
	pruned bool
	// unwatched says that it has yet to end, and that there is no room to note who is owed its receipts.
	unwatched bool
}

// isTurnedAway reports whether the answer is one that only a node that is current may give.
func (a *arrival) isTurnedAway() bool { return a.rejection != nil || a.tooOld }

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
	if s.hasNoRoomFor(ctx, present) { // This is checked before the signatures, which are most of the work.
		return nil, errFlooding
	}
	faults, charged, err := s.check(ctx, present)
	if err != nil {
		return nil, err
	}
	arrivals, watches := s.sortOut(sent, faults)
	s.waiting.add(watches)
	var fresh [][]byte
	var answered []*watch
	for _, w := range watches {
		if a := arrivals[w.slot.index]; s.recall(a) || a.tooOld {
			w.open, answered = a.final && a.place.Open, append(answered, w)
		} else {
			fresh = append(fresh, w.encoded)
		}
	}
	s.waiting.remove(answered)
	connectionOf(ctx).account.charge(submissionPrice(watches, arrivals, len(faults)-len(watches)-charged))
	for _, w := range watches {
		a := arrivals[w.slot.index]
		a.unwatched = w.unwatched && !a.tooOld && (!a.final || a.place.Open)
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

// hasNoRoomFor reports whether the pool would turn a submission away. It doesn't count the instructions that have an
// outcome already: a desk whose relay lags asks another relay for the receipts, and must get them however full that
// relay is.
func (s *Server) hasNoRoomFor(ctx context.Context, encoded [][]byte) bool {
	if !s.isFlooding(ctx, encoded) {
		return false
	}
	fresh := slices.DeleteFunc(slices.Clone(encoded), func(one []byte) bool {
		var a arrival
		return a.instruction.Parse(one) == nil && s.recall(&a)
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
	s.backend.Ledger.CheckAgainstLedger(encoded, faults)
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
	height, now := s.backend.Ledger.Final().Height, s.backend.Now().UnixMilli()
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
		if used, pruned := errors.AsType[*replica.PrunedUseError](fault); pruned {
			a.pruned, a.place.Open = true, used.Open
			continue
		}
		// What has had an outcome is not rejected, whatever this node's clock makes of it.
		if judged := judgeSigningTime(&a.instruction, fault, now); judged != nil && (fault != nil || !s.recall(a)) {
			a.rejection, a.tooOld = rejection(judged), false
			continue
		}
		w := newWatch(&a.instruction, encoded)
		w.session, w.slot, w.since = sent.session, slot{sent.number, uint32(i)}, height
		watches = append(watches, w)
	}
	return arrivals, watches
}

// judgeSigningTime corrects the ledger's verdict on an instruction by this node's clock. It rejects an instruction that
// is dated too far ahead of the clock. And it lets in an instruction that the ledger rejected as one postdated
// instruction too many, if by the clock it isn't postdated. After a stall of a minute the chain's time may be a minute
// behind for a block or two, and a member's whole backlog would look postdated.
func judgeSigningTime(in *instruction.Instruction, fault error, now int64) error {
	chainIsBehind := errors.Is(fault, ledger.ErrTooManyPostdated) && in.Kind != instruction.Petition && in.Stamp <= now+ledger.MaxClockAllowance
	if fault == nil || chainIsBehind {
		return in.CheckPostdating(now)
	}
	return fault
}

// recall looks for the instruction's outcome.
func (s *Server) recall(a *arrival) bool {
	// This is asked first. If the instruction is too old by now, Recall will search an archive's index too.
	tooOld := s.backend.Ledger.TooOld(&a.instruction)
	a.place, a.final = s.backend.Ledger.Recall(&a.instruction)
	a.tooOld = tooOld && !a.final
	return a.final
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
	statuses, err := s.await(ctx, request.WaitMs, request.StepsAfterHeight, len(arrivals), func(i int, last *v1.InstructionStatus) (*v1.InstructionStatus, error) {
		a := arrivals[i]
		switch {
		case a.rejection != nil:
			return &v1.InstructionStatus{Ref: a.instruction.Ref, Stage: v1.Stage_STAGE_REJECTED, Rejection: a.rejection}, nil
		case a.pruned:
			return &v1.InstructionStatus{Ref: a.instruction.Ref, Stage: stageAt(a.place)}, nil
		case a.final && !a.place.Open || s.recall(a):
			return s.finalStatus(nameOf(&a.instruction), a.place, last), nil
		case a.tooOld:
			return &v1.InstructionStatus{Ref: a.instruction.Ref, Stage: v1.Stage_STAGE_TOO_OLD}, nil
		}
		return &v1.InstructionStatus{Ref: a.instruction.Ref, Stage: v1.Stage_STAGE_PENDING}, nil
	})
	return &v1.SubmitResponse{Statuses: statuses, FinalHeight: height}, err
}

// answerEnded is Submit for a node that is behind, as it may be for as long as a stall lasts. No later block changes how
// an instruction has ended, so it gives their receipts if it has them all. Otherwise it returns the refusal. Expired is no
// ending: a copy with a later expiry may have settled in a block that the node lacks.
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
		if a.rejection != nil || a.pruned || !s.recall(a) {
			return nil, refusal
		}
		status := s.finalStatus(nameOf(&a.instruction), a.place, nil)
		if status.Receipt == nil || status.Outcome == instruction.Expired.String() {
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
		case !slices.ContainsFunc(arrivals, (*arrival).isTurnedAway):
			return arrivals, 0, nil
		}
		if err := s.awaitCurrent(); err != nil {
			return nil, 0, err
		}
	}
}
