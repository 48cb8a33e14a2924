package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// The ledger keeps no index of a bond's holders, since every transfer would have to update it. To find the holders it
// sweeps through all the books, a part in each block. One sweep serves all of an issuer's payouts that were paying when
// the sweep began, so a day on which hundreds of its bonds pay costs little more than one coupon. Issuers get equal
// shares of each block's work, since any issuer can give its own bond millions of holders.
//
// The sweep pays the positions that are as they were at the record time, and then the saved quantities. A position that
// changes behind the cursor is not saved, since it has been paid.

// What one block may do, in multiples of Limits.Work: about 10 ms of scanning and 20 ms of paying.
const scanWork, payWork = 512, 4

// A cursor is a place in the order of all positions: by member index, then as in a book.
type cursor struct {
	member uint32
	position
}

// pastAllBooks is where a cursor rests while the saved quantities are paid.
const pastAllBooks = math.MaxUint32

func (c cursor) hasPassed(at place) bool {
	return at.member < c.member || at.member == c.member && at.precedes(c.position) != 0
}

// An entitlement is what one account held at one payout's record time.
type entitlement struct {
	payout *payout
	party
	quantity uint64
}

// A sweepPart is the working state for one block's part of the sweeps. The block takes the issuers' sweeps one after
// another.
type sweepPart struct {
	// byBond has the payouts of the sweep in hand. It is a slice, so that a position in another asset costs one load.
	byBond [][]*payout
	found  []entitlement
	// scans is how many more positions the sweep in hand may look at in this block, and payments how many more it may
	// pay.
	scans, payments int
}

func (x *execution) sweepHolders() {
	sweeps, part := x.sweeps(), new(sweepPart)
	scans, payments := scanWork*x.ledger.Limits.Work, payWork*x.ledger.Limits.Work
	var finished []*payout
	for i, swept := range sweeps {
		// Each sweep gets an equal share of the work that is left, so what it doesn't use goes to the sweeps after it.
		part.scans, part.payments = max(scans/(len(sweeps)-i), 1), max(payments/(len(sweeps)-i), 1)
		scans, payments = scans-part.scans, payments-part.payments
		if x.goOn(part, swept) {
			finished = append(finished, swept...)
		}
		scans, payments = scans+part.scans, payments+part.payments
	}
	slices.SortFunc(part.found, func(a, b entitlement) int {
		return cmp.Or(byAge(a.payout, b.payout), cmp.Compare(a.word(), b.word()))
	})
	for _, due := range part.found {
		x.payHolder(due)
	}
	slices.SortFunc(finished, byAge)
	for _, p := range finished {
		x.finishPayout(p)
	}
}

// sweeps returns a list of payouts for each issuer's sweep, as this block's own copies. It starts a sweep for any
// issuer that has payouts to pay and no sweep under way. The newest sweep comes first, so that an old, long sweep gets
// the work that the short ones leave unused.
func (x *execution) sweeps() (sweeps [][]*payout) {
	underWay, indexes := map[uint32]bool{}, map[uint32]int{}
	for _, p := range x.payouts.byKey {
		underWay[p.payer.member] = underWay[p.payer.member] || p.swept
	}
	for _, p := range x.payouts.where(func(p *payout) bool { return p.swept || p.step == instruction.Paying && !underWay[p.payer.member] }) {
		if _, listed := indexes[p.payer.member]; !listed {
			indexes[p.payer.member], sweeps = len(sweeps), append(sweeps, nil)
		}
		own, at := x.ownPayout(p.newest.Key), indexes[p.payer.member]
		own.swept, sweeps[at] = true, append(sweeps[at], own)
	}
	slices.Reverse(sweeps)
	return sweeps
}

