package audit

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// withCutOff has days of 24 s, in which trades with cash settle for the first 16.
func withCutOff(o *order) *run {
	return &run{genesis: &genesis.File{Settlement: genesis.Settlement{DayLength: 24_000, DvPCutOff: 16 * 60}},
		record: &record.Record{Runs: []record.Run{{}}}, orders: []*order{o}, executed: []*order{o}}
}

func TestARowMissesTheCutOffOnlyIfItCannotWaitAndNeverSettlesAfterIt(t *testing.T) {
	for _, c := range []struct {
		kind               workload.Kind
		at, giveUp         millis
		maySettle, mayMiss bool
	}{
		{workload.Pay, 15_999, 0, true, false},
		{workload.Pay, 16_000, 0, false, true},
		{workload.Pay, 24_000, 0, true, false},
		{workload.FOP, 17_000, 0, true, false},
		{workload.Pay, 17_000, 23_999, false, true},
		{workload.Pay, 17_000, 24_000, false, false},
	} {
		o := &order{Transfer: new(workload.Transfer), answer: &record.Answer{Outcome: record.Settled, Place: record.Place{BlockTime: c.at}}}
		o.Kind, o.GiveUp = c.kind, c.giveUp
		var tally Tally
		withCutOff(o).checkCutOffs(&tally)
		o.answer.Outcome, o.answer.Reason = record.Refused, missedCutOff
		if maySettle, mayMiss := tally.Failed == 0, withCutOff(o).mayHaveMissedCutOff(o); maySettle != c.maySettle || mayMiss != c.mayMiss {
			t.Errorf("%+v: it may settle: %t, and miss the cut-off: %t", c, maySettle, mayMiss)
		}
		o.answer.Reason = shortOfCash
		if mustMiss := withCutOff(o).hasMissedCutOff(o); mustMiss != (c.mayMiss && c.giveUp == 0) {
			t.Errorf("%+v: it can have no other refusal: %t", c, mustMiss)
		}
	}
}

func TestARowFailsOnlyOnceTheNetworkHasClosed(t *testing.T) {
	for at, until := range map[millis]millis{15_999: 0, 16_000: 24_000} {
		o := &order{Transfer: new(workload.Transfer), steps: []*record.Step{{Step: "failing for lack of cash", Place: record.Place{BlockTime: at}}}}
		o.Kind, o.GiveUp = workload.Pay, 60_000
		if r := withCutOff(o); r.putOffUntil(o) != until || (r.faultOfStep(o, o.steps[0], -never) == "") != (until != 0) {
			t.Errorf("at %d it is put off until %d, %s", at, r.putOffUntil(o), r.faultOfStep(o, o.steps[0], -never))
		}
	}
}
