package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A claim is a receipt, as yet unverified, for an item that has not been answered.
type claim struct {
	submission *submission
	item       *item
	inclusion  []byte
	receipt    *receipt.Receipt
}

// onFinal takes a final block's receipts from one relay. It verifies, outside the mutex, only what tells the client
// something new: a higher block, or a receipt for an item that has not been answered yet.
func (c *Client) onFinal(ctx context.Context, l *link, final *v1.FinalReceipts) (answers []answer, err error) {
	header, err := claimedHeader(final.Finality)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	claims := c.claims(final.Receipts)
	// A block from a later table is news at any height, since the height that the client believes may have been forged
	// by a table that has retired.
	news := header.Height > c.final || header.Electorate.Epoch() > c.table.Number
	c.mutex.Unlock()
	var block *receipt.Block
	if news || len(claims) > 0 {
		if block, err = proven(ctx, l.connection, c.receipts.VerifyBlock, final.Finality); err != nil {
			return nil, err
		}
	}
	for i := range claims {
		if err := claims[i].verify(block); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrForged, err)
		}
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.now()
	l.heardAt = now
	c.followTable(now)
	for _, claim := range claims {
		switch it := claim.item; {
		case claim.receipt == nil || it.answered.Load():
		case !c.doubts(claim.receipt, it):
			answers = c.accept(answers, claim, now)
		case !it.awaitingSettlement:
			answers = c.onDoubt(answers, l, claim)
		case claim.receipt.Outcome.Ended():
			c.submitAfresh(claim.submission, it)
		}
	}
	if slices.ContainsFunc(answers, func(a answer) bool { return a.freesSlot }) {
		l.behindSince = now
		c.frontier.answeredAt = now
	}
	if news {
		c.advance(block, now)
	}
	if final.Complete {
		l.height = max(l.height, header.Height)
	}
	return answers, nil
}

func (t *submissionTracker) claims(receipts []*v1.SubmissionReceipt) (claims []claim) {
	for _, r := range receipts {
		s := t.submissions[r.GetSubmission()]
		if s != nil && !s.forming && int64(r.Index) < int64(len(s.items)) && !s.items[r.Index].answered.Load() {
			claims = append(claims, claim{submission: s, item: s.items[r.Index], inclusion: r.Inclusion})
		}
	}
	return claims
}

func (c *claim) verify(block *receipt.Block) (err error) {
	if c.item.answered.Load() {
		return nil
	}
	if c.receipt, err = block.Open(c.inclusion); err != nil {
		return err
	}
	if !c.receipt.Instruction.Answers(c.item.encoded) {
		return errors.New("the receipt is of another instruction")
	}
	return nil
}

// accept turns a verified receipt into an answer. It also learns from the receipt: a relay that rejected the
// instruction becomes suspect, and a relay that held the only good copy has shown that it gets instructions into
// blocks.
func (c *Client) accept(answers []answer, claim claim, now time.Time) []answer {
	if claim.receipt == nil || claim.item.answered.Load() {
		return answers
	}
	c.lastInLedger = claim.item.encoded
	for _, l := range c.links {
		if l.serving && claim.item.wasFaultedBy(l.validator, claim.receipt) {
			l.node.suspect(now)
		}
	}
	if l := claim.submission.soleHolder(); l != nil && !claim.item.awaitingSettlement {
		l.delivered = max(l.delivered, claim.receipt.Height)
	}
	return c.pass(answers, claim.submission, claim.item, claim.receipt)
}

// pass gives an item's caller a step or its ending.
func (c *Client) pass(answers []answer, s *submission, it *item, r *receipt.Receipt) []answer {
	if !r.Outcome.Ended() {
		it.stepped = true
		return append(c.noteOpen(answers, s, it), answer{steps: it.steps, receipt: r})
	}
	return c.conclude(answers, s, it, r, nil)
}

// claimedHeader reads which block a proof is for, without checking it.
func claimedHeader(finality []byte) (chain.Header, error) {
	r := wire.NewReader(finality)
	r.Uvarint()
	header := chain.ReadHeader(r)
	if r.Err() != nil {
		return header, fmt.Errorf("%w: %w", ErrForged, r.Err())
	}
	return header, nil
}
