package api

import (
	"cmp"
	"errors"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A busy desk doesn't have the relay that took an instruction send its receipts. It reads its member's outcomes after
// each block, from whichever relay has that block first. The node then keeps nothing for the desk: no watch for a pending
// instruction, and no follower for an open one.

var errSomeAccounts = errors.New("this key may read only some accounts")

// sendTail answers a read with pages up to the newest block, or with as many as one read may have.
func (s *Server) sendTail(desk *session, read *v1.TailRequest) error {
	from := history.Cursor{Number: read.FromNumber, Height: read.FromHeight}
	queue, pages := s.tailing, tailPages
	if !s.backend.Ledger.IsRecent(from.Height) { // It may read the disk, and hold up the stream's other news.
		queue, pages = s.recalling, 1
	}
	token, err := access.ParseToken(read.Token)
	if err == nil {
		err = s.checkToken(token)
	}
	if err == nil {
		connectionOf(desk.ctx).prove(token.Member)
	}
	for ; ; pages-- {
		var page *v1.TailPage
		if err == nil {
			page, err = s.tailPage(desk, queue, token, from)
		}
		if err != nil {
			connectionOf(desk.ctx).account.charge(refusalPrice)
			page = &v1.TailPage{Refusal: err.Error(), Last: true}
		}
		page.Tail, page.Last, from.Number = read.Tail, page.Last || pages == 1, page.NextNumber
		if err := desk.send(&v1.SettleResponse{Event: &v1.SettleResponse_Tail{Tail: page}}); err != nil || page.Last {
			return err
		}
	}
}

func (s *Server) tailPage(desk *session, queue *memberQueue, token access.Token, from history.Cursor) (*v1.TailPage, error) {
	release, err := queue.take(desk.ctx, token.Member)
	if err != nil {
		return nil, err
	}
	defer release()
	page, final, err := s.backend.Ledger.Feed(token.Member, from, history.Outcomes)
	// The key need only count as of the page's own block, so there is no waiting for the ledger to be current.
	view, ended := s.viewOf(token)
	switch err := cmp.Or(ended, s.checkServing(), historyError(err)); {
	case err != nil:
		return nil, err
	case !view.ShowsAll():
		return nil, errSomeAccounts
	case final.Finality == nil:
		return nil, errors.New("no block is final yet")
	}
	answer := &v1.TailPage{Finality: final.Finality.Append(nil), NextNumber: page.Mark.Outcomes, Height: final.Height, Last: page.End() == page.Size}
	size := 4 << 10
	for i := range page.Entries {
		entry := &page.Entries[i]
		proof, err := s.proveSent(token.Member, entry, final.Height)
		if err != nil {
			return nil, historyError(err)
		}
		answer.Proofs, answer.NextNumber, size = append(answer.Proofs, proof), entry.To.Outcomes, size+entry.Size()+2*len(entry.Items)
	}
	answer.Page = page.Append(make([]byte, 0, size))
	return answer, nil
}

// proveSent ties those of an entry's outcomes whose instructions the member has sent to their own block.
func (s *Server) proveSent(member uint64, entry *history.PageEntry, head uint64) (*v1.SentProof, error) {
	proof, places := new(v1.SentProof), make([]int, 0, len(entry.Items))
	for _, item := range entry.Items {
		if instruction.LeafIsSentBy(item.Leaf, member) {
			places, proof.Places = append(places, item.Place), append(proof.Places, uint32(item.Place))
		}
	}
	if len(places) == 0 {
		return proof, nil
	}
	outcomes, err := s.backend.Ledger.Excerpt(entry.To.Height, places...)
	if err != nil {
		return nil, err
	}
	if entry.To.Height != head {
		proof.Finality = outcomes.Final.Finality.Append(nil)
	}
	proof.Count, proof.Hashes = uint32(outcomes.Len()), joinHashes(outcomes.AppendProof(nil, places))
	return proof, nil
}
