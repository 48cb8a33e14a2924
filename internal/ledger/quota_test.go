package ledger

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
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
	d.Ledger = must.Get(restore(d.file, d.tip().Height, encode(d.Snapshot())))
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

// foundAmong180 returns a depository whose quotas are those of a network of 180 members.
func foundAmong180(t *testing.T, settlement genesis.Settlement) *depository {
	d := newDepository(t)
	d.Limits = state.LimitsOf(&genesis.File{Members: make([]genesis.Member, 180), Settlement: settlement})
	return d
}

// keepOpen has a member enter trades within its own account that stay short.
func (d *depository) keepOpen(member uint64, count int) {
	var trades []instruction.Instruction
	for i := range count {
		trades = append(trades, sale(instruction.FOP, fmt.Sprint("short ", d.now, " ", i), member, member, 9999, 0, waits))
	}
	d.block(trades...)
}

func TestAQuotaThatTheGenesisSetsHasNoSpareRoom(t *testing.T) {
	d := foundAmong180(t, genesis.Settlement{MaxOpen: 3})
	d.keepOpen(1, 3)
	d.expect("buying too many open instructions", sale(instruction.Receive, "buying", 0, 1, 1, 1, waits))
}

// The naive ledger is given its limits, so only this test holds them to docs/specification/ledger.md.
func TestTheDefaultQuotasAreThoseOfTheDocuments(t *testing.T) {
	got, want := foundAmong180(t, genesis.Settlement{}).Limits, state.StandardLimits
	want.Accounts, want.Positions, want.Unsolicited = 186_413, 1_491_308, 745_654
	want.Open, want.SpareOpen, want.Unagreed, want.AssetsMade, want.SpareAssets = 11_650, 1<<21, 1456, 4369, 1<<18-1
	want.Borrowed, want.Misses, want.Places = 1<<20, 91, 22
	if got != want {
		t.Errorf("\n got %+v\nwant %+v", got, want)
	}
}

func TestAFittedQuotaOfOpenInstructionsIsNoLessThanTheSpareRoom(t *testing.T) {
	for needed, want := range map[int]uint32{11_650: 0, 11_651: 131_072, 200_000: 200_000} {
		file := &genesis.File{Members: make([]genesis.Member, 180)}
		if FitQuotas(file, Limits{Open: needed}); file.Settlement.MaxOpen != want {
			t.Errorf("a need of %d gives the quota %d, want %d", needed, file.Settlement.MaxOpen, want)
		}
	}
}
