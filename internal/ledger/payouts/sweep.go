package payouts

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// The ledger keeps no index of a bond's holders, since every transfer would have to update it. To find the holders it
// sweeps through all the books, a part in each closing tick. One sweep serves all of an issuer's payouts that were paying when
// the sweep began, so a day on which hundreds of its bonds pay costs little more than one coupon. Issuers get equal
// shares of each tick's work, since any issuer can give its own bond millions of holders.
//
// A sweep's pace goes by accounts and by holders of record, which are the same however far the clock is behind. A
// position that changes behind the cursor is not saved, since it has been paid.

// How many accounts one tick may pass and how many holders it may pay, in multiples of Limits.Work.
const sweptAccounts, PaidHolders = 512, 4

// An entitlement is what one account held at one payout's record time.
type entitlement struct {
	payout *payout
	state.Party
	quantity uint64
}

// A sweepPart is the working state for one tick's part of the sweeps. The tick takes the issuers' sweeps one after
// another.
type sweepPart struct {
	// byBond has the payouts of the sweep in hand. It is a slice, so that a position in another asset costs one load.
	byBond [][]*payout
	found  []entitlement
	// accounts is how many more accounts the sweep in hand may pass in this tick, and payments how many more holders it
	// may pay.
	accounts, payments int
}

// SweepHolders pays the next holders, and returns the bodies of the repayments that this has finished.
func (x *Run) SweepHolders() (repayments [][]byte) {
	sweeps, part := x.sweeps(), new(sweepPart)
	accounts, payments := sweptAccounts*x.Limits.Work, PaidHolders*x.Limits.Work
	var finished []*payout
	for i, swept := range sweeps {
		// Each sweep gets an equal share of the work that is left, so what it doesn't use goes to the sweeps after it.
		part.accounts, part.payments = max(accounts/(len(sweeps)-i), 1), max(payments/(len(sweeps)-i), 1)
		accounts, payments = accounts-part.accounts, payments-part.payments
		if x.goOn(part, swept) {
			finished = append(finished, swept...)
		}
		accounts, payments = accounts+part.accounts, payments+part.payments
	}
	slices.SortFunc(part.found, func(a, b entitlement) int {
		return cmp.Or(byAge(a.payout, b.payout), cmp.Compare(a.Word(), b.Word()))
	})
	for _, due := range part.found {
		x.payHolder(due)
	}
	slices.SortFunc(finished, byAge)
	for _, p := range finished {
		if x.finishPayout(p); p.terms.Kind == instruction.Repay {
			x.CloseBond(p.bond)
			repayments = append(repayments, p.Body)
		}
	}
	return repayments
}

// sweeps returns a list of payouts for each issuer's sweep, as this block's own copies. It starts a sweep for any
// issuer that has payouts to pay and no sweep under way. The newest sweep comes first, so that an old, long sweep gets
// the work that the short ones leave unused.
func (x *Run) sweeps() (sweeps [][]*payout) {
	underWay, indexes := map[uint32]bool{}, map[uint32]int{}
	for _, p := range x.payouts.byKey {
		underWay[p.payer.Member] = underWay[p.payer.Member] || p.swept
	}
	for _, p := range x.payouts.where(func(p *payout) bool { return p.swept || p.step == instruction.Paying && !underWay[p.payer.Member] }) {
		if _, listed := indexes[p.payer.Member]; !listed {
			indexes[p.payer.Member], sweeps = len(sweeps), append(sweeps, nil)
		}
		own, at := x.ownPayout(p.Newest.Key), indexes[p.payer.Member]
		own.swept, sweeps[at] = true, append(sweeps[at], own)
	}
	slices.Reverse(sweeps)
	return sweeps
}

// goOn takes one sweep as far as its share allows, and reports whether it has found every holder.
func (x *Run) goOn(part *sweepPart, swept []*payout) bool {
	for _, p := range swept {
		part.byBond = append(part.byBond, make([][]*payout, max(0, int(p.bond)+1-len(part.byBond)))...)
		part.byBond[p.bond] = append(part.byBond[p.bond], p)
	}
	at := swept[0].cursor
	finished := x.passAccounts(part, swept, &at)
	for _, p := range swept {
		p.cursor, part.byBond[p.bond] = at, nil
	}
	return finished
}

// passAccounts moves a cursor on, and reports whether it has passed every account.
func (x *Run) passAccounts(part *sweepPart, swept []*payout, at *state.Party) bool {
	for ; int(at.Member) < len(x.Members.List); *at = (state.Party{Member: at.Member + 1}) {
		opened := uint64(x.AsOfNow(state.AccountsFigure|state.Figure(at.Member), x.Books[at.Member].Accounts.Size()))
		if at.Account < opened && part.accounts > 0 && part.payments > 0 {
			at.Account = x.findHolders(part, swept, *at, min(opened, at.Account+uint64(part.accounts)))
		}
		if at.Account < opened {
			return false
		}
	}
	return true
}

