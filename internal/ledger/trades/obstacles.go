package trades

import "github.com/tidewater-clearing/tidewater/instruction"

// A suspension, a frozen bond, a full quota or a full position ends an ordinary trade, and both sides keep what they had.
// But one side of a closing leg or a claim has had its value already, so such a debt waits until the obstacle has gone.
// So does a trade for which two members have agreed to wait: either can cause a try, and would so get out of it alone.
// No credit announces that, so such a trade is in no queue, and is tried again at intervals.

// retriedPerMillisecond stretches those intervals if there are many such debts, which keeps them to a fortieth of a processor.
const retriedPerMillisecond = 4

func (t *trade) isDebt() bool { return t.closing || t.kind == instruction.Claim }

// outlastsObstacles reports whether a trade may end only by being paid, or cancelled by all who have agreed to it.
func (x *Run) outlastsObstacles(t *trade) bool { return t.isDebt() && !x.OldRules }

func (t *trade) waitsForObstacles() bool { return t.isDebt() || t.wait && t.isAgreedByTwo() }

// awaitObstacle has a trade wait for its next try, with a step.
func (x *Run) awaitObstacle(t *trade, step instruction.Outcome) {
	deferredTo := t.deferredTo
	t.leaveQueue()
	if t.step, t.deferredTo = step, deferredTo; deferredTo == 0 {
		rest := max(firstRest, int64(x.queues.restingDebts/retriedPerMillisecond))
		t.wakes = min((x.Now+rest)/firstRest*firstRest, t.lapse) // Rounding has rivals wake together.
		if t.cutOff != 0 {
			t.wakes = min(t.wakes, t.cutOff-1)
		}
		t.wakes = max(t.wakes, x.Now+1)
	}
}

// requeue has a trade that has waited for an obstacle tried in its turn among its rivals.
func (x *Run) requeue(old *trade) {
	t := new(*old)
	t.awaitDate()
	t.step, t.fresh, t.wakes = old.step, false, 0
	x.replace(old, t)
	x.register.stir(t.lacks(), t.priority)
}

// refuse returns the outcome of a try that has met anything but a shortage.
func (x *Run) refuse(t *trade, refusal instruction.Outcome) (instruction.Outcome, instruction.Progress) {
	if x.OldRules || !t.waitsForObstacles() {
		return refusal, t.progress()
	}
	x.awaitObstacle(t, instruction.Failing)
	return t.step, t.progress()
}

// refuseInGroup is refuse for a trade whose group is covered.
func (x *Run) refuseInGroup(refused *trade, group []*trade, refusal instruction.Outcome) {
	if x.OldRules || !refused.waitsForObstacles() {
		x.end(refused, refusal)
		return
	}
	for _, old := range group {
		if old != refused {
			x.park(old)
			continue
		}
		t := *old
		x.awaitObstacle(&t, instruction.AwaitingLink)
		x.reportIfNew(old, &t, t.step, t.progress())
	}
}
