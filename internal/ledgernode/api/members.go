package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

var errAdmissionPruned = errors.New("this node no longer has the block that admitted the member; ask one that keeps the archive")

// GetAdmission implements the schema.
func (s *Server) GetAdmission(ctx context.Context, request *v1.GetAdmissionRequest) (*v1.GetAdmissionResponse, error) {
	// This call may read a block, so it waits in the same queue as the listings.
	_, release, err := s.callerInTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	response, id := &v1.GetAdmissionResponse{FinalHeight: s.backend.Ledger.Final().Height}, request.Member
	if request.Bic != "" {
		member, known := s.backend.Ledger.MemberWithBIC(request.Bic)
		if !known {
			return response, nil
		}
		id = member.ID
	}
	place, admitted, err := s.backend.Ledger.FindKey(id, 0)
	if admitted {
		response.Receipt, _, err = s.receiptAt(place, instruction.Anyone)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeNotFound, errAdmissionPruned)
	}
	return response, hold(ctx, len(response.Receipt))
}
