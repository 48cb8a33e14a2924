package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// booksPerPage is in bytes. Pages are large because each takes a round trip.
const booksPerPage = 1 << 20

// Feed implements the schema.
func (s *Server) Feed(ctx context.Context, request *v1.FeedRequest, stream *connect.ServerStream[v1.FeedResponse]) error {
	token, err := s.reader(ctx)
	if err != nil {
		return err
	}
	if _, known := v1.Detail_name[int32(request.Detail)]; !known {
		return invalid("detail", "%d is not known", request.Detail)
	}
	asked, err := s.askedAt(ctx, request)
	if err != nil {
		return err
	}
	from := history.Cursor{Number: request.FromNumber, Height: request.FromHeight, Time: request.FromTimeMs, Restarts: int(request.Restarts)}
	restarts, err := s.checkCursor(from)
	if err != nil {
		return err
	}
	last := cmp.Or(request.LastHeight, store.EndOfTime)
	for wanted, queue := s.backend.Network.Origin.Height+1, s.recalling; ; {
		if err := s.awaitHeight(ctx, wanted); err != nil {
			return err
		}
		if !s.backend.Ledger.IsRecent(wanted) {
			queue = s.recalling
		}
		isFresh := s.covers(asked)
		page, atHead, err := s.feedPage(ctx, queue, token, from, cmp.Or(history.Detail(request.Detail), history.Outcomes), last)
		if err != nil {
			return err
		}
		page.Restarts = restarts
		if err := holdAndSend(ctx, stream.Send, page); err != nil || atHead && !request.Follow && isFresh || page.CompleteHeight >= last {
			return err
		}
		switch from.Number = page.NextNumber; {
		case atHead && request.Follow:
			wanted, queue = page.CompleteHeight+1, s.tailing // One that has caught up waits behind no read of the disk.
		case atHead: // Each page has its proof, but that there are no more has none.
			if err := s.awaitFresh(ctx, asked); err != nil {
				return err
			}
		}
	}
}

func (s *Server) feedPage(ctx context.Context, queue *memberQueue, token access.Token, from history.Cursor, detail history.Detail, last uint64) (_ *v1.FeedResponse, atHead bool, _ error) {
	release, err := queue.orOlder(s.backend.Ledger.IsFeedInBucket(token.Whose(), from)).take(ctx, token.Member)
	if err != nil {
		return nil, false, err
	}
	defer release()
	page, final, err := s.backend.Ledger.FeedTo(token.Whose(), from, detail, last)
	if err := cmp.Or(s.authorise(token), s.checkNotHalted(), historyError(err)); err != nil { // The key may have been replaced by now.
		return nil, false, err
	}
	if view, _ := s.viewOf(token); !view.ShowsAll() {
		page = withhold(page, view)
	}
	response := &v1.FeedResponse{Finality: final.Finality.Append(nil), Page: page.Append(nil)}
	response.NextNumber, response.CompleteHeight = max(from.Number, page.Mark.Outcomes), final.Height
	if atHead = page.End() == page.Size; !atHead {
		last := page.Entries[len(page.Entries)-1].To
		response.NextNumber, response.CompleteHeight = last.Outcomes, last.Height-1
	}
	if !callOf(ctx).bytesOnly {
		response.Outcomes = describeOutcomes(page, from.Number)
	}
	return response, atHead, nil
}

// withhold returns a page in which the outcomes that a view doesn't show are only hashes.
func withhold(whole *history.Page, view ledger.View) *history.Page {
	page := *whole
	page.Entries = slices.Clone(page.Entries)
	for e := range page.Entries {
		items := slices.Clone(page.Entries[e].Items)
		for i := range items {
			if in, _, progress, err := instruction.DecodeLeaf(items[i].Leaf); len(items[i].Leaf) > 0 && (err != nil || !view.ShowsOutcome(&in, progress)) {
				items[i] = history.Item{Hash: merkle.Leaf(items[i].Leaf)}
			}
		}
		page.Entries[e].Items = items
	}
	return &page
}

func describeOutcomes(page *history.Page, from uint64) (outcomes []*v1.FeedOutcome) {
	for _, entry := range page.Entries {
		for i, item := range entry.Items {
			if number := entry.From.Outcomes + uint64(i); number >= from && len(item.Leaf) > 0 {
				outcomes = append(outcomes, &v1.FeedOutcome{Number: number, Height: entry.To.Height, TimeMs: entry.To.Time, Fields: asMap(receipt.UnverifiedLeaf(item.Leaf))})
			}
		}
	}
	return outcomes
}

