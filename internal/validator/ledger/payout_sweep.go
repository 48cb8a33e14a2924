package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// The ledger keeps no index of a bond's holders, since every transfer would pay for that. To find
// them it sweeps through all the books, a part in each block. One sweep serves every payout that was
// paying when it began, so a day on which hundreds of bonds pay costs little more than one coupon.
//
// The sweep pays the positions that have not changed since the record time, and then the saved quantities.
// A position that changes behind the cursor is not saved, since it has been paid.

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
	savedQuantity
}

// A sweepPart is one block's part of a sweep.
type sweepPart struct {
	// byBond has the sweep's payouts. It is a slice, so that a position in another asset costs one load.
	byBond [][]*payout
	found  []entitlement
	// scans and payments are what is left of the block's allowances.
	scans, payments int
}

func (x *execution) sweepHolders() {
	swept := x.payouts.where(func(p *payout) bool { return p.swept })
	if len(swept) == 0 {
		swept = x.payouts.where(func(p *payout) bool { return p.step == instruction.Paying })
	}
	if len(swept) == 0 {
		return
	}
	part := &sweepPart{scans: scanWork * x.ledger.Limits.Work, payments: payWork * x.ledger.Limits.Work}
	for i := range swept {
		p := x.ownPayout(swept[i].newest.Key)
		part.byBond = append(part.byBond, make([][]*payout, max(0, int(p.bond)+1-len(part.byBond)))...)
		swept[i], p.swept, part.byBond[p.bond] = p, true, append(part.byBond[p.bond], p)
	}
	finished := x.scanBooks(part) && part.takeSaved(swept)
	slices.SortFunc(part.found, func(a, b entitlement) int {
		return cmp.Or(cmp.Compare(a.payout.number, b.payout.number), a.compare(b.party))
	})
	for _, due := range part.found {
		x.payHolder(due)
	}
	if finished {
		x.payouts.cursor = cursor{}
		for _, p := range swept {
			x.finishPayout(p)
		}
	}
}

// scanBooks moves the cursor on, and reports whether it has passed every book.
func (x *execution) scanBooks(part *sweepPart) bool {
	at := &x.payouts.cursor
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

func (part *sweepPart) take(member uint32, e entry) {
	for _, p := range part.byBond[e.asset] {
		part.payments--
		if held := (savedQuantity{party{member, e.account}, e.quantity}); !p.saved.Has(held) {
			part.found = append(part.found, entitlement{p, held})
		}
	}
}

// takeSaved reports whether it has taken the last of the saved quantities.
func (part *sweepPart) takeSaved(swept []*payout) bool {
	for _, p := range swept {
		for ; p.saved.Len() > 0; part.payments-- {
			if part.payments <= 0 {
				return false
			}
			if held, _ := p.saved.DeleteMin(); held.quantity > 0 {
				part.found = append(part.found, entitlement{p, held})
			}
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

func (x *execution) payFromReserve(p *payout, account party, amount uint64) {
	if amount > 0 {
		to := x.cashOf(p, account)
		held := x.read(&to)
		x.write(to, held+amount)
	}
}

// finishPayout gives back what rounding has left over.
func (x *execution) finishPayout(p *payout) {
	left := p.reserved - p.paid.Amount
	x.payFromReserve(p, p.payer, left)
	x.reportPayout(p, instruction.Settled, instruction.Progress{Moved: instruction.Movement{Amount: left}, Total: p.paid})
}
