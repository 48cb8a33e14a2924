package audit

import (
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// This file is the cut-offs of docs/specification/business-day.md, as the genesis file gives them.

const missedCutOff = "missed the cut-off"

// opensAt returns the first time, from a given one on, at which the network is open for an order.
func (r *run) opensAt(o *order, from millis) millis {
	calendar, withCash := r.genesis.Calendar(), o.Kind != workload.FOP
	if !calendar.HasCutOff(withCash) {
		return from
	}
	at := r.record.Runs[0].Start + int64(from)
	date := calendar.DateAt(at)
	if calendar.IsBusinessDay(date) && at < calendar.CutOff(date, withCash) {
		return from
	}
	return r.onWorkloadsClock(calendar.Start(calendar.AddBusinessDays(date, 1)))
}

// rolledTo returns the start of the next business day, if the network is closed for an order at a time, or when it is due
// if that is later.
func (r *run) rolledTo(o *order, at millis) (next millis, isRolled bool) {
	next = r.opensAt(o, max(at, o.Due))
	return next, next > max(at, o.Due)
}

// mayHaveMissedCutOff reports whether an order has ended so, and rightly.
func (r *run) mayHaveMissedCutOff(o *order) bool {
	if o.answer.Reason != missedCutOff {
		return false
	}
	at, known := r.asOf(&o.answer.Place)
	if !known {
		return r.genesis.Calendar().HasCutOff(o.Kind != workload.FOP)
	}
	if o.ClosingAmount != 0 { // Its Due is the closing leg's, which never lapses.
		return !o.hasOpened() && r.opensAt(o, at) > max(at, o.Due-1)
	}
	next, isRolled := r.rolledTo(o, at)
	return isRolled && (!o.Scheduled() || o.Waits() && next > o.GiveUp)
}

// hasMissedCutOff reports whether an immediate order was refused while the network was closed for it.
func (r *run) hasMissedCutOff(o *order) bool {
	at, known := r.asOf(&o.answer.Place)
	return known && !o.MayStayOpen() && o.answer.Outcome == record.Refused && r.opensAt(o, at) > at
}

// checkCutOffs checks that nothing settles while the network is closed for it.
func (r *run) checkCutOffs(t *Tally) {
	for _, o := range r.executed {
		if o.answer.Outcome != record.Settled || !r.genesis.Calendar().HasCutOff(o.Kind != workload.FOP) {
			continue
		}
		if at, known := r.asOf(&o.answer.Place); known && t.fails(r.opensAt(o, at) > at) {
			t.example("%s as of %s, but the network is closed until %s", describeAnswer(o.answer), seconds(at), seconds(r.opensAt(o, at)))
		}
	}
}

// putOffUntil returns the start of the last business day to which a step has rolled an order, or 0.
func (r *run) putOffUntil(o *order) (until millis) {
	for _, step := range o.steps {
		if next, isRolled := r.rolledTo(o, step.AsOf()); isRolled {
			until = max(until, next)
		}
	}
	return until
}
