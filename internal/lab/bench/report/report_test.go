package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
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

// soundRun has true answers. Row 1 settles only because the chain put it before row 0.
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
			{At: 1000, Ref: "b", Terms: sale}, {At: 2000, Ref: "c", Terms: gift},
		},
	}, record.Record{
		Runs: []record.Run{{Rows: 4, Parameters: genesis.DefaultParameters()}},
		Answers: []record.Answer{
			{Row: 0, Answered: 3000, Outcome: record.Refused, Reason: "short of securities", Place: place(2, 1)},
			{Row: 1, Answered: 3000, Outcome: record.Settled, Place: place(2, 0)},
			{Row: 2, Answered: 3000, Outcome: record.Settled, Place: place(2, 0)},
			{Row: 3, Answered: 6000, Outcome: record.Refused, Reason: "short of securities", Place: place(3, 0)},
		},
		Statements: []record.AccountStatement{
			{Member: 1, Height: 3, Changed: []record.Position{{Asset: bond, Quantity: 3}, {Asset: "USD", Quantity: 30}}},
			{Member: 2, Height: 1},
		},
		Observations: []record.Observation{
			seen(0, 0, record.Final, 1), seen(1000, 1, record.Attested, 2), seen(2900, 0, record.Attested, 3), seen(3000, 0, record.Final, 2), seen(3001, 1, record.Final, 2),
		},
		Samples: []record.Sample{sample(0, 900, 1000), sample(2000, 1000, 5000), sample(9000, 9000, 90000)},
	}}
}

func (r *run) play(fault workload.Fault) {
	r.Events = append(r.Events, record.Event{At: fault.At, Kind: record.Played, Fault: len(r.Faults)})
	r.Faults = append(r.Faults, fault)
}

// report founds a network with the run's stakes. The run keeps no receipt whole, which is the audit's one objection to it.
func (r *run) report(t *testing.T) *Report {
	t.Helper()
	network := chaintest.New(t, r.Stakes())
	r.Runs[0].ChainID, r.Genesis = network.ID, must.Get(json.Marshal(network.Genesis))
	return must.Get(New(&r.Workload, &r.Record))
}

func expectBroken(t *testing.T, got *Summary, want string) {
	t.Helper()
	if err := got.Err(); err == nil || err.Error() != "a promise was broken: "+want {
		t.Errorf("got %v, want %s: %q", err, want, got.Findings)
	}
}

func TestSoundRun(t *testing.T) {
	got := soundRun().report(t).Summary
	expectBroken(t, &got, "receipts")
	if want := (Waits{P50: 3000, P99: 4000, Max: 4000}); got.Waits != want || got.SettledPerSecond != 0.5 || got.MembersCompared != 2 {
		t.Errorf("summary: %+v", got)
	}
	if got.CoresPerValidator != 0.05 || got.RSSPerValidator != 50 || got.SentPerValidator != 2000 {
		t.Errorf("costs: %+v", got.Costs)
	}
}

