package api

import (
	"context"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// maxUnmatchedListed is all that two members can have waiting with each other.
const maxUnmatchedListed = 2 * ledger.MaxUnmatched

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
		waiting = slices.DeleteFunc(waiting, func(encoded []byte) bool {
			_ = in.ParseBody(encoded) // only a valid instruction waits
			parties := [2]uint64{in.From.Member, in.To.Member}
			return parties != [2]uint64{token.Member, *request.Counterparty} && parties != [2]uint64{*request.Counterparty, token.Member}
		})
	}
	listed := min(len(waiting), maxUnmatchedListed)
	return &v1.ListUnmatchedResponse{Stage: v1.Stage_STAGE_FINAL, Height: height, Instructions: waiting[:listed], Omitted: uint32(len(waiting) - listed)}, nil
}
