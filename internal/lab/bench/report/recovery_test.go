package report

import (
	"strconv"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// chainedRun has row 3 follow row 1, which is answered at 3 s.
func chainedRun(answered workload.Millis) *run {
	chained := soundRun()
	chained.Transfers[3].At, chained.Transfers[3].Behind = 0, 2
	chained.Answers[3].Sent, chained.Answers[3].Answered = 3000, answered
	return chained
}

func TestARowThatFollowsAnotherWaitsFromThatOnesAnswer(t *testing.T) {
	got := chainedRun(12_999).report(t).Summary
	expectBroken(t, &got, "receipts")
	if got.Late > 0 || got.Max != 9_999 || got.SendLag != 0 || len(got.Chains) != 1 || got.Chains[2] != (Chains{1, Waits{12_999, 12_999, 12_999, 0}}) {
		t.Errorf("summary: %+v", got)
	}
	if got = chainedRun(13_000).report(t).Summary; got.Late != 1 {
		t.Errorf("%d rows are late after a wait of 10 s", got.Late)
	}
}

// In each case row 3 has no answer, and only one of it and row 1 is to blame.
func TestARowIsLateOnlyIfItWasFreeToGoInTime(t *testing.T) {
	for _, c := range []struct {
		name     string
		followed record.Answer
	}{
		{"it was free at 3 s", record.Answer{Row: 1, Answered: 3000, Outcome: record.Settled, Place: place(2, 0)}},
		{"the row before is late, and left it 3 s", record.Answer{Row: 1, Answered: 28_000, Outcome: record.Settled, Place: place(2, 0)}},
		{"the row before has no answer", record.Answer{Row: 1, Outcome: record.Unknown}},
	} {
		chained := chainedRun(0)
		chained.Answers = chained.Answers[:3]
		chained.Answers[1] = c.followed
		if got := chained.report(t).Summary; got.Late != 1 || got.Chains[2].Unknown != 1 {
			t.Errorf("%s: %d rows are late, and the chains are %v", c.name, got.Late, got.Chains)
		}
	}
}

func TestANightThatFallsDueInAStallIsTimedFromItsEnd(t *testing.T) {
	dark := soundRun()
	dark.play(workload.Fault{At: 7000, Action: workload.Kill, Validators: []int{2}})
	dark.play(workload.Fault{At: 20_000, Action: workload.Restart, Validators: []int{2}})
	for trade := range leastNight {
		dated := dark.Transfers[3]
		dated.Ref, dated.Due = "N"+strconv.Itoa(trade), 9000
		dark.Answers = append(dark.Answers, record.Answer{Row: len(dark.Transfers), Answered: 23_000 + workload.Millis(trade), Outcome: record.Refused, Place: place(4, uint32(trade))})
		dark.Transfers = append(dark.Transfers, dated)
	}
	dark.Runs[0].Rows = len(dark.Transfers)
	got := dark.report(t).Summary
	if stall := got.Stalls[0]; *got.Night != (Night{9000, leastNight, 14_099}) || *stall.NightEndedAfter != 3_099 || stall.AnsweredAfter+stall.BacklogGoneAfter != 0 {
		t.Errorf("the night is %+v, and the stall %+v", got.Night, stall)
	}
}

func TestAChangeIsInForceOnceItsTableVotesAlone(t *testing.T) {
	old, mended := []uint64{1, 1, 1}, []uint64{1, 1, 0}
	r := &Report{terms: []term{
		{from: 0, tables: [][]uint64{old}, version: 4}, {from: 5000, tables: [][]uint64{mended, old}, version: 4}, {from: 9000, tables: [][]uint64{mended}, version: 4},
		{from: 11_000, tables: [][]uint64{mended, mended}, version: 5}, {from: 15_000, tables: [][]uint64{mended}, version: 5},
	}}
	remove := func(validator int) workload.Fault {
		return workload.Fault{At: 1000, Action: workload.SetStake, Validators: []int{validator}, Stakes: []uint64{0}}
	}
	got := [...]Wait{r.inForceAt(remove(2)), r.inForceAt(remove(1)), r.inForceAt(workload.Fault{At: 1000, Action: workload.RequestVersion})}
	if got != [...]Wait{9000, Forever, 15_000} {
		t.Errorf("in force at %v", got)
	}
}
