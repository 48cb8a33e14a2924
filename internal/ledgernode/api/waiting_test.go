package api_test

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

const crowd = 500

// watchAll sends instructions on a stream. Once a block has had them, count returns how many of them got a receipt.
func (d *desk) watchAll(instructions []*instruction.Instruction) (count func() int) {
	request := &v1.SettleRequest{SentAtMs: 1, Submission: 1}
	for _, in := range instructions {
		request.Instructions = append(request.Instructions, in.Encode())
	}
	stream := must.Get(d.Settle(d.ctx))
	must.Do(stream.Send(request))
	for must.Get(stream.Receive()).GetAcknowledgement() == nil {
	}
	return func() int {
		answered := map[uint32]bool{}
		for {
			final := must.Get(stream.Receive()).GetFinal()
			for _, sent := range final.GetReceipts() {
				answered[sent.Index] = true
			}
			if final.GetComplete() {
				return len(answered)
			}
		}
	}
}

func (d *desk) expectLinearWork() {
	d.t.Helper()
	if comparisons := d.Nodes[0].Server().Comparisons(); comparisons > 2*crowd {
		d.t.Errorf("%d comparisons for %d watches", comparisons, crowd)
	}
}

func TestManyInstructionsUnderOneRefCostOneComparisonEach(t *testing.T) {
	for name, vary := range map[string]func(in *instruction.Instruction, i int){
		"with other terms":    func(in *instruction.Instruction, i int) { in.Quantity += uint64(i) },
		"with other expiries": func(in *instruction.Instruction, i int) { in.Expiry = int64(1 + i) },
		"that are copies":     func(*instruction.Instruction, int) {},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			var all []*instruction.Instruction
			for first := d.Transfer("one", 1); len(all) < crowd; {
				in := *first
				vary(&in, len(all))
				all = append(all, d.signedWith(0, &in))
			}
			count := d.watchAll(all)
			d.finalize()
			want := crowd
			if name == "with other terms" {
				want = 1
			}
			if answered := count(); answered != want {
				t.Errorf("%d of %d got a receipt", answered, crowd)
			}
			d.expectLinearWork()
		})
	}
}

// The watches stay, since their key has been replaced, and each hold and release gives their trade another leaf.
func TestWatchesThatMayNotReadATradeAreNotComparedWithEachOfItsSteps(t *testing.T) {
	d := newDesk(t)
	d.Nodes[0].Fail(apitest.Censoring)
	trade := d.Transfer("trade", 2*apitest.Holding)
	trade.Schedule.Wait = true
	count := d.watchAll(slices.Repeat([]*instruction.Instruction{d.signedWith(0, trade)}, crowd))
	block := []*instruction.Instruction{d.keyReplacement(), d.signedWith(1, trade)}
	for i := range 20 {
		kind := []instruction.Kind{instruction.Hold, instruction.Release}[i%2]
		block = append(block, d.signedWith(1, &instruction.Instruction{Kind: kind, Ref: fmt.Sprint(i), By: 1, Target: "trade", Expiry: 1 << 50}))
	}
	d.finalize(block...)
	if answered := count(); answered != 0 {
		t.Errorf("%d got a receipt", answered)
	}
	d.expectLinearWork()
}

// Member 2 holds a trade that member 1 has signed. Its copies get no outcome, so their watches stay.
func TestCopiesOfAMembersInstructionKeepNobodyOut(t *testing.T) {
	d := newDesk(t)
	d.Nodes[0].Fail(apitest.Censoring)
	bait := d.Transfer("bait", 1)
	copies := &v1.SubmitRequest{Instructions: slices.Repeat([][]byte{bait.Encode()}, 1024)}
	for range 33 {
		must.Get(d.Submit(d.ctx, copies))
	}
	d.Nodes[0].Fail(apitest.None)
	if got := d.acknowledgementOf(d.Transfer("new", 1), bait); got.Retry != nil || !slices.Equal(got.AskAgain, []uint32{1}) {
		t.Fatalf("the member's own submission gets %v", got)
	}
	d.finalize()
	for _, ref := range []string{"new", "bait"} {
		if status := d.status(1, ref); status.Outcome != "settled" {
			t.Errorf("got %v", status)
		}
	}
}

