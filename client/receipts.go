package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A claim is a receipt, as yet unverified, for an item that has not been answered.
type claim struct {
	submission *submission
	item       *item
	// index is its place in the submission, and place that in the proof.
	index   uint32
	place   int
	receipt *receipt.Receipt
}

// onFinal takes a final block's receipts from one relay. It verifies, outside the mutex, only what tells the client
// something new: a higher block, or a receipt for an item that has not been answered yet.
func (c *Client) onFinal(ctx context.Context, l *link, final *v1.FinalReceipts) (answers []answer, err error) {
	header, err := claimedHeader(final.Finality)
	if err != nil {
		return nil, err
	}
	done := make(chan struct{})
	defer close(done)
	c.mutex.Lock()
	c.awaitOther(final.Shared)
	claims := c.claims(final.Shared, done)
	// A block from a later table is news at any height, since the height that the client believes may have been forged
	// by a table that has retired.
	news := header.Height > c.final && !c.onlyCloses(&header) || header.Electorate.Epoch() > c.table.Number
	c.mutex.Unlock()
	var block *receipt.Block
	if news || len(claims) > 0 {
		if block, err = proven(ctx, l.connection, c.verifierFor(l), final.Finality); err != nil {
			return nil, err
		}
	}
	if err := verify(claims, block, final.Shared); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrForged, err)
	}

	answers = make([]answer, 0, len(claims))
	afresh := map[uint64][]uint32{}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.now()
	l.heardAt = now
	c.followTable(now)
	for _, claim := range claims {
		switch it := claim.item; {
		case claim.receipt == nil || it.answered.Load():
		case !c.doubts(claim.receipt, it):
			if s, r := claim.submission, claim.receipt; !r.Outcome.Ended() && r.Height > s.newestStep {
				s.newestStep, s.stepFrom = r.Height, l
			}
			answers = c.accept(answers, claim, now)
		case !it.awaitingSettlement:
			answers = c.onDoubt(answers, l, claim)
		case claim.receipt.Outcome.Ended():
			afresh[claim.submission.number] = append(afresh[claim.submission.number], claim.index)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(afresh)) {
		if s := c.submissions[number]; s != nil {
			c.submitAfresh(s, afresh[number])
		}
	}
	c.noteAnswers(l, answers, now)
	if news {
		c.advance(block, now)
	}
	if final.Complete && header.Height > l.height {
		if header.Height > l.height+1 || !claimsNoOutcomes(final.Finality) {
			l.newsAt = header.Height
		}
		if l.height = header.Height; l.newsAt == l.height {
			c.trace("shown", nil, l)
		}
		c.reviewTails(now)
	}
	return answers, nil
}

func (c *Client) noteAnswers(from *link, answers []answer, now time.Time) {
	if slices.ContainsFunc(answers, func(a answer) bool { return a.freesSlot }) {
		from.behindSince, c.answeredAt = now, now
	}
}

var noOutcomes = merkle.Root(nil)

// claimsNoOutcomes reads from a proof, without checking it, whether its block is empty.
func claimsNoOutcomes(finality []byte) bool {
	r := wire.NewReader(finality)
	r.Uvarint()
	chain.ReadHeader(r)
	return chain.ReadHeader(r).Results.Outcomes == noOutcomes
}

// onlyCloses reports whether a block is the empty one after the newest, and so is not worth the milliseconds that its
// proof takes. It is, if the client has been shown it elsewhere, since callers may then wait for its height.
func (p *nodePool) onlyCloses(header *chain.Header) bool {
	return p.newest != nil && header.Height == p.floor()+1 && chain.IsClosing(header.Height) && header.Time == p.newest.Time && header.Electorate == p.newest.Electorate
}

// awaitOther gives another relay's message with the same receipts a moment to be verified, since the relays that hold
// copies all answer at once. The mutex is held, but not while it waits.
func (c *Client) awaitOther(proof *v1.SharedProof) {
	if len(proof.GetSubmissions()) == 0 {
		return
	}
	if s := c.submissions[proof.Submissions[0]]; s != nil && s.verifying != nil {
		done := s.verifying
		c.mutex.Unlock()
		defer c.mutex.Lock()
		select {
		case <-done:
		case <-time.After(reviewInterval):
		}
	}
}

func (t *submissionTracker) claims(proof *v1.SharedProof, done <-chan struct{}) (claims []claim) {
	count := min(len(proof.GetSubmissions()), len(proof.GetIndexes()), len(proof.GetPlaces()))
	for place := range count {
		s, index := t.submissions[proof.Submissions[place]], proof.Indexes[place]
		if s != nil && int64(index) < int64(len(s.items)) && !s.items[index].answered.Load() {
			s.verifying = done
			claims = append(slices.Grow(claims, count-place), claim{submission: s, item: s.items[index], index: index, place: place})
		}
	}
	return claims
}

// verify gives each claim its receipt, unless its item has been answered meanwhile.
func verify(claims []claim, block *receipt.Block, proof *v1.SharedProof) error {
	if len(claims) == 0 {
		return nil
	}
	proven, err := block.OpenShared(receipt.SharedProof{Count: proof.Count, Places: proof.Places, Leaves: proof.Leaves, Hashes: proof.Hashes})
	for i := 0; i < len(claims) && err == nil; i++ {
		if c := &claims[i]; !c.item.answered.Load() {
			if c.receipt, err = proven.Receipt(c.place); err == nil && !c.receipt.Instruction.Answers(c.item.body) {
				err = errors.New("the receipt is of another instruction")
			}
		}
	}
	return err
}

// accept turns a verified receipt into an answer. A relay that rejected the instruction becomes suspect.
func (c *Client) accept(answers []answer, claim claim, now time.Time) []answer {
	if claim.receipt == nil || claim.item.answered.Load() {
		return answers
	}
	if e := claim.item.envelope; c.credential == nil || e.count <= c.credential.count {
		c.credential = e
	}
	for i := 0; claim.item.dispute != nil && i < len(c.links); i++ {
		if l := c.links[i]; l.serving && claim.item.wasFaultedBy(l.validator, claim.receipt) {
			l.node.suspect(now)
		}
	}
	if s := claim.submission; !claim.item.awaitingSettlement {
		if !s.express && claim.receipt.Height > claim.item.floor {
			c.busyAnsweredAt, c.newestAnswered = now, max(c.newestAnswered, s.number)
		}
		c.singleFiles.noteUse(claim.item.sender, claim.receipt.Height)
	}
	return c.pass(answers, claim.submission, claim.item, claim.receipt)
}

// pass gives an item's caller a step or its ending.
func (c *Client) pass(answers []answer, s *submission, it *item, r *receipt.Receipt) []answer {
	if !r.Outcome.Ended() && it.first == nil {
		it.steppedAt = max(it.steppedAt, r.Height)
		return append(c.noteOpen(answers, s, it), answer{to: &it.caller, receipt: r})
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
