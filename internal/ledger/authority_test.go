package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// These tests take a key or a role away from under something that waits on it. Member 1 issues the bond, and 0, 1 and 3 are the operators.

var tradedBond = ledgertest.Bonds[1]

func accountZero(member uint64) instruction.Account {
	return instruction.Account{Member: member, ID: "0"}
}

// distantCoupon has its record time at once, and is due in the last year that there is.
func distantCoupon(issuer uint64) instruction.Instruction {
	return instruction.Instruction{Kind: instruction.Coupon, From: accountZero(issuer), ISIN: tradedBond, Quantity: 1000, Currency: "USD", Amount: 1,
		Schedule: instruction.Schedule{Due: instruction.MaxTime - 1e9}}
}

// distantRepayment freezes the bond for as long as it is open.
func distantRepayment(approver uint64) instruction.Instruction {
	in := distantCoupon(1)
	in.Kind, in.Subject = instruction.Repay, approver
	return in
}

var oneBond = instruction.Instruction{Kind: instruction.FOP, From: accountZero(2), To: accountZero(77), ISIN: tradedBond, Quantity: 1}

func keyChange(kind instruction.Kind, member uint64) instruction.Instruction {
	return instruction.Instruction{Kind: kind, By: member, Key: ledgertest.Key(member, 1)}
}

func (c *council) expectLeaves(block Block, instructions []instruction.Instruction, want ...instruction.Outcome) {
	c.Helper()
	if got := c.run(block, instructions...); !slices.Equal(got, want) {
		c.Fatalf("got %v, want %v", got, want)
	}
}

func only(in instruction.Instruction) []instruction.Instruction { return []instruction.Instruction{in} }

func TestRevokingAKeyCancelsThePayoutsThatItSigned(t *testing.T) {
	for _, signer := range []uint64{0, 1, 3} {
		c := newCouncil(t, 4)
		c.expect(instruction.AwaitingDate, distantRepayment(0))
		c.expect(instruction.Settled, keyChange(instruction.RevokeKey, 77))
		c.expect(instruction.BeingRepaid, oneBond)
		c.expectLeaves(Block{}, only(keyChange(instruction.RevokeKey, signer)), instruction.Cancelled, instruction.Settled)
		c.expect(instruction.Settled, oneBond)
	}
}

func TestAFormerIssuersPayoutsLeaveTheBondToTheNext(t *testing.T) {
	dismissal := instruction.Instruction{Kind: instruction.Dismiss, Subject: 1, Governance: instruction.Governance{Role: instruction.Issuer}}
	assignment := instruction.Instruction{Kind: instruction.Assign, Subject: 3, Governance: instruction.Governance{Asset: tradedBond}}
	for _, removal := range []instruction.Instruction{dismissal, assignment} {
		c := newCouncil(t, 4)
		c.run(Block{}, distantRepayment(0), distantCoupon(1), distantCoupon(1), distantCoupon(1))
		c.expect(instruction.TooManyOpen, distantCoupon(1))
		c.expectLeaves(Block{}, only(removal), append(slices.Repeat([]instruction.Outcome{instruction.NotPermitted}, 4), instruction.Settled)...)
		c.expect(instruction.Settled, oneBond)
		c.expect(instruction.Settled, assignment)
		c.expect(instruction.AwaitingDate, distantCoupon(3))
	}
}

func TestARepaymentEndsWhenItsApproverIsNoLongerAnOperator(t *testing.T) {
	c := newCouncil(t, 4)
	c.run(Block{}, distantRepayment(3), distantCoupon(1))
	remaining := []epoch.Operator{{Member: 0, Key: genesis.Key(ledgertest.Key(0, 0))}, {Member: 1, Key: genesis.Key(ledgertest.Key(1, 0))}}
	c.expect(instruction.Settled, c.approved(&epoch.SetOperators{Operators: remaining, Threshold: 2}, 0, 1))
	c.expectLeaves(Block{Starts: c.Membership().Succession().Change.Number}, nil)
	c.expectLeaves(Block{Retires: true}, nil, instruction.NotPermitted)
	c.expect(instruction.Settled, oneBond)
}

func TestARepaymentEndsWhenTheThresholdRisesAboveItsApprovers(t *testing.T) {
	c := newCouncil(t, 4)
	c.expect(instruction.AwaitingDate, distantRepayment(3))
	c.expect(instruction.Settled, c.approved(c.operators(3, 0, 1, 2, 3), 0, 1))
	c.expectLeaves(Block{Starts: c.Membership().Succession().Change.Number}, nil)
	c.expectLeaves(Block{Retires: true}, nil, instruction.NotPermitted)
}

func TestASuspensionOrANewKeyLeavesAPayoutOpen(t *testing.T) {
	c := newCouncil(t, 4)
	c.expect(instruction.AwaitingDate, distantRepayment(3))
	c.expect(instruction.Settled, instruction.Instruction{Kind: instruction.Suspend, Subject: 3})
	c.expect(instruction.Settled, keyChange(instruction.ReplaceKey, 3))
	c.expect(instruction.Settled, instruction.Instruction{Kind: instruction.Dismiss, Subject: 3, Governance: instruction.Governance{Role: instruction.Issuer}})
	c.expect(instruction.BeingRepaid, oneBond)
}

