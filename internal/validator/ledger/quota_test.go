package ledger

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger/ledgertest"
)

const victim = 77

// withQuota gives the victim as many empty accounts as it may have positions.
func withQuota(t *testing.T, quota uint32) (*depository, []Account) {
	var accounts []Account
	for number := range quota {
		accounts = append(accounts, Account{Account: instruction.Account{Member: victim, ID: fmt.Sprint(number)}})
	}
	return foundDepository(t, nil, accounts, func(file *genesis.File) { file.Settlement.MaxPositions = quota }), accounts
}

// roomLeft has the victim move a cent to each of its accounts, and counts the positions that this starts.
func (d *depository) roomLeft(accounts []Account) int {
	_, before := d.Positions(victim)
	d.block(cents(victim, accounts, instruction.Schedule{})...)
	_, after := d.Positions(victim)
	return len(after) - len(before)
}

func cents(from uint64, accounts []Account, schedule instruction.Schedule) (payments []instruction.Instruction) {
	for _, account := range accounts {
		cent := payment("cent "+account.ID, from, victim, 1, schedule)
		cent.To = account.Account
		payments = append(payments, cent)
	}
	return payments
}

func TestDustLeavesHalfOfTheQuotaEvenIfItIsNetted(t *testing.T) {
	const quota = 1000
	for _, delay := range []int64{0, 2000} {
		d, accounts := withQuota(t, quota)
		d.block(cents(0, accounts, instruction.Schedule{Due: d.now + delay})...)
		d.block()
		if room := d.roomLeft(accounts); room != quota/2 {
			t.Errorf("dust that is due in %d ms has left room for %d positions, of a quota of %d", delay, room, quota)
		}
	}
}

// Member 3 is an issuer and a cash agent, and the victim holds one unit of its bond.
func TestCouponsLeaveAHolderHalfOfItsQuota(t *testing.T) {
	const quota, issuer = 100, 3
	d, accounts := withQuota(t, quota)
	d.expect("issue settled", instruction.Instruction{Kind: instruction.Issue, Ref: "issue", By: issuer, To: accountOf(victim), ISIN: ledgertest.Bonds[2], Quantity: 1})
	for i := range 2 * quota {
		currency := string([]byte{'Q', 'A' + byte(i/26), 'A' + byte(i%26)})
		d.block(instruction.Instruction{Kind: instruction.Fund, Ref: "fund " + currency, By: issuer, To: accountOf(issuer), Currency: currency, Amount: 1},
			instruction.Instruction{Kind: instruction.Coupon, Ref: "coupon " + currency, From: accountOf(issuer), ISIN: ledgertest.Bonds[2], Quantity: 1, Currency: currency, Amount: 1})
		d.block()
	}
	d.Ledger = must.Get(restore(d.file, d.tip().height, encode(d.Snapshot())))
	if room := d.roomLeft(accounts); room != quota/2 {
		t.Errorf("coupons have left room for %d positions, of a quota of %d", room, quota)
	}
}

func TestAMemberMayHaveOnlySoManyUnmatchedInstructionsWithAnother(t *testing.T) {
	d := foundDepository(t, nil, nil, func(file *genesis.File) { file.Settlement.MaxOpen = 16_000 })
	deliver := func(ref string, from, to uint64) instruction.Instruction {
		return sale(instruction.Deliver, ref, from, to, 1, 1, waits)
	}
	var many []instruction.Instruction
	for i := range 2000 {
		many = append(many, deliver(fmt.Sprint("many ", i), 0, 1), deliver(fmt.Sprint("own ", i), 2, 2))
	}
	d.block(many...)
	d.expect("over too many open instructions, buying too many open instructions, elsewhere unmatched, back unmatched, own unmatched, signed awaiting securities",
		deliver("over", 0, 1), sale(instruction.Receive, "buying", 1, 0, 2, 2, waits), deliver("elsewhere", 0, 3), deliver("back", 1, 0),
		deliver("own", 2, 2), sale(instruction.DVP, "signed", 0, 1, 9999, 1, waits))
	d.expect("paying too many open instructions, at once settled 0 for 1", payment("paying", 0, 1, 1e12, waits), payment("at once", 0, 1, 1, waits))
	got := d.block(sale(instruction.Receive, "matching", 1, 0, 1, 1, waits), sale(instruction.Receive, "making room", 0, 1, 1, 1, waits), deliver("room", 0, 1), deliver("none", 0, 1))
	if !hasLeaf(got, "matching settled") || !hasLeaf(got, "room unmatched") || !hasLeaf(got, "none too many") {
		t.Errorf("%q", got)
	}
}
