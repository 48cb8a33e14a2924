package client

import (
	"encoding/json"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
)

// desks submits for any member, and expects a receipt that survives its file.
type desks struct {
	*testing.T
	*Client
}

func openDesks(t *testing.T) desks {
	chain := startChain(t, 1)
	chain.Run(testInterval)
	return desks{t, warmClient(t, chain, nodesOf(chain))}
}

func (d desks) expect(want instruction.Outcome, ref string, in instruction.Instruction, signers ...instruction.Signer) {
	d.Helper()
	in.Ref, in.Expiry = ref, 1<<50
	r, err := d.Instruct(testContext(d.T), &in, signers...)
	if err != nil || r.Outcome != want {
		d.Fatalf("%s: got %+v, %v, want %v", ref, r, err, want)
	}
	file, _ := json.Marshal(r)
	if _, err := d.receipts.Verify(file); err != nil {
		d.Fatalf("%s: %v", ref, err)
	}
}

func (d desks) expectEnding(want instruction.Outcome, ref string, signer instruction.Signer) {
	d.Helper()
	if r, err := d.Await(testContext(d.T), signer, ref); err != nil || r.Outcome != want {
		d.Fatalf("%s ended as %+v, %v, want %v", ref, r, err, want)
	}
}

func (d desks) expectWaiting(want int, signer instruction.Signer, counterparty *uint64) {
	d.Helper()
	if waiting, err := d.OpenTrades(testContext(d.T), signer, counterparty); err != nil || len(waiting.Trades) != want {
		d.Fatalf("member %d sees %+v, %v, want %d waiting", signer.Member, waiting, err, want)
	}
}

func TestAnExpiredCopyUsesItsRef(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		d := openDesks(t)
		sender := ledgertest.Signer(1, 0)
		in := instruction.Instruction{Kind: instruction.FOP, Ref: "late", From: instruction.Account{Member: 1, ID: "0"}, To: instruction.Account{ID: "0"},
			ISIN: ledgertest.Bonds[0], Quantity: 1}
		send := func(expiry int64, want instruction.Outcome) uint64 {
			t.Helper()
			copied := in
			copied.Expiry = expiry
			r, err := d.Transfer(testContext(t), &copied, sender)
			if err != nil || r.Outcome != want {
				t.Fatalf("with expiry %d: got %+v, %v, want %v", expiry, r, err, want)
			}
			return r.Height
		}
		if first := send(1, instruction.Expired); send(2, instruction.Expired) != first || send(1<<50, instruction.Expired) != first {
			t.Error("every copy should get the receipt of the first")
		}
	})
}

func TestTwoDesksMatchAndCancel(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		d := openDesks(t)
		seller, buyer, outsider := ledgertest.Signer(1, 0), ledgertest.Signer(2, 0), ledgertest.Signer(3, 0)
		from, to, bond := instruction.Account{Member: 1, ID: "7"}, instruction.Account{Member: 2, ID: "8"}, ledgertest.Bonds[2]
		d.expect(instruction.Settled, "issue", instruction.Instruction{Kind: instruction.Issue, By: 1, To: from, ISIN: bond, Quantity: 10}, seller)
		d.expect(instruction.Settled, "fund", instruction.Instruction{Kind: instruction.Fund, By: 2, To: to, Currency: "EUR", Amount: 99}, buyer)
		deliver := instruction.Instruction{Kind: instruction.Deliver, From: from, To: to, ISIN: bond, Quantity: 10, Currency: "EUR", Amount: 99}
		receive := deliver
		receive.Kind = instruction.Receive

		d.expect(instruction.Unmatched, "sale", deliver, seller)
		d.expectWaiting(1, buyer, nil)
		d.expectWaiting(1, buyer, &seller.Member)
		d.expectWaiting(0, buyer, &outsider.Member)
		d.expectWaiting(0, outsider, &seller.Member)
		d.expect(instruction.Settled, "purchase", receive, buyer)
		d.expectEnding(instruction.Settled, "sale", seller)
		d.expect(instruction.Settled, "sale", deliver, seller) // a retry gets the ending

		d.expect(instruction.Unmatched, "mistake", receive, buyer)
		d.expect(instruction.NothingToCancel, "meddle", instruction.Instruction{Kind: instruction.Cancel, By: 1, Target: "mistake"}, seller)
		d.expect(instruction.Settled, "cancel", instruction.Instruction{Kind: instruction.Cancel, By: 2, Target: "mistake"}, buyer)
		d.expectEnding(instruction.Cancelled, "mistake", buyer)
		d.expectWaiting(0, seller, nil)
	})
}

func TestNewcomerIsAdmittedReplacesItsKeyAndIsSuspended(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		d := openDesks(t)
		first, second, old, current := ledgertest.Signer(0, 0), ledgertest.Signer(3, 0), ledgertest.Signer(5, 0), ledgertest.Signer(5, 1)
		transfer := instruction.Instruction{Kind: instruction.FOP, From: instruction.Account{Member: 5, ID: "0"}, To: instruction.Account{ID: "0"},
			ISIN: apitest.Bond, Quantity: 1}
		d.expect(instruction.Settled, "admit", instruction.Instruction{Kind: instruction.Admit, Subject: 5, Key: ledgertest.Key(5, 0)}, second, first)
		d.expect(instruction.Settled, "replace", instruction.Instruction{Kind: instruction.ReplaceKey, By: 5, Key: ledgertest.Key(5, 1)}, old)

		stolen := transfer
		stolen.Ref, stolen.Expiry = "empty", 1<<50
		if _, err := d.Transfer(testContext(t), &stolen, old); !isUndecidedFor(err, instruction.KeyReplaced) {
			t.Fatalf("with the old key: %v", err)
		}
		d.expect(instruction.UnknownAccount, "unopened", transfer, current)
		d.expect(instruction.Settled, "open", instruction.Instruction{Kind: instruction.Open, To: transfer.From}, current)
		d.expect(instruction.ShortOfSecurities, "empty", transfer, current)
		d.expect(instruction.Settled, "suspend", instruction.Instruction{Kind: instruction.Suspend, Subject: 5}, first, second)
		d.expect(instruction.MemberSuspended, "suspended", transfer, current)
	})
}
