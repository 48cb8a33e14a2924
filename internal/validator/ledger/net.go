package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger/netting"
)

const (
	// stepsPerTrade is the netting's budget for each candidate.
	stepsPerTrade = netting.Budget / 20_000
	// maxNetted is the largest leg that is netted. All of a cycle's then add up to less than half of the largest
	// position, so that absurd trades can't crowd out real ones by threatening an overflow.
	maxNetted = 1 << 47
)

// A netSet is candidates as package netting takes them, with their positions numbered.
type netSet struct {
	trades []*trade
	legs   []netting.Trade

	numbers  map[positionKey]int32
	keys     []positionKey
	balances []int64
	// started marks the empty positions that some candidate credits, and starting counts them for each member.
	started  map[int32]bool
	starting map[uint32]int
}

// net settles those of the candidates that package netting picks.
func (x *execution) net(candidates []*trade) {
	if len(candidates) == 0 {
		return
	}
	slices.SortFunc(candidates, byPrecedence)
	set := &netSet{numbers: make(map[positionKey]int32, 2*len(candidates)), started: map[int32]bool{}, starting: map[uint32]int{}}
	for _, t := range candidates {
		if x.mayNet(t) {
			x.addTo(set, t)
		}
	}
	taken := netting.Select(set.legs, set.balances, stepsPerTrade*len(set.legs))
	after, overdrawn := set.after(taken)
	for number, balance := range after {
		if balance != set.balances[number] {
			x.write(x.placeOf(set.keys[number]), uint64(balance))
		}
	}
	var requests []openInstruction
	for i, old := range set.trades {
		if !taken[i] {
			continue
		}
		t := new(*old)
		if t.request != nil { // Its leaf follows the set's, which must not be interrupted.
			requests, t.request = append(requests, *t.request), nil
		}
		outcome, progress := t.book(t.remaining())
		progress.Netted = overdrawn
		x.report(old, t, outcome, progress)
	}
	for _, request := range requests {
		x.answerRequest(request, instruction.Settled)
	}
}

func (x *execution) mayNet(t *trade) bool {
	left := t.remaining()
	return t.seller != t.buyer && max(left.Quantity, left.Amount) <= maxNetted && x.isLive(t) &&
		!x.members.list[t.seller.member].suspended && !x.members.list[t.buyer.member].suspended &&
		(left.Quantity == 0 || x.assets.index(t.bond) != unknownAsset && !x.isFrozen(x.assets.index(t.bond))) &&
		(left.Amount == 0 || x.assets.index(t.cash) != unknownAsset)
}

// addTo leaves out a trade that its receiver doesn't accept, or that would start a position for which there might be no room, whichever others are taken.
func (x *execution) addTo(set *netSet, t *trade) {
	var legs [2]netting.Leg
	for i, leg := range t.legs() {
		if leg.quantity == 0 {
			continue
		}
		legs[i] = netting.Leg{From: x.numberIn(set, leg.from), To: x.numberIn(set, leg.to), Quantity: int64(leg.quantity)}
		member, held := leg.to.member, uint64(set.balances[legs[i].To])
		unsolicited := t.agreed != instruction.BothSides && t.members[0] != t.members[1]
		if unsolicited && x.admitUnsolicited(x.placeOf(leg.to), held, i == 0) != unrefused {
			return
		}
		if held == 0 && !set.started[legs[i].To] {
			if !x.hasRoom(member, set.starting[member]+1) {
				return
			}
			set.started[legs[i].To] = true
			set.starting[member]++
		}
	}
	set.trades, set.legs = append(set.trades, t), append(set.legs, netting.Trade{Securities: legs[0], Cash: legs[1]})
}

func (x *execution) numberIn(set *netSet, key positionKey) int32 {
	number, known := set.numbers[key]
	if !known {
		number = int32(len(set.keys))
		set.numbers[key], set.keys, set.balances = number, append(set.keys, key), append(set.balances, int64(x.balance(key)))
	}
	return number
}

// after returns the balances once the taken trades have settled, and whether booking them one by one would overdraw any.
func (s *netSet) after(taken []bool) (balances []int64, overdrawn bool) {
	balances = slices.Clone(s.balances)
	for i, t := range s.legs {
		for _, leg := range [...]netting.Leg{t.Securities, t.Cash} {
			if taken[i] && leg.Quantity > 0 {
				balances[leg.From] -= leg.Quantity
				balances[leg.To] += leg.Quantity
				overdrawn = overdrawn || balances[leg.From] < 0
			}
		}
	}
	return balances, overdrawn
}
