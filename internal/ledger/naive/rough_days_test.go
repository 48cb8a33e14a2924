package naive_test

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/naive"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The naive ledger shares the specification's flaws. So these days are judged by what the manual promises of debts, and
// have all that the others keep clear of: suspensions, full quotas and positions, and instructions of any kind in a backlog.

func TestNoDebtIsLostAndNoRestartShowsOnARoughDay(t *testing.T) {
	validators := chaintest.New(t, []uint64{1}).Genesis.Validators
	for day := range *days {
		for name, kind := range map[string]roughness{"": {hasRivalSides: true}, "-wide": {hasRivalSides: true, isWide: true}} {
			t.Run(fmt.Sprint(*firstDay+day, name), func(t *testing.T) {
				t.Parallel()
				for _, loss := range newRoughDay(*firstDay+day, validators, kind).lostDebts(t) {
					t.Error(loss)
				}
			})
		}
	}
}

func TestRoughDaysFindTheDebtsThatProtocolVersion2Loses(t *testing.T) {
	validators := chaintest.New(t, []uint64{1}).Genesis.Validators
	unseen := []string{instruction.BeingRepaid.String(), instruction.MemberSuspended.String(), instruction.LimitReached.String(),
		instruction.Overflow.String(), instruction.LinkFailed.String(), "no claim for the dated", "no claim for the undated"}
	for seed := uint64(0); seed < 400 && len(unseen) > 0; seed++ {
		d := newRoughDay(seed, validators, roughness{})
		d.file.Version = genesis.OldestVersion
		losses := strings.Join(d.lostDebts(t), "\n")
		unseen = slices.DeleteFunc(unseen, func(kind string) bool { return strings.Contains(losses, kind) })
	}
	if len(unseen) > 0 {
		t.Errorf("no day had a loss with %q", unseen)
	}
}

func TestRoughDaysFindThatNodesOfProtocolVersion2Disagree(t *testing.T) {
	validators := chaintest.New(t, []uint64{1}).Genesis.Validators
	for seed := uint64(0); seed < 400; seed++ {
		d := newRoughDay(seed, validators, roughness{hasRivalSides: true})
		d.file.Version = genesis.OldestVersion
		if _, err := d.play(d.ownBudget(), new(sync.Map)); errors.Is(err, errForked) {
			return
		} else if err != nil {
			t.Fatalf("on day %d, %v", seed, err)
		}
	}
	t.Error("no day has shown that")
}

