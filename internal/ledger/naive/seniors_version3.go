package naive

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
)

// seniors returns the trades of earlier days for which a window makes claims. The set is what is left of its candidates.
func (n *Ledger) seniors(candidates, set []*trade, isRegular bool) (found []*trade) {
	if n.protocol < 3 || n.seniorsTried || len(set) == 0 || set[len(set)-1].priority() != instruction.Normal {
		return nil
	}
	isOlder := func(t *trade) bool { return t.priority() == instruction.Normal && t.day < set[len(set)-1].day }
	found = slices.DeleteFunc(slices.Clone(set), func(t *trade) bool { return !isOlder(t) || !t.allowsParts() })
	seen, room := slices.Clone(set), n.limits.Window
	if !isRegular {
		room = min(room, 8*len(candidates))
	}
	look := func(trades []*trade, most int) {
		for _, t := range trades {
			if room <= 0 || most == 0 || !isOlder(t) || slices.Contains(seen, t) {
				continue
			}
			seen, most, room = append(seen, t), most-1, room-map[bool]int{false: 1, true: 8}[t.hasLinks()]
			if !n.overdue(t) && t.revoked == 0 && !n.suspended(t) && !n.isFrozen(t.transfer().ISIN) && len(t.obstacles) == 0 {
				found = append(found, t)
			}
		}
	}
	untried, wholeRoom := n.where((*trade).isUntried), room
	carriers := slices.Concat(candidates, untried[:min(len(untried), len(candidates))])
	look(slices.DeleteFunc(carriers, func(t *trade) bool { return !t.hasLinks() }), room)
	room = wholeRoom
	var looked []position
	for _, t := range set {
		for _, at := range t.debits() {
			if t.priority() == instruction.Normal && !slices.Contains(looked, at) && !n.holdsAllItOwes(at) {
				looked = append(looked, at)
				look(n.debiting(at), 64)
			}
		}
	}
	slices.SortFunc(found, byPrecedence)
	return found
}

func (n *Ledger) claimsFor(t *trade, positions *[]position) (claims []netting.Candidate) {
	for pair := range slices.Chunk(n.claimedBy(t), 2) {
		var legs [2]netting.Leg
		for i, debit := range pair {
			legs[i] = netting.Leg{From: numberIn(positions, debit.from), Quantity: int64(debit.quantity)}
		}
		claim := n.asCandidate(t, netting.Trade{Securities: legs[0], Cash: legs[1]})
		if t.allowsParts() {
			claim = n.claimForPart(t, claim.Trade)
		}
		claim.Standing, claim.Exact = netting.Claim, true
		claims = append(claims, claim)
	}
	return claims
}

func (n *Ledger) claimedBy(t *trade) (debits []leg) {
	if legs := t.legs(); t.allowsParts() && legs[0].quantity > 0 && legs[1].quantity > 0 {
		return nil
	} else if !t.hasLinks() {
		return slices.DeleteFunc(legs[:], func(l leg) bool { return l.quantity == 0 })
	}
	group, short := n.groupOf(t), 0
	for _, t := range group {
		for _, at := range t.debits() {
			switch debit := netDebit(group, at); {
			case debit.Sign() <= 0 || slices.ContainsFunc(debits, func(l leg) bool { return l.from == at }):
			case debit.Uint64() > n.positions[at]:
				debits, short = slices.Insert(debits, short, leg{from: at, quantity: debit.Uint64()}), short+1
			default:
				debits = append(debits, leg{from: at, quantity: debit.Uint64()})
			}
		}
	}
	switch {
	case short > 2 || slices.ContainsFunc(group, func(t *trade) bool { return !n.isReady(t) }):
		return nil
	case short > 0:
		return debits[:min(len(debits), 2)]
	}
	return debits
}