// goOn takes one sweep as far as its share allows, and reports whether it has found every holder.
func (x *execution) goOn(part *sweepPart, swept []*payout) bool {
	for _, p := range swept {
		part.byBond = append(part.byBond, make([][]*payout, max(0, int(p.bond)+1-len(part.byBond)))...)
		part.byBond[p.bond] = append(part.byBond[p.bond], p)
	}
	at := swept[0].cursor
	finished := x.scanBooks(part, &at) && part.takeSaved(swept)
	for _, p := range swept {
		p.cursor, part.byBond[p.bond] = at, nil
	}
	return finished
}

// scanBooks moves a cursor on, and reports whether it has passed every book.
func (x *execution) scanBooks(part *sweepPart, at *cursor) bool {
	for ; int(at.member) < len(x.members.list); *at = (cursor{member: at.member + 1}) {
		for entries := range x.ledger.books[at.member].from(at.position) {
			for i := range entries {
				if part.scans <= 0 || part.payments <= 0 {
					at.position = entries[i].position
					return false
				}
				part.scans--
				if int(entries[i].asset) < len(part.byBond) && part.byBond[entries[i].asset] != nil {
					part.take(at.member, entries[i])
				}
			}
		}
	}
	at.member = pastAllBooks
	return true
}

// take notes what a position is owed by each payout of its bond. A position that has a saved quantity is left for
// takeSaved. A saved zero was there only to keep the sweep from paying this position, so it is dropped now.
func (part *sweepPart) take(member uint32, e entry) {
	holder := party{member, e.account}
	key := [1]uint64{holder.word()}
	for _, p := range part.byBond[e.asset] {
		part.payments--
		switch recorded, saved := p.saved.find(key); {
		case !saved:
			part.found = append(part.found, entitlement{p, holder, e.quantity})
		case recorded == 0:
			p.saved.remove(key)
		}
	}
}

// takeSaved notes what the saved quantities are owed, as far as the sweep's share of the block allows. It reports
// whether it has taken them all.
func (part *sweepPart) takeSaved(swept []*payout) bool {
	for _, p := range swept {
		for ; p.saved.size > 0; part.payments-- {
			if part.payments <= 0 {
				return false
			}
			holder, quantity, _ := p.saved.first()
			p.saved.remove(holder)
			part.found = append(part.found, entitlement{p, partyOf(holder[0]), quantity})
		}
	}
	return true
}

func (x *execution) payHolder(due entitlement) {
	p := due.payout
	holder := instruction.Account{Member: x.members.list[due.member].id, ID: x.ledger.books[due.member].accounts.id(due.account)}
	proceeds := p.terms.Proceeds(holder, due.quantity)
	if proceeds.Kind == instruction.Principal {
		x.write(place{member: due.member, position: position{due.account, p.bond}}, 0)
		x.setSupply(p.bond, x.supplies[p.bond].minus(due.quantity))
	}
	x.payFromReserve(p, due.party, proceeds.Amount)
	p.paid.Quantity, p.paid.Amount = p.paid.Quantity+due.quantity, p.paid.Amount+proceeds.Amount
	body := proceeds.AppendBody(make([]byte, 0, len(p.body)+len(holder.ID)+8))
	x.leaves = append(x.leaves, Leaf{Body: body, Source: Earlier, Outcome: instruction.Settled})
}

// payFromReserve credits an account, whatever its member's quota. If that starts a position which an unsolicited credit
// could not have started, the quota grows by one. Otherwise coupons in many currencies could use up the half of the
// quota that is kept for the member's own trades.
func (x *execution) payFromReserve(p *payout, account party, amount uint64) {
	if amount == 0 {
		return
	}
	to := x.cashOf(p, account)
	held := x.read(&to)
	if held == 0 && !x.hasRoomForUnsolicited(to.member, 1) {
		x.ownMembers().list[to.member].extraRoom++
	}
	x.write(to, held+amount)
}

// finishPayout gives the payer back the cash that rounding has left over, and ends the payout as settled.
func (x *execution) finishPayout(p *payout) {
	left := p.reserved - p.paid.Amount
	x.payFromReserve(p, p.payer, left)
	x.reportPayout(p, instruction.Settled, instruction.Progress{Moved: instruction.Movement{Amount: left}, Total: p.paid})
}
