package receipt

import (
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// A SentProof is a SharedProof for those outcomes of one entry whose instructions the entry's member has sent. Their
// leaves are in the entry. Finality is that of the entry's block, and is empty if that block proves the page too.
type SentProof struct {
	Finality []byte
	Count    uint32
	Places   []uint32
	Hashes   []byte
}

// A SentPage is a verified stretch of a member's history, with the receipts of all that the member itself has sent.
type SentPage struct {
	Member uint64
	// Head is the block that proves the page.
	Head *Block
	// Next is the number of the first outcome after the page. Complete is the height up to which there is no other.
	Next, Complete uint64
	// Reach is the highest height of which the page says anything.
	Reach uint64
	Sent  []FeedOutcome

	start history.Mark
}

// Continues reports whether no outcome from the cursor on comes before the page.
func (p *SentPage) Continues(from Cursor) bool { return from.HasPassed(p.start) }

// OpenSent verifies a page at the detail Outcomes, with one proof for each entry. The receipts are those of the outcomes'
// own blocks, as at the detail Receipts, for a fifth of the bytes and of the hashing. They refer to page, which must not change.
func (v *Verifier) OpenSent(finality, page []byte, proofs []SentProof) (*SentPage, error) {
	head, err := v.VerifyBlock(finality)
	if err != nil {
		return nil, err
	}
	proven, err := head.openPage(page)
	if err != nil {
		return nil, err
	}
	if len(proofs) != len(proven.Entries) {
		return nil, errors.New("page: it needs one proof for each entry")
	}
	opened := &SentPage{Member: proven.Member, Head: head, Next: proven.Start().Outcomes, start: proven.Start()}
	sent := 0
	for _, proof := range proofs {
		sent += len(proof.Places)
	}
	opened.Sent = make([]FeedOutcome, 0, sent)
	for i, proof := range proofs {
		entry, block := &proven.Entries[i], head
		if len(proof.Finality) > 0 {
			if block, err = v.VerifyBlock(proof.Finality); err != nil {
				return nil, err
			}
		}
		if err := opened.add(entry, block, proof); err != nil {
			return nil, fmt.Errorf("page: %w", err)
		}
		opened.Next, opened.Complete, opened.Reach = entry.To.Outcomes, entry.To.Height-1, entry.To.Height
	}
	if proven.End() == proven.Size {
		opened.Complete, opened.Reach = head.Height, head.Height
	}
	return opened, nil
}

func (p *SentPage) add(entry *history.PageEntry, block *Block, proof SentProof) error {
	if entry.Detail != Outcomes {
		return errors.New("an entry lacks its outcomes")
	}
	count, first := len(proof.Places), len(p.Sent)
	proven, hashes := &Proven{block: block, leaves: make([][]byte, 0, count)}, make([]merkle.Hash, 0, count)
	for i := range entry.Items {
		switch item := &entry.Items[i]; {
		case len(item.Leaf) == 0:
			return errors.New("an outcome is withheld")
		case instruction.LeafIsSentBy(item.Leaf, p.Member):
			proven.leaves, hashes = append(proven.leaves, item.Leaf), append(hashes, item.Hash)
			p.Sent = append(p.Sent, FeedOutcome{Number: entry.From.Outcomes + uint64(i), Hash: item.Hash})
		}
	}
	if len(hashes) == 0 {
		return nil
	}
	if block.Height != entry.To.Height || block.Time != entry.To.Time {
		return errors.New("an entry has the proof of another block")
	}
	places := make([]int, count)
	for i, place := range proof.Places {
		places[i] = int(place)
	}
	err := proven.climb(proof.Count, places, hashes, proof.Hashes)
	for i := 0; i < len(hashes) && err == nil; i++ {
		p.Sent[first+i].Receipt, err = proven.receiptOf(i)
	}
	return err
}
