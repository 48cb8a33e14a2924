package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// Protocol versions 2 and 3 net one window at a time. Their results must stay as released, so this file is frozen, like the
// others that are named after version 3. run.go has today's rules.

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
	numbers hashtable.Table
	// starting counts, for each member, the empty positions that candidates credit. If those candidates settle, each
	// such position counts towards the member's quota.
	starting map[uint32]int
}

type netPosition struct {
	state.Place
	// started marks an empty position that some candidate credits.
	started bool
	// ahead is what the position holds beyond its balance in the set, because that came after the clock's time.
	ahead uint64
}

func (x *Run) newNetSet(candidates []*trade) *netSet {
	count := len(candidates)
	set := &netSet{trades: make([]*trade, 0, count), legs: make([]netting.Trade, 0, count),
		positions: make([]netPosition, 0, 3*count), balances: make([]int64, 0, 3*count), numbers: hashtable.New(3 * count), starting: map[uint32]int{}}
	for _, t := range x.warmed(&candidates, x.resolveTrade, x.reachTrade) {
		if x.mayNet(t) {
			x.noteLeftOut(t, x.addTo(set, t))
		}
	}
	return set
}

// net settles those of the candidates that package netting picks. It reports whether that has put off any for the sake
// of trades with priority.
func (x *Run) net(candidates []*trade) (putOff bool) {
	sortByPrecedence(candidates)
	for i, t := range candidates {
		candidates[i] = x.reprice(t)
	}
	set := x.newNetSet(candidates)
	seniors := x.seniorsOf(set, candidates)
	offered, places := x.offer(set, seniors)
	choice := netting.Choose(offered, set.balances, netting.EffortFor(len(set.legs), x.register.cycle == RegularCycle))
	x.Charge(len(candidates)*state.CandidateWork + choice.Steps*state.NettingWork)
	taken := make([]bool, len(places))
	for i, place := range places {
		taken[i], putOff = choice.Taken[place], putOff || choice.PutOff[place]
	}
	x.register.keptForSeniors = x.register.keptForSeniors || putOff && len(seniors) > 0
	x.settleTogether(set, taken)
	return putOff
}

// offer lists a set's trades and the claims on it by priority, the trades first. A senior's claims follow the trades of its
// day. It also returns each trade's place in that list.
func (x *Run) offer(set *netSet, seniors []*trade) (offered []netting.Candidate, places []int) {
	claims, priority, today := x.claimsOn(set), instruction.Top, int32(x.Calendar.DateAt(x.Now))
	offered, places = make([]netting.Candidate, 0, len(set.trades)), make([]int, 0, len(set.trades))
	wholes := map[uint64]int{}
	for i, t := range x.warmed(&set.trades) {
		for ; priority > t.priority; priority-- {
			offered = append(offered, claims[priority]...)
		}
		for ; len(seniors) > 0 && seniors[0].class() < t.class(); seniors = seniors[1:] {
			for _, claim := range x.claimsFor(seniors[0], set) {
				claim.PartOf = int32(wholes[seniors[0].number])
				offered = append(offered, claim)
			}
		}
		if t.partial && len(seniors) > 0 {
			wholes[t.number] = len(offered) + 1
		}
		candidate := netting.Candidate{Trade: set.legs[i], Member: t.lacks().Member}
		if t.priority > instruction.Normal {
			candidate.Standing = netting.Urgent
		} else if t.day < today && x.Protocol >= 3 {
			candidate.Standing = netting.Older
		}
		offered, places = append(offered, candidate), append(places, len(offered))
	}
	return offered, places
}

func (x *Run) settleTogether(set *netSet, taken []bool) {
	after, overdrawn := set.after(taken)
	for number, balance := range after {
		if balance != set.balances[number] {
			x.Write(set.positions[number].Place, uint64(balance)+set.positions[number].ahead)
		}
	}
	x.bookTogether(func(yield func(*trade, instruction.Movement) bool) {
		for i, t := range x.warmed(&set.trades) {
			if taken[i] && !yield(t, t.remaining()) {
				return
			}
		}
	}, overdrawn)
}

func (x *Run) mayNet(t *trade) bool {
	left := t.remaining()
	return t.seller != t.buyer && (t.cash == 0 || t.payer() != t.payee()) && max(left.Quantity, left.Amount) <= maxNetted && x.isLive(t) &&
		!t.hasLinks() && (left.Quantity == 0 || x.Exists(x.Assets.Index(t.bond))) && (left.Amount == 0 || x.Exists(x.Assets.Index(t.cash)))
}

// addTo adds a trade to the set, unless it is barred, its receiver doesn't accept it, or it credits an empty position that the receiver's quota
// may have no room for. It assumes that every earlier candidate will settle, so the quota holds whichever of them netting takes.
// It returns the obstacle that it has met, if any.
func (x *Run) addTo(set *netSet, t *trade) obstruction {
	if bar := x.barOn(t); bar != 0 {
		return bar
	}
	var legs [2]netting.Leg
	for i, leg := range t.legs() {
		if leg.quantity == 0 {
			continue
		}
		legs[i] = netting.Leg{From: x.numberIn(set, leg.from), To: x.numberIn(set, leg.to), Quantity: int64(leg.quantity)}
		credited, held := &set.positions[legs[i].To], uint64(set.balances[legs[i].To])
		if held += credited.ahead; credited.ahead > 0 && held > state.MaxPosition/4 {
			return 0 // Netting guards against an overflow only in what it sees.
		}
		unsolicited := t.isUnagreed() && state.IsGift(t.kind)
		if unsolicited && x.AdmitUnsolicited(credited.Place, held, i == 0) == instruction.NotAccepted {
			return 0
		}
		if held > 0 {
			continue
		}
		growth := set.starting[credited.Member]
		if !credited.started {
			growth++
		}
		if !x.HasRoom(credited.Member, growth) || unsolicited && !x.HasRoomForUnsolicited(credited.Member, growth) {
			return t.quotasOf(func(member uint32) bool { return member == credited.Member })
		}
		credited.started, set.starting[credited.Member] = true, growth
	}
	set.trades, set.legs = append(set.trades, t), append(set.legs, netting.Trade{Securities: legs[0], Cash: legs[1]})
	return 0
}

func (x *Run) numberIn(set *netSet, key state.PositionKey) int32 {
	at := x.PlaceOf(key)
	name := uint64(at.Figure())
	if known := set.numbers.Get(name); known != 0 {
		return int32(known - 1)
	}
	held := x.Read(&at)
	usable := x.Usable(at, held)
	set.balances = append(set.balances, int64(usable))
	set.positions = append(set.positions, netPosition{Place: at, ahead: held - usable})
	set.numbers.Set(name, uint64(len(set.positions)))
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

// sortByPrecedence reads each trade once. They lie all over memory, so comparing them in place would mostly wait for it.
func sortByPrecedence(trades []*trade) {
	type ranked struct {
		precedence
		trade *trade
	}
	all := make([]ranked, len(trades))
	for i, t := range trades {
		all[i] = ranked{t.precedence(), t}
	}
	slices.SortFunc(all, func(a, b ranked) int { return slices.Compare(a.precedence[:], b.precedence[:]) })
	for i := range all {
		trades[i] = all[i].trade
	}
}
