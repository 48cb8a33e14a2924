package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A key that signs together with the sender's has no ref of its own, and knows the trade by the sender's. From protocol version 5
// a Void's outcome says whether there may be such a trade. Only the member's history says which it is, and how it has ended.

const firstSpan = 1024

// A JointAnswer is what the ledger says of the instructions that a member has signed together with other senders of one ref.
type JointAnswer struct {
	// MayHaveEntered speaks only of the time since protocol version 5.
	MayHaveEntered bool
	// IsRuledOut says that none has ever entered.
	IsRuledOut bool
	// StandIn is the receipt of the Reserve that has answered in a Void's place, or nil. If a restart gives it up, void the ref again.
	StandIn *receipt.Receipt
	// Err says that there is no answer, and that nothing may have been stopped.
	Err error
}

var errNotThisKeysRef = &UndecidedError{Reason: instruction.SignerNotPermitted, Field: "ref", Problem: "is not one that this user may use: void it with a key that may"}

// StopJoint takes receipts from calls of VoidOwn that began at some time or later. Under the ref of each that has ended with nothing
// moved, it sees to it that nothing enters any more which the signer's member has signed together with another sender. Read the
// history only after it has returned.
func (c *Client) StopJoint(ctx context.Context, signer instruction.Signer, began time.Time, receipts ...*receipt.Receipt) []JointAnswer {
	answers := make([]JointAnswer, len(receipts))
	_, err := c.recentHeight(ctx) // An old receipt doesn't show today's version.
	var refs []string
	var places []int
	for i, r := range receipts {
		switch {
		case err != nil:
			answers[i].Err = err
		case isAlive(r) || !rule.AVoidCoversJointSignatures.HoldsIn(c.ProtocolVersion()):
		case c.isVoidSince(r, began):
			answers[i] = c.jointAnswer(r.Outcome != instruction.Cancelled)
		default:
			refs, places = append(refs, r.Instruction.RefOf(signer.Member)), append(places, i)
		}
	}
	for i, answer := range c.standInForVoids(ctx, signer, instruction.UntilStopsJoint, refs...) {
		answers[places[i]] = answer
	}
	return answers
}

// isVoidSince reports whether a receipt is of a Void that stops all that was signed jointly by some time. An earlier one may not:
// once the ledger has forgotten it, it lets later signatures in.
func (c *Client) isVoidSince(r *receipt.Receipt, began time.Time) bool {
	return r.Instruction.Kind == instruction.Void && r.Instruction.SignedAt() >= began.UnixMilli() &&
		rule.AVoidCoversJointSignatures.HoldsIn(c.receipts.History().InForceAt(r.Height).Version)
}

func (c *Client) jointAnswer(mayHaveEntered bool) JointAnswer {
	return JointAnswer{MayHaveEntered: mayHaveEntered, IsRuledOut: !mayHaveEntered && c.options.Genesis.HasAlwaysHad(rule.AVoidCoversJointSignatures)}
}

// RuleOutJoint gives a JointAnswer's IsRuledOut for any ref, and stops nothing.
func (c *Client) RuleOutJoint(ctx context.Context, signer instruction.Signer, ref string) (isRuledOut bool, err error) {
	if !c.options.Genesis.HasAlwaysHad(rule.AVoidCoversJointSignatures) {
		return false, nil
	}
	answer := c.standInForVoids(ctx, signer, instruction.UntilAsksJoint, ref)[0]
	return answer.IsRuledOut, answer.Err
}

// standInForVoids sends a Reserve for each ref, all at once.
func (c *Client) standInForVoids(ctx context.Context, signer instruction.Signer, until int64, refs ...string) []JointAnswer {
	answers, signing := make([]JointAnswer, len(refs)), SignWith(signer)
	if len(refs) == 1 {
		signing = SignAlone(signer)
	}
	var unanswered sync.WaitGroup
	unanswered.Add(len(refs))
	for i, ref := range refs {
		done := func(r *receipt.Receipt, err error) {
			answers[i] = c.answerOfStandIn(r, err)
			unanswered.Done()
		}
		own, err := c.NewRef(ctx)
		if err == nil {
			err = c.SubmitForFirst(ctx, &instruction.Instruction{Kind: instruction.Reserve, By: signer.Member, Ref: signer.OwnRef(own), Target: ref, Until: until}, done, signing)
		}
		if err != nil {
			done(nil, err)
		}
	}
	unanswered.Wait()
	return answers
}

func (c *Client) answerOfStandIn(r *receipt.Receipt, err error) JointAnswer {
	switch {
	case err != nil:
		return JointAnswer{Err: err}
	case r.Outcome == instruction.Settled || r.Outcome == instruction.NotPermitted:
		answer := c.jointAnswer(r.Outcome == instruction.NotPermitted)
		answer.StandIn = r
		return answer
	case r.Outcome == instruction.NotOpen:
		return JointAnswer{Err: errNotThisKeysRef}
	}
	return JointAnswer{Err: &UndecidedError{Field: "ref", Problem: "the question about it was " + r.Outcome.String()}}
}

// CheckNoOperation is for a ref under which the ledger says that something may have entered, and FindCosigned has found some
// instructions. It fails if that may be an operation, since one who signs that jointly is no party, and has no outcome of it.
func (c *Client) CheckNoOperation(member uint64, found []*receipt.Receipt) error {
	if len(found) > 0 || !c.receipts.History().HasHadOperator(member) {
		return nil
	}
	return &UndecidedError{Reason: instruction.CheckHistory, Field: "ref", Problem: "you may have signed an operation of that ref together with another operator, which only that one's status shows"}
}

