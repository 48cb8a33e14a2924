package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// provenPositionsPerPage is how many positions a page of a statement has, which is under a megabyte. Pages are large
// because each takes a round trip.
const provenPositionsPerPage = 16384

// GetStatement implements the schema.
func (s *Server) GetStatement(ctx context.Context, request *v1.GetStatementRequest) (*v1.GetStatementResponse, error) {
	token, err := s.reader(ctx)
	if err != nil {
		return nil, err
	}
	release, err := s.listing.take(ctx, token.Member) // This call reads a checkpoint's file.
	if err != nil {
		return nil, err
	}
	defer release()
	response, err := s.statementPage(token.Whose(), request)
	switch {
	case errors.Is(err, store.ErrNotFound):
		err = connect.NewError(connect.CodeNotFound, fmt.Errorf("%w; start again, or ask another node", err))
	case err != nil:
		err = connect.NewError(connect.CodeInternal, err)
	}
	if err := cmp.Or(s.authoriseForAll(token), err, hold(ctx, len(response.GetProof())+len(response.GetPositions()))); err != nil { // The key may have been replaced during the wait.
		return nil, err
	}
	return response, nil
}

func (s *Server) statementPage(member uint64, request *v1.GetStatementRequest) (*v1.GetStatementResponse, error) {
	witness := s.backend.Ledger.Witness()
	response := &v1.GetStatementResponse{Height: request.Height}
	if request.Skip == 0 {
		if witness.Checkpoint < max(request.Height, 1) {
			return new(v1.GetStatementResponse), nil
		}
		// A long list may have been hashed last at an earlier checkpoint.
		if hashed, err := s.backend.Ledger.Statement(witness.Checkpoint, member, 0, 0); err != nil || hashed.Leaf.Height < request.Height {
			return new(v1.GetStatementResponse), err
		}
		response.Height = witness.Checkpoint
	}
	page, err := s.backend.Ledger.Statement(response.Height, member, int(request.Skip), provenPositionsPerPage)
	if err != nil {
		return nil, err
	}
	response.Height, response.Positions = page.Leaf.Height, page.List
	if request.Skip == 0 {
		response.Proof = receipt.AppendStatementProof(nil, witness.Finality.Append(nil), witness.State, page.Leaf, page.Index, page.Count, page.Path)
	}
	if page.More {
		response.NextSkip = request.Skip + provenPositionsPerPage
	}
	return response, nil
}
