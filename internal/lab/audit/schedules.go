package audit

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// retryHeights is how long a waiting trade may stay covered without settling: ten seconds of a healthy chain.
const retryHeights = 10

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

// checkDue checks that no row ended before its due time, or lapsed before its time to give up. It goes by the time of
// the block, and also by when the desk got the receipt, since a false block time would excuse anything.
func (r *run) checkDue(t *Tally) {
	tolerance := millis(r.record.Runs[0].Parameters.ClockTolerance)
	for _, o := range r.executed {
		if !o.Scheduled() || o.answer.Reason == refUsed || o.answer.Reason == expired {
			continue
		}
		earliest := o.Due
		if o.answer.Reason == lapsed {
			earliest = o.GiveUp + 1
		}
		if earliest != 0 && t.fails(o.answer.BlockTime < earliest || o.answer.Answered+tolerance < earliest) {
			t.example("%s at %s, but was to wait until %s", describeAnswer(o.answer), seconds(min(o.answer.BlockTime, o.answer.Answered)), seconds(earliest))
		}
	}
}

func (r *run) checkSteps(t *Tally) {
	for row, o := range r.orders {
		if o.row != row {
			continue
		}
		for _, step := range o.steps {
			if fault := r.faultOfStep(o, step); t.fails(fault != "") {
				t.example("row %d was %s at height %d, %s", step.Row, step.Step, step.Height, fault)
			}
		}
	}
}

func (r *run) faultOfStep(o *order, step *record.Step) string {
	fits := map[string]bool{
		"unmatched":           o.Kind == workload.Matched,
		"awaiting date":       step.BlockTime < o.Due,
		"awaiting securities": o.Waits() && (o.Due == 0 || step.BlockTime >= o.Due) && o.Kind != workload.Pay,
		"awaiting cash":       o.Waits() && (o.Due == 0 || step.BlockTime >= o.Due) && o.Kind != workload.FOP,
	}
	switch ending, final := o.answer, r.finals[step.Height]; {
	case !fits[step.Step]:
		return "which its terms don't allow at " + seconds(step.BlockTime)
	case final != nil && final.BlockHash != step.BlockHash:
		return "but " + describeReport(final)
	case ending == nil || ending.Reason == expired:
		return ""
	case ending.Reason == refUsed || ending.Height < step.Height || ending.Height == step.Height && ending.Order <= step.Order:
		return "but " + describeAnswer(ending)
	}
	return ""
}

func isShortage(outcome string) bool { return outcome == shortOfSecurities || outcome == shortOfCash }

// checkWaited finds a trade that lapsed although it had long been due, matched and covered.
func (p *replay) checkWaited(o *order, legs []leg) {
	overlooked := o.answer.Reason == lapsed && !slices.ContainsFunc(legs, func(l leg) bool {
		return l.mayBeShort() || l.from.credited+retryHeights >= o.answer.Height
	}) && slices.ContainsFunc(o.steps, func(step *record.Step) bool {
		return (step.Step == "awaiting securities" || step.Step == "awaiting cash") && step.Height+retryHeights < o.answer.Height
	})
	if p.waiting.fails(overlooked || isShortage(o.answer.Reason)) {
		p.waiting.example("%s, though it was to wait until %s, or until it was covered", describeAnswer(o.answer), seconds(o.GiveUp))
	}
}

// bookInSet moves a netted row's legs, and adds the row to the current set. Positions may be negative until closeSet
// checks the whole set.
func (p *replay) bookInSet(o *order, legs []leg) {
	if p.netted.fails(o.answer.Outcome != record.Settled || !o.Scheduled()) {
		p.netted.example("%s, yet is said to be netted", describeAnswer(o.answer))
		return
	}
	for _, leg := range legs {
		leg.move(o.answer.Height)
	}
	p.set = append(p.set, o)
}

func (p *replay) closeSet() {
	for _, o := range p.set {
		for _, leg := range p.books.legs(o.Terms) {
			for _, t := range []*Tally{&p.netted, &p.overdrafts} {
				if t.fails(leg.from.most.isBelow(whole(0)) || whole(maxPosition).isBelow(leg.to.least)) {
					t.example("%s in a set of %d, which leaves positions of %v and %v", describeAnswer(o.answer), len(p.set), leg.from, leg.to)
				}
			}
		}
	}
	p.set = nil
}
