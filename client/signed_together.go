package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A key that signs together with the sender's has no ref of its own, and knows the trade by the sender's. From protocol version 5
// a Void's outcome says whether there may be such a trade. Only the member's history says which it is, and how it has ended.

const firstSpan = 1024

// StopJoint takes a ref and its receipt from VoidOwn. It sees to it that nothing enters any more which the signer's member has signed
// together with another sender of that ref. It reports whether the ledger has proven that nothing ever has.
func (c *Client) StopJoint(ctx context.Context, signer instruction.Signer, r *receipt.Receipt) (isRuledOut bool, err error) {
	mayBe, err := c.stopJoint(ctx, signer, r)
	return !mayBe && c.options.Genesis.HasAlwaysHad(rule.AVoidCoversJointSignatures), err
}

// stopJoint speaks only of what has entered since protocol version 5.
func (c *Client) stopJoint(ctx context.Context, signer instruction.Signer, r *receipt.Receipt) (mayHaveEntered bool, err error) {
	switch in := &r.Instruction; {
	case !rule.AVoidCoversJointSignatures.HoldsIn(c.ProtocolVersion()):
		return false, nil
	case in.Kind == instruction.Void && rule.AVoidCoversJointSignatures.HoldsIn(c.receipts.History().InForceAt(r.Height).Version):
		return r.Outcome != instruction.Cancelled, nil
	default:
		return c.standInForVoid(ctx, signer, in.RefOf(signer.Member), instruction.UntilStopsJoint)
	}
}

// RuleOutJoint reports what StopJoint does, for any ref, and stops nothing.
func (c *Client) RuleOutJoint(ctx context.Context, signer instruction.Signer, ref string) (isRuledOut bool, err error) {
	if !c.options.Genesis.HasAlwaysHad(rule.AVoidCoversJointSignatures) {
		return false, nil
	}
	mayBe, err := c.standInForVoid(ctx, signer, ref, instruction.UntilAsksJoint)
	return !mayBe, err
}

func (c *Client) standInForVoid(ctx context.Context, signer instruction.Signer, ref string, until int64) (mayHaveEntered bool, err error) {
	own, err := c.NewRef(ctx)
	if err != nil {
		return true, err
	}
	r, err := c.Instruct(ctx, &instruction.Instruction{Kind: instruction.Reserve, By: signer.Member, Ref: signer.OwnRef(own), Target: ref, Until: until}, signer)
	if err == nil && r.Outcome != instruction.Settled && r.Outcome != instruction.NotPermitted {
		err = &UndecidedError{Field: "ref", Problem: "the question about it was " + r.Outcome.String()}
	}
	return err != nil || r.Outcome != instruction.Settled, err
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
	r, err := c.VoidOwn(ctx, signer, ref)
	if err != nil || isAlive(r) {
		return r, err
	}
	if mayBe, err := c.stopJoint(ctx, signer, r); err != nil {
		return nil, err
	} else if !mayBe {
		return r, nil
	}
	found, err := c.FindCosigned(ctx, signer, ref)
	for _, other := range found[ref] {
		if other.Instruction.RefOf(signer.Member) == "" && isAlive(other) {
			return other, nil
		}
	}
	if err != nil && (r.Instruction.Kind == instruction.Void || !errors.Is(err, ErrSomeAccounts)) { // A user means the one that she can see.
		return nil, &UndecidedError{instruction.CheckHistory, "ref", "moves nothing of your own, but you may have signed another member's instruction of that ref", err}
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
