package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
)

// maxNetted is the largest leg that is netted. All the legs of one window then add up to less than half of the largest
// position. Netting leaves out trades that might overflow a position, so without this bound a few trades of absurd size
// could get real trades on the same positions left out.
const maxNetted = 1 << 47

// A netSet is candidates as package netting takes them, with their positions numbered.
type netSet struct {
	trades []*trade
	legs   []netting.Trade

	positions []netPosition
	balances  []int64
	// numbers has each position's index plus one, by its member, account and asset.
	numbers table
	// starting counts, for each member, the empty positions that candidates credit. If those candidates settle, each
	// such position counts towards the member's quota.
	starting map[uint32]int
}

type netPosition struct {
	place
	// started marks an empty position that some candidate credits.
	started bool
	// ahead is what the position holds beyond its balance in the set, because that came after the clock's time.
	ahead uint64
}

func (x *execution) newNetSet(candidates []*trade) *netSet {
	count := len(candidates)
	set := &netSet{trades: make([]*trade, 0, count), legs: make([]netting.Trade, 0, count),
		positions: make([]netPosition, 0, 3*count), balances: make([]int64, 0, 3*count), numbers: newTable(3 * count), starting: map[uint32]int{}}
	near := make([]hints, min(count, stride))
	for some := range slices.Chunk(candidates, stride) {
		x.prefetchTrades(some, near)
		for i, t := range some {
			if x.mayNet(t) {
				x.addTo(set, t, near[i])
			}
		}
	}
	return set
}

// net settles those of the candidates that package netting picks. It reports whether that has put off any for the sake
// of trades with priority.
func (x *execution) net(candidates []*trade) (putOff bool) {
	slices.SortFunc(candidates, byPrecedence)
	for i, t := range candidates {
		candidates[i] = x.reprice(t)
	}
	set := x.newNetSet(candidates)
	offered, places := x.offer(set)
	choice := netting.Choose(offered, set.balances, netting.EffortFor(len(set.legs), x.register.cycle == regularCycle))
	x.charge(len(candidates)*candidateWork + choice.Steps*nettingWork)
	taken := make([]bool, len(places))
	for i, place := range places {
		taken[i], putOff = choice.Taken[place], putOff || choice.PutOff[place]
	}
	x.settleTogether(set, taken)
	return putOff
}

// offer lists a set's trades and the claims on it by priority, the trades first. It also returns each trade's place in that list.
func (x *execution) offer(set *netSet) (offered []netting.Candidate, places []int) {
	claims, priority := x.claimsOn(set), instruction.Top
	for i, t := range set.trades {
		for ; priority > t.priority; priority-- {
			offered = append(offered, claims[priority]...)
		}
		candidate := netting.Candidate{Trade: set.legs[i], Member: t.lacks().member}
		if t.priority > instruction.Normal {
			candidate.Standing = netting.Urgent
		}
		offered, places = append(offered, candidate), append(places, len(offered))
	}
	return offered, places
}

func (x *execution) settleTogether(set *netSet, taken []bool) {
	after, overdrawn := set.after(taken)
	for number, balance := range after {
		if balance != set.balances[number] {
			x.write(set.positions[number].place, uint64(balance)+set.positions[number].ahead)
		}
	}
	x.leaves = slices.Grow(x.leaves, len(taken))
	var requests []openInstruction
	for i, old := range set.trades {
		if !taken[i] {
			continue
		}
		t := new(*old)
		// The waiting Cancel gets its leaf after the loop, since the leaves of a netted set must be consecutive.
		if t.request != nil {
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
		(left.Quantity == 0 || x.exists(x.assets.index(t.bond)) && !x.isFrozen(x.assets.index(t.bond))) &&
		(left.Amount == 0 || x.exists(x.assets.index(t.cash)))
}

// exists reports whether an asset has been made by now.
func (x *execution) exists(asset uint32) bool {
	return int(asset) < x.asOfNow(assetsFigure, len(x.assets.codes))
}

// addTo adds a trade to the set, unless its receiver doesn't accept it, or it credits an empty position that the receiver's quota
// may have no room for. It assumes that every earlier candidate will settle, so the quota holds whichever of them netting takes.
func (x *execution) addTo(set *netSet, t *trade, near hints) {
	var legs [2]netting.Leg
	from, to := [2]hint{near.seller, near.buyer}, [2]hint{near.buyer, near.seller}
	for i, leg := range t.legs() {
		if leg.quantity == 0 {
			continue
		}
		legs[i] = netting.Leg{From: x.numberIn(set, leg.from, from[i]), To: x.numberIn(set, leg.to, to[i]), Quantity: int64(leg.quantity)}
		credited, held := &set.positions[legs[i].To], uint64(set.balances[legs[i].To])
		if held += credited.ahead; credited.ahead > 0 && held > MaxPosition/4 {
			return // Netting guards against an overflow only in what it sees.
		}
		unsolicited := t.isUnagreed()
		if unsolicited && x.admitUnsolicited(credited.place, held, i == 0) != unrefused {
			return
		}
		if held > 0 {
			continue
		}
		growth := set.starting[credited.member]
		if !credited.started {
			growth++
		}
		if !x.hasRoom(credited.member, growth) || unsolicited && !x.hasRoomForUnsolicited(credited.member, growth) {
			return
		}
		credited.started, set.starting[credited.member] = true, growth
	}
	set.trades, set.legs = append(set.trades, t), append(set.legs, netting.Trade{Securities: legs[0], Cash: legs[1]})
}

func (x *execution) numberIn(set *netSet, key positionKey, near hint) int32 {
	at := x.placeOf(key)
	at.hint = near
	name := uint64(at.figure())
	if known := set.numbers.get(name); known != 0 {
		return int32(known - 1)
	}
	held := x.read(&at)
	usable := x.usable(at, held)
	set.balances = append(set.balances, int64(usable))
	set.positions = append(set.positions, netPosition{place: at, ahead: held - usable})
	set.numbers.set(name, uint64(len(set.positions)))
	return int32(len(set.positions) - 1)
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
