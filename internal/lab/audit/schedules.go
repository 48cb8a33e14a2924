package audit

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// retryHeights is how long a waiting trade may stay covered without settling: ten seconds of a healthy chain.
const retryHeights = 10

// awaitingTurn is the step of whatever a backlog could change. It is carried out later, as of its own block.
const awaitingTurn = "awaiting its turn"

// entered is when the order's first step was verified.
func (o *order) entered() millis {
	first := never
	for _, step := range o.steps {
		first = min(first, step.Answered)
	}
	return first
}

// onWorkloadsClock converts a time in Unix milliseconds, from an instruction or a block, to the workload's clock. Zero
// means no time, and stays zero.
func (r *run) onWorkloadsClock(unixMilli int64) millis {
	if unixMilli == 0 {
		return 0
	}
	return millis(unixMilli - r.record.Runs[0].Start)
}

// checkDue checks that each ending counts as of a time that its row allows. It goes by the settlement clock, and also
// by when the desk got the receipt, since a false time would excuse anything. That clock may be behind the blocks'
// time, but never ahead of it, and never goes back. Only a trade that settles by itself, as of its due time, may overtake it.
func (r *run) checkDue(t *Tally) {
	tolerance, clock := millis(r.record.Runs[0].Parameters.ClockTolerance), -never
	for _, o := range r.executed {
		if !o.Scheduled() || o.answer.Reason == expired {
			continue
		}
		at, allowed := o.answer.AsOf(), o.timeAllowed()
		if t.fails(!allowed.holds(at) || o.answer.Answered+tolerance < allowed.from) {
			t.example("%s as of %s, but is due at %s and gives up at %s", describeAnswer(o.answer), seconds(min(at, o.answer.Answered)), seconds(o.Due), seconds(o.GiveUp))
		}
		if o.answer.Clock == 0 {
			continue
		}
		isFunded := at == o.Due && o.answer.Outcome == record.Settled && !o.answer.Netted
		if t.fails(at < clock || at > o.answer.BlockTime) {
			t.example("%s, dated %s, with the clock at %s after %s", describeAnswer(o.answer), seconds(o.answer.BlockTime), seconds(at), seconds(max(0, clock)))
		}
		if !isFunded {
			clock = at
		}
	}
}

// timeAllowed returns the times as of which the order may end as it did.
func (o *order) timeAllowed() span {
	switch due := cmp.Or(o.Due, -never); {
	case o.ClosingAmount != 0 && !o.hasOpened(), o.answer.Reason == missedCutOff:
		return span{-never, never}
	case o.answer.Reason == lapsed:
		return span{o.GiveUp + 1, never}
	case o.Waits() && o.answer.Outcome == record.Settled:
		return span{due, o.GiveUp + 1}
	default:
		return span{due, never}
	}
}

// shortagesByTheClock returns the shortages that the settlement clock may see while it is behind, although the books
// show none. It leaves out what a position has been credited since its time.
func shortagesByTheClock(o *order, place *record.Place, legs []leg) (shortages []string) {
	for _, leg := range legs {
		if place.AsOf() < place.BlockTime && leg.from.credited > place.Clock || o.cameBeforeCreditTo(leg.from, place) {
			shortages = append(shortages, leg.shortage)
		}
	}
	return shortages
}

// cameBeforeCreditTo reports whether the order was left to the clock by a block in which a later instruction credited a
// position. The clock tries it at its own place in that block, though the credit counts as of the same time.
func (o *order) cameBeforeCreditTo(p *position, place *record.Place) bool {
	if p.instructed == nil || p.instructedAt != place.Clock || o.hasAwaitedDate() {
		return false
	}
	return !slices.ContainsFunc(o.steps, func(step *record.Step) bool { return step.Clock == 0 && comparePlaces(&step.Place, p.instructed) > 0 })
}

// firstWork returns a time before which the settlement clock has had nothing to do, and so can't have been behind.
func (r *run) firstWork() millis {
	if r.past > 0 {
		return -never
	}
	first := never
	for _, o := range r.orders {
		switch {
		case o.Scheduled() && o.Due != 0 && o.ClosingAmount == 0:
			first = min(first, o.Due)
		case o.Scheduled() || o.MayStayOpen() && (o.answer == nil || r.putOffUntil(o) != 0):
			return -never
		case o.MayStayOpen() && o.answer.Reason == lapsed:
			first = min(first, o.answer.AsOf())
		}
	}
	return first
}

func (r *run) checkSteps(t *Tally) {
	firstWork := r.firstWork()
	for row, o := range r.orders {
		if o.row != row {
			continue
		}
		for _, step := range o.steps {
			if fault := r.faultOfStep(o, step, firstWork); t.fails(fault != "") {
				t.example("row %d was %s at height %d, %s", step.Row, step.Step, step.Height, fault)
			}
		}
	}
}