func TestTheVerdictIsTheAuditsAndOnlyWrongAnswersAreViolations(t *testing.T) {
	doctored := soundRun()
	doctored.Answers[3].Answered = 12_000
	doctored.Observations = append(doctored.Observations, seen(4000, 1, record.Final, 1))
	report, out := doctored.report(t), t.TempDir()
	expectBroken(t, &report.Summary, "receipts, final-height, ten-seconds")
	if got := report.Summary; got.Violations != 2 || len(got.Findings) != 2 || got.Late != 1 {
		t.Errorf("%d violations, %q, and %d late", got.Violations, got.Findings, got.Late)
	}
	var printed strings.Builder
	report.Summary.Print(&printed)
	if err := report.Write(out); err != nil {
		t.Fatal(err)
	}
	page, summary := must.Get(os.ReadFile(filepath.Join(out, PageFile))), must.Get(os.ReadFile(filepath.Join(out, "report.json")))
	for _, text := range []string{printed.String(), string(page), string(summary)} {
		if !strings.Contains(text, "after height 2 at 3.00 s") || !strings.Contains(text, "row 3 had 70% of stake from 2.00 s") {
			t.Errorf("a counterexample is missing from:\n%s", text)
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
	expectBroken(t, &got, "receipts")
	if got.Late > 0 || len(got.Stalls) != 1 || got.Stalls[0] != (Stall{3500, 20_000, 3000, 3000, 3000, nil}) || got.Faults[1].VotingAfter.Max != 1000 {
		t.Errorf("summary: %+v", got)
	}
}

func TestAnUnknownRowIsAnInfiniteWaitAndNoViolation(t *testing.T) {
	cut := soundRun()
	cut.play(workload.Fault{At: 2500, Action: workload.Partition, Sides: [][]int{{0, 1}, {2}}})
	cut.Answers = []record.Answer{cut.Answers[0], cut.Answers[3]}
	report, out := cut.report(t), t.TempDir()
	expectBroken(t, &report.Summary, "receipts")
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

func fault(seconds workload.Millis, action workload.Action, validators ...int) workload.Fault {
	return workload.Fault{At: seconds * 1000, Action: action, Validators: validators}
}

var fiveValidators = []workload.Validator{{Stake: 30}, {Stake: 30}, {Stake: 30}, {Stake: 2}, {Stake: 8}}

func TestFirstVotesAreTimedFromEachStartAndByRole(t *testing.T) {
	run := soundRun()
	run.Validators, run.Runs[0].Relays = fiveValidators, []int{0, 1, 2}
	run.play(fault(10, workload.Restart, 0, 3))
	run.play(fault(10, workload.RestartEmptyDisk, 1))
	run.play(fault(20, workload.Restart, 1))
	for validator, times := range map[int][2]workload.Millis{0: {10_500, 13_000}, 3: {10_000, 11_000}, 1: {20_000, 24_000}} {
		run.Events = append(run.Events, record.Event{Kind: record.Voted, Validators: []int{validator}, Started: times[0], At: times[1]})
	}
	faults := run.report(t).Summary.Faults
	got := [4]Wait{faults[0].FirstVote[relaysWithDisk].Max, faults[0].FirstVote[leaves].Max, faults[1].FirstVote[relaysWithoutDisk].Max, faults[2].FirstVote[relaysWithDisk].Max}
	if want := [4]Wait{2500, 1000, Forever, 4000}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAChangeLastsFromTheJointVoteUntilTheNewTableVotesAlone(t *testing.T) {
	run, next := soundRun(), []uint64{1, 1, 2}
	run.Observations = []record.Observation{seen(20_000, 2, record.Attested, 10), seen(40_000, 2, record.Attested, 20)}
	run.Record.Tables = []record.Table{{Height: 11, Epoch: 1, Joint: true, Stakes: next}, {Height: 21, Epoch: 1, Stakes: next}}
	if changes := run.report(t).Summary.Changes; len(changes) != 1 || changes[0].Started != 20_000 || changes[0].Done != 40_000 {
		t.Errorf("changes: %+v", changes)
	}
}

func TestARelaysTwoProcessesAreCountedApartAndTogether(t *testing.T) {
	run := soundRun()
	run.Runs[0].Relays = []int{0, 1, 2}
	for index := range run.Samples {
		sample := &run.Samples[index]
		sample.Ledger = &record.LedgerSample{CPU: sample.CPU * 4 / 5, Resident: sample.Resident * 3 / 5}
	}
	costs := run.report(t).Summary.Costs
	for group, want := range map[string][2]float64{"relays": {0.05, 50}, "relay_validators": {0.01, 20}, "ledger_nodes": {0.04, 30}} {
		if got := [2]float64{costs[group].Cores.Mean, costs[group].RSS.Median}; got != want {
			t.Errorf("%s use %v, want %v", group, got, want)
		}
	}
}

func TestAValidatorThatRetiresWhileItRestartsOwesNoVote(t *testing.T) {
	for retired, unknown := range map[bool]int{true: 0, false: 1} {
		run, next := soundRun(), []uint64{1, 1, 2}
		if retired {
			next[0] = 0
		}
		run.play(fault(1, workload.Restart, 0, 1))
		run.Events = append(run.Events, record.Event{At: 2000, Kind: record.Voting, Validators: []int{1}})
		run.Record.Tables = []record.Table{{Height: 4, Epoch: 1, Stakes: next}}
		if got := run.report(t).Summary.Faults[0].VotingAfter; got.Unknown != unknown {
			t.Errorf("retired: %t, and the waits are %+v", retired, got)
		}
	}
}

func TestASpanBetweenTwoSamplesHasCosts(t *testing.T) {
	r := soundRun()
	r.Transfers[3].At, r.Answers[3].Answered = 40_000, 41_000
	r.Samples = []record.Sample{{}, {At: 20_000, Awake: 20_000, CPU: 2_000}, {At: 40_000, Awake: 40_000, CPU: 8_000}}
	r.play(workload.Fault{At: 12_000, Action: workload.Heal})
	r.play(workload.Fault{At: 27_000, Action: workload.Heal})
	var cores []float64
	for _, span := range r.report(t).Summary.Spans {
		cores = append(cores, span.Costs[all].Cores.Mean)
	}
	if !slices.Equal(cores, []float64{0.1, 0.2, 0.3}) {
		t.Errorf("the spans took %v cores", cores)
	}
}

func TestAMatchedRowWaitsForItsBuyersReceiptUnlessOnlyItsSellerIsRefused(t *testing.T) {
	r := soundRun()
	r.Buyers = []record.Answer{r.Answers[1], {Row: 2, Outcome: record.Unknown}, {Row: 3, Outcome: record.Unknown}}
	r.Buyers[0].Answered, r.Answers[3].Reason = 4500, record.RefUsed
	if got := r.report(t); got.wait(1) != 4500 || got.wait(2) != Forever || got.wait(3) != 4000 || got.Summary.Settled != 1 {
		t.Errorf("the waits are %v, %v and %v, and %d rows settled", got.wait(1), got.wait(2), got.wait(3), got.Summary.Settled)
	}
}
