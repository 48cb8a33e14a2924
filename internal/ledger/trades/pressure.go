package trades

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// flows sums up what some trades would take from each position, and bring to it.
type flows struct {
	out sums
	// in and credited can be read only after catchUp.
	in laggingSums
	// credited counts the positions of in, by their member's index.
	credited memberCounts
}

// memberCounts is by member index, and may be shorter than the members.
type memberCounts []int

func (c memberCounts) of(member uint32) int {
	if int(member) < len(c) {
		return c[member]
	}
	return 0
}

func (c *memberCounts) add(member uint32, change int) {
	for len(*c) <= int(member) {
		*c = append(*c, 0)
	}
	(*c)[member] += change
}

// Len counts the members whose count is not zero.
func (c memberCounts) Len() (members int) {
	for _, count := range c {
		if count != 0 {
			members++
		}
	}
	return members
}

// pressure is what the backlog may do to each position.
type pressure struct {
	// held are the trades on hold. due are all others, but those that await a time after the horizon, and the night's.
	due, held flows
	// horizon is the time of the last question. It and the night differ between nodes, and decide nothing.
	horizon int64
	night   night
	// releases counts those that await their turn. Without one, the backlog settles no held trade.
	releases int
	// A lock can end though it is held. heldLocks counts those, and unlockings the requests that await their turn and may end one.
	heldLocks, unlockings int
	heedsHeldLocks        bool
}

// A night has the trades that await one due time apart. To add up half a million as the horizon passes them would hold up a
// block for a second, so the closing blocks before that time do it bit by bit.
type night struct {
	flows
	// next is the first key of that time whose trade is not counted yet. It is zero if there is no night.
	next datedKey
	// shared is as credited, for the positions that the due trades credit too.
	shared memberCounts
}

// end returns the key after all of the night's.
func (n *night) end() datedKey { return datedKey{n.next[0], math.MaxUint64, math.MaxUint64} }

// isOver reports whether no trade awaits the night's time.
func (n *night) isOver() bool { return n.next == datedKey{} || n.next == n.end() && n.out.Len() == 0 }

// flowsOf returns where a trade counts, or nil. The trade may be nil, and its key among the dated ones zero.
func (p *pressure) flowsOf(t *trade, dated datedKey) *flows {
	switch {
	case t == nil || t.step == instruction.Unmatched || t.kind == instruction.Sweep:
		return nil
	case dated != datedKey{} && dated.time() == p.night.next.time():
		if slices.Compare(dated[:], p.night.next[:]) < 0 {
			return &p.night.flows
		}
		return nil
	case dated.time() > p.horizon:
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
		from := q.debts.wordOf(leg.from)
		f.out.add(from, leg.quantity, change)
		q.debts.unpressed.offset(from, leg.quantity, -change)
		q.pressure.note(f, f.in.add(q.debts.wordOf(leg.to), leg.quantity, change))
	}
	if t.hasLock() {
		q.countUnlocking(f, t, change)
	}
	if t.isRepo() && !t.closing { // It may open and close within the backlog.
		closing := *t
		closing.turnRound()
		q.countFlows(f, &closing, change)
	}
}

// note counts a position that some flows have begun or ceased to credit.
func (p *pressure) note(f *flows, c crossing) {
	if c.change == 0 {
		return
	}
	member, other := memberIn(c.position), &p.due
	if f.credited.add(member, c.change); f == other {
		other = &p.night.flows
	}
	if f != &p.held && other.in.lagged(c.position) != (state.Supply{}) {
		p.night.shared.add(member, c.change)
	}
}

func memberIn(position uint64) uint32 {
	return uint32(position >> (state.AccountBits + shortAssetBits))
}

// noteAll is note for all that the flows have been filled with.
func (p *pressure) noteAll() {
	for _, f := range [...]*flows{&p.due, &p.held, &p.night.flows} {
		for position := range f.in.positions {
			f.credited.add(memberIn(position), 1)
		}
	}
	few, many := &p.due.in, &p.night.in
	if few.words() > many.words() {
		few, many = many, few
	}
	for position := range few.positions {
		if many.lagged(position) != (state.Supply{}) {
			p.night.shared.add(memberIn(position), 1)
		}
	}
}

func (p *pressure) catchUp() {
	for _, f := range [...]*flows{&p.due, &p.held, &p.night.flows} {
		for f.in.lags() {
			p.note(f, f.in.makeNext())
		}
	}
}

// pressing returns the sums of the trades that the backlog may settle by some time.
func (q *Queues) pressing(time int64) (all [3]*flows, count int) {
	p := &q.pressure
	q.moveHorizon(time)
	all[0], count = &p.due, 1
	if p.releases > 0 || p.heedsHeldLocks && p.heldLocks > 0 && p.unlockings > 0 {
		all[count], count = &p.held, count+1
	}
	if p.night.next != (datedKey{}) && p.night.next.time() <= time {
		q.countNight(math.MaxInt)
		all[count], count = &p.night.flows, count+1
	}
	p.catchUp()
	return all, count
}

