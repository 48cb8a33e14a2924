package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

const (
	promisedWait   millis = 10_000
	promisedResume millis = 5_000
	// answerTime is for how long a row must have had a quorum before the lack
	// of an answer counts against the system, and not against the workload.
	answerTime millis = 20_000
	// heightsInFlight is how far votes that were cast before a stall can take
	// the chain beyond the last block that anyone reported.
	heightsInFlight = 2
)

// wait is a valid row's, from when it was due until its first receipt.
type wait struct {
	row int
	span
}

// waits run from when a row was due, however late it was sent. Only a desk
// that lost power is excused, for the time until it sent its rows again.
func (r *run) waits() (waits []wait) {
	starts, resent := map[int]int{}, false
	for _, machine := range r.record.Runs {
		starts[machine.Host]++
		resent = resent || starts[machine.Host] > 1 && machine.Expiry != 0
	}
	for row := range r.workload.Transfers {
		w := wait{row, span{r.workload.Transfers[row].At, never}}
		if answer := r.confirmation(row); answer != nil {
			if w.until = answer.Answered; resent {
				w.from = answer.Sent
			}
		} else if !wellFormed(&r.workload.Transfers[row]) {
			continue
		}
		waits = append(waits, w)
	}
	return waits
}

// owedWaits are those of the rows that had 70% of stake for 10 s on end. A row
// that was due before such a time is owed its receipt from the start of it.
func (r *run) owedWaits() (calm, attacked []wait) {
	t := r.timeline
	connected := t.spans(func(p period) bool { return t.isSeventyPercent(p.voting) })
	attacks := t.spans(func(p period) bool { return p.attacked })
	for _, w := range r.waits() {
		if w.from = firstRoom(connected, w.from, promisedWait); w.from == never || w.from > w.until {
			continue
		}
		if slices.ContainsFunc(attacks, span{w.from, w.from + promisedWait}.overlaps) {
			attacked = append(attacked, w)
		} else {
			calm = append(calm, w)
		}
	}
	return calm, attacked
}

func (w wait) length() millis {
	if w.until == never {
		return never
	}
	return w.until - w.from
}

func (r *run) checkTenSeconds(t *Tally) {
	calm, _ := r.owedWaits()
	tallyWaits(t, calm)
}

func (r *run) checkUnderAttack(t *Tally) {
	_, attacked := r.owedWaits()
	if tallyWaits(t, attacked); t.Failed*100 <= t.Checked {
		t.Failed, t.Counterexamples = 0, nil
	}
}

func tallyWaits(t *Tally, waits []wait) {
	if len(waits) == 0 {
		return
	}
	for _, w := range waits {
		if t.fails(w.length() >= promisedWait) {
			t.example("row %d had 70%% of stake from %s, and was confirmed: %s", w.row, seconds(w.from), seconds(w.until))
		}
	}
	slices.SortFunc(waits, func(a, b wait) int { return cmp.Compare(a.length(), b.length()) })
	t.Note = fmt.Sprintf("p99 %s, worst %s", seconds(waits[(len(waits)*99+99)/100-1].length()), seconds(waits[len(waits)-1].length()))
}

// checkKeepsConfirming looks at the times with a quorum but under 70%, when no
// one row is owed anything: while any waits, some must be confirmed in 10 s.
func (r *run) checkKeepsConfirming(t *Tally) {
	line := r.timeline
	narrow := line.spans(func(p period) bool { return line.isQuorum(p.voting) && !line.isSeventyPercent(p.voting) })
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
	return t.spans(func(p period) bool { return !t.isQuorum(p.possible) })
}

// checkStallsSafely needs no allowance for what was on its way: nobody can have
// voted for an instruction before it was sent.
func (r *run) checkStallsSafely(t *Tally) {
	for _, stall := range r.timeline.stalls() {
		for row, o := range r.orders {
			if o.row != row || !stall.holds(o.first) || o.answer != nil && o.answer.Height <= r.past {
				continue
			}
			if t.fails(o.answer != nil && stall.holds(o.answer.Answered)) {
				t.example("with no quorum from %s to %s, %s: sent at %s, confirmed at %s",
					seconds(stall.from), seconds(stall.until), describeAnswer(o.answer), seconds(o.first), seconds(o.answer.Answered))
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
	quorate := line.spans(func(p period) bool { return line.isQuorum(p.voting) })
	confirmations, slowest := r.newConfirmations(), millis(0)
	for _, stall := range line.stalls() {
		back := firstRoom(quorate, stall.until, promisedResume)
		waiting := func(o *order) bool {
			return o.first < stall.until && (o.answer != nil && o.answer.Answered >= stall.until || o.answer == nil && wellFormed(o.Transfer))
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

// checkAnswered counts validators that have restarted on their own disks,
// whatever they say. Otherwise a network that never came back would be excused.
func (r *run) checkAnswered(t *Tally) {
	line, excused := r.timeline, 0
	quorate := line.spans(func(p period) bool { return line.isQuorum(p.able) })
	for row, answers := range r.answers {
		due := r.workload.Transfers[row].At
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
