package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Instructions travel as their canonical bytes, since those are what is signed and proven. So that an integrator can
// read a trade without our codec, each answer also has the decoded fields. Those are worked out from the bytes, by the
// same code that writes a receipt's file. So the fields can't disagree with the bytes, and a new kind of instruction
// needs no change here.

// addFieldsToAnswer is an interceptor that calls addFields on the answer of each call that is not a stream. For
// streams, holdAndSend does that.
func addFieldsToAnswer(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil || callOf(ctx).bytesOnly {
			return response, err
		}
		answer := response.Any().(proto.Message)
		before := proto.Size(answer)
		addFields(answer)
		return response, hold(ctx, proto.Size(answer)-before)
	}
}

func addFields(message proto.Message) {
	switch m := message.(type) {
	case interface {
		GetStatuses() []*v1.InstructionStatus
	}:
		for _, status := range m.GetStatuses() {
			// At most one of the two is set.
			status.Fields = asMap(receipt.Unverified(slices.Concat(status.Receipt, status.StepReceipt)))
		}
	case *v1.SettleResponse:
		for _, each := range m.GetFinal().GetReceipts() {
			each.Fields = asMap(receipt.UnverifiedInclusion(each.Inclusion))
		}
	case *v1.WatchOutcomesResponse:
		for _, inclusion := range m.Inclusions {
			m.Outcomes = append(m.Outcomes, &v1.Outcome{Fields: asMap(receipt.UnverifiedInclusion(inclusion))})
		}
	case *v1.ListOpenTradesResponse:
		for _, trade := range m.Trades {
			in, _ := instruction.DecodeBody(trade.Body) // Can't fail: the ledger has executed it.
			trade.Fields = asMap(receipt.Describe(&in))
		}
	case *v1.GetAuthorisationResponse:
		m.Fields = asMap(receipt.Unverified(m.Authorisation))
	case *v1.GetAdmissionResponse:
		m.Fields = asMap(receipt.Unverified(m.Receipt))
	}
}

func asMap(fields []receipt.Field) map[string]string {
	if len(fields) == 0 {
		return nil
	}
	named := make(map[string]string, len(fields))
	for _, field := range fields {
		named[field.Name] = field.Value
	}
	return named
}
