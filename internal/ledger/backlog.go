package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A block has time for only so many trades. Those that it leaves, due or covered but not yet tried, are the backlog.
// The ledger does nothing for good that the backlog could have changed:
//
//   - A trade is held back if it would leave a position with less than the backlog's trades of higher priority could
//     take from it. If a DVP for 60 is in its seller's backlog and the buyer has 100, the buyer can pay 40, but not 41.
//     See reserve.go.
//   - A trade that has only one try is not refused if the backlog could cover it. If A's payment to B is in A's backlog,
//     B's payment to C waits for it. See sources.go.
//
// Such a trade is postponed. Both questions are asked of one position at a time, so other trades go on as ever. While
// work is left over, a question that would take too long to answer postpones the trade too.
//
// Postponed trades are a part of the backlog themselves, so they could keep each other waiting. But only work for which
// a block had no time keeps the two rules in force. After that they run out, whatever the answers are: see mayWait.

// A postponement is how many blocks have postponed a trade, some of which count for more, and the time of the last.
type postponement struct {
	times uint64
	last  int64
	found finding
}

// A finding is the best that a due trade's turns have found, if they have all left it due. It decides whether the trade
// outlives its time to lapse. One that was covered would have settled but for the ledger's own delay, and keeps its first
// try. One that was always short could settle only on what came too late.
type finding uint8

const (
	noTurnYet finding = iota
	foundShort
	foundCovered
)

// mostPostponements keeps a member that never lets its backlog end from holding up another's trade for good. If 180
// members each have 131,072 trades due, their turns take 957 cycles, and a short trade can count two blocks for each.
const mostPostponements = 2048

// retryWeight is how many postponements it counts as when a due trade is postponed while no due trades are left over.
// Retries are far cheaper to feed than due trades, so they keep the two rules in force for it for only 64 cycles. That is
// about twice what it takes to try all of one member's trades. For giving way beyond that, see mayGoAhead.
const retryWeight = 32

// A round is as many cycles as it takes to give each postponed due trade a turn, which is mostly one. Once the blocks have
// caught up, a trade of top priority may wait for roundsEach more rounds, a high one for twice that, and a normal one for
// three times. So the lesser trades are still held back when the higher ones have to be tried.
const (
	roundsEach  = 4
	graceRounds = roundsEach * (uint64(instruction.Top) + 1)
	// dueRounds come before those, if due trades were left over.
	dueRounds = 2
)

// backlog is what one block knows of the backlog.
type backlog struct {
	// retries says that some short trades may be covered, and have had no turn.
	retries bool
	// cutShort says that this block has met a limit on its work, though perhaps only because of postponed trades.
	cutShort bool
	// beforeNetting says that a cycle has begun and has yet to net. What was held back stays so until then.
	beforeNetting bool
	// inHand has the due trades that this cycle has taken and has yet to try. They are no part of the backlog.
	inHand map[uint64]bool
	// unnetted has the candidates that this cycle has held back from netting. They are a part of it.
	unnetted map[uint64]bool
	// gathered has this cycle's candidates, once netting is over.
	gathered map[uint64]bool
	// netted has the candidates that netting would take, while the ledger decides which to hold back.
	// brought is what the candidates would credit.
	netted  map[uint64]bool
	brought map[positionKey]uint64
	// hopeful remembers, for the trades with priority that have been asked about, whether the backlog could cover them.
	hopeful map[uint64]bool
	// looks is for the trades that the block looks at in order to answer the two questions.
	looks *allowance
}

// A question may look at mostLooks trades, or at fewestLooks once its member has used up its allowance. That is
// looksEach, and whatever is left of lookWork times Limits.Work.
const fewestLooks, mostLooks, looksEach, lookWork = 8, 256, 1024, 16

func newBacklog(parent *register, work int) backlog {
	return backlog{retries: parent.credited.size > 0, inHand: map[uint64]bool{}, unnetted: map[uint64]bool{}, netted: map[uint64]bool{},
		brought: map[positionKey]uint64{}, hopeful: map[uint64]bool{}, looks: newAllowance(lookWork*work, looksEach)}
}

// A question counts the trades that are looked at for one answer.
type question struct {
	allowance     *allowance
	member        uint32
	looks, atMost int
}

