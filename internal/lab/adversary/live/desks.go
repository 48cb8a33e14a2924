package live

import (
	"bytes"
	"context"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// receiptForger alters the receipts and proofs that the API gives desks.
type receiptForger struct{ agent *adversary.Agent }

func (f receiptForger) forgeAnswer(answer any) {
	spoil := func(proof *[]byte) {
		if forged := f.agent.Receipt(*proof); !bytes.Equal(forged, *proof) { // An honest answer may be shared.
			*proof = forged
		}
	}
	switch answer := answer.(type) {
	case *v1.SettleResponse:
		if shared := answer.GetFinal().GetShared(); shared != nil {
			spoil(&shared.Leaves)
		}
		for _, receipt := range answer.GetFinal().GetReceipts() {
			spoil(&receipt.Inclusion)
		}
	case *v1.WatchOutcomesResponse:
		spoil(&answer.Finality)
	case interface {
		GetStatuses() []*v1.InstructionStatus
	}:
		for _, status := range answer.GetStatuses() {
			spoil(&status.Receipt)
		}
	}
}

func (f receiptForger) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err == nil {
			f.forgeAnswer(response.Any())
		}
		return response, err
	}
}

func (f receiptForger) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (f receiptForger) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, forgingStream{stream, f})
	}
}

type forgingStream struct {
	connect.StreamingHandlerConn
	forger receiptForger
}

func (s forgingStream) Send(answer any) error {
	s.forger.forgeAnswer(answer)
	return s.StreamingHandlerConn.Send(answer)
}
