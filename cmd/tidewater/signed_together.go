package main

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A key that signs together with the sender's has no ref of its own, and knows the trade by the sender's. The ledger keeps no
// list of such trades once they have ended, so only the member's history shows them.

const (
	// leastSearched is how many of its newest outcomes are searched, unless the nodes have pruned them. Older ones are
	// searched for furtherSearch.
	leastSearched = 1 << 16
	furtherSearch = 5 * time.Second
	firstSpan     = 1024
)

// isKnownByAnothersRef reports whether a member has signed another's instruction, and may call it by that one's ref.
func isKnownByAnothersRef(in *instruction.Instruction, member uint64) bool {
	return in.Sender() != member && in.IsSignedBy(member) && in.RefOf(member) != in.Ref
}

// An endingSearch reads a member's history from its newest outcome back, for the endings of such instructions.
type endingSearch struct {
	client *client.Client
	signer instruction.Signer
	// found has a key for each ref that is wanted.
	found map[string][]*receipt.Receipt
	// unread is how many of the first outcomes have not been searched.
	unread uint64
}

func searchEndings(ctx context.Context, c *client.Client, signer instruction.Signer, refs []string) (*endingSearch, error) {
	s := &endingSearch{client: c, signer: signer, found: map[string][]*receipt.Receipt{}}
	for _, ref := range refs {
		s.found[ref] = nil
	}
	total, err := s.read(ctx, receipt.Cursor{Height: math.MaxInt64}, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	s.unread = total
	if err := s.goBackTo(ctx, total-min(total, leastSearched)); err != nil && !errors.Is(err, client.ErrPruned) {
		return nil, err
	}
	further, cancel := context.WithTimeout(ctx, furtherSearch)
	defer cancel()
	for least := uint64(0); least < s.unread; { // This halves its way to the oldest outcome that the nodes keep.
		target := least + (s.unread-least)/2
		if err := s.goBackTo(further, target); errors.Is(err, client.ErrPruned) {
			least = target + 1
		} else if err != nil {
			break
		}
	}
	return s, nil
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
