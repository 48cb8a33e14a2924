package main

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A key that signs together with the sender's has no ref of its own, and knows the trade by the sender's. The ledger keeps no
// list of such trades once they have ended, so only the member's history shows them.

const firstSpan = 1024

// isKnownByAnothersRef reports whether a member has signed another's instruction, and may call it by that one's ref.
func isKnownByAnothersRef(in *instruction.Instruction, member uint64) bool {
	return in.Sender() != member && in.IsSignedBy(member) && in.RefOf(member) != in.Ref
}

// isSignedTogether reports whether a member has signed another's instruction under no ref of its own.
func isSignedTogether(in *instruction.Instruction, member uint64) bool {
	return isKnownByAnothersRef(in, member) && in.RefOf(member) == ""
}

// An endingSearch reads a member's history from its newest outcome back, for the endings of instructions that it knows by
// another's ref.
type endingSearch struct {
	client *client.Client
	signer instruction.Signer
	// found has a key for each ref that is wanted.
	found map[string][]*receipt.Receipt
	// unread is how many of the first outcomes have not been searched.
	unread uint64
	// hasWithheld says that some were of accounts that the key may not read.
	hasWithheld bool
}

// errWithheld doesn't count against a ref that names an instruction which the user can see: she means that one.
var errWithheld = errors.New("this key may read only some accounts")

// searchEndings fails unless it has read the whole history. Even then it returns what it has found.
func searchEndings(ctx context.Context, c *client.Client, signer instruction.Signer, refs ...string) (found map[string][]*receipt.Receipt, err error) {
	s := &endingSearch{client: c, signer: signer, found: map[string][]*receipt.Receipt{}}
	for _, ref := range refs {
		s.found[ref] = nil
	}
	if s.unread, err = s.read(ctx, receipt.Cursor{Height: math.MaxInt64}, math.MaxUint64); err != nil {
		return nil, err
	}
	err = s.goBackTo(ctx, 0)
	for least := uint64(1); errors.Is(err, client.ErrPruned) && least < s.unread; { // This halves its way to the oldest outcome that the nodes keep.
		target := least + (s.unread-least)/2
		if failure := s.goBackTo(ctx, target); errors.Is(failure, client.ErrPruned) {
			least = target + 1
		} else if failure != nil {
			break
		}
	}
	if err != nil {
		err = fmt.Errorf("your first %d outcomes were not searched: %w", s.unread, err)
	} else if s.hasWithheld { // This is the same whatever they are, so it tells the user nothing of them.
		err = errWithheld
	}
	return s.found, err
}

// goBackTo searches the outcomes from a number on, in growing spans, the newest first.
func (s *endingSearch) goBackTo(ctx context.Context, number uint64) error {
	for span := uint64(firstSpan); s.unread > number; span *= 4 {
		from := s.unread - min(s.unread-number, span)
		if _, err := s.read(ctx, receipt.Cursor{Number: from}, s.unread); err != nil {
			return err
		}
		s.unread = from
	}
	return nil
}

var errSpanRead = errors.New("the span has been read")

// read returns the number after the last outcome that it has read. It stops at end, or at a fresh head.
func (s *endingSearch) read(ctx context.Context, from receipt.Cursor, end uint64) (next uint64, err error) {
	request := client.FeedRequest{From: from, OfThisChain: true, AllowWithheld: true, AllowGivenUp: true}
	err = s.client.Feed(ctx, s.signer, request, func(page *receipt.FeedPage) error {
		for _, o := range page.Outcomes {
			s.hasWithheld = s.hasWithheld || o.Receipt == nil
			if o.Receipt == nil || o.Number >= end || !o.Outcome.Ended() || !isKnownByAnothersRef(&o.Instruction, s.signer.Member) {
				continue
			}
			if others, isWanted := s.found[o.Instruction.Ref]; isWanted {
				s.found[o.Instruction.Ref] = append(others, o.Receipt)
			}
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
