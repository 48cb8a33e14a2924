package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

const (
	promisedWait          = workload.PromisedWait
	promisedResume millis = 5_000
	// When 70% of stake is connected again, the rows that are waiting get extra time if there are more than
	// usualBacklog of them: a second for each further backlogPerSecond rows.
	usualBacklog, backlogPerSecond = 180_000, 15_000
	// answerTime is for how long a row must have had a quorum before the lack
	// of an answer counts against the system, and not against the workload.
	answerTime millis = 20_000
	// heightsInFlight is how far votes that were cast before a stall can take
	// the chain beyond the last block that anyone reported.
	heightsInFlight = 2
)

// A wait is the time that a valid row waited, from when it was due until its first receipt.
type wait struct {
	row int
	span
	// allowed is the length at which the wait counts as late.
	allowed millis
}

// waitOf returns a row's wait for its ending, as if that never came.
func waitOf(row int, transfer *workload.Transfer, nights workload.Nights) wait {
	w := wait{row, span{transfer.WaitsUntil(), never}, promisedWait}
	if transfer.Scheduled() {
		w.allowed += nights.Allowance(w.from)
	}
	return w
}

// waits returns the rows' waits, which run from when a row was due, however late it was sent. A row that is told to
// wait has two waits. One is for its first receipt. The other is for its ending, from the time at which it was to wait
// no longer.
func (r *run) waits() []wait {
	waits := make([]wait, 0, len(r.orders))
	for row := range r.workload.Transfers {
		transfer := &r.workload.Transfers[row]
		w := waitOf(row, transfer, r.nights)
		if answer := r.confirmation(row); answer != nil {
			w.until = r.buyers.Complete(answer)
		} else if !wellFormed(transfer) || r.hadNoTime(row) {
			continue
		}
		if w.from = max(w.from, r.putOffUntil(r.orders[row])); w.from > transfer.At {
			waits = append(waits, wait{row, span{transfer.At, max(transfer.At, min(w.until, r.orders[row].entered()))}, promisedWait})
		}
		if w.from <= min(w.until, r.lastEnding) || !transfer.Scheduled() && w.from == transfer.WaitsUntil() {
			waits = append(waits, w)
		}
	}
	return waits
}

// hadNoTime reports whether a row can't be blamed for having no answer: the row that it follows had none, or had it
// too near the end of the run. That row's own wait is judged.
func (r *run) hadNoTime(row int) bool {
	transfer := &r.workload.Transfers[row]
	return r.held[row] || transfer.Behind > 0 && transfer.At+promisedWait > r.lastEnding+workload.Grace
}

// owedWaits returns the waits that are owed, in two lists: those with no attack under way, and those with one.
func (r *run) owedWaits() (calm, attacked []wait) {
	attacks := r.timeline.spans(func(p period) bool { return p.attacked })
	owed := r.timeline.owed(r.waits())
	calm = owed[:0]
	for _, w := range owed {
		if slices.ContainsFunc(attacks, span{w.from, w.from + w.allowed}.overlaps) {
			attacked = append(attacked, w)
		} else {
			calm = append(calm, w)
		}
	}
	return calm, attacked
}

// lateRows counts the rows that are late as docs/specification/workloads.md defines it: each row has one wait, which any answer ends. The
// checks of the 10 s promise are stricter. They also ask for a timely first receipt for a row that is told to wait, and
// don't accept a rejection as the answer to a valid row.
func (r *run) lateRows() (late int) {
	waits := make([]wait, len(r.answers))
	for row, answers := range r.answers {
		waits[row] = waitOf(row, &r.workload.Transfers[row], r.nights)
		if len(answers) > 0 {
			waits[row].until = r.buyers.Complete(answers[0])
		} else if r.hadNoTime(row) {
			waits[row].until = waits[row].from
		}
	}
	for _, w := range r.timeline.owed(waits) {
		if w.isLate() {
			late++
		}
	}
	return late
}

// owed returns the waits to which the 10 s promise applies: those for which 70% of stake stayed connected for the whole
// time allowed. If a row was due before 70% was connected, its wait is counted from when 70% was. The result
// takes the place of waits in memory.
func (t *timeline) owed(waits []wait) []wait {
	connected := t.spans(func(p period) bool { return isSeventyPercent(p.connected) })
	extra := make([]millis, len(connected))
	for index, s := range connected {
		extra[index] = backlogAllowance(waits, s.from)
	}
	all := waits[:0]
	for _, w := range waits {
		if owed, found := w.owedIn(connected, extra); found {
			all = append(all, owed)
		}
	}
	return all
}

