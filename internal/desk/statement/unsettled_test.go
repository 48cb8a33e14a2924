package statement

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func (p *past) send(in instruction.Instruction) {
	in.Expiry = 1 << 50
	in.Sign(p.ID, p.signer(in.Sender()))
	p.Offer(in.Encode())
}

func TestABuyerIsShownTheSellersAmountOnEveryDay(t *testing.T) {
	p := newPast(t, func(file *genesis.File) {
		file.Settlement.Tolerances = []genesis.Tolerance{{Currency: "EUR", Small: 200, Threshold: 1e7, Large: 2500}}
	})
	side := instruction.Instruction{Kind: instruction.Receive, Ref: "T", From: instruction.Account{Member: 1, ID: "0"}, To: instruction.Account{Member: 3, ID: "0"},
		ISIN: apitest.Bond, Quantity: 5, Currency: "EUR", Amount: 1000, Schedule: instruction.Schedule{Due: p.began.UnixMilli(), Wait: true}}
	p.send(side)
	side.Kind, side.Amount = instruction.Deliver, 1020
	p.send(side)
	for number := range 4 {
		p.stepAt(time.Duration(number)*day+time.Hour, 24)
	}
	p.connect()
	for number := range 3 {
		if waiting := p.drawDay(3, number).Waiting; len(waiting) != 1 || waiting[0].Amount != 1020 {
			t.Errorf("on day %d it waits for %+v", number, waiting)
		}
	}
	if open := must.Get(p.client.OpenTrades(p.past(), p.signer(3), nil)).Trades; open[0].SellersAmount != 1020 {
		t.Errorf("it is listed as %+v", open)
	}

	s := p.drawDay(3, 0)
	for _, asAtFirst := range []bool{false, true} {
		file := must.Get(must.Get(s.proof.draw(p.client.Verifier(), 3, s.Period, asAtFirst)).MarshalProven())
		if read, err := Verify(p.client.Verifier(), file); err != nil || read.HasOldFaults != asAtFirst {
			t.Errorf("a file with the old faults (%t) gives %v", asAtFirst, err)
		}
	}
}

func TestARowBlamesWhoeverIsAwaited(t *testing.T) {
	owner, taker := instruction.Account{Member: 1, ID: "0"}, instruction.Account{Member: 2, ID: "0"}
	take := instruction.Instruction{Kind: instruction.EndPledge, By: 2, From: owner.PledgedTo(2), To: taker, ISIN: apitest.Bond, Quantity: 1}
	pledge := instruction.Instruction{Kind: instruction.Pledge, Subject: 2, From: owner, To: take.From, ISIN: apitest.Bond, Quantity: 1}
	for want, open := range map[[2]string]receipt.OpenInstruction{
		{"counterparty", "us"}: {Instruction: take, Step: instruction.OnHold, Progress: instruction.Progress{Held: instruction.FromSide}},
		{"us", "counterparty"}: {Instruction: pledge, Step: instruction.AwaitingSecurities},
		{"", ""}:               {Instruction: pledge, Step: instruction.AwaitingDate},
	} {
		calendar := new(genesis.File).Calendar()
		if got := [2]string{unsettled(open, 1, calendar).AtFault, unsettled(open, 2, calendar).AtFault}; got != want {
			t.Errorf("for a %v that is %v, the owner and the taker read %q", open.Instruction.Kind, open.Step, got)
		}
	}
}

func TestAClosingLegNeverGivesUp(t *testing.T) {
	repo := instruction.Instruction{Kind: instruction.DVP, Schedule: instruction.Schedule{GiveUp: 5000, Repo: instruction.Repo{Due: 9000, Amount: 1}}}
	open := receipt.OpenInstruction{Instruction: repo, Step: instruction.AwaitingDate, Progress: instruction.Progress{Closing: true}}
	if row := unsettled(open, 0, new(genesis.File).Calendar()); !row.Time.IsZero() {
		t.Errorf("it gives up at %v", row.Time)
	}
}
