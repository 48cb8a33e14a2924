package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A Twin is what nodes know of an instruction's twins: those with the same ref and terms, but any signing time.
type Twin struct {
	// Receipt is that of the first twin that has moved something or is still open. Failing that it is of a twin that has
	// ended in vain, or nil.
	Receipt *receipt.Receipt
	// Moves says that the twin has moved something, or still may.
	Moves bool
	// SearchedUntil is set if no twin moves, and credible nodes have shown every use of the ref since the genesis. It is a
	// time like StampedUse.NewUntil.
	SearchedUntil time.Time
}

// Twins looks for the twins of some of the signer's instructions. A ref that is forgotten can be used again, so Uses,
// which shows only the latest use, can't rule a twin out. If Twins fails, it still returns what it has found.
func (c *Client) Twins(ctx context.Context, signer instruction.Signer, all []*instruction.Instruction) ([]Twin, error) {
	keys, byKey := make([]string, len(all)), map[string]*instruction.Instruction{}
	for i, in := range all {
		keys[i] = in.TermsButStamp()
		byKey[keys[i]] = in
	}
	floor := c.floorNow()
	uses, err := c.searchRefs(ctx, keys, func(ctx context.Context, n *Connection, keys []string) (map[string]StampedUse, error) {
		var searches []*twinSearch
		for _, key := range keys {
			searches = append(searches, &twinSearch{ref: byKey[key].Ref, terms: key, seen: map[string]bool{}})
		}
		return n.twins(ctx, signer, searches, floor)
	})
	twins := make([]Twin, len(all))
	for i, key := range keys {
		twins[i] = Twin{uses[key].Receipt, uses[key].By != nil, uses[key].NewUntil}
	}
	return twins, err
}

// A twinSearch goes through the uses of one ref at one node, from the oldest.
type twinSearch struct {
	ref, terms string
	// seen has the encoded terms of the uses so far.
	seen map[string]bool
	// inVain is the receipt of the first twin that has ended and moved nothing.
	inVain *receipt.Receipt
}

// twins returns one node's word on each search, by its terms. A twin that moves counts as a use, and the end of a ref's
// uses as its being new. An answer from below the floor shows no such end, and nor does a node that has forgotten or
// pruned a use.
func (n *Connection) twins(ctx context.Context, signer instruction.Signer, searches []*twinSearch, floor uint64) (map[string]StampedUse, error) {
	ctx, err := n.as(ctx, signer)
	if err != nil {
		return nil, err
	}
	said := map[string]StampedUse{}
	for nth := uint32(1); len(searches) > 0; nth++ {
		request := &v1.GetStatusRequest{NthUse: nth}
		for _, s := range searches {
			request.Refs = append(request.Refs, s.ref)
		}
		response, err := n.bulk.GetStatus(ctx, request)
		if err != nil {
			return nil, err
		}
		if len(response.Statuses) != len(searches) {
			return nil, fmt.Errorf("%w: %d statuses for %d refs", ErrForged, len(response.Statuses), len(searches))
		}
		var unfinished []*twinSearch
		for i, s := range searches {
			status := response.Statuses[i]
			if len(proofIn(status)) == 0 {
				if status.Unused != nil && status.Unused.SinceMs == 0 && response.FinalHeight >= floor {
					said[s.terms] = StampedUse{Receipt: s.inVain, NewUntil: n.endOf(status.Unused)}
				}
				continue
			}
			r, err := n.receiptOfRef(ctx, proofIn(status), signer.Member, s.ref)
			if err != nil {
				return nil, err
			}
			if moves, err := s.note(r); err != nil {
				return nil, err
			} else if moves {
				said[s.terms] = StampedUse{By: &r.Instruction, Receipt: r}
			} else {
				unfinished = append(unfinished, s)
			}
		}
		searches = unfinished
	}
	return said, nil
}

// note takes in the ref's next use, and reports whether that is a twin that moves. No use may come twice. So a liar
// can't go on for ever, and an archive that completes its index meanwhile, and so numbers the uses afresh, hides none.
func (s *twinSearch) note(r *receipt.Receipt) (moves bool, _ error) {
	terms := string(r.Instruction.AppendTerms(nil))
	if s.seen[terms] {
		return false, fmt.Errorf("one use of ref %q is shown twice", s.ref)
	}
	s.seen[terms] = true
	if r.Instruction.TermsButStamp() != s.terms {
		return false, nil
	}
	if s.inVain == nil {
		s.inVain = r
	}
	return !r.Outcome.Refused() || r.Progress.Total != instruction.Movement{}, nil
}