// owedIn finds the first span of being connected that holds all the time allowed for this wait, and returns the wait as
// counted within that span. extra is each span's extra time for a backlog.
func (w wait) owedIn(connected []span, extra []millis) (owed wait, found bool) {
	for index, s := range connected {
		owed = wait{w.row, span{max(w.from, s.from), w.until}, w.allowed}
		if w.from < s.from {
			owed.allowed += extra[index]
		}
		if owed.from+owed.allowed <= s.until {
			return owed, owed.from <= w.until
		}
	}
	return owed, false
}

// backlogAllowance is the extra time for the rows that are waiting when 70% is connected again.
func backlogAllowance(waits []wait, at millis) millis {
	beyond := -usualBacklog
	for _, w := range waits {
		if w.from < at && at <= w.until {
			beyond++
		}
	}
	return millis(max(beyond, 0) / backlogPerSecond * 1000)
}

func (w wait) length() millis {
	if w.until == never {
		return never
	}
	return w.until - w.from
}

func (w wait) isLate() bool { return w.length() >= w.allowed }

func (r *run) checkTenSeconds(t *Tally) {
	calm, _ := r.owedWaits()
	tallyWaits(t, calm)
}

func (r *run) checkUnderAttack(t *Tally) {
	_, attacked := r.owedWaits()
	tallyWaits(t, attacked)
}

func tallyWaits(t *Tally, waits []wait) {
	if len(waits) == 0 {
		return
	}
	for _, w := range waits {
		if t.fails(w.isLate()) {
			t.example("row %d had 70%% of stake from %s, and was confirmed: %s", w.row, seconds(w.from), seconds(w.until))
		}
	}
	slices.SortFunc(waits, func(a, b wait) int { return cmp.Compare(a.length(), b.length()) })
	t.Note = fmt.Sprintf("p99 %s, worst %s", seconds(waits[(len(waits)*99+99)/100-1].length()), seconds(waits[len(waits)-1].length()))
}

// checkKeepsConfirming looks at the times when a quorum votes, but under 70% of stake is connected. No particular row
// is owed a receipt then. But while any row waits, some row must be confirmed within 10 s.
func (r *run) checkKeepsConfirming(t *Tally) {
	line := r.timeline
	narrow := line.spans(func(p period) bool { return isQuorum(p.voting) && !isSeventyPercent(p.connected) })
	if len(narrow) == 0 {
		return
	}
	confirmations := r.newConfirmations()
	for _, w := range r.waits() {
		from := firstRoom(narrow, w.from, promisedWait)
		if from >= w.until {
			continue
		}
		if next := firstAfter(confirmations, from); t.fails(min(next, w.until) >= from+promisedWait) {
			t.example("row %d had a quorum from %s, and the next confirmation of any row came: %s", w.row, seconds(from), seconds(next))
		}
	}
}

// newConfirmations are the times at which instructions were first confirmed, in order.
func (r *run) newConfirmations() []millis {
	times := make([]millis, len(r.executed))
	for index, o := range r.executed {
		times[index] = o.answer.Answered
	}
	for row, o := range r.orders {
		if o.row == row && len(o.steps) > 0 {
			times = append(times, o.entered())
		}
	}
	slices.Sort(times)
	return times
}

func firstAfter(times []millis, at millis) millis {
	if index, _ := slices.BinarySearch(times, at); index < len(times) {
		return times[index]
	}
	return never
}

func (t *timeline) stalls() []span {
	return t.spans(func(p period) bool { return !isQuorum(p.possible) })
}

