package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// An instruction that overtakes the clock must not spend what an earlier trade was to have. Say that an account holds 100,
// and a payment of 100 fell due a minute ago, but the clock has yet to reach it. A transfer of 5 would make that payment
// lapse, though it was covered in time. So the transfer contests the position, and awaits its turn. So does one that is
// short of what the backlog may bring. One that leaves enough for all due trades goes ahead.

// flows sums up what some trades would take from each position, and bring to it.
type flows struct {
	out sums
	// in and credited can be read only after catchUp.
	in laggingSums
	// credited counts the positions of in, by their member's index plus one.
	credited hashtable.Map[int]
}

// pressure is what the backlog may do to each position.
type pressure struct {
	// held are the trades on hold. due are all others, but those that await a time after the horizon.
	due, held flows
	// horizon is the time of the last question. It differs between nodes, and decides nothing.
	horizon int64
	// releases counts those that await their turn. Without one, the backlog settles no held trade.
	releases int
}

// flowsOf returns where a trade counts, or nil. The trade may be nil, and its key among the dated ones zero.
func (p *pressure) flowsOf(t *trade, dated datedKey) *flows {
	switch {
	case t == nil || t.step == instruction.Unmatched || t.kind == instruction.Sweep || dated.time() > p.horizon:
		return nil
	case t.awaitsTurn() && t.kind.OneSided() && !t.extras.turn.matches: // A stranger's side must keep nobody waiting.
		return nil
	case t.held != 0:
		return &p.held
	}
	return &p.due
}

func (q *Queues) replaceInPressure(old, next *trade, was, is datedKey) {
	from, to := q.pressure.flowsOf(old, was), q.pressure.flowsOf(next, is)
	if from != to || from != nil && !owesAlike(old, next) {
		q.countFlows(from, old, -1)
		q.countFlows(to, next, 1)
	}
}

func (q *Queues) countFlows(f *flows, t *trade, change int) {
	if f == nil {
		return
	}
	for leg := range t.moving {
		f.out.add(q.debts.wordOf(leg.from), leg.quantity, change)
		q.pressure.note(f, f.in.add(q.debts.wordOf(leg.to), leg.quantity, change))
	}
	if t.isRepo() && !t.closing { // It may open and close within the backlog.
		closing := *t
		closing.turnRound()
		q.countFlows(f, &closing, change)
	}
}

// note counts a position that some flows have begun or ceased to credit.
func (p *pressure) note(f *flows, c crossing) {
	if member := c.position>>(state.AccountBits+shortAssetBits) + 1; c.change != 0 {
		f.credited.Set(member, f.credited.Get(member)+c.change)
	}
}

func (p *pressure) catchUp() {
	for _, f := range [...]*flows{&p.due, &p.held} {
		for f.in.lags() {
			p.note(f, f.in.makeNext())
		}
	}
}

// pressureOn returns the most that the trades which are due by some time may take from a position, and bring to it.
func (q *Queues) pressureOn(key state.PositionKey, time int64) (taken, brought uint64) {
	q.moveHorizon(time)
	p, word := &q.pressure, q.debts.wordOf(key)
	if p.releases > 0 {
		taken, brought = capped(p.held.out.Get(word)), capped(p.held.in.lagged(word))
	}
	return min(taken+capped(p.due.out.Get(word)), state.MaxPosition), min(brought+capped(p.due.in.lagged(word)), state.MaxPosition)
}

func (q *Queues) moveHorizon(time int64) {
	defer q.pressure.catchUp()
	first, last, change := q.pressure.horizon, time, 1
	if last < first {
		first, last, change = last, first, -1
	}
	if q.pressure.horizon = time; first == last {
		return
	}
	var numbers []uint64
	for key := range q.dated.From(datedKey{uint64(first + 1)}) {
		if key.time() > last {
			break
		}
		numbers = append(withRoom(numbers), key.number())
	}
	for t := range q.register.each(numbers) {
		q.countFlows(&q.pressure.due, t, change)
	}
}

// contests reports whether to try a trade ahead of the clock could change its own ending, or anything in the backlog.
func (x *Run) contests(t *trade) (contested bool) {
	if x.mayBeRepaid(t) {
		return true
	}
	for leg := range t.moving {
		held, r := x.Balance(leg.from), x.reachOn(leg.from, leg.from.Asset == t.cash)
		if held < leg.quantity {
			return t.immediate && (contested || r.brought > 0)
		}
		left := held - leg.quantity
		if left < r.byTrades && r.brought == 0 && r.byTrades < state.MaxPosition && !x.hasWorkedEnough() {
			r.byTrades -= x.outOfReach(leg.from, held)
		}
		contested = contested || left < r.byTrades+r.byOthers
	}
	return contested || x.contestsLimits(t)
}

// outOfReach sums up the first few trades in a position's queue that what it holds can't cover. If nothing may credit the
// position, those take nothing from it.
func (x *Run) outOfReach(key state.PositionKey, held uint64) (sum uint64) {
	const mostSeen = 32
	next, found := x.queues.seekShort(queueHead(key))
	for seen := 0; found && seen < mostSeen; seen++ {
		x.chargeExtra(2 * state.SeekWork)
		t := x.register.trade(next.number())
		mayGetCheaper := t.partial && t.lacking == instruction.AwaitingCash
		for leg := range t.moving {
			if leg.from == key && t.need > held && !mayGetCheaper && !x.isEntangled(t) {
				sum += leg.quantity
			}
		}
		next, found = x.queues.seekShort(next.successor())
	}
	return sum
}

// entryContests is contests for the trade of a new instruction, and the side that it matches, which may be nil.
func (x *Run) entryContests(own, other *trade) bool {
	if x.Protocol < 3 || own.due > x.Now || own.kind.OneSided() && (other == nil || other.held != 0) {
		return false
	}
	t := *own
	if other != nil {
		t = joined(own, other)
	}
	x.setCashAccounts(&t)
	return x.contests(&t)
}

// contestingTransfer returns the trade of a plain transfer or an AskWithdrawal that must await its turn, and otherwise nil.
func (x *Run) contestingTransfer(p *state.Prepared, body []byte) *trade {
	if !x.Overtaking || x.Protocol < 3 {
		return nil
	}
	from, to, refusal := x.locate(p)
	if refusal != state.Unrefused {
		return nil
	}
	t := tradeOf(&p.Instruction, body, state.Ref{Key: p.OwnKey}, from, to, x.Calendar)
	if t.addTaker(&p.Instruction, x.Members); !x.entryContests(&t, nil) {
		return nil
	}
	return new(t)
}

func (x *Run) locate(p *state.Prepared) (from, to state.Party, refusal instruction.Outcome) {
	if p.Kind == instruction.AskWithdrawal {
		return x.LocateWithdrawal(p)
	}
	source, target, refusal := x.LocateBoth(p)
	if refusal == state.Unrefused {
		_, refusal = x.CheckTrade(p)
	}
	return source.Party(), target.Party(), refusal
}

// EnterWithdrawal takes in an AskWithdrawal.
func (x *Run) EnterWithdrawal(p *state.Prepared, body []byte) instruction.Outcome {
	if t := x.contestingTransfer(p, body); t != nil {
		return x.enterLater(p, t, state.Lot{})
	}
	return x.AskWithdrawal(p)
}
