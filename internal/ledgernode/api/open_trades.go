package api

import (
	"cmp"
	"context"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/protocol/tradepage"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// ListOpenTrades implements the schema.
func (s *Server) ListOpenTrades(ctx context.Context, request *v1.ListOpenTradesRequest) (*v1.ListOpenTradesResponse, error) {
	switch {
	case len(request.Refs) > tradepage.MaxRefs:
		return nil, invalid("refs", "there must be at most %d", tradepage.MaxRefs)
	case len(request.UnmatchedDueOn) > tradepage.MaxDates:
		return nil, invalid("unmatched_due_on", "there must be at most %d", tradepage.MaxDates)
	case request.PageSize > tradepage.MaxPageSize:
		return nil, invalid("page_size", "must be at most %d", tradepage.MaxPageSize)
	}
	return listFor(ctx, s, func(member uint64, view ledger.View) (*v1.ListOpenTradesResponse, error) {
		response, err := s.pageOfTrades(member, view, request)
		if err == nil && request.DigestOnly {
			response.Digest, response.Trades = tradepage.Digest(response.Trades), nil
		}
		return response, err
	})
}

// pageOfTrades reads on until the page is about full, so that a filter that keeps little takes few round trips. Where it
// stops depends only on the book and the request, so all nodes give the same pages.
func (s *Server) pageOfTrades(member uint64, view ledger.View, request *v1.ListOpenTradesRequest) (*v1.ListOpenTradesResponse, error) {
	size := int(cmp.Or(request.PageSize, tradesPerPage))
	listing := ledger.Listing{Member: member, Only: request.Counterparty, Refs: request.Refs, Token: request.PageToken, Limit: min(size, tradesPerPage)}
	keeps := tradepage.Filter(request, s.backend.Network.Genesis.Calendar())
	response := &v1.ListOpenTradesResponse{Stage: v1.Stage_STAGE_FINAL}
	for bytes, reads := 0, 0; len(response.Trades)+listing.Limit <= size && bytes < maxTradesBytes && reads < maxTradesReads; reads++ {
		page, err := s.backend.Ledger.ListOpenTrades(listing)
		if err != nil {
			return nil, err
		}
		for i := range page.Items {
			if open := &page.Items[i]; keeps(open.Body, open.Step.String()) && view.ShowsBody(open.Body) {
				response.Trades, bytes = append(response.Trades, describeOpenTrade(open)), bytes+len(open.Body)
			}
		}
		if response.Height, response.NextPageToken, listing.Token = page.Height, page.Next, page.Next; len(page.Next) == 0 {
			break
		}
	}
	return response, nil
}

func describeOpenTrade(open *ledger.OpenTrade) *v1.OpenTrade {
	trade := &v1.OpenTrade{
		Body: open.Body, Step: open.Step.String(), SettledQuantity: open.Progress.Total.Quantity, SettledAmount: open.Progress.Total.Amount,
		HeldBy: v1.Sides(open.Progress.Held), CancellationRequestedBy: v1.Sides(open.Progress.Cancelling), LapseMs: open.Lapse, Closing: open.Progress.Closing,
		FromCashAccount: open.FromCash, ToCashAccount: open.ToCash,
	}
	if open.SellersBody != nil {
		var seller instruction.Instruction
		_ = seller.ParseBody(open.SellersBody) // The ledger has parsed it before.
		trade.SellersAmount = seller.Amount
	}
	return trade
}