// findHolders notes the holders of record among one member's accounts, from the first up to the end, or up to the account
// that uses up the payments. It returns the account at which it has stopped.
func (x *Run) findHolders(part *sweepPart, swept []*payout, first state.Party, end uint64) uint64 {
	found, end := x.findUnchanged(part, first, end)
	for _, p := range swept {
		for holder, quantity := range p.saved.From([1]uint64{first.Word()}) {
			if x.Charge(state.ScanWork); holder[0] >= (state.Party{Member: first.Member, Account: end}).Word() {
				break
			}
			if quantity > 0 {
				found = append(found, entitlement{p, state.PartyOf(holder[0]), quantity})
			}
		}
	}
	if len(found) >= part.payments {
		slices.SortFunc(found, func(a, b entitlement) int { return cmp.Compare(a.Account, b.Account) })
		end = found[part.payments-1].Account + 1
		found = slices.DeleteFunc(found, func(e entitlement) bool { return e.Account >= end })
	}
	part.found = append(part.found, found...)
	part.accounts, part.payments = part.accounts-int(end-first.Account), part.payments-len(found)
	return end
}

// findUnchanged is findHolders for the positions that are as they were at the record time.
func (x *Run) findUnchanged(part *sweepPart, first state.Party, end uint64) (found []entitlement, stop uint64) {
	for entries := range x.Books[first.Member].From(state.Position{Account: first.Account}) {
		for _, e := range entries {
			if e.Account >= end {
				return found, end
			}
			if x.Charge(state.ScanWork); int(e.Asset) >= len(part.byBond) {
				continue
			}
			for _, p := range part.byBond[e.Asset] {
				holder := state.Party{Member: first.Member, Account: e.Account}
				if _, saved := p.saved.Find([1]uint64{holder.Word()}); !saved {
					found = append(found, entitlement{p, holder, e.Quantity})
				}
				if len(found) >= part.payments {
					end = e.Account + 1
				}
			}
		}
	}
	return found, end
}

func (x *Run) payHolder(due entitlement) {
	p := due.payout
	holder := instruction.Account{Member: x.Members.List[due.Member].ID, ID: x.Books[due.Member].Accounts.ID(due.Account)}
	proceeds := p.terms.Proceeds(holder, due.quantity)
	if proceeds.Kind == instruction.Principal {
		x.Write(state.Place{Member: due.Member, Position: state.Position{Account: due.Account, Asset: p.bond}}, 0)
		x.SetSupply(p.bond, x.Supplies[p.bond].Minus(due.quantity))
	}
	paidTo, said := due.Party, instruction.Progress{}
	if source, isSetAside := holder.Source(); isSetAside && proceeds.Kind == instruction.Interest {
		paidTo.Account, _ = x.Books[due.Member].Accounts.Find(source.ID)
	}
	paidTo = x.CashAccountOf(paidTo).For(paidTo)
	if paidTo != due.Party && proceeds.Amount > 0 {
		said.Moved, said.ToCash = instruction.Movement{Quantity: due.quantity, Amount: proceeds.Amount}, x.Books[due.Member].Accounts.ID(paidTo.Account)
		if proceeds.Kind == instruction.Interest && rule.InterestMovesNoBonds.HoldsIn(x.Protocol) {
			said.Moved.Quantity = 0
		}
		said.Total = said.Moved
	}
	x.payFromReserve(p, paidTo, proceeds.Amount)
	p.paid.Quantity, p.paid.Amount = p.paid.Quantity+due.quantity, p.paid.Amount+proceeds.Amount
	body := proceeds.AppendBody(make([]byte, 0, len(p.Body)+len(holder.ID)+8))
	x.Leaves = append(x.Leaves, state.Leaf{Body: body, Source: state.Earlier, Outcome: instruction.Settled, Progress: x.Said(said)})
	x.Charge(state.TryWork + state.LeafWork)
}

// payFromReserve credits an account, whatever its member's quota. If that starts a position which an unsolicited credit
// could not have started, the quota grows by one. Otherwise coupons in many currencies could use up the half of the
// quota that is kept for the member's own trades.
func (x *Run) payFromReserve(p *payout, account state.Party, amount uint64) {
	if amount == 0 {
		return
	}
	to := x.cashOf(p, account)
	held := x.Read(&to)
	if held == 0 && !x.HasRoomForUnsolicited(to.Member, 1) {
		x.OwnMembers().List[to.Member].ExtraRoom++
	}
	x.Write(to, held+amount)
}

// finishPayout gives the payer back the cash that rounding has left over, and ends the payout as settled.
func (x *Run) finishPayout(p *payout) {
	left := p.reserved - p.paid.Amount
	x.payFromReserve(p, p.payer, left)
	x.reportPayout(p, instruction.Settled, instruction.Progress{Moved: instruction.Movement{Amount: left}, Total: p.paid})
}
