package client

import (
	"io"
	"testing"

	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// This is part of bug 286.
func TestAClientThatHasFallenBehindSkipsOldNewsButNoReceipt(t *testing.T) {
	block := func(proof *v1.SharedProof) *v1.SettleResponse {
		return &v1.SettleResponse{Event: &v1.SettleResponse_Final{Final: &v1.FinalReceipts{Complete: true, Shared: proof}}}
	}
	sent := []*v1.SettleResponse{block(nil), {}, block(new(v1.SharedProof)), block(nil), block(nil), {}}
	b, next := newInbox(), 0
	b.fill(t.Context(), func() (*v1.SettleResponse, error) {
		if next++; next > len(sent) {
			return nil, io.EOF
		}
		return sent[next-1], nil
	})
	for _, want := range []int{1, 2, 4, 5} {
		if got, err := b.take(); got != sent[want] {
			t.Fatalf("want message %d, got %v, %v", want, got, err)
		}
	}
	if _, err := b.take(); err != io.EOF {
		t.Errorf("it ends with %v", err)
	}
}
