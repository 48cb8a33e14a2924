package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
)

const bond = "XS0000000017"

type run struct {
	workload.Workload
	record.Record
}

func place(height uint64, order uint32) record.Place {
	return record.Place{Height: height, Order: order, BlockHash: genesis.Hash{byte(height)}}
}

func seen(at workload.Millis, validator int, status record.Status, height uint64) record.Observation {
	return record.Observation{At: at, Validator: validator, Status: status, Height: height, BlockHash: genesis.Hash{byte(height)}}
}

// soundRun keeps every promise. Row 1 settles only because the chain put it before row 0.
func soundRun() *run {
	seller, buyer := workload.Account{Member: 1}, workload.Account{Member: 2}
	sale := workload.Terms{Kind: workload.DVP, From: seller, To: buyer, ISIN: bond, Quantity: 7, Currency: "USD", Amount: 30}
	gift := workload.Terms{Kind: workload.FOP, From: seller, To: buyer, ISIN: bond, Quantity: 6}
	sample := func(at, cpu workload.Millis, sent int64) record.Sample {
		return record.Sample{At: at, Awake: at + 500, CPU: cpu, Resident: 50 * megabyte, Sent: map[string]int64{"batch": sent}}
	}
	return &run{workload.Workload{
		Validators: []workload.Validator{{Stake: 1}, {Stake: 1}, {Stake: 1}},
		Holdings:   []workload.Holding{{Account: seller, Asset: bond, Quantity: 10}, {Account: buyer, Asset: "USD", Quantity: 100}},
		Transfers: []workload.Transfer{
			{At: 0, Ref: "a", Terms: gift}, {At: 0, Ref: "b", Terms: sale},
			{At: 1000, Ref: "b", Terms: sale}, {At: 2000, Ref: "b", Terms: gift},
		},
	}, record.Record{
		Runs: []record.Run{{Rows: 4, Parameters: genesis.DefaultParameters()}},
		Answers: []record.Answer{
			{Row: 0, Answered: 3000, Outcome: record.Refused, Reason: "short of securities", Place: place(2, 1)},
			{Row: 1, Answered: 3000, Outcome: record.Settled, Place: place(2, 0)},
			{Row: 2, Answered: 3000, Outcome: record.Settled, Place: place(2, 0)},
			{Row: 3, Answered: 6000, Outcome: record.Refused, Reason: "ref already used", Place: place(3, 0)},
		},
		Statements: []record.AccountStatement{
			{Member: 1, Height: 3, Changed: []record.Position{{Asset: bond, Quantity: 3}, {Asset: "USD", Quantity: 30}}},
			{Member: 2, Height: 1},
		},
		Observations: []record.Observation{
			seen(0, 0, record.Final, 1), seen(1000, 1, record.Attested, 2), seen(3000, 0, record.Final, 2), seen(3001, 1, record.Final, 2),
		},
		Samples: []record.Sample{sample(0, 900, 1000), sample(2000, 1000, 5000), sample(9000, 9000, 90000)},
	}}
}

func (r *run) play(fault workload.Fault) {
	r.Events = append(r.Events, record.Event{At: fault.At, Kind: record.Played, Fault: len(r.Faults)})
	r.Faults = append(r.Faults, fault)
}

func (r *run) report(t *testing.T) *Report {
	t.Helper()
	report, err := New(&r.Workload, &r.Record)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestSoundRun(t *testing.T) {
	got := soundRun().report(t).Summary
	if err := got.Err(); err != nil {
		t.Error(err)
	}
	if want := (Waits{P50: 3000, P99: 4000, Max: 4000}); got.Waits != want || got.SettledPerSecond != 0.5 || got.MembersCompared != 2 {
		t.Errorf("summary: %+v", got)
	}
	if got.CoresPerValidator != 0.05 || got.RSSPerValidator != 50 || got.SentPerValidator != 2000 {
		t.Errorf("costs: %+v", got.Costs)
	}
}

func TestEveryCheckCanFail(t *testing.T) {
	for want, doctor := range map[string]func(*run){
		"different final blocks": func(r *run) { r.Observations[3].BlockHash[1] = 1 },
		"final height fell":      func(r *run) { r.Observations = append(r.Observations, seen(4000, 1, record.Final, 1)) },
		"iteration 0 attested":   func(r *run) { r.Observations[1].BlockHash[1] = 1 },
		"names another block":    func(r *run) { r.Answers[0].BlockHash[1] = 1 },
		"got another answer":     func(r *run) { r.Answers[2].Place = place(3, 1) },
		"the same place":         func(r *run) { r.Answers[3].Place = place(2, 1) },
		`gives "settled"`:        func(r *run) { r.Answers[0].Place = place(1, 0) },
		`gives "ref already`:     func(r *run) { r.Answers[3].Outcome, r.Answers[3].Reason = record.Settled, "" },
		"holds 10 of " + bond:    func(r *run) { r.Statements[0].Changed = r.Statements[0].Changed[1:] },
		"holds 31 of USD":        func(r *run) { r.Statements[0].Changed[1].Quantity++ },
		"waited 10 s":            func(r *run) { r.Answers[3].Answered = 12_000 },
		"though it was honest":   func(r *run) { r.Events = []record.Event{{Kind: record.Accused, Validators: []int{1}}} },
		"different blocks attested": func(r *run) {
			r.Observations = append(r.Observations, seen(4000, 0, record.Attested, 3), seen(4000, 1, record.Attested, 3))
			r.Observations[5].BlockHash[1] = 1
		},
		"while a third": func(r *run) {
			r.play(workload.Fault{At: 4000, Action: workload.Pause, Validators: []int{2}})
			r.Observations = append(r.Observations, seen(20_000, 0, record.Final, 9))
		},
	} {
		doctored := soundRun()
		doctor(doctored)
		if err := doctored.report(t).Summary.Err(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAStallExcusesWaitsAndIsTimed(t *testing.T) {
	stalled := soundRun()
	stalled.play(workload.Fault{At: 3500, Action: workload.Kill, Validators: []int{2}})
	stalled.play(workload.Fault{At: 20_000, Action: workload.Restart, Validators: []int{2}})
	stalled.Events = append(stalled.Events, record.Event{At: 21_000, Kind: record.Voting, Validators: []int{2}})
	stalled.Answers[3].Answered = 23_000
	got := stalled.report(t).Summary
	if got.Err() != nil || len(got.Stalls) != 1 || got.Stalls[0] != (Stall{3500, 20_000, 3000}) || got.Faults[1].VotingAfter.Max != 1000 {
		t.Errorf("summary: %+v", got)
	}
}

func TestAnUnknownRowIsAnInfiniteWaitAndNoViolation(t *testing.T) {
	cut := soundRun()
	cut.play(workload.Fault{At: 2500, Action: workload.Partition, Sides: [][]int{{0, 1}, {2}}})
	cut.Answers = []record.Answer{cut.Answers[0], cut.Answers[3]}
	report, out := cut.report(t), t.TempDir()
	if err := report.Summary.Err(); err != nil {
		t.Error(err)
	}
	if err := report.Write(out); err != nil {
		t.Fatal(err)
	}
	var summary map[string]any
	text, _ := os.ReadFile(filepath.Join(out, "report.json"))
	if err := json.Unmarshal(text, &summary); err != nil || summary["p99_ms"] != nil || summary["unknown"] != 2.0 {
		t.Errorf("report.json: %s", text)
	}
	if results, _ := os.ReadFile(filepath.Join(out, "results.csv")); !strings.Contains(string(results), "\n2,1000,,unknown,,\n") {
		t.Errorf("results.csv: %s", results)
	}
}
