package client

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A claim is a receipt, as yet unverified, for an item that is still open.
type claim struct {
	parcel    *parcel
	item      *item
	inclusion []byte
	receipt   *receipt.Receipt
}

// onFinal verifies, outside the mutex, only what tells the client something
// new: a higher block, one that this node has now sent all its receipts for, or a
// receipt that no other node has been quicker with.
func (c *Client) onFinal(l *link, final *v1.FinalReceipts) (answers []answer, err error) {
	height, err := claimedHeight(final.Finality)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	claims := c.claims(final.Receipts)
	news, ended := height > c.finalHeight(), final.Complete && height > l.height
	newest := ended && height >= c.finalHeight()
	c.mutex.Unlock()
	var block *receipt.Block
	if news || ended || len(claims) > 0 {
		if block, err = c.receipts.VerifyBlock(final.Finality); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrForged, err)
		}
	}
	for i := range claims {
		if err := claims[i].verify(block); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrForged, err)
		}
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if news {
		c.advance(block, now)
	}
	if newest {
		copy(l.signers[1:], l.signers[:])
		l.signers[0] = chain.ReadFinality(wire.NewReader(final.Finality)).Latest().Signers
	}
	for _, claim := range claims {
		answers = c.accept(answers, claim, now)
	}
	busy := len(answers) >= busyReceipts && height <= l.height+1
	if busy || len(final.Receipts) > 0 && height == l.height+1 && height == c.finalHeight() {
		l.lastHeard, l.behindSince = now, now // It is sending the newest block's receipts, or a backlog's.
	}
	if ended { // even if it is not the newest, or a censor would stay one block behind
		l.height = height
		c.lapse(l, block, now)
	}
	return answers, nil
}

func (o *outbox) claims(receipts []*v1.ParcelReceipt) (claims []claim) {
	for _, r := range receipts {
		p := o.parcels[r.GetParcel()]
		if p != nil && !p.forming && int64(r.Index) < int64(len(p.items)) && !p.items[r.Index].answered.Load() {
			claims = append(claims, claim{parcel: p, item: p.items[r.Index], inclusion: r.Inclusion})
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
	// The terms, which include sender and ref, open an instruction's encoding.
	var terms [128]byte
	if !bytes.HasPrefix(c.item.encoded, c.receipt.Instruction.AppendTerms(terms[:0])) {
		return errors.New("the receipt is of another instruction")
	}
	return nil
}

func (c *Client) accept(answers []answer, claim claim, now time.Time) []answer {
	if claim.receipt == nil {
		return answers
	}
	for _, l := range c.links {
		if l.serving && claim.item.rejecters.Has(l.validator) {
			l.node.suspect(now)
		}
	}
	c.answeredHeight = max(c.answeredHeight, claim.receipt.Height)
	if claim.parcel.created.After(c.answeredUpTo) {
		c.answeredUpTo = claim.parcel.created
	}
	return c.conclude(answers, claim.parcel, claim.item, claim.receipt, nil)
}

// claimedHeight reads which block a proof is for, without checking it.
func claimedHeight(finality []byte) (uint64, error) {
	r := wire.NewReader(finality)
	r.Uvarint()
	height := chain.ReadHeader(r).Height
	if r.Err() != nil {
		return 0, fmt.Errorf("%w: %w", ErrForged, r.Err())
	}
	return height, nil
}