// A counterparty can ask to be sent a trade's ending as often as it likes.
func TestASessionThatWillNotBeSentAnEndingIsToldToAskAgain(t *testing.T) {
	d := newDesk(t)
	held := d.Transfer("held", 1)
	held.Schedule.Hold = true
	held = d.signedWith(0, held)
	d.finalize(held)
	if got := d.acknowledgementOf(slices.Repeat([]*instruction.Instruction{held}, 9)...); !slices.Equal(got.AskAgain, []uint32{8}) {
		t.Errorf("got %v", got)
	}
}

func TestASessionThatFindsNoPlaceAtATradesFirstStepIsToldToAskAgain(t *testing.T) {
	d := newDesk(t)
	held := d.Transfer("held", 1)
	held.Schedule.Hold = true
	held = d.signedWith(0, held)
	d.watchAll(slices.Repeat([]*instruction.Instruction{held}, 8))
	stream := must.Get(d.Settle(d.ctx))
	must.Do(stream.Send(&v1.SettleRequest{SentAtMs: 1, Submission: 7, Instructions: [][]byte{held.Encode()}}))
	for must.Get(stream.Receive()).GetAcknowledgement() == nil {
	}
	d.finalize()
	d.finalize()
	for len(must.Get(stream.Receive()).GetFinal().GetReceipts()) == 0 {
	}
	if next := must.Get(stream.Receive()); next.GetAskAgain() != 7 {
		t.Error("after its step the session hears of the next block, as if it were to be sent the ending")
	}
}

// A retry under a replaced key has the admission check read its block. Here that takes for ever.
func TestAMembersReadsOfOldBlocksHoldUpNobodyElse(t *testing.T) {
	d := newDesk(t)
	node, old, others := d.Nodes[0], d.Transfer("old", 1), d.Transfer("another's", 1)
	others.From.Member, others.Signatures = 3, nil
	others.Sign(d.ID, ledgertest.Signer(3, 0))
	d.finalize(old, others, d.keyReplacement())
	for range 8 {
		d.Step()
	}
	var flood sync.WaitGroup
	defer flood.Wait()
	defer node.Ledger().AwaitTurn(1, 1)()
	calls := int64(runtime.GOMAXPROCS(0) + 1) // More than there are turns at the admission check.
	for range calls {
		flood.Go(func() { d.Submit(d.ctx, &v1.SubmitRequest{Instructions: [][]byte{old.Encode()}}) })
	}
	for node.Checked.Load() < calls {
		must.Succeed(t, d.ctx.Err())
		time.Sleep(time.Millisecond)
	}
	if status := d.submit(0, others)[0]; status.Outcome != "settled" {
		t.Errorf("another member's retry got %v", status)
	}
}

func TestANodeThatCannotDeliverReceiptsDoesNotClaimHealth(t *testing.T) {
	d := newDesk(t)
	server := d.Nodes[0].Server()
	await := func(condition api.Condition) {
		for must.Get(d.GetNetwork(d.ctx, &v1.GetNetworkRequest{})).Condition != condition {
			server.Prolong()
			time.Sleep(time.Millisecond)
		}
	}
	await(api.Healthy) // A server that has yet to start would have nothing to deliver for the block below.
	func() {
		defer server.Jam()()
		d.finalize()
		await(api.Stalled)
	}()
	await(api.Healthy)
}

func TestAStreamOfOutcomesEndsWithItsKey(t *testing.T) {
	d := newDesk(t)
	d.finalize(d.Transfer("earlier", 1))
	stream := must.Get(d.WatchOutcomes(d.as(1), &v1.WatchOutcomesRequest{FromHeight: 1}))
	if !stream.Receive() || len(stream.Msg().Inclusions) != 1 {
		t.Fatalf("the key's own block gave %v, %v", stream.Msg(), stream.Err())
	}
	d.finalize(d.keyReplacement(), d.signedWith(1, d.Transfer("secret", 500)))
	for stream.Receive() {
		if count := len(stream.Msg().Inclusions); count > 0 {
			t.Fatalf("a replaced key got %d outcomes", count)
		}
	}
	if connect.CodeOf(stream.Err()) != connect.CodeUnauthenticated {
		t.Errorf("the stream ended with %v", stream.Err())
	}
}