// ask starts a question about one of a member's trades or positions.
func (b *backlog) ask(member uint32) *question {
	if b.looks.has(member) {
		return &question{b.looks, member, 0, mostLooks}
	}
	return &question{b.looks, member, 0, fewestLooks}
}

// mayLook counts a look, and reports whether the question could afford it.
func (q *question) mayLook() bool {
	q.looks++
	q.allowance.spend(q.member, 1)
	return q.looks <= q.atMost
}

// An allowance is work that the members share, and a further part for each that no other can use up.
type allowance struct {
	common, each int
	spent        map[uint32]int
}

func newAllowance(common, each int) *allowance { return &allowance{common, each, map[uint32]int{}} }

func (a *allowance) has(member uint32) bool { return a.common > 0 || a.spent[member] < a.each }

func (a *allowance) spend(member uint32, work int) {
	a.common -= work
	a.spent[member] += work
}

// isBehind reports whether there may be a backlog of any kind.
func (x *execution) isBehind() bool {
	return x.backlog.retries || x.queues.postponed > 0 || x.register.hasDueBacklog()
}

// hasDueBacklog reports whether more trades have fallen due than the cycles have yet been through.
func (r *register) hasDueBacklog() bool { return r.roundsLeft > graceRounds }

// hasFreshBacklog reports whether blocks have had no time for some work, of either kind, in this round or the last.
func (r *register) hasFreshBacklog() bool { return r.roundsLeft >= graceRounds-1 }

// noteDueBacklog looks at what a cycle has left in the timetable, given where each member's turns have stopped, and how
// many more of them went to postponed trades than to others. A member's new trades that only wait behind its postponed
// ones start no backlog, or a few would do to keep one going.
func (x *execution) noteDueBacklog(stopped []timetableKey, repeats []int) {
	r, endsRound := x.register, true
	for member, pivot := range stopped {
		next, found := x.queues.seekTimetable(pivot, x.block.Time)
		if !found {
			continue
		}
		if repeats[member] <= 0 && !r.trade(next.number()).isPostponedDue() {
			r.roundsLeft, r.roundBegan = graceRounds+dueRounds, x.block.Time
		}
		x.backlog.cutShort, endsRound = true, endsRound && next.time() > r.roundBegan
	}
	if endsRound && r.roundsLeft > 0 {
		r.roundsLeft, r.roundBegan = r.roundsLeft-1, x.block.Time
	}
}

// noteRetryBacklog records that a block has had no time for some retries, and not just because it held trades back.
func (x *execution) noteRetryBacklog() {
	r := x.ownRegister()
	r.roundsLeft, x.backlog.retries = max(r.roundsLeft, graceRounds), true
}

func (t *trade) isPostponedDue() bool {
	return t.step == instruction.AwaitingDate && t.postponed.times > 0
}

// mayWait reports whether the backlog can still postpone a trade. Both rules ask this first, and nothing that they do
// adds to the rounds that are left. A block that is cut short can postpone any one trade only a few times.
func (x *execution) mayWait(t *trade) bool {
	lesserRounds := roundsEach * uint64(t.priority)
	return x.isBehind() && t.postponed.times < mostPostponements &&
		(x.register.roundsLeft > lesserRounds || x.backlog.cutShort && t.postponed.times < (graceRounds-lesserRounds)*x.postponementWeight(t))
}

func (x *execution) postponementWeight(t *trade) uint64 {
	if t.isShort() || x.register.hasDueBacklog() {
		return 1
	}
	return retryWeight
}

// postpone leaves a trade for a later block. It gets no outcome for that.
func (x *execution) postpone(old *trade) {
	x.backlog.retries = x.backlog.retries || old.isShort()
	if old.postponed.last != x.block.Time {
		t := new(*old)
		t.postponed = postponement{old.postponed.times + x.postponementWeight(old), x.block.Time, x.findingFor(old)}
		x.replace(old, t)
	}
}

// leaveDue leaves a trade that netting has put off for the next cycle, in its place.
func (x *execution) leaveDue(old *trade) {
	t := new(*old)
	t.postponed.found = x.findingFor(old)
	x.replace(old, t)
}

func (x *execution) findingFor(t *trade) finding {
	if t.postponed.found == foundCovered || x.isCovered(t) {
		return foundCovered
	}
	return foundShort
}

