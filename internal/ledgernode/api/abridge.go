package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A gRPC library refuses a whole message of over maxGRPCBytes, so its caller would learn nothing of instructions that have
// settled. Listings and streams come in pages that fit. Submit and GetStatus have a receipt for each instruction, and
// 4,096 of those take 5 MB or more. So their last receipts are left out, and every outcome stays.

// abridgeForGRPC is the interceptor for that. The Go client asks GetStatus for bytes only, and is ready for any size.
func abridgeForGRPC(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil || request.Peer().Protocol == connect.ProtocolConnect {
			return response, err
		}
		switch answer := response.Any().(type) {
		case *v1.SubmitResponse:
			abridgeFinals(answer, maxGRPCBytes)
			abridge(answer.Statuses, proto.Size(answer)-maxGRPCBytes)
		case *v1.GetStatusResponse:
			if !callOf(ctx).bytesOnly {
				abridge(answer.Statuses, proto.Size(answer)-maxGRPCBytes)
			}
		}
		return response, nil
	}
}

// abridge takes receipts out of the last statuses, until it has saved excess bytes.
func abridge(statuses []*v1.InstructionStatus, excess int) {
	for _, status := range slices.Backward(statuses) {
		if excess <= 0 {
			return
		}
		if receiptSize(status)+len(status.FirstUse) > 0 {
			before := proto.Size(status)
			status.Receipt, status.StepReceipt, status.FirstUse, status.Fields, status.Abridged = nil, nil, nil, nil, true
			excess -= before - proto.Size(status)
		}
	}
}

// abridgeFinals does the same for shared proofs, which are large if the instructions ended in thousands of blocks.
func abridgeFinals(answer *v1.SubmitResponse, limit int) {
	const markBytes = 3 // Abridged takes two, and may lengthen the status's length.
	for excess := proto.Size(answer) - limit; excess > 0 && len(answer.Finals) > 0; {
		last := answer.Finals[len(answer.Finals)-1]
		answer.Finals = answer.Finals[:len(answer.Finals)-1]
		excess -= proto.Size(last)
		for _, index := range last.GetShared().GetIndexes() {
			answer.Statuses[index].Abridged = true
			excess += markBytes
		}
	}
}
