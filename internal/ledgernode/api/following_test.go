package api_test

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestAStepIsNeverGivenAsAnOutcomeAndEndsNoWait(t *testing.T) {
	d := newDesk(t)
	d.Run(10 * time.Millisecond)
	held := d.Transfer("held", 1)
	held.Schedule.Hold = true
	held.Sign(d.ID, ledgertest.Signer(1, 0))
	request := &v1.SubmitRequest{Instructions: [][]byte{held.Encode()}, WaitMs: 60_000, StepsAfterHeight: new(uint64(0))}
	step := must.Get(d.Submit(d.ctx, request)).Statuses[0]
	if step.Stage != v1.Stage_STAGE_OPEN || step.Outcome != "" || step.Receipt != nil || step.Step != "on hold" || d.verify(step.StepReceipt).Outcome != instruction.OnHold {
		t.Fatalf("its first step is %v", step)
	}
	const wait = 100 * time.Millisecond
	if start := time.Now(); d.submit(uint32(wait.Milliseconds()), held)[0].Step != step.Step || time.Since(start) < wait {
		t.Error("a retry did not wait for the ending, or lost the step")
	}
	release := &instruction.Instruction{Kind: instruction.Release, Ref: "release", By: 1, Target: "held", Expiry: 1 << 50}
	release.Sign(d.ID, ledgertest.Signer(1, 0))
	d.submit(0, release)
	awaiting := &v1.GetStatusRequest{Refs: []string{"held"}, WaitMs: 60_000, StepsAfterHeight: &step.Height}
	if ending := must.Get(d.GetStatus(d.as(1), awaiting)).Statuses[0]; ending.Stage != v1.Stage_STAGE_FINAL || ending.Outcome != "settled" || ending.StepReceipt != nil {
		t.Errorf("its ending is %v", ending)
	}
}

// The call can't return before the older trade has ended, and the newer one has ended by then.
func TestACallThatWaitsForOneTradeGivesTheNewestStatusOfAnother(t *testing.T) {
	d := newDesk(t)
	d.Run(10 * time.Millisecond)
	var heights []uint64
	for _, ref := range []string{"older", "newer"} {
		held := d.Transfer(ref, 1)
		held.Schedule.Hold = true
		held.Sign(d.ID, ledgertest.Signer(1, 0))
		request := &v1.SubmitRequest{Instructions: [][]byte{held.Encode()}, WaitMs: 60_000, StepsAfterHeight: new(uint64(0))}
		heights = append(heights, must.Get(d.Submit(d.ctx, request)).Statuses[0].Height)
	}
	answer := make(chan *v1.GetStatusResponse)
	go func() {
		answer <- must.Get(d.GetStatus(d.as(1), &v1.GetStatusRequest{Refs: []string{"older", "newer"}, WaitMs: 60_000, StepsAfterHeight: &heights[0]}))
	}()
	time.Sleep(200 * time.Millisecond) // for the call's first look
	for _, ref := range []string{"newer", "older"} {
		release := &instruction.Instruction{Kind: instruction.Release, Ref: "release-" + ref, By: 1, Target: ref, Expiry: 1 << 50}
		release.Sign(d.ID, ledgertest.Signer(1, 0))
		d.submit(60_000, release)
	}
	if newer := (<-answer).Statuses[1]; newer.Outcome != "settled" {
		t.Errorf("the newer trade is %v", newer.Stage)
	}
}

func TestAPayoutsStreamGetsNoHoldersLeaf(t *testing.T) {
	d := newDesk(t)
	d.Run(10 * time.Millisecond)
	from := instruction.Account{Member: 1, ID: "0"}
	fund := &instruction.Instruction{Kind: instruction.Fund, Ref: "fund", By: 2, To: from, Currency: "EUR", Amount: 1 << 40, Expiry: 1 << 50}
	coupon := &instruction.Instruction{Kind: instruction.Coupon, Ref: "coupon", From: from, ISIN: apitest.Bond, Quantity: 100, Currency: "EUR", Amount: 1, Expiry: 1 << 50}
	fund.Sign(d.ID, ledgertest.Signer(2, 0))
	coupon.Sign(d.ID, ledgertest.Signer(1, 0))
	d.submit(60_000, fund)
	stream := must.Get(d.Settle(d.ctx))
	must.Succeed(t, stream.Send(&v1.SettleRequest{SentAtMs: 1, Submission: 1, Instructions: [][]byte{coupon.Encode()}}))
	for {
		final := must.Get(stream.Receive()).GetFinal()
		for _, sent := range final.GetReceipts() {
			r := d.verify(receipt.Join(final.Finality, sent.Inclusion))
			if r.Instruction.Kind != instruction.Coupon || r.Outcome.Refused() {
				t.Fatalf("got a %v that is %v", r.Instruction.Kind, r.Outcome)
			}
			if r.Outcome.Ended() {
				return
			}
		}
	}
}
