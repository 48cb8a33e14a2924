package api_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func (d *desk) seal(all ...*instruction.Instruction) []byte {
	var drafts []instruction.Draft
	for _, in := range all {
		drafts = append(drafts, instruction.Draft{Instruction: in, Signers: []instruction.Signer{ledgertest.Signer(1, 0)}})
	}
	return must.Get(instruction.Seal(d.ID, rand.Reader, drafts...)).Encode()
}

func (d *desk) openShared(final *v1.FinalReceipts) (*receipt.Proven, error) {
	block, proof := must.Get(must.Get(receipt.NewVerifier(d.Genesis)).VerifyBlock(final.Finality)), final.Shared
	return block.OpenShared(receipt.SharedProof{Count: proof.Count, Places: proof.Places, Leaves: proof.Leaves, Hashes: proof.Hashes})
}

func TestAnEnvelopeThatIsTooLargeForTheExpressLaneNeedsADispatchForItsRelay(t *testing.T) {
	d := newDesk(t, func(f *genesis.File) { f.Parameters.MaxBlockBytes = 1 << 20 })
	d.finalize(d.Transfer("first", 1))
	d.Run(10 * time.Millisecond)
	var all []*instruction.Instruction
	for i := range 1500 {
		all = append(all, d.Transfer(fmt.Sprint("T-", i), 1))
	}
	bare := d.seal(all...)
	addressed := func(relay uint32, sentAt int64) []byte {
		return must.Get(ledgertest.Signer(1, 0).Dispatch(d.ID, bare, sentAt, relay))
	}
	now := time.Now().UnixMilli()
	for i, sent := range [][]byte{bare, addressed(1, now), addressed(0, 5), addressed(0, now)} {
		status := must.Get(d.Submit(d.ctx, &v1.SubmitRequest{Instructions: [][]byte{sent}})).Statuses[0]
		if isRejected := status.Rejection.GetField() == "dispatch"; isRejected != (i < 3) {
			t.Errorf("copy %d: %v", i, status)
		}
	}
}

func TestASuspendedMembersLargeEnvelopeIsRejectedAndNotDropped(t *testing.T) {
	d := newDesk(t, func(f *genesis.File) { f.Parameters.MaxBlockBytes = 1 << 20 })
	suspend := &instruction.Instruction{Kind: instruction.Suspend, Ref: "S", Expiry: 1 << 50, Subject: 1}
	suspend.Sign(d.ID, ledgertest.Signer(0, 0))
	suspend.Sign(d.ID, ledgertest.Signer(3, 0))
	d.finalize(suspend)
	var all []*instruction.Instruction
	for i := range 1500 {
		all = append(all, d.Transfer(fmt.Sprint("T-", i), 1))
	}
	sent := must.Get(ledgertest.Signer(1, 0).Dispatch(d.ID, d.seal(all...), time.Now().UnixMilli(), 0))
	if status := must.Get(d.Submit(d.ctx, &v1.SubmitRequest{Instructions: [][]byte{sent}})).Statuses[0]; status.Rejection.GetField() != "dispatch" {
		t.Errorf("it gets %v", status)
	}
}

func TestEachInstructionOfAnEnvelopeGetsItsOwnAnswer(t *testing.T) {
	d := newDesk(t)
	d.finalize(d.Transfer("retry", 1), d.Transfer("used", 1))
	d.Run(10 * time.Millisecond)
	toStranger := d.Transfer("stranger", 1)
	toStranger.To.Member = 999
	forged := d.seal(d.Transfer("a", 1), d.Transfer("b", 1))
	forged[len(forged)-40]++
	request := &v1.SubmitRequest{WaitMs: 60_000, Instructions: [][]byte{
		forged, d.seal(d.Transfer("new", 1), d.Transfer("retry", 1), d.Transfer("used", 2), toStranger, d.Transfer("new", 1)), d.Transfer("alone", 1).Encode(),
	}}
	separate := must.Get(d.Submit(d.ctx, request)).Statuses
	var got []string
	for _, status := range separate {
		got = append(got, status.Outcome+status.Rejection.GetField())
	}
	if want := []string{"signatures", "signatures", "settled", "settled", "ref", "unknown member", "settled", "settled"}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}

	request.SharedProofs = true
	answered := 0
	for _, final := range must.Get(d.Submit(d.ctx, request)).Finals {
		proven := must.Get(d.openShared(final))
		for i, index := range final.Shared.Indexes {
			answered++
			if r, whole := must.Get(proven.Receipt(i)), separate[index].Receipt; !bytes.Equal(r.Compact(), whole) || r.Order != d.verify(whole).Order {
				t.Errorf("the shared proof gives instruction %d another receipt", index)
			}
		}
	}
	if answered != 5 {
		t.Errorf("the shared proofs have %d receipts", answered)
	}
}

