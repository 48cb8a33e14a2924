package audit

import (
	"math"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// maxPosition is the most that an account may hold of an asset.
const maxPosition = math.MaxInt64

// books hold each member's positions.
type books map[uint64]map[slot]*position

// slot names one of a member's positions.
type slot struct {
	account uint64
	asset   string
}

// A position is known to lie between least and most. The two differ only once a row that was never answered may have
// moved it.
type position struct {
	least, most units
	// listed is the position's quantity in holdings.csv. A recorded statement leaves out the positions that still have
	// that quantity.
	listed uint64
	// credited is the latest time as of which the position grew.
	credited millis
	// instructed is the place of the last credit that an instruction made in its own block, and instructedAt that block's time.
	instructed   *record.Place
	instructedAt millis
}

// leg is one of a transfer's movements.
type leg struct {
	from, to *position
	units    units
	// shortage is the reason with which the transfer is refused if from lacks the units.
	shortage string
}

func (r *run) openBooks() books {
	b := books{}
	for _, holding := range r.workload.Holdings {
		p := b.position(holding.Account, holding.Asset)
		p.listed += holding.Quantity
		p.set(p.listed)
	}
	for _, statement := range r.record.Statements {
		if statement.Before {
			b.read(statement, func(_ slot, p *position, stated uint64) { p.set(stated) })
		}
	}
	return b
}

func (b books) position(account workload.Account, asset string) *position {
	if b[account.Member] == nil {
		b[account.Member] = map[slot]*position{}
	}
	positions, slot := b[account.Member], slot{account.Number, asset}
	if positions[slot] == nil {
		positions[slot] = &position{}
	}
	return positions[slot]
}

// read visits each of a member's positions with what the statement says of it.
func (b books) read(statement record.AccountStatement, visit func(slot slot, p *position, stated uint64)) {
	changed := map[*position]uint64{}
	for _, line := range statement.Changed {
		changed[b.position(workload.Account{Member: statement.Member, Number: line.Account}, line.Asset)] = line.Quantity
	}
	for slot, p := range b[statement.Member] {
		stated, differs := changed[p]
		if !differs {
			stated = p.listed
		}
		visit(slot, p, stated)
	}
}

// legs returns a transfer's movements, in the order in which the ledger checks them.
func (b books) legs(terms workload.Terms) []leg {
	if terms.Kind == workload.Pay {
		return []leg{{b.position(terms.From, terms.Currency), b.position(terms.To, terms.Currency), whole(terms.Amount), shortOfCash}}
	}
	legs := []leg{{b.position(terms.From, terms.ISIN), b.position(terms.To, terms.ISIN), whole(terms.Quantity), shortOfSecurities}}
	if terms.Kind != workload.FOP {
		legs = append(legs, leg{b.position(terms.To, terms.Currency), b.position(terms.From, terms.Currency), whole(terms.Amount), shortOfCash})
	}
	return legs
}

func (p *position) set(count uint64) { p.least, p.most = whole(count), whole(count) }

func (p *position) mayHold(count uint64) bool {
	return count <= maxPosition && !whole(count).isBelow(p.least) && !p.most.isBelow(whole(count))
}

func (p *position) String() string {
	if p.least == p.most {
		return p.most.String()
	}
	return p.least.String() + " to " + p.most.String()
}

func (l leg) move(at millis, place *record.Place) {
	if place.Clock == 0 {
		l.to.instructed, l.to.instructedAt = place, at
	}
	l.to.credited = max(l.to.credited, at)
	l.mayMove()
	l.from.most, l.to.least = l.from.most.minus(l.units), l.to.least.plus(l.units)
}

func (l leg) mayMove() {
	l.from.least, l.to.most = l.from.least.minus(l.units), l.to.most.plus(l.units)
}

func (l leg) mayBeShort() bool  { return l.from.least.isBelow(l.units) }
func (l leg) mustBeShort() bool { return l.from.most.isBelow(l.units) }

func (l leg) mayOverflow() bool  { return l.overflows(l.to.most) }
func (l leg) mustOverflow() bool { return l.overflows(l.to.least) }

func (l leg) overflows(held units) bool {
	return l.from != l.to && whole(maxPosition).isBelow(held.plus(l.units))
}
