package trades

import (
	"iter"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// In protocol version 3, a senior is a queued trade of normal priority that was first due before some normal trade of a set, and that the set
// can't settle: it is in another window, carries a group, or can deliver only a part. It can't be tried before netting,
// since it might take what a trade with priority needs there. So a claim keeps its cover from the younger trades.
//
// That claim is exact. One for priority keeps all that it can, which does no harm since a drain follows each window. A
// senior stays queued until netting has ended, and would so keep its account out of netting altogether.

// mostSeniors is how many a window looks at for one position.
const mostSeniors = 64

// A seniorSearch finds the seniors of one set.
type seniorSearch struct {
	x *Run
	// before is the day of the set's youngest trade.
	before int32
	seen   hashtable.Table
	// room is how many more trades from outside the set it may look at, in the step in hand.
	room  int
	found []*trade
}

// seniorsOf returns the seniors of the set that was made of some candidates, by precedence.
func (x *Run) seniorsOf(set *netSet, candidates []*trade) []*trade {
	if x.Protocol < 3 || x.register.seniorsTried || len(set.trades) == 0 || set.trades[len(set.trades)-1].priority > instruction.Normal {
		return nil
	}
	s := seniorSearch{x: x, before: set.trades[len(set.trades)-1].day, room: x.Limits.Window}
	if first, _, found := x.queues.days.First(); !found || first[0] >= uint64(s.before) {
		return nil
	}
	if s.seen = hashtable.New(len(set.trades)); x.register.cycle != RegularCycle { // It pays only for its own trades.
		s.room = min(s.room, instruction.MaxGroup*len(candidates))
	}
	for _, t := range set.trades {
		if s.seen.Set(t.number, 1); t.partial && s.isOlder(t) {
			s.found = append(s.found, t)
		}
	}
	room := s.room
	s.addGroups(candidates)
	s.room = room
	s.addRivalled(set)
	sortByPrecedence(s.found)
	return s.found
}

// netAfterSeniors follows a drain, and reports whether it has begun netting again. A claim can't foresee all that keeps its
// senior from settling. So the trades that it has put off get what is left, before any is refused.
func (x *Run) netAfterSeniors() bool {
	r := x.register
	if !r.keptForSeniors || r.seniorsTried {
		return false
	}
	r.phase, r.pass, r.seniorsTried = nettingWindows, x.firstPass(), true
	return true
}

func (s *seniorSearch) isOlder(t *trade) bool {
	return t.urgency() == instruction.Normal && t.day < s.before
}

// add reports whether it has looked at the trade for the first time.
func (s *seniorSearch) add(number uint64) bool {
	if s.room <= 0 || s.seen.Get(number) != 0 {
		return false
	}
	t, size := s.x.register.trade(number), 1
	if t.hasLinks() {
		size = instruction.MaxGroup
	}
	s.seen.Set(number, 1)
	s.x.Charge(size * state.CandidateWork)
	if s.room -= size; s.x.isLive(t) && s.x.barOn(t) == 0 && t.obstruction == 0 {
		s.found = append(s.found, t)
	}
	return true
}

// addGroups looks for carriers wherever they queue, since no index has the other positions that their groups debit.
func (s *seniorSearch) addGroups(candidates []*trade) {
	for _, t := range candidates {
		if t.hasLinks() && s.isOlder(t) {
			s.add(t.number)
		}
	}
	left := len(candidates)
	for key := range s.x.queues.untried.All() {
		if left--; left < 0 {
			return
		}
		s.x.Charge(state.SeekWork)
		if t := s.x.register.trade(key[0]); t.hasLinks() && s.isOlder(t) {
			s.add(t.number)
		}
	}
}

// addRivalled looks at each position that a normal trade of the set debits, unless that holds enough for all.
func (s *seniorSearch) addRivalled(set *netSet) {
	looked := make([]bool, len(set.positions))
	for i, t := range set.trades {
		for side, leg := range [...]netting.Leg{set.legs[i].Securities, set.legs[i].Cash} {
			if leg.Quantity > 0 && t.priority == instruction.Normal && !looked[leg.From] {
				looked[leg.From] = true
				s.addDebiting(t.legs()[side].from)
			}
		}
	}
}

func (s *seniorSearch) addDebiting(key state.PositionKey) {
	if s.x.Charge(state.SeekWork); s.x.holdsAllItOwes(key) {
		return
	}
	left := mostSeniors
	for number := range s.x.queues.debitingBefore(key, s.before) {
		if s.add(number) {
			left--
		}
		if left == 0 || s.room <= 0 {
			return
		}
	}
}

// debitingBefore is debiting for the trades of normal priority that were first due before a day.
func (q *Queues) debitingBefore(key state.PositionKey, day int32) iter.Seq[uint64] {
	first := key.Word()<<classBits | rankOf(instruction.Normal)<<dayBits
	isPast := func(asset, word uint64) bool { return asset != key.Asset || word >= first+uint64(day) }
	return func(yield func(uint64) bool) {
		for next := range q.short.From(shortKey{key.Asset, first}) {
			if isPast(next[0], next[1]) {
				break
			}
			if !yield(next.number()) {
				return
			}
		}
		for next := range q.otherLegs.From(otherLegKey{key.Asset, first}) {
			if isPast(next[0], next[1]) || !yield(next.number()) {
				return
			}
		}
	}
}

// claimsFor returns a senior's claims, and numbers their positions in the set.
func (x *Run) claimsFor(t *trade, set *netSet) (claims []netting.Candidate) {
	var legs []netting.Leg
	for _, debit := range x.debitsOf(t) {
		legs = append(legs, netting.Leg{From: x.numberIn(set, debit.from), Quantity: int64(debit.quantity)})
	}
	for pair := range slices.Chunk(legs, 2) {
		claim := netting.Candidate{Trade: netting.Trade{Securities: pair[0]}, Standing: netting.Claim, Member: t.lacks().Member}
		if len(pair) == 2 {
			claim.Cash = pair[1]
		}
		if t.partial {
			claim = t.claimForPart(claim.Trade)
		}
		claim.Exact = true
		claims = append(claims, claim)
	}
	return claims
}

// debitsOf returns what a senior claims. A claim has two legs, so a group that is short claims only two of its debits,
// those that it lacks first. Otherwise one that can never settle would keep the rest out of netting for good.
//
// A purchase in parts claims nothing, since netting can't tell whether its buyer will afford the part.
func (x *Run) debitsOf(t *trade) []movement {
	if legs := slices.Collect(t.moving); t.partial && len(legs) == 2 {
		return nil
	} else if !t.hasLinks() {
		return legs
	}
	group, isReady := x.readyGroupOf(t)
	if !isReady {
		return nil
	}
	var short, covered []movement
	for debit := range x.planOf(group).Debits {
		leg := group[debit.Exchange].legs()[0]
		if debit.IsCash {
			leg = group[debit.Exchange].legs()[1]
		}
		if leg.quantity = debit.Quantity; debit.IsShort {
			short = append(short, leg)
		} else {
			covered = append(covered, leg)
		}
	}
	switch all := append(short, covered...); len(short) {
	case 0:
		return all
	case 1, 2:
		return all[:min(len(all), 2)]
	}
	return nil
}

func (q *Queues) countDay(day [1]uint64, change int) {
	if count := q.days.Get(day) + change; count == 0 {
		q.days.Remove(day)
	} else {
		q.days.Put(day, count)
	}
}
