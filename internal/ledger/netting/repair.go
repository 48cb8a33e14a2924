package netting

import (
	"math/bits"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
)

// A repair drops units until nothing is overdrawn. Which ones makes no difference to the rules, since a check follows. But it
// decides whether a tight day settles: to drop a purchase that its buyer sells on relieves the buyer of nothing, and leaves the
// seller short too. Such drops breed, and take four fifths of the set with them. So a position gives up its most junior debit
// that does relieve it. journal/a-shorter-decision.md has the figures.

// compared is how many of a position's units are compared in choosing one. More give no better results.
const compared = 32

// overdrafts has positions that may be overdrawn. Securities go first, since a trade that
// lacks them can't settle, and choices about cash should not count on it.
type overdrafts struct{ securities, cash []int32 }

func (o *overdrafts) note(at int32, isCash bool) {
	if isCash {
		o.cash = append(o.cash, at)
	} else {
		o.securities = append(o.securities, at)
	}
}

// repair stops and reports false if a position has nothing left that is not kept, or that mayDrop allows. If that refuses a
// rank, it is not asked about better ones.
func (s *set) repair(mayDrop func(at int32, rank uint32) bool) bool {
	o := &s.overdrawn
	for securities, cash := 0, 0; ; {
		var at int32
		var next *int
		switch s.spend(1); {
		case securities < len(o.securities):
			at, next = o.securities[securities], &securities
		case cash < len(o.cash):
			at, next = o.cash[cash], &cash
		default:
			o.securities, o.cash = o.securities[:0], o.cash[:0]
			return true
		}
		if !s.places[at].net.isNegative() {
			*next++
		} else if number := s.cheapest(at, mayDrop); number != none {
			s.drop(number)
		} else {
			return false
		}
	}
}

// cheapest compares a few units of each tier, the most junior first, until it has one that relieves the position.
func (s *set) cheapest(at int32, mayDrop func(at int32, rank uint32) bool) int32 {
	best := trial{trade: none}
	for i := s.places[at].lastTier; i != none && (best.relief == 0 || s.ignoresRank); i = s.tiers[i].senior {
		tier := &s.tiers[i]
		if s.spend(1); tier.count == 0 {
			continue
		}
		if mayDrop != nil && !mayDrop(at, tier.rank) {
			break
		}
		takers := s.takers[tier.first:][:tier.count]
		if len(takers) == 1 && tier.senior == none && best.trade == none {
			return takers[0].unit
		}
		for _, who := range s.sample(takers) {
			this := s.weigh(at, who.unit)
			if best.trade == none || this.cheaperThan(best) || this.relief > 0 && !best.cheaperThan(this) && this.trade > best.trade {
				best = this
			}
		}
	}
	return best.trade
}

// sample returns a few takers that stand together, and has their memory fetched together.
func (s *set) sample(takers []taker) []taker {
	count := compared
	if s.isHasty {
		count = 2
	}
	if len(takers) > count {
		first := min(max(s.draw(len(takers)+count)-count, 0), len(takers)-count)
		takers = takers[first:][:count]
	}
	if s.weight > 1 && len(takers) > 1 {
		for _, who := range takers {
			prefetch.Start(&s.entries[who.unit])
			prefetch.Start(&s.moves[who.move])
		}
		for _, who := range takers {
			s.prefetchPlaces(who.unit)
		}
	}
	return takers
}

func (t *table) prefetchPlaces(number int32) {
	for _, m := range t.movesOf(number) {
		if !m.isCash {
			prefetch.Start(&t.places[m.at])
		}
	}
}

// draw returns a number below a limit, which looks random.
func (s *set) draw(limit int) int {
	s.cursor = s.cursor*1664525 + 1013904223
	return int(uint64(s.cursor) * uint64(limit) >> 32)
}

// weigh estimates a drop: the overdraft that it removes, against the value that goes and twice the overdraft that it passes on.
// As far as a purchase is sold on, it frees no cash, and the sales are lost too.
func (s *set) weigh(at, number int32) trial {
	e, moves := &s.entries[number], s.movesOf(number)
	s.spend(2 + len(moves))
	value := valueOf(e.settled) - valueOf(e.kept)
	this, isCash, frees, soldOn := trial{trade: number, loss: value}, false, int64(0), int64(0)
	for i := range moves {
		m := &moves[i]
		switch by, net := m.of(e.settled)-m.of(e.kept), s.places[m.at].net.clamped(); {
		case m.at == at:
			this.relief, frees, isCash = -net, -by, m.isCash
		case by <= max(net, 0):
		case m.isCash:
			this.loss += 2 * min(by-max(net, 0), maxValue)
		default:
			soldOn = max(soldOn, shareOf(by-max(net, 0), by))
		}
	}
	if soldOn > 0 && isCash {
		frees = frees / 256 * max(256-soldOn, 0)
		this.loss += value / 128 * soldOn
	}
	this.relief = min(this.relief, frees)
	return this
}

// shareOf returns a part in 256ths of the whole, rounded up.
func shareOf(part, whole int64) int64 {
	switch {
	case part == whole:
		return 256
	case whole >= 1<<55:
		part, whole = part>>8, whole>>8
	}
	return part<<8/whole + 1
}

// A trial is what dropping a trade would do: the value that is lost, and how much of the overdraft goes.
type trial struct {
	trade        int32
	loss, relief int64
}

func (t trial) cheaperThan(other trial) bool {
	high, low := bits.Mul64(uint64(t.loss), uint64(other.relief))
	otherHigh, otherLow := bits.Mul64(uint64(other.loss), uint64(t.relief))
	return high < otherHigh || high == otherHigh && low < otherLow
}

// dropJuniors ends the overdrafts by dropping only units below a rank, or else drops none. It reports which. If a repair fails, it
// looks for one junior that is enough by itself, and that nothing depends on.
func (s *set) dropJuniors(rank uint32, deadline int) bool {
	short, first := slices.Concat(s.overdrawn.securities, s.overdrawn.cash), len(s.trail)
	if s.repair(func(_ int32, other uint32) bool { return other > rank && s.total < deadline }) {
		return true
	}
	s.undo(first)
	for i := s.places[short[0]].lastTier; i != none && s.tiers[i].rank > rank; i = s.tiers[i].senior {
		for _, junior := range s.takers[s.tiers[i].first:][:s.tiers[i].count] {
			if s.total >= deadline {
				return false
			} else if s.isEnough(junior.unit, short) {
				s.drop(junior.unit)
				return true
			}
		}
	}
	return false
}

// isEnough reports whether dropping a unit would leave no position overdrawn, if only those that are short now are.
func (s *set) isEnough(number int32, short []int32) bool {
	e, mended := &s.entries[number], 0
	for _, m := range s.movesOf(number) {
		if s.spend(2); s.places[m.at].net.plus(m.of(e.kept) - m.of(e.settled)).isNegative() {
			return false
		} else if slices.Contains(short, m.at) {
			mended++
		}
	}
	return mended == len(short)
}
