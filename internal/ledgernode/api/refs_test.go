package api_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func forgetful(file *genesis.File) { file.Parameters.RefsKept = 0 }

func (d *desk) checked(ref string, height uint64) *instruction.Instruction {
	in := d.Transfer(ref, 1)
	in.Checked = height
	return d.signedWith(0, in)
}

func TestEachRejectionHasItsReason(t *testing.T) {
	d := newDesk(t, forgetful)
	d.finalize(d.Transfer("T-5", 1))
	d.finalize()
	final := d.Nodes[0].Ledger().Final().Height
	forged, malformed, toStranger := d.Transfer("T-6", 1), d.Transfer("T-6", 0), d.Transfer("T-6", 1)
	forged.Quantity, toStranger.To.Member = 2, 999
	suspension := func(by uint64) *instruction.Instruction {
		in := &instruction.Instruction{Kind: instruction.Suspend, Ref: "S", Expiry: 1 << 50, By: by, Subject: 77}
		in.Sign(d.ID, ledgertest.Signer(by, 0))
		return in
	}
	for in, want := range map[*instruction.Instruction]v1.Reason{
		d.Transfer("T-6", 1):                         v1.Reason_REASON_UNSPECIFIED,
		d.checked("T-4", final+ledger.CheckedLead):   v1.Reason_REASON_UNSPECIFIED,
		d.checked("T-4", final+ledger.CheckedLead+1): v1.Reason_REASON_CHECKED_AHEAD,
		d.Transfer("T-4", 1):                         v1.Reason_REASON_CHECK_HISTORY,
		d.Transfer("T-5", 2):                         v1.Reason_REASON_USED,
		forged:                                       v1.Reason_REASON_BAD_SIGNATURE,
		malformed:                                    v1.Reason_REASON_MALFORMED,
		d.signedWith(0, toStranger):                  v1.Reason_REASON_UNKNOWN_KEY,
		d.signedWith(1, d.Transfer("T-6", 1)):        v1.Reason_REASON_UNKNOWN_KEY,
		suspension(0):                                v1.Reason_REASON_SIGNERS_MISSING,
		suspension(2):                                v1.Reason_REASON_NOT_PERMITTED,
	} {
		if got := d.submit(0, in)[0]; got.GetRejection().GetReason() != want || (got.Stage == v1.Stage_STAGE_PENDING) != (want == 0) {
			t.Errorf("want %v, got %v", want, got)
		}
	}
	if old, fresh := d.status(1, "T-3"), d.status(1, "T-9"); old.ForgottenHeight == 0 || fresh.ForgottenHeight != 0 {
		t.Errorf("below the floor it says %v, and above it %v", old, fresh)
	}
}

func TestAForgottenRefGetsItsFirstAnswerEvenIfThatIsExpiredOrVoid(t *testing.T) {
	d := newDesk(t, forgetful)
	late := d.Transfer("late", 1)
	late.Expiry = 1
	d.finalize(d.signedWith(0, late), d.signedWith(0, &instruction.Instruction{Kind: instruction.Void, Ref: "void", Expiry: 1 << 50, By: 1}))
	d.finalize(d.Transfer("late", 1), d.Transfer("void", 1))
	got := d.submit(0, d.Transfer("late", 1), d.Transfer("void", 1))
	if got[0].Outcome != "expired" || got[1].GetRejection().GetReason() != v1.Reason_REASON_USED || d.status(1, "void").Outcome != "cancelled" {
		t.Errorf("got %v", got)
	}
}

func TestAReservedCopySettlesAfterItsBarHasRisen(t *testing.T) {
	d := newDesk(t, forgetful)
	reserve := &instruction.Instruction{Kind: instruction.Reserve, Ref: "R", Expiry: 1 << 50, By: 2, Target: "T-1", TargetSender: new(uint64(1)), Until: instruction.MaxTime}
	reserve.Sign(d.ID, ledgertest.Signer(2, 0))
	d.finalize(reserve, d.Transfer("T-9", 1))
	d.finalize(d.Transfer("T-1", 1), d.Transfer("T-2", 1))
	first := d.status(1, "T-1")
	d.finalize(d.Transfer("T-1", 1))
	if again, other := d.status(1, "T-1"), d.status(1, "T-2"); first.Outcome != "settled" || again.Height != first.Height || other.Stage != v1.Stage_STAGE_UNKNOWN {
		t.Errorf("it is %q at %d, and then at %d. The other is %v", first.Outcome, first.Height, again.Height, other)
	}
}

func TestOnlyTheSendersTokenGetsTheReceiptOfOtherTerms(t *testing.T) {
	d := newDesk(t)
	d.finalize(d.Transfer("ref", 1))
	other := [][]byte{d.Transfer("ref", 2).Encode()}
	for caller, ctx := range map[string]func() context.Context{
		"the sender": func() context.Context { return d.as(1) }, "the receiver": func() context.Context { return d.as(2) }, "anyone": t.Context,
	} {
		stream := must.Get(d.Settle(ctx()))
		must.Do(stream.Send(&v1.SettleRequest{SentAtMs: 1, Submission: 1, Instructions: other}))
		var acknowledgement *v1.Acknowledgement
		for acknowledgement == nil {
			acknowledgement = must.Get(stream.Receive()).GetAcknowledgement()
		}
		for _, first := range [][]byte{must.Get(d.Submit(ctx(), &v1.SubmitRequest{Instructions: other})).Statuses[0].FirstUse, acknowledgement.FirstUses[0]} {
			if (first != nil) != (caller == "the sender") || first != nil && d.verify(first).Instruction.Quantity != 1 {
				t.Errorf("%s gets %d bytes", caller, len(first))
			}
		}
	}
}

func TestAStreamIsToldToAskAgainOnceAPendingCopyCannotUseItsRef(t *testing.T) {
	for name, ref := range map[string]string{"other terms have used it": "T-1", "its bar has risen": "T-2"} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, forgetful)
			d.Nodes[0].Fail(apitest.Censoring)
			stream := must.Get(d.Settle(d.ctx))
			must.Do(stream.Send(&v1.SettleRequest{SentAtMs: 1, Submission: 7, Instructions: [][]byte{d.Transfer("T-1", 1).Encode()}}))
			for must.Get(stream.Receive()).GetAcknowledgement() == nil {
			}
			d.finalize(d.Transfer(ref, 2))
			d.Run(20 * time.Millisecond)
			for news := new(v1.SettleResponse); news.GetAskAgain() != 7; news = must.Get(stream.Receive()) {
				if len(news.GetFinal().GetReceipts()) > 0 {
					t.Fatal("it has been sent another instruction's receipt")
				}
			}
		})
	}
}