func (r *run) faultOfStep(o *order, step *record.Step, firstWork millis) string {
	// A dated trade that doesn't wait is short for a while too, if it is left to the settlement clock.
	mayBeShort := o.Scheduled() && (o.Due == 0 || step.AsOf() >= o.Due) && (o.Waits() || step.Clock == 0 || o.ClosingAmount != 0)
	isClosed := r.opensAt(o, step.AsOf()) > step.AsOf()
	fits := map[string]bool{
		"unmatched":                      o.Kind == workload.Matched,
		repoOpened:                       o.ClosingAmount != 0 && step.AsOf() < o.Due,
		"awaiting date":                  step.AsOf() < o.Due || isClosed,
		awaitingTurn:                     true,
		"failing":                        isClosed,
		"failing for lack of securities": isClosed && o.Waits() && o.Kind != workload.Pay,
		"failing for lack of cash":       isClosed && o.Waits() && o.Kind != workload.FOP,
		"awaiting securities":            mayBeShort && o.Kind != workload.Pay,
		"awaiting cash":                  mayBeShort && o.Kind != workload.FOP,
	}
	switch ending, final := o.answer, r.finals[step.Height]; {
	case !fits[step.Step]:
		return "which its terms don't allow at " + seconds(step.AsOf())
	case final != nil && step.IsExact() && final.BlockHash != step.BlockHash:
		return "but " + describeReport(final)
	case step.Step == awaitingTurn && step.AsOf() != 0 && step.AsOf() < firstWork:
		return "but the settlement clock had had nothing to do"
	case ending == nil:
		return ""
	case ending.Reason == refUsed || ending.Height < step.Height || ending.Height == step.Height && step.IsExact() && ending.Order <= step.Order:
		return "but " + describeAnswer(ending)
	case shortages[step.Step] != "" && !o.Waits() && o.ClosingAmount == 0 && ending.IsExact() && ending.Clock == 0:
		return "but it doesn't wait, and was not left to the settlement clock"
	case step.Step == awaitingTurn && ending.Height == step.Height && ending.Clock != 0: // A block that is behind has spent its budget.
		return "but the settlement clock was not behind, since it ended the row in that block"
	case step.Step == awaitingTurn && !o.MayStayOpen() && ending.IsExact() && ending.AsOf() != step.AsOf():
		return "but it ended as of " + seconds(ending.AsOf()) + ", and not of that block"
	}
	return ""
}

func isShortage(outcome string) bool { return outcome == shortOfSecurities || outcome == shortOfCash }

// checkWaited finds a trade that lapsed although it was due, matched and covered long before its give-up time.
func (p *replay) checkWaited(o *order, legs []leg) {
	overlooked := o.answer.Reason == lapsed && !slices.ContainsFunc(legs, func(l leg) bool {
		return l.mayBeShort() || l.from.credited+promisedWait >= o.GiveUp
	}) && slices.ContainsFunc(o.steps, func(step *record.Step) bool {
		return shortages[step.Step] != "" && step.AsOf()+promisedWait < o.GiveUp
	})
	if p.waiting.fails(overlooked || isShortage(o.answer.Reason)) {
		p.waiting.example("%s, though it was to wait until %s, or until it was covered", describeAnswer(o.answer), seconds(o.GiveUp))
	}
}

// bookInSet moves a netted row's legs, and adds the row to the current set. Positions may be negative until closeSet
// checks the whole set.
func (p *replay) bookInSet(o *order, legs []leg) {
	wasRolled := slices.ContainsFunc(o.steps, func(step *record.Step) bool { return step.Step == "awaiting date" })
	if p.netted.fails(o.answer.Outcome != record.Settled || !o.Scheduled() && !wasRolled) {
		p.netted.example("%s, yet is said to be netted", describeAnswer(o.answer))
		return
	}
	for _, leg := range legs {
		p.move(leg, &o.answer.Place)
	}
	p.set = append(p.set, o)
}

func (p *replay) closeSet() {
	for _, o := range p.set {
		for _, leg := range p.books.legs(o.lastLeg()) {
			for _, t := range []*Tally{&p.netted, &p.overdrafts} {
				if t.fails(leg.from.most.isBelow(whole(0)) || whole(maxPosition).isBelow(leg.to.least)) {
					t.example("%s in a set of %d, which leaves positions of %v and %v", describeAnswer(o.answer), len(p.set), leg.from, leg.to)
				}
			}
		}
	}
	p.set = nil
}
