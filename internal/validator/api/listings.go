package api

import (
	"context"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// maxUnmatchedListed is all that two members can have waiting with each other.
const maxUnmatchedListed = 2 * ledger.MaxUnmatched

// admitListing identifies the caller before it waits its turn, so that a stranger can't hold up members.
func (s *Server) admitListing(ctx context.Context) (token access.Token, release func(), err error) {
	if token, err = s.caller(ctx); err != nil {
		return token, nil, err
	}
	if err := s.listing.Acquire(ctx, 1); err != nil {
		return token, nil, err
	}
	return token, func() { s.listing.Release(1) }, nil
}

// ListPositions implements the schema.
func (s *Server) ListPositions(ctx context.Context, request *v1.ListPositionsRequest) (*v1.ListPositionsResponse, error) {
	token, release, err := s.admitListing(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	height, holdings := s.backend.Ledger.Positions(token.Member)
	response := &v1.ListPositionsResponse{Stage: v1.Stage_STAGE_FINAL, Height: height}
	for _, holding := range holdings {
		if request.Account == nil || *request.Account == holding.Account.Number {
			response.Positions = append(response.Positions, &v1.Position{Account: holding.Account.Number, Asset: holding.Asset, Quantity: holding.Quantity})
		}
	}
	return response, nil
}

// ListUnmatched implements the schema.
func (s *Server) ListUnmatched(ctx context.Context, request *v1.ListUnmatchedRequest) (*v1.ListUnmatchedResponse, error) {
	token, release, err := s.admitListing(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	height, waiting := s.backend.Ledger.Unmatched(token.Member)
	if request.Counterparty != nil {
		var in instruction.Instruction
		waiting = slices.DeleteFunc(waiting, func(body []byte) bool {
			_ = in.ParseBody(body) // only a valid instruction waits
			parties := [2]uint64{in.From.Member, in.To.Member}
			return parties != [2]uint64{token.Member, *request.Counterparty} && parties != [2]uint64{*request.Counterparty, token.Member}
		})
	}
	listed := min(len(waiting), maxUnmatchedListed)
	return &v1.ListUnmatchedResponse{Stage: v1.Stage_STAGE_FINAL, Height: height, Instructions: waiting[:listed], Omitted: uint32(len(waiting) - listed)}, nil
}
