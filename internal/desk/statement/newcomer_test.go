package statement

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestAMemberHasAStatementOnTheDayOfItsAdmission(t *testing.T) {
	p, account := newPast(t), instruction.Account{Member: 5, ID: "1"}
	gift := p.Transfer("gift", 7)
	gift.To, gift.Signatures = account, nil
	for _, step := range []struct {
		in      *instruction.Instruction
		signers []uint64
	}{
		{&instruction.Instruction{Kind: instruction.Admit, Ref: "admit", Expiry: 1 << 50, Subject: 5, Key: ledgertest.Key(5, 0)}, []uint64{0, 3}},
		{&instruction.Instruction{Kind: instruction.Open, Ref: "open", Expiry: 1 << 50, To: account, Unsolicited: true}, []uint64{5}},
		{gift, []uint64{1}},
	} {
		for _, member := range step.signers {
			step.in.Sign(p.ID, p.signer(member))
		}
		p.Offer(step.in.Encode())
		p.stepAt(time.Hour, 3)
	}
	p.connect()
	s, err := Draw(p.past(), p.client, p.signer(5), 0, 0)
	must.Succeed(t, err)
	if len(s.Opening) != 0 || len(s.Movements) != 1 || len(s.Closing) != 1 || s.Closing[0].Quantity != 7 {
		t.Fatalf("it opens with %v, moves %v, and closes with %v", s.Opening, s.Movements, s.Closing)
	}
	file := must.Get(s.MarshalProven())
	if _, err := Verify(p.client.Verifier(), file); err != nil {
		t.Error(err)
	}
	if _, err := Verify(p.client.Verifier(), bytes.Replace(file, []byte(`"member": "5"`), []byte(`"member": "6"`), 1)); err == nil {
		t.Error("it verifies as another newcomer's")
	}

	hidden := newTally(p.Genesis.Calendar(), Period{FirstHeight: 1, LastHeight: 3}, &receipt.Books{Member: 2})
	must.Succeed(t, hidden.read(p.past(), p.client, p.signer(2)))
	if _, err := Verify(p.client.Verifier(), must.Get(must.Get(hidden.finish()).MarshalProven())); err == nil {
		t.Error("a founder has left out its opening positions")
	}
}