func kindsButAmendments() (kinds []instruction.Kind) {
	for kind := range instruction.Kind(0x80) {
		if _, err := instruction.ParseKind(kind.String()); err == nil && kind != instruction.Amend && kind != instruction.Petition && kind != instruction.Retract {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

func TestRoughDaysHaveEveryKindButAmendments(t *testing.T) {
	validators, unseen := chaintest.New(t, []uint64{1}).Genesis.Validators, kindsButAmendments()
	for seed := uint64(0); seed < 300 && len(unseen) > 0; seed += 3 {
		d := newRoughDay(seed, validators, roughness{hasRivalSides: true, isWide: true})
		must.Get(d.play(budgets[2], new(sync.Map)))
		unseen = slices.DeleteFunc(unseen, func(kind instruction.Kind) bool { return d.answered[kind] })
	}
	if len(unseen) > 0 {
		t.Errorf("no day had an outcome for %v", unseen)
	}
}

type roughness struct {
	// Rival sides differ only in price. Nodes of protocol version 2 disagree over them.
	hasRivalSides bool
	// A wide day may also be contested, and have users and debts of a whole word.
	isWide bool
}

func newRoughDay(seed uint64, validators []genesis.Validator, kind roughness) *day {
	base := plain
	if kind.isWide && seed%2 == 0 {
		base = contested
	}
	d, anything := drawDay(seed, validators, base), ledgertest.NewSource(seed)
	anything.Schedules, anything.Payouts, anything.Collateral, anything.Locks = true, true, true, d.seed%4 == 3
	d.isRough = true
	d.file.Settlement.MaxPositions, d.file.Settlement.MaxOpen = pick[uint32](d, 0, 0, 8, 12), pick[uint32](d, 0, 0, 12, 40)
	for i := 0; i < len(d.blocks); i += 2 {
		if d.next = d.blocks[i]; kind.isWide && i == 0 && seed%3 == 0 {
			d.openSourcesAccounts()
		}
		for range d.IntN(4) {
			pick(d, d.addLoan, d.addLoan, d.addCoupon, d.addCoupon, d.addSuspension, d.addFlood)()
		}
		if kind.hasRivalSides && d.IntN(4) == 0 && i+2 < len(d.blocks) {
			d.addRivalSides(&d.blocks[i+2])
		}
		if !kind.isWide && seed%3 == 0 {
			d.next.Bodies = append(d.next.Bodies, anything.Block(8, d.next.Time, nil)...)
		}
		if kind.isWide && seed%1500 == 4 && i == len(d.blocks)-10 {
			d.addDebtsOfAWholeWord(d.blocks[i+1:])
		}
		d.blocks[i] = d.next
	}
	if kind.isWide && seed%3 == 0 {
		d.addAnything(func(int) bool { return true })
	}
	return d
}

// addAnything adds instructions of all kinds to some blocks, by users too. The naive ledger only says which keys and approvals there are.
func (d *day) addAnything(isWanted func(height int) bool) {
	anything, n := ledgertest.NewSource(d.seed), naive.New(d.file, d.holdings, naive.Limits(d.open(math.MaxInt).Limits))
	anything.Schedules, anything.Payouts, anything.Collateral, anything.Unordered = true, true, true, true
	anything.Locks, anything.Oversight = d.seed%2 == 1, d.seed%4 >= 2
	for i := range d.blocks {
		block, versions := &d.blocks[i], map[uint64]uint64{}
		for id, member := range n.Members {
			versions[id] = member.KeyVersion
		}
		if anything.Staff, anything.Height = ledgertest.StaffOf(n), uint64(i+1); i%2 == 0 && isWanted(i) {
			block.Bodies = append(block.Bodies, anything.Block(16, block.Time, versions)...)
		}
		n = n.After(block.Time, block.Bodies)
	}
}

// openSourcesAccounts gives the accounts that addAnything draws something to trade.
func (d *day) openSourcesAccounts() {
	for _, member := range ledgertest.Members[:ledgertest.Founders] {
		for _, id := range ledgertest.Accounts {
			gift := instruction.Instruction{From: treasury, To: instruction.Account{Member: member, ID: id}, ISIN: d.lastingBond(), Quantity: 3, Currency: currency, Amount: 3}
			d.add(instruction.Instruction{Kind: instruction.Open, To: gift.To, Unsolicited: true})
			d.add(free(gift))
			d.add(payment(gift))
		}
	}
}

// addDebtsOfAWholeWord has a new position come to owe 2^64 in a backlog, and later blocks cancel some of that.
func (d *day) addDebtsOfAWholeWord(later []block) {
	account := instruction.Account{Member: treasury.Member, ID: "debtor"}
	d.file.Settlement.MaxOpen, later[1].calm = 0, false
	d.add(instruction.Instruction{Kind: instruction.Open, To: account})
	for range 100 {
		d.add(instruction.Instruction{Kind: instruction.Pay, From: treasury, To: treasury, Currency: currency, Amount: 1, Schedule: instruction.Schedule{Due: later[1].Time}})
	}
	d.next, later[1] = later[1], d.next
	for i := range 1 << 17 {
		d.add(instruction.Instruction{Kind: instruction.Pay, Ref: fmt.Sprint("debt-", i), From: account, To: account, Currency: currency, Amount: 1 << 47,
			Schedule: instruction.Schedule{Due: d.midnight() + 100*dayLength}})
	}
	d.next, later[1] = later[1], d.next
	for i := 3; i < len(later); i += 2 {
		d.next, later[i] = later[i], d.next
		d.add(instruction.Instruction{Kind: instruction.Cancel, By: account.Member, Target: fmt.Sprint("debt-", i)})
		d.next, later[i] = later[i], d.next
	}
}

// addLoan opens a small repo at once, and may hold it, or link a payment to it and cancel that.
func (d *day) addLoan() {
	repo := instruction.Instruction{Kind: instruction.DVP, Ref: fmt.Sprint("loan-", d.refs), From: pick(d, treasury, issuersTreasury, pick(d, d.accounts...)),
		To: pick(d, d.accounts...), ISIN: pick(d, ledgertest.Bonds...), Quantity: pick[uint64](d, 1, 20), Currency: currency, Amount: 1}
	d.add(d.asRepo(repo))
	switch d.IntN(4) {
	case 0:
		d.add(instruction.Instruction{Kind: instruction.Hold, By: repo.Sender(), Target: repo.Ref})
	case 1:
		cent := payment(repo)
		cent.Ref, cent.Schedule.With = repo.Ref+"-cent", repo.Ref
		d.add(cent)
		d.add(instruction.Instruction{Kind: instruction.Cancel, By: repo.Sender(), Target: cent.Ref})
	}
}

func (d *day) addCoupon() {
	d.add(instruction.Instruction{Kind: instruction.Coupon, From: issuersTreasury, ISIN: ledgertest.Bonds[0], Currency: currency,
		Quantity: 20, Amount: 1, Record: pick(d, 0, d.midnight(), d.midnight())})
}

func (d *day) addSuspension() {
	d.add(instruction.Instruction{Kind: pick(d, instruction.Suspend, instruction.Reinstate, instruction.Reinstate), Subject: pick[uint64](d, agent, 77)}, 3)
}

// addFlood has the issuer fill its position in a bond to the brim, or instruct far more than it has.
func (d *day) addFlood() {
	if in := d.trade(); d.IntN(4) > 0 {
		in.Quantity, in.Amount = pick[uint64](d, 1, 1<<47, instruction.MaxQuantity), pick[uint64](d, 1<<47, instruction.MaxQuantity)
		d.add(in)
		return
	}
	for bit := 74; bit >= 0; bit-- {
		d.add(instruction.Instruction{Kind: instruction.Issue, By: issuer, To: issuersTreasury, ISIN: ledgertest.Bonds[1], Quantity: 1 << min(bit, 59)})
	}
}

// addRivalSides adds two sales that differ only in price. One gives up before the other's buyer comes, in a later block.
func (d *day) addRivalSides(later *block) {
	in := d.trade()
	side := func(kind instruction.Kind, amount uint64, s instruction.Schedule) {
		in.Kind, in.Amount, in.Schedule = kind, amount, s
		d.add(in)
	}
	side(instruction.Deliver, 1, instruction.Schedule{Wait: true})
	side(instruction.Deliver, 2, instruction.Schedule{GiveUp: d.next.Time})
	side(instruction.Receive, 2, instruction.Schedule{Links: instruction.Links{After: "never"}})
	d.next, *later = *later, d.next
	side(instruction.Receive, 1, instruction.Schedule{Wait: true})
	d.next, *later = *later, d.next
}

// A fate is an instruction, and the first and the last of its outcomes that moved something or ended it.
type fate struct {
	instruction.Instruction
	first, last naive.Leaf
}

func (d *day) ownBudget() int { return budgets[d.seed%uint64(len(budgets))] }

func (d *day) lostDebts(t *testing.T) (losses []string) {
	fates, sentAt := map[instruction.RefKey]fate{}, map[string]int64{}
	for _, block := range slices.Backward(d.blocks) {
		for _, body := range block.Bodies {
			sentAt[string(body)] = block.Time
		}
	}
	var paidCoupons []fate
	closedOut := map[uint64]bool{}
	told, err := d.play(d.ownBudget(), new(sync.Map))
	if err != nil {
		t.Fatalf("on day %d, %v", d.seed, err)
	}
	for body, leaves := range told {
		f := fate{must.Get(instruction.DecodeBody([]byte(body))), leaves[0], leaves[len(leaves)-1]}
		if !f.Kind.IsProceeds() {
			fates[f.RefKey()] = f
		}
		if f.Kind == instruction.Coupon && f.last.Outcome == instruction.Settled {
			paidCoupons = append(paidCoupons, f)
		}
		if f.Kind == instruction.CloseOut && f.last.Outcome == instruction.Settled {
			closedOut[f.Subject] = true
		}
	}
	for _, f := range fates {
		if (f.last.Progress.Closing || f.Kind == instruction.Claim) && !f.isPaidOrForgiven(closedOut) {
			losses = append(losses, fmt.Sprintf("the debt %s has ended as %v", f.Ref, f.last.Outcome))
		}
		for _, coupon := range paidCoupons {
			if f.ISIN != coupon.ISIN || !f.isOnLoanAt(cmp.Or(coupon.Record, sentAt[coupon.first.Body])) {
				continue
			}
			claim, isOwed := coupon.ClaimOn(&f.Instruction, f.Quantity, true)
			if isOwed && (!d.claimed[claim.Ref] || fates[claim.RefKey()].last.Outcome == instruction.LinkFailed) {
				kind := map[bool]string{true: "undated", false: "dated"}[coupon.Record == 0]
				losses = append(losses, fmt.Sprintf("the repo %s has no claim for the %s coupon %s", f.Ref, kind, coupon.Ref))
			}
		}
	}
	return losses
}

// isPaidOrForgiven lets a claim end with its link, since its coupon may not have been paid.
func (f fate) isPaidOrForgiven(closedOut map[uint64]bool) bool {
	// Any other ending is a loss.
	//exhaustive:ignore
	switch f.last.Outcome {
	case instruction.Settled:
		return true
	case instruction.ClosedOut:
		return closedOut[f.From.Member] || closedOut[f.To.Member]
	case instruction.Cancelled:
		return f.last.Progress.Cancelling != 0 || f.From.Member == f.To.Member
	case instruction.Repaid:
		return f.last.Progress.Closing
	}
	return f.last.Outcome == instruction.LinkFailed && f.Kind == instruction.Claim
}

// isOnLoanAt reports whether it is the seller's side of a repo that keeps its coupons, and is open around a time.
func (f fate) isOnLoanAt(time int64) bool {
	return f.first.Outcome == instruction.RepoOpened && !f.Kind.Receives() && f.From != f.To && !f.Schedule.NoClaims &&
		f.first.Progress.Clock < time && (!f.last.Outcome.Ended() || time < f.last.Progress.Clock)
}
