package trades

import (
	"iter"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// Resolve is state.Update.Resolve, and also asks for what an instruction will want of the open trades: whether its ref is
// in use, whether it has another side, and whether any trade lacks the buyer's bonds or the seller's cash.
func (x *Run) Resolve(p *state.Prepared) {
	x.Update.Resolve(p)
	x.register.byRef.prefetch(p.OwnKey)
	if side, oneSided := p.Kind.OtherSide(); oneSided {
		p.OtherSide = guessedTerms(p, side)
		x.queues.unmatched.byTerms.Prefetch(p.OtherSide)
		x.queues.unagreed.Prefetch(pairOf(p.FromGuess.Member, p.ToGuess.Member, true))
		x.queues.unagreed.Prefetch(pairOf(p.ToGuess.Member, p.FromGuess.Member, true))
	}
	if p.Schedule.Due > x.Now || p.Schedule.Wait {
		x.queues.debts.assets.all.Prefetch(p.Bond)
	}
	if x.queues.short.Len() > 0 {
		x.queues.lacked.prefetch(wordsOf(state.PositionKey{Party: p.ToGuess.Party, Asset: p.Bond}).hash())
		x.queues.lacked.prefetch(wordsOf(state.PositionKey{Party: p.FromGuess.Party, Asset: p.Cash}).hash())
	}
}

// Reach is state.Update.Reach, and also asks for the trade that the instruction will most likely match.
func (x *Run) Reach(p *state.Prepared) {
	maySettle := p.Schedule.Due <= x.Now
	if p.Kind.OneSided() {
		if other := x.queues.unmatched.byTerms.Get(p.OtherSide).first; other != nil {
			other.prefetch()
		} else {
			x.queues.unmatched.byTerms.Prefetch(guessedTerms(p, p.Kind))
			maySettle = false
		}
	}
	x.Update.Reach(p, maySettle)
	if from, to := p.FromGuess.Party, p.ToGuess.Party; x.Overtaking && maySettle {
		if x.reachAhead(from, p.Bond); p.Bond != 0 {
			from = to
		}
		x.reachAhead(from, p.Cash)
	}
}

// reachAhead asks what the backlog may take from a position that the instruction debits.
func (x *Run) reachAhead(from state.Party, asset uint64) {
	x.ReachSupply(asset)
	short := x.queues.debts.assets.all.Get(asset)
	if asset == 0 || short == 0 {
		return
	}
	for _, f := range [...]*flows{&x.queues.pressure.due, &x.queues.pressure.night.flows} {
		f.out.low.Prefetch(from.Word()<<shortAssetBits | short)
	}
}

// guessedTerms returns the hash of the mandatory terms of one side of an instruction's trade.
func guessedTerms(p *state.Prepared, side instruction.Kind) uint64 {
	return new(firstKey(side, p.FromGuess.Party, p.ToGuess.Party, p.Bond, p.Cash, p.Quantity, uint32(p.Schedule.Traded), p.Schedule.Due)).hash()
}

// stepsApart is how many trades of a list are seen to while the memory that one has asked for arrives.
const stepsApart = 6

// warmed yields trades. Some time before its turn each is fetched, and then takes the given steps, with time between
// them. The list may grow meanwhile.
func (x *Run) warmed(trades *[]*trade, steps ...func(*trade)) iter.Seq2[int, *trade] {
	return func(yield func(int, *trade) bool) {
		for i := -stepsApart * (1 + len(steps)); i < len(*trades); i++ {
			all, ahead := *trades, i+stepsApart*(1+len(steps))
			if ahead < len(all) {
				prefetch.Whole(all[ahead])
			}
			for _, step := range steps {
				if ahead -= stepsApart; ahead >= 0 && ahead < len(all) {
					step(all[ahead])
				}
			}
			if i >= 0 && !yield(i, all[i]) {
				return
			}
		}
	}
}

// unpacked returns those that are open of the trades whose numbers x.wanted has, and empties that. They are overwritten by the
// next call.
func (x *Run) unpacked() []*trade {
	if x.some = x.some[:0]; len(x.room) < len(x.wanted) {
		x.room = make([]trade, len(x.wanted))
	}
	for numbers := range slices.Chunk(x.wanted, fetchedAtOnce) {
		for _, packed := range x.register.byNumber.getAll(numbers) {
			if packed != nil {
				x.some = append(x.some, packed.unpack(&x.room[len(x.some)]))
			}
		}
	}
	x.wanted = x.wanted[:0]
	return x.some
}

// prefetchDue asks for the next few trades that the clock will admit.
func (x *Run) prefetchDue() {
	numbers := make([]uint64, 0, fetchedAtOnce)
	for key := range x.queues.dated.All() {
		if numbers = append(numbers, key.number()); len(numbers) == fetchedAtOnce {
			break
		}
	}
	x.register.byNumber.getAll(numbers)
}

// prefetchLacked asks whether any trade lacks a position of this one's.
func (x *Run) prefetchLacked(t *trade) {
	for leg := range t.moving {
		x.queues.lacked.prefetch(wordsOf(leg.from).hash())
		x.queues.lacked.prefetch(wordsOf(leg.to).hash())
	}
}

// resolveTrade and reachTrade are the two steps to an open trade's positions.
func (x *Run) resolveTrade(t *trade) { x.ResolveExchange(t.seller, t.buyer, t.bond) }

func (x *Run) reachTrade(t *trade) { x.ReachExchange(t.seller, t.buyer, t.bond, t.cash) }

// reachKeys asks for the keys that a dated trade leaves as it ends.
func (x *Run) reachKeys(t *trade) {
	x.queues.dated.Prefetch(t.datedKey())
	x.queues.owing.Prefetch(t.owingKey())
}

// resolveDebits and reachDebits are the same for only those that it debits.
func (x *Run) resolveDebits(t *trade) {
	for leg := range t.moving {
		x.ResolvePosition(leg.from)
	}
}

func (x *Run) reachDebits(t *trade) {
	for leg := range t.moving {
		x.ReachPosition(leg.from)
	}
	x.queues.prefetchOwed(t)
}