// countUnnetted counts a postponement for each short candidate that was held back from netting. The count starts again
// for one that netting has considered, and that is not covered.
func (x *execution) countUnnetted(candidates []*trade) {
	for _, t := range candidates {
		if !t.isShort() || !x.backlog.unnetted[t.number] && t.postponed.times == 0 || x.register.trade(t.number) != t {
			continue
		}
		if x.backlog.unnetted[t.number] {
			x.postpone(t)
		} else if !x.isCovered(t) {
			afresh := new(*t)
			afresh.postponed = postponement{}
			x.replace(t, afresh)
		}
	}
}

// isNettedFirst reports whether a due trade with priority is to be netted before it is tried alone, because a backlog has
// changed the order of things. One that was postponed could otherwise take what netting is about to complete for a higher
// one. And one that is late could lose its only try to trades that should have come after it.
func (x *execution) isNettedFirst(t *trade) bool {
	return t.isPostponedDue() && x.mayWait(t) || !t.wait && x.isLate(t) && x.giveWay(t) && !x.isCovered(t)
}

// isLate reports whether a due trade was due by an earlier cycle.
func (x *execution) isLate(t *trade) bool { return t.due <= x.parent.register.lastCycle }

// isCovered reports whether a try would move anything.
func (x *execution) isCovered(t *trade) bool {
	part, legs := x.deliverable(t), t.legs()
	return part.Quantity <= x.balance(legs[0].from) && part.Amount <= x.balance(legs[1].from)
}

// isHeldBack reports whether a try would take some of what is reserved for the backlog.
func (x *execution) isHeldBack(t *trade) bool {
	if !x.mayWait(t) || !x.isCovered(t) {
		return false
	}
	part, legs, awaitsNetting := x.deliverable(t), t.legs(), x.backlog.beforeNetting && t.postponed.times > 0
	for i, quantity := range [...]uint64{part.Quantity, part.Amount} {
		key := legs[i].from
		if quantity > 0 && x.isContested(key, quantity, t.priority) && (awaitsNetting || x.reserved(key, t.priority) > x.balance(key)-quantity) {
			return true
		}
	}
	return false
}

// isContested reports whether a position holds too little for a debit and all the trades of higher priority.
func (x *execution) isContested(key positionKey, quantity uint64, priority instruction.Priority) bool {
	wanted := x.queues.wantedAbove(key, priority)
	return wanted > 0 && wanted+quantity > x.balance(key)
}

// mostSiftings bounds how often withoutHeldBack goes through the candidates.
const mostSiftings = 4

// withoutHeldBack returns the candidates that may be netted. One that is held back becomes a part of the backlog, and so
// may hold back others.
func (x *execution) withoutHeldBack(candidates []*trade) []*trade {
	if !x.isBehind() {
		return candidates
	}
	b, kept := &x.backlog, slices.Clone(candidates)
	for _, t := range x.newNetSet(candidates).trades {
		b.netted[t.number] = true
	}
	for sifting, before := 0, 0; sifting < mostSiftings && len(kept) != before; sifting++ {
		before, kept = len(kept), x.sift(kept)
	}
	clear(b.netted)
	clear(b.brought)
	return kept
}

// sift goes through some candidates in order. A position that has a reserve must hold that and the debits of all that
// are kept, whatever netting would bring it.
func (x *execution) sift(candidates []*trade) []*trade {
	clear(x.backlog.hopeful)
	debited, reserves := map[positionKey]uint64{}, map[wantKey]uint64{}
	fits := func(t *trade) bool {
		for leg := range t.moving {
			want := wantOf(leg.from, t.priority)
			if _, known := reserves[want]; !known {
				reserves[want] = x.reserved(leg.from, t.priority)
			}
			if reserves[want] > 0 && reserves[want]+addCapped(debited[leg.from], leg.quantity) > x.balance(leg.from) {
				return false
			}
		}
		return true
	}
	return slices.DeleteFunc(candidates, func(t *trade) bool {
		if x.mayWait(t) && !fits(t) {
			x.backlog.unnetted[t.number], x.backlog.netted[t.number] = true, false
			return true
		}
		for leg := range t.moving {
			debited[leg.from] = addCapped(debited[leg.from], leg.quantity)
		}
		return false
	})
}