func TestAPayoutThatIsPayingOutlivesItsIssuer(t *testing.T) {
	c, now := newCouncil(t, 4), distantCoupon(1)
	now.ISIN, now.Currency, now.Schedule = ledgertest.Bonds[2], "EUR", instruction.Schedule{}
	c.expect(instruction.Settled, instruction.Instruction{Kind: instruction.Issue, By: 1, To: accountZero(2), ISIN: now.ISIN, Quantity: 1})
	c.expect(instruction.Settled, instruction.Instruction{Kind: instruction.Register, By: 2, Governance: instruction.Governance{Asset: "EUR"}})
	c.expect(instruction.Paying, now)
	c.expect(instruction.Settled, instruction.Instruction{Kind: instruction.Dismiss, Subject: 1, Governance: instruction.Governance{Role: instruction.Issuer}})
	c.expect(instruction.Settled, keyChange(instruction.RevokeKey, 1))
	c.expectLeaves(Block{}, nil, instruction.Settled, instruction.Settled)
}

func TestRevokingAKeyRetractsTheAmendmentsThatItApproved(t *testing.T) {
	c := newCouncil(t, 4)
	c.expect(instruction.Settled, c.upgrade())
	c.expect(instruction.Settled, c.setStake(0, 99))
	c.expect(instruction.Settled, keyChange(instruction.RevokeKey, 3))
	if waiting := c.Membership().Governance().Waiting; len(waiting) != 1 || c.Membership().Succession().Next.Version != genesis.NewestVersion {
		t.Fatalf("%d wait, and the proposed change is to version %d", len(waiting), c.Membership().Succession().Next.Version)
	}
	c.run(Block{Starts: c.Membership().Succession().Change.Number}, keyChange(instruction.RevokeKey, 1))
	c.run(Block{Retires: true})
	if got := c.Membership().Succession().Epoch.Validators[0].Stake; got != 99 {
		t.Errorf("a change that had started was taken back: the stake is %d", got)
	}
}

func TestAnOperatorsKeyGovernsNoMoreOnceItsRootsHaveRevokedIt(t *testing.T) {
	c := newCouncil(t, 4)
	c.expect(instruction.Settled, c.setStake(0, 98))
	c.expect(instruction.Settled, instruction.Instruction{Kind: instruction.AddUser, By: 1, Key: keyOfUser("rob"), Rights: &instruction.Rights{Name: "rob", Role: instruction.Root}})
	c.expect(instruction.Settled, instruction.Instruction{Kind: instruction.RevokeUser, By: 1})
	if g := c.Membership().Governance(); len(g.Waiting) > 0 || g.Next != nil {
		t.Errorf("what it approved still waits, or is proposed")
	}
	c.expect(instruction.AmendmentRefused, c.setStake(0, 99))
}

func TestRevokingAKeyWithdrawsItsRequestToCancel(t *testing.T) {
	trade := instruction.Instruction{Kind: instruction.DVP, From: accountZero(2), To: accountZero(77), ISIN: tradedBond, Quantity: 9, Currency: "USD", Amount: 1, Schedule: waits}
	for revoker, want := range map[uint64]struct{ revoking, agreeing []instruction.Outcome }{
		2: { // the side that asked
			[]instruction.Outcome{instruction.Settled, instruction.Cancelled, instruction.OnHold},
			[]instruction.Outcome{instruction.CancellationRequested, instruction.CancellationRequested},
		},
		77: {
			[]instruction.Outcome{instruction.Settled, instruction.OnHold},
			[]instruction.Outcome{instruction.Cancelled, instruction.Settled, instruction.Settled},
		},
	} {
		c := newCouncil(t, 4)
		c.expect(instruction.AwaitingSecurities, trade)
		cancel := request(instruction.Cancel, "", 2, fmt.Sprint(c.serial))
		c.run(Block{}, cancel)
		c.expectLeaves(Block{}, only(keyChange(instruction.RevokeKey, revoker)), want.revoking...)
		c.versions[revoker], cancel.By, cancel.TargetSender = 1, 77, new(uint64(2))
		c.expectLeaves(Block{}, only(cancel), want.agreeing...)
	}
}

func TestALostKeyIsRestoredOnlyAfterTheLastMillisecondOfItsNotice(t *testing.T) {
	for late, want := range []string{"restore the notice has not run out", "restore settled"} {
		d := newDepository(t)
		in := instruction.Instruction{Kind: instruction.AnnounceKey, Ref: "notice", Subject: 2, Key: ledgertest.Key(2, 1), Governance: instruction.Governance{Version: 1}}
		d.expect("notice settled", in)
		// The next block comes a second after d.now.
		d.now += d.file.Roles.KeyRecoveryDelay().Milliseconds() + int64(late) - 1000
		in.Kind, in.Ref = instruction.RestoreKey, "restore"
		d.expect(want, in)
	}
}
