package api_test

import (
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func (d *desk) signedWith(version uint64, in *instruction.Instruction) *instruction.Instruction {
	signed := *in
	signed.Sign(d.ID, ledgertest.Signer(in.Sender(), version))
	return &signed
}

// keyReplacement has member 1 replace its first key.
func (d *desk) keyReplacement() *instruction.Instruction {
	return d.signedWith(0, &instruction.Instruction{Kind: instruction.ReplaceKey, Ref: "new key", Expiry: 1 << 50, By: 1, Key: ledgertest.Key(1, 1)})
}

func (d *desk) finalize(instructions ...*instruction.Instruction) {
	for _, in := range instructions {
		d.Offer(in.Encode())
	}
	d.Step()
	d.Step()
}

func TestARightGuessAtATradeGetsTheSameAnswerAsAWrongOne(t *testing.T) {
	d := newDesk(t)
	d.finalize(d.keyReplacement())
	d.finalize(d.signedWith(1, d.Transfer("secret", 500)))
	for name, sign := range map[string]func(*instruction.Instruction){
		"with no key":           func(in *instruction.Instruction) { in.Signatures[0].Bytes = [64]byte{} },
		"with the replaced key": func(*instruction.Instruction) {},
	} {
		right, wrong := d.Transfer("secret", 500), d.Transfer("secret", 501)
		sign(right)
		sign(wrong)
		if answers := d.submit(0, right, wrong); !proto.Equal(answers[0], answers[1]) {
			t.Errorf("%s: a right guess gets %v %v, and a wrong one %v", name, answers[0].Stage, answers[0].Rejection, answers[1])
		}
	}
}

func TestAReplacedKeyStillGetsTheReceiptsOfWhatItSigned(t *testing.T) {
	d := newDesk(t)
	d.finalize(d.Transfer("earlier", 1), d.keyReplacement())
	signedAfresh := d.Transfer("earlier", 1)
	signedAfresh.Expiry++
	for _, status := range d.submit(0, d.keyReplacement(), d.signedWith(0, signedAfresh), d.signedWith(1, signedAfresh)) {
		if status.Outcome != "settled" {
			t.Errorf("got %v", status)
		}
	}
}

// Each of these calls begins while the key is still good, and is still waiting
// when its successor signs the trade.
func TestAKeyThatIsReplacedWhileItWaitsGetsNoLaterReceipt(t *testing.T) {
	d := newDesk(t)
	node := d.Nodes[0]
	node.Fail(apitest.Censoring) // so that the guesses stay pending
	guess := [][]byte{d.Transfer("secret", 500).Encode()}
	stream := must.Get(d.Settle(d.ctx))
	must.Do(stream.Send(&v1.SettleRequest{SentAtMs: 1, Submission: 1, Instructions: guess}))
	must.Get(stream.Receive())
	receipts := make(chan []byte, 2)
	go func() {
		response, err := d.GetStatus(d.as(1), &v1.GetStatusRequest{Refs: []string{"secret"}, WaitMs: 1500})
		if connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("GetStatus: got a receipt or the wrong error: %v, %v", response != nil, err)
		}
		receipts <- nil
	}()
	go func() {
		receipts <- must.Get(d.Submit(d.ctx, &v1.SubmitRequest{Instructions: guess, WaitMs: 1500})).Statuses[0].Receipt
	}()
	for node.Submitted.Load() < 2 && d.ctx.Err() == nil {
		d.status(1, "secret")
	}
	d.finalize(d.keyReplacement(), d.signedWith(1, d.Transfer("secret", 500)))
	if final := must.Get(stream.Receive()).GetFinal(); final == nil || len(final.Receipts) > 0 {
		t.Errorf("Settle: got %d receipts", len(final.GetReceipts()))
	}
	if len(<-receipts)+len(<-receipts) > 0 {
		t.Error("Submit: got a receipt")
	}
}
