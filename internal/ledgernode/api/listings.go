package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

var errOtherAccounts = errors.New("this key may read only some accounts, and that lies outside them")

// listFor makes a page for the calling member. It identifies the caller before it
// waits its turn, so that a stranger can't hold up members.
func listFor[Page proto.Message](ctx context.Context, s *Server, list func(member uint64, view ledger.View) (Page, error)) (page Page, err error) {
	return listIn(ctx, s, s.listing, list)
}

func listIn[Page proto.Message](ctx context.Context, s *Server, queue *memberQueue, list func(member uint64, view ledger.View) (Page, error)) (page Page, err error) {
	token, err := s.reader(ctx)
	if err != nil {
		return page, err
	}
	release, err := queue.take(ctx, token.Member)
	if err != nil {
		return page, err
	}
	defer release()
	view, _ := s.viewOf(token)
	page, err = list(token.Whose(), view)
	switch {
	case ctx.Err() != nil:
		return page, ctx.Err()
	case errors.Is(err, ledger.ErrListingExpired):
		return page, connect.NewError(connect.CodeAborted, err)
	case errors.Is(err, errOtherAccounts), errors.Is(err, errNoHolders):
		return page, connect.NewError(connect.CodePermissionDenied, err)
	case err != nil:
		return page, invalid("page_token", "%v", err)
	}
	if err := s.authorise(token); err != nil { // The key may have been replaced during the wait.
		return page, err
	}
	return page, hold(ctx, proto.Size(page))
}

// ListPositions implements the schema.
func (s *Server) ListPositions(ctx context.Context, request *v1.ListPositionsRequest) (*v1.ListPositionsResponse, error) {
	if request.Frozen {
		return s.listFrozen(ctx, request)
	} else if request.HoldersOf != "" {
		return s.listHolders(ctx, request)
	} else if request.Pledged {
		return s.listPledged(ctx, request)
	}
	return listFor(ctx, s, func(member uint64, view ledger.View) (*v1.ListPositionsResponse, error) {
		if request.Account != "" && !view.ShowsAccount(instruction.Account{Member: member, ID: request.Account}) {
			return nil, errOtherAccounts
		}
		page, err := s.backend.Ledger.ListPositions(ledger.Listing{Member: member, Account: request.Account, Shows: view.ShowsAccount, Token: request.PageToken, Limit: positionsPerPage})
		response := &v1.ListPositionsResponse{Stage: v1.Stage_STAGE_FINAL, Height: page.Height, NextPageToken: page.Next}
		if request.Account != "" {
			response.CashAccount = new(s.backend.Ledger.CashAccountOf(instruction.Account{Member: member, ID: request.Account}))
		}
		for _, holding := range page.Items {
			response.Positions = append(response.Positions, &v1.Position{Account: holding.Account.ID, Asset: holding.Asset, Quantity: holding.Quantity})
		}
		return response, err
	})
}

func (s *Server) listPledged(ctx context.Context, request *v1.ListPositionsRequest) (*v1.ListPositionsResponse, error) {
	if request.Account != "" {
		return nil, invalid("account", "has no place beside pledged")
	}
	return listFor(ctx, s, func(member uint64, view ledger.View) (*v1.ListPositionsResponse, error) {
		if !view.ShowsAll() {
			return nil, errOtherAccounts
		}
		page, err := s.backend.Ledger.ListPledged(ledger.Listing{Member: member, Token: request.PageToken, Limit: positionsPerPage})
		return withOwners(page), err
	})
}

func withOwners(page ledger.Page[ledger.Holding]) *v1.ListPositionsResponse {
	response := &v1.ListPositionsResponse{Stage: v1.Stage_STAGE_FINAL, Height: page.Height, NextPageToken: page.Next}
	for i := range page.Items {
		held := &page.Items[i]
		response.Positions = append(response.Positions, &v1.Position{Owner: &held.Account.Member, Account: held.Account.ID, Asset: held.Asset, Quantity: held.Quantity})
	}
	return response
}

// ListEvidence implements the schema.
func (s *Server) ListEvidence(ctx context.Context, request *v1.ListEvidenceRequest) (*v1.ListEvidenceResponse, error) {
	all := s.backend.Evidence()
	rest := all[min(uint64(request.Skip), uint64(len(all))):]
	response := &v1.ListEvidenceResponse{More: len(rest) > evidencePerPage}
	for _, evidence := range rest[:min(len(rest), evidencePerPage)] {
		rule, _ := chain.Breach(evidence.First.Statement, evidence.Second.Statement)
		response.Evidence = append(response.Evidence, &v1.Evidence{
			Validator: uint32(evidence.First.Signer), Rule: string(rule), Height: evidence.First.Height, Votes: evidence.Append(nil),
		})
	}
	return response, hold(ctx, proto.Size(response))
}