// pressedFrom returns the most that the trades which are due by some time may take from a position, and pressedTo bring to it.
func (q *Queues) pressedFrom(key state.PositionKey, time int64) (taken uint64) {
	word := q.debts.wordOf(key)
	all, sums := q.pressing(time)
	for _, f := range all[:sums] {
		taken = min(taken+capped(f.out.Get(word)), state.MaxPosition)
	}
	return taken
}

func (q *Queues) pressedTo(key state.PositionKey, time int64) (brought uint64) {
	word := q.debts.wordOf(key)
	all, sums := q.pressing(time)
	for _, f := range all[:sums] {
		brought = min(brought+capped(f.in.lagged(word)), state.MaxPosition)
	}
	return brought
}

// countCredited counts a member's positions that those trades may credit. One that a held trade credits too counts twice.
func (q *Queues) countCredited(member uint32, time int64) (count int) {
	all, sums := q.pressing(time)
	for _, f := range all[:sums] {
		if count += f.credited.of(member); f == &q.pressure.night.flows {
			count -= q.pressure.night.shared.of(member)
		}
	}
	return count
}

func (q *Queues) moveHorizon(time int64) {
	p := &q.pressure
	first, last, change := p.horizon, time, 1
	if last < first {
		first, last, change = last, first, -1
	}
	p.horizon = time
	if night := p.night.next.time(); first < night && night <= last {
		q.countDated(&p.due, datedKey{uint64(first + 1)}, night-1, math.MaxInt, change)
		first = night
	}
	if first < last {
		q.countDated(&p.due, datedKey{uint64(first + 1)}, last, math.MaxInt, change)
	}
}

// countNight counts up to so many more of the night's trades.
func (q *Queues) countNight(most int) {
	if n := &q.pressure.night; n.next != n.end() {
		n.next = cmp.Or(q.countDated(&n.flows, n.next, n.next.time(), most, 1), n.end())
	}
}

// countDated counts up to so many dated trades, from a key up to a time. It returns the key of the next, or zero if that was all.
func (q *Queues) countDated(f *flows, first datedKey, last int64, most, change int) (next datedKey) {
	var numbers []uint64
	for key := range q.dated.From(first) {
		if key.time() > last {
			break
		}
		if len(numbers) == most {
			next = key
			break
		}
		numbers = append(withRoom(numbers), key.number())
	}
	for t := range q.register.each(numbers) {
		q.countFlows(f, t, change)
	}
	return next
}

const (
	// nightsNotice is how many milliseconds before its time a night is prepared. With a window of trades in each closing
	// block, that is enough for two million.
	nightsNotice = 150_000
	// mostSeenAhead is how many of the next trades are searched for a night.
	mostSeenAhead = 1 << 16
)

// isNight reports whether an eighth of a window of trades await a time.
func (q *Queues) isNight(time int64, limits *state.Limits) bool {
	left := limits.Window / 8
	for key := range q.dated.From(datedKey{uint64(time)}) {
		if key.time() != time || left == 0 {
			break
		}
		left--
	}
	return left == 0
}

// NextNight returns the first due time soon after some time that an eighth of a window of trades await, or 0.
func (q *Queues) NextNight(after int64, limits *state.Limits) (night int64) {
	seen, alike := 0, 0
	for key := range q.dated.From(datedKey{uint64(after + 1)}) {
		if seen++; key.time() > after+nightsNotice || seen > mostSeenAhead {
			break
		}
		if key.time() != night {
			night, alike = key.time(), 0
		}
		if alike++; alike >= limits.Window/8 {
			return night
		}
	}
	return 0
}

// PrepareForNight does a closing block's part of adding up the next night's trades. It changes no result, and costs no budget.
//
// Only the start of a day has spare room. So a night then takes the place of any other, which could be a small one that a member
// has put just before it.
func (x *Run) PrepareForNight() {
	q, p := x.queues, &x.queues.pressure
	dayStart := x.Calendar.Start(x.Calendar.DateAt(x.Time) + 1)
	switch {
	case p.horizon > x.Time: // After an undone block, the next night may be among the due trades.
	case dayStart <= x.Time+nightsNotice && dayStart != p.night.next.time() && q.isNight(dayStart, x.Limits):
		q.replaceNight(dayStart)
	case p.night.isOver():
		q.replaceNight(q.NextNight(x.Time, x.Limits))
	}
	if p.night.next != (datedKey{}) {
		q.countNight(x.Limits.Window)
	}
}

// replaceNight takes a time beyond the horizon, or 0.
func (q *Queues) replaceNight(time int64) {
	if p, old := &q.pressure, q.pressure.night.next.time(); !p.night.isOver() {
		q.countNight(math.MaxInt)
		if q.countDated(&p.night.flows, datedKey{uint64(old)}, old, math.MaxInt, -1); old <= p.horizon {
			q.countDated(&p.due, datedKey{uint64(old)}, old, math.MaxInt, 1)
		}
	}
	q.pressure.night = night{next: datedKey{uint64(time)}}
}