func TestASharedProofFailsWithAnyByteChanged(t *testing.T) {
	d := newDesk(t)
	ours := d.Transfer("ours", 1)
	d.finalize(d.Transfer("before", 1), ours, d.Transfer("after", 1))
	final := must.Get(d.Submit(d.ctx, &v1.SubmitRequest{Instructions: [][]byte{d.seal(ours, ours)}, SharedProofs: true})).Finals[0]
	block, proof := must.Get(must.Get(receipt.NewVerifier(d.Genesis)).VerifyBlock(final.Finality)), final.Shared
	for _, part := range [][]byte{proof.Leaves, proof.Hashes} {
		for i := range part {
			part[i]++
			if _, err := block.OpenShared(receipt.SharedProof{Count: proof.Count, Places: proof.Places, Leaves: proof.Leaves, Hashes: proof.Hashes}); err == nil {
				t.Errorf("it passes with byte %d of %d changed", i, len(part))
			}
			part[i]--
		}
	}
	must.Get(d.openShared(final))
}

func TestAnEnvelopeThatIsSentAgainGetsOnlyWhatIsWanted(t *testing.T) {
	d := newDesk(t)
	held := d.Transfer("held", 1)
	held.Schedule.Hold = true
	envelope := d.seal(d.Transfer("answered", 1), held, d.Transfer("wanted", 1))
	d.Offer(envelope)
	d.finalize()
	stream := must.Get(d.Settle(d.ctx))
	must.Do(stream.Send(&v1.SettleRequest{SentAtMs: 1, Instructions: [][]byte{envelope}, Unwanted: []byte{1}, StepsAfterHeight: 1, SharedProofs: true}))
	var answered []uint32
	for response := new(v1.SettleResponse); response.GetAcknowledgement() == nil; response = must.Get(stream.Receive()) {
		answered = append(answered, response.GetFinal().GetShared().GetIndexes()...)
	}
	if !slices.Equal(answered, []uint32{2}) {
		t.Errorf("it got the receipts of %v", answered)
	}
}

func TestARequestsEnvelopesHoldOnlySoMany(t *testing.T) {
	d := newDesk(t)
	envelope := d.seal(slices.Repeat([]*instruction.Instruction{d.Transfer("r", 1)}, 100)...)
	if _, err := d.Submit(d.ctx, &v1.SubmitRequest{Instructions: slices.Repeat([][]byte{envelope}, 41)}); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("got %v", err)
	}
}

func TestALargeEnvelopeIsTakenWithoutADispatch(t *testing.T) {
	if openbug.Fails(t, 683, "needs one that is addressed") {
		return
	}
	d := newDesk(t, func(f *genesis.File) { f.Parameters.MaxBlockBytes = 1 << 20 })
	var all []*instruction.Instruction
	for i := range 1500 {
		all = append(all, d.Transfer(fmt.Sprint("T-", i), 1))
	}
	if status := must.Get(d.Submit(d.ctx, &v1.SubmitRequest{Instructions: [][]byte{d.seal(all...)}})).Statuses[0]; status.Rejection != nil {
		t.Error(status.Rejection.Problem)
	}
}
