package api

import (
	"testing"

	"google.golang.org/protobuf/proto"

	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func TestSharedProofsOfThousandsOfBlocksAreAbridged(t *testing.T) {
	answer := new(v1.SubmitResponse)
	for i := range uint32(maxRequestInstructions) {
		answer.Statuses = append(answer.Statuses, &v1.InstructionStatus{Outcome: "settled"})
		answer.Finals = append(answer.Finals, &v1.FinalReceipts{Finality: make([]byte, 1500), Shared: &v1.SharedProof{Indexes: []uint32{i}}})
	}
	abridgeFinals(answer, maxGRPCBytes)
	if size := proto.Size(answer); size > maxGRPCBytes || size < maxGRPCBytes*99/100 {
		t.Errorf("the answer has %d bytes", size)
	}
	for i, status := range answer.Statuses {
		if status.Abridged != (i >= len(answer.Finals)) {
			t.Fatalf("with %d proofs, status %d is %v", len(answer.Finals), i, status)
		}
	}
}
