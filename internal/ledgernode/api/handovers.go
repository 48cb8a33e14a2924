package api

import (
	"context"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// ListHandovers implements the schema. A handover proves itself and never goes out of date,
// so even a node that is catching up gives those that it has.
func (s *Server) ListHandovers(ctx context.Context, request *v1.ListHandoversRequest) (*v1.ListHandoversResponse, error) {
	response, size := new(v1.ListHandoversResponse), 0
	history := epoch.HistoryOf(s.backend.Network)
	if history == nil {
		return response, nil
	}
	for _, handover := range history.Handovers(request.AfterEpoch, handoversPerPage+1) {
		if len(response.Handovers) == handoversPerPage || size >= maxPageBytes {
			response.More = true
			break
		}
		proof := handover.Append(nil)
		if err := hold(ctx, len(proof)); err != nil {
			return nil, err
		}
		size += len(proof)
		response.Handovers = append(response.Handovers, &v1.Handover{
			Epoch: handover.Change.Number, Height: handover.Header.Height, TimeMs: int64(handover.Header.Time), Proof: proof,
		})
	}
	return response, nil
}