// checkStallsSafely checks that nothing which was first sent during a stall is confirmed during it, and that the chain
// grows by at most heightsInFlight. The first check needs no margin for votes that were on their way: nobody can have
// voted for an instruction before it was sent.
func (r *run) checkStallsSafely(t *Tally) {
	for _, stall := range r.timeline.stalls() {
		for row, o := range r.orders {
			if o.row != row || !stall.holds(o.first) || o.lostRef() || o.answer != nil && o.answer.Height <= r.past {
				continue
			}
			if t.fails(o.answer != nil && stall.holds(o.answer.Answered)) {
				t.example("with no quorum from %s to %s, %s: sent at %s, confirmed at %s",
					seconds(stall.from), seconds(stall.until), describeAnswer(o.answer), seconds(o.first), seconds(o.answer.Answered))
			}
			if len(o.steps) > 0 && t.fails(stall.holds(o.entered())) {
				t.example("with no quorum from %s to %s, row %d was sent and had a step confirmed", seconds(stall.from), seconds(stall.until), row)
			}
		}
		before, after := r.highestBefore(stall.from+reportSkew), r.highestBefore(stall.until)
		if before != nil && after != nil && t.fails(after.Height > before.Height+heightsInFlight) {
			t.example("with no quorum since %s and height %d, %s", seconds(stall.from), before.Height, describeReport(after))
		}
	}
}

// highestBefore is the report of the highest block before a time, or nil.
func (r *run) highestBefore(at millis) (highest *record.Observation) {
	for index, report := range r.record.Observations {
		if report.At < at && (highest == nil || report.Height > highest.Height) {
			highest = &r.record.Observations[index]
		}
	}
	return highest
}

func (r *run) checkResumes(t *Tally) {
	line := r.timeline
	quorate := line.spans(func(p period) bool { return isQuorum(p.voting) })
	confirmations, slowest := r.newConfirmations(), millis(0)
	for _, stall := range line.stalls() {
		back := firstRoom(quorate, stall.until, promisedResume)
		waiting := func(o *order) bool {
			return !r.held[o.row] && max(o.first, o.Due, o.GiveUp) < stall.until && (o.answer != nil && o.answer.Answered >= stall.until || o.answer == nil && wellFormed(o.Transfer))
		}
		if back == never || !slices.ContainsFunc(r.orders, waiting) {
			continue
		}
		resumed := wait{span: span{back, firstAfter(confirmations, stall.until)}}
		if t.fails(resumed.length() > promisedResume) {
			t.example("a quorum was voting again at %s, and the next confirmation came: %s", seconds(back), seconds(resumed.until))
		}
		slowest = max(slowest, resumed.length())
		t.Note = "worst " + seconds(slowest)
	}
}

// checkAnswered checks that every row got an answer, if there was a quorum for answerTime after the row was due.
// Validators that have restarted on their own disks count towards that quorum, whether or not they say that they vote.
// Otherwise a network that never came back would be excused.
func (r *run) checkAnswered(t *Tally) {
	line, excused := r.timeline, 0
	quorate := line.spans(func(p period) bool { return isQuorum(p.able) })
	for row, answers := range r.answers {
		due := max(r.workload.Transfers[row].WaitsUntil(), r.putOffUntil(r.orders[row]))
		if due > r.lastEnding || len(answers) == 0 && r.hadNoTime(row) {
			continue // The run ended before this row was to. Its first receipt is checked with the other waits.
		}
		if len(answers) == 0 && firstRoom(quorate, due, answerTime) == never {
			excused++
		} else if t.fails(len(answers) == 0) {
			t.example("row %d, due at %s, has no answer", row, seconds(due))
		}
	}
	if excused > 0 {
		t.Note = fmt.Sprintf("%d rows have no answer, but never had a quorum for %s", excused, seconds(answerTime))
	}
}

// A NewTable is the stakes that count from some time on.
type NewTable struct {
	From   workload.Millis
	Stakes []uint64
}

// Deadlines is for a simulator, which has a schedule of faults and no record. The function that it returns
// says by when a row is owed its receipt, if it ever is. It allows nothing for the backlog of a stall.
func Deadlines(played *workload.Workload, tables []NewTable) func(*workload.Transfer) (deadline workload.Millis, owed bool) {
	var handovers []handover
	for _, table := range tables {
		handovers = append(handovers, handover{record.Table{Stakes: table.Stakes}, table.From})
	}
	connected := newTimeline(played, played.Faults, nil, nil, handovers).spans(func(p period) bool { return isSeventyPercent(p.connected) })
	extra, nights := make([]millis, len(connected)), played.Nights()
	return func(row *workload.Transfer) (workload.Millis, bool) {
		owed, found := waitOf(0, row, nights).owedIn(connected, extra)
		return owed.from + owed.allowed, found
	}
}
