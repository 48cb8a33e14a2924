package state

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A Plan is a few exchanges that settle together, so that each position need only cover its net change. No position's
// debits or credits can overflow, since a group has at most 8 quantities of 18 digits.
type Plan struct {
	u         *Update
	exchanges []Exchange
	legs      [][2]plannedLeg
	positions []*plannedPosition
	// starting counts, by member, the empty positions that Judge has found to be credited.
	starting map[uint32]int
}

type plannedLeg struct {
	from, to *plannedPosition
	quantity int64
}

type plannedPosition struct {
	Place
	held    uint64
	net     int64
	started bool
	// inner is the largest leg that stays within it and exceeds what it holds. It must hold that once the net change is made.
	inner int64
}

// PlanTogether reads the positions of some exchanges, which must not change until the plan is dropped or moved.
func (u *Update) PlanTogether(exchanges []Exchange) *Plan {
	p := &Plan{u: u, exchanges: exchanges, legs: make([][2]plannedLeg, len(exchanges))}
	for i := range exchanges {
		for side, l := range u.legsOf(&exchanges[i]) {
			if l.quantity > 0 {
				planned := plannedLeg{p.position(l.from), p.position(l.to), int64(l.quantity)}
				planned.from.net -= planned.quantity
				planned.to.net += planned.quantity
				if planned.from == planned.to && u.Usable(planned.from.Place, planned.from.held) < l.quantity && rule.LinksCoverInnerLegs.HoldsIn(u.Protocol) {
					planned.from.inner = max(planned.from.inner, planned.quantity)
				}
				p.legs[i][side] = planned
			}
		}
	}
	return p
}

func (u *Update) legsOf(e *Exchange) [2]leg {
	legs := [2]leg{legOf(u.Assets.Index(e.Bond), e.Seller, e.Buyer), u.cashLeg(e)}
	legs[0].quantity, legs[1].quantity = e.Quantity, e.Amount
	return legs
}

func (p *Plan) position(at Place) *plannedPosition {
	if known := slices.IndexFunc(p.positions, func(other *plannedPosition) bool { return other.Place == at }); known >= 0 {
		return p.positions[known]
	}
	p.positions = append(p.positions, &plannedPosition{Place: at, held: p.u.Read(&at)})
	return p.positions[len(p.positions)-1]
}

// A Debit is what a plan takes from one position, and the first of its legs that debits it.
type Debit struct {
	Exchange int
	IsCash   bool
	Quantity uint64
	// IsShort says that the position holds too little for that.
	IsShort bool
}

// Debits yields one for each position that the plan lowers, or that must cover a leg within itself.
func (p *Plan) Debits(yield func(Debit) bool) {
	seen := make([]*plannedPosition, 0, 2*instruction.MaxGroup)
	for i, legs := range p.legs {
		for side, l := range legs {
			if l.quantity == 0 || l.from.net >= l.from.inner || slices.Contains(seen, l.from) {
				continue
			}
			seen = append(seen, l.from)
			if taken := uint64(l.from.inner - l.from.net); !yield(Debit{i, side == 1, taken, p.u.Usable(l.from.Place, l.from.held) < taken}) {
				return
			}
		}
	}
}

// FirstDebit returns the first of the debits, or the first that is short.
func (p *Plan) FirstDebit(onlyShort bool) (_ Debit, found bool) {
	for debit := range p.Debits {
		if debit.IsShort || !onlyShort {
			return debit, true
		}
	}
	return Debit{}, false
}

// Judge returns any refusal of an exchange but a shortage. Call it for each in order.
func (p *Plan) Judge(exchange int) instruction.Outcome {
	if bonds := p.legs[exchange][0]; bonds.quantity > 0 && p.u.BondWatcher.IsFrozen(bonds.from.Asset) {
		return instruction.BeingRepaid
	}
	for side, l := range p.legs[exchange] {
		if l.quantity == 0 {
			continue
		}
		if l.to.net > 0 && l.to.held > MaxPosition-uint64(l.to.net) {
			return instruction.Overflow
		}
		if IsGift(p.exchanges[exchange].Kind) && l.from.Member != l.to.Member {
			if refusal := p.u.AdmitUnsolicited(l.to.Place, l.to.held, side == 0); refusal != Unrefused {
				return refusal
			}
		}
		if !p.hasRoomFor(l.to) {
			return instruction.LimitReached
		}
	}
	return Unrefused
}

func (p *Plan) hasRoomFor(credited *plannedPosition) bool {
	if credited.held > 0 || credited.net <= 0 || credited.started {
		return true
	}
	if p.starting == nil {
		p.starting = map[uint32]int{}
	}
	credited.started = true
	p.starting[credited.Member]++
	return p.u.HasRoom(credited.Member, p.starting[credited.Member])
}

// Move carries out a plan that is covered and unrefused. It reports whether its legs would overdraw a position one by one.
func (p *Plan) Move() (netted bool) {
	running := map[*plannedPosition]int64{}
	for _, legs := range p.legs {
		for _, l := range legs {
			if l.quantity > 0 {
				running[l.from] -= l.quantity
				needsCover := l.from != l.to || rule.LinksCoverInnerLegs.HoldsIn(p.u.Protocol)
				netted = netted || needsCover && running[l.from] < -int64(p.u.Usable(l.from.Place, l.from.held))
				running[l.to] += l.quantity
			}
		}
	}
	for _, position := range p.positions {
		if position.net != 0 {
			p.u.Write(position.Place, position.held+uint64(position.net))
		}
	}
	return netted
}