// Void forces an answer for a ref: one of the signer's own, which may be one under which it has cosigned, or the sender's of an
// instruction that it has signed together with that sender. It returns the receipt of whatever used the ref first. If that is of
// the kind Void, nothing has settled under the ref, and nothing ever will. A trade that is open stays open: cancel it.
//
// If the ledger says that the signer may have signed another sender's instruction of that ref, Void reads the member's history.
// It returns that one's receipt if it is open or has moved anything, and an *UndecidedError if it can't tell. What was signed
// together before protocol version 5 is not covered.
//
// For an instruction that awaits approval, Void sends that Cancel itself, and returns the instruction's receipt after it.
func (c *Client) Void(ctx context.Context, signer instruction.Signer, ref string) (*receipt.Receipt, error) {
	began := time.Now()
	r, err := c.VoidOwn(ctx, signer, ref)
	if err != nil || isAlive(r) {
		return r, err
	}
	if answer := c.StopJoint(ctx, signer, began, r)[0]; answer.Err != nil {
		return nil, answer.Err
	} else if !answer.MayHaveEntered {
		return r, nil
	}
	found, err := c.FindCosigned(ctx, signer, ref)
	for _, other := range found[ref] {
		if other.Instruction.RefOf(signer.Member) == "" && isAlive(other) {
			return other, nil
		}
	}
	if err != nil {
		return nil, &UndecidedError{instruction.CheckHistory, "ref", "moves nothing of your own, but you may have signed another member's instruction of that ref", err}
	}
	if err := c.CheckNoOperation(signer.Member, found[ref]); err != nil {
		return nil, err
	}
	return r, nil
}

// isAlive reports whether an instruction has moved something, or may yet.
func isAlive(r *receipt.Receipt) bool { return !r.Outcome.Ended() || r.MayHaveMoved() }

// A cosignedSearch reads a member's history from its newest outcome back, for the instructions that it knows by another's ref.
type cosignedSearch struct {
	client *Client
	signer instruction.Signer
	// found has a key for each ref that is wanted.
	found map[string][]*receipt.Receipt
	// unread is how many of the first outcomes have not been searched.
	unread uint64
	// hasWithheld says that some were of accounts that the key may not read.
	hasWithheld bool
}

// FindCosigned returns, for each of some refs, the newest receipts of the instructions that other members have sent under it, and
// that the signer's has signed, but not under that ref. It fails unless it has read the whole history, with ErrSomeAccounts if some
// is withheld from the key. Even then it returns what it has found.
func (c *Client) FindCosigned(ctx context.Context, signer instruction.Signer, refs ...string) (found map[string][]*receipt.Receipt, err error) {
	s := &cosignedSearch{client: c, signer: signer, found: map[string][]*receipt.Receipt{}}
	for _, ref := range refs {
		s.found[ref] = nil
	}
	if s.unread, err = s.read(ctx, receipt.Cursor{Height: math.MaxInt64}, math.MaxUint64); err != nil {
		return nil, err
	}
	err = s.goBackTo(ctx, 0)
	for least := uint64(1); errors.Is(err, ErrPruned) && least < s.unread; { // This halves its way to the oldest outcome that the nodes keep.
		target := least + (s.unread-least)/2
		if failure := s.goBackTo(ctx, target); errors.Is(failure, ErrPruned) {
			least = target + 1
		} else if failure != nil {
			break
		}
	}
	if err != nil {
		err = fmt.Errorf("your first %d outcomes were not searched: %w", s.unread, err)
	} else if s.hasWithheld { // This is the same whatever they are, so it tells the user nothing of them.
		err = ErrSomeAccounts
	}
	return s.found, err
}

// goBackTo searches the outcomes from a number on, in growing spans, the newest first.
func (s *cosignedSearch) goBackTo(ctx context.Context, number uint64) error {
	for span := uint64(firstSpan); s.unread > number; span *= 4 {
		from := s.unread - min(s.unread-number, span)
		if _, err := s.read(ctx, receipt.Cursor{Number: from}, s.unread); err != nil {
			return err
		}
		s.unread = from
	}
	return nil
}

// note keeps the newest receipt of each instruction. Those of one block come in order.
func (s *cosignedSearch) note(r *receipt.Receipt) {
	others, isWanted := s.found[r.Instruction.Ref]
	switch at := slices.IndexFunc(others, func(other *receipt.Receipt) bool {
		return other.Instruction.SameTerms(&r.Instruction) && !(other.Outcome.Ended() && r.Outcome.Ended())
	}); {
	case !isWanted:
	case at < 0:
		s.found[r.Instruction.Ref] = append(others, r)
	case r.Outcome.Ended() || !others[at].Outcome.Ended() && r.Height >= others[at].Height:
		others[at] = r
	}
}

var errSpanRead = errors.New("the span has been read")

// read returns the number after the last outcome that it has read. It stops at end, or at a fresh head.
func (s *cosignedSearch) read(ctx context.Context, from receipt.Cursor, end uint64) (next uint64, err error) {
	request := FeedRequest{From: from, OfThisChain: true, AllowWithheld: true, AllowGivenUp: true}
	err = s.client.Feed(ctx, s.signer, request, func(page *receipt.FeedPage) error {
		for _, o := range page.Outcomes {
			s.hasWithheld = s.hasWithheld || o.Receipt == nil
			if o.Receipt == nil || o.Number >= end || !o.Instruction.IsKnownByAnothersRef(s.signer.Member) {
				continue
			}
			s.note(o.Receipt)
		}
		if next = page.Next.Number; next >= end {
			return errSpanRead
		}
		return nil
	})
	if errors.Is(err, errSpanRead) {
		err = nil
	}
	return next, err
}