// checkNotHalted is enough for an answer whose proof says how new it is.
func (s *Server) checkNotHalted() error {
	if s.status().Halted {
		return s.checkServing()
	}
	return nil
}

func historyError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, store.ErrPruned) || errors.Is(err, store.ErrNotFound):
		return connect.NewError(connect.CodeNotFound, errors.New("this node's history does not reach back so far; ask one that keeps the archive"))
	case store.IsGap(err):
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w; ask another node meanwhile", err))
	}
	return connect.NewError(connect.CodeInternal, err)
}

// GetBooks implements the schema.
func (s *Server) GetBooks(ctx context.Context, request *v1.GetBooksRequest) (*v1.GetBooksResponse, error) {
	token, err := s.reader(ctx)
	if err != nil {
		return nil, err
	}
	if s.backend.Ledger.Final().Finality == nil {
		return nil, retryError(connect.CodeUnavailable, "no block is final yet", catchUpPause)
	}
	unbounded := new(uint64(math.MaxUint64))
	maxHeight, before := *cmp.Or(request.MaxHeight, unbounded), *cmp.Or(request.BeforeMs, unbounded)
	release, err := s.recalling.orOlder(s.backend.Ledger.AreBooksInBucket(maxHeight, before)).take(ctx, token.Member)
	if err != nil {
		return nil, err
	}
	defer release()
	page, err := s.backend.Ledger.Books(token.Whose(), maxHeight, before, request.Offset, booksPerPage)
	if err := cmp.Or(s.authoriseForAll(token), s.checkNotHalted(), historyError(err), hold(ctx, len(page.Contents))); err != nil {
		return nil, err
	}
	response := &v1.GetBooksResponse{Height: page.Proof.Leaf.Height, Contents: page.Contents, Size: page.Proof.Leaf.Size}
	if request.Offset == 0 {
		response.Finality, response.Proof = page.Finality.Append(nil), page.Proof.Append(nil)
	}
	return response, nil
}

// WatchOutcomes implements the schema.
func (s *Server) WatchOutcomes(ctx context.Context, request *v1.WatchOutcomesRequest, stream *connect.ServerStream[v1.WatchOutcomesResponse]) error {
	token, err := s.caller(ctx)
	if err != nil {
		return err
	}
	restarts, err := s.checkCursor(history.Cursor{Height: request.FromHeight + uint64(min(request.Skip, 1)), Restarts: int(request.Restarts)})
	if err != nil {
		return err
	}
	height, skip := cmp.Or(request.FromHeight, s.backend.Ledger.Final().Height+1), request.Skip
	for {
		if err := cmp.Or(s.awaitHeight(ctx, height), s.authorise(token)); err != nil {
			return err
		}
		page, err := s.outcomesPage(token, height, int(skip), request.OnlySent)
		if err != nil {
			return storeError(height, err)
		}
		page.Restarts = restarts
		if err := holdAndSend(ctx, stream.Send, page); err != nil {
			return err
		}
		height, skip = page.NextHeight, page.NextSkip
	}
}

// outcomesPage returns a page of a member's outcomes in one block. It asks for the block afresh at each
// page, so that a caller who is slow to read keeps only that page in memory, and not the whole block.
func (s *Server) outcomesPage(token access.Token, height uint64, skip int, onlySent bool) (*v1.WatchOutcomesResponse, error) {
	member := token.Member
	view, _ := s.viewOf(token)
	places, err := s.backend.Ledger.Concerning(member, height)
	if err != nil {
		return nil, err
	}
	page := &v1.WatchOutcomesResponse{NextHeight: height + 1}
	if places = places[min(skip, len(places)):]; len(places) > receiptsPerMessage {
		places, page.NextHeight, page.NextSkip = places[:receiptsPerMessage], height, uint32(skip+receiptsPerMessage)
	}
	outcomes, err := s.backend.Ledger.ExcerptFor(member, height, places...)
	if err != nil {
		return nil, err
	}
	page.Block, page.Finality = describe(v1.Stage_STAGE_FINAL, &outcomes.Final.Header), outcomes.Final.Finality.Append(nil)
	for _, place := range places {
		if body, outcome := outcomes.Leaf(place); view.ShowsBody(body) && (!onlySent || instruction.SenderOf(body) == member && outcome.Ended()) {
			page.Inclusions = append(page.Inclusions, inclusion(outcomes, place))
		}
	}
	return page, nil
}
