// Package report turns the records of a run, from one machine or many, into its
// results: waits, costs and the output files. It judges nothing: its verdict is the audit's.
package report

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/audit"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/spent"
	"github.com/tidewater-clearing/tidewater/internal/lab/steps"
)

// Grace is how long a run goes on after its last row, or after the last time until which a row is told to wait. Later
// answers don't count.
const Grace = workload.Grace

// Summary is report.json.
type Summary struct {
	Validators int    `json:"validators"`
	Machines   int    `json:"machines"`
	Cores      int    `json:"cores"`
	Commit     string `json:"commit"`

	Rows     int `json:"rows"`
	Settled  int `json:"settled"`
	Refused  int `json:"refused"`
	Rejected int `json:"rejected"`
	// SettledPerSecond counts no retry, and is over the time that rows were sent.
	SettledPerSecond float64 `json:"settled_per_s"`
	Waits
	// Ordinary has the waits of the rows without a schedule, which are tried once, immediately. Scheduled has the waits
	// of the other rows, from when each was due. It leaves out the rows that StillOpen counts, which were told to wait
	// beyond the run.
	Ordinary  Waits  `json:"ordinary"`
	Scheduled *Waits `json:"scheduled,omitempty"`
	StillOpen int    `json:"still_open"`
	// Chains has the waits of whole chains of rows, by their length.
	Chains map[int]Chains `json:"chains,omitempty"`
	Night  *Night         `json:"night,omitempty"`
	// Netted counts the rows that settled in a set which could not have settled one by one.
	Netted int `json:"netted"`
	// SendLag is how late the load generator was with any row. Waits include it.
	SendLag workload.Millis `json:"max_send_lag_ms"`

	// Audit has the verdict on each promise, which the next three sum up.
	Audit *audit.Findings `json:"audit"`
	// Violations counts wrong answers and reports, and Findings describes the first few.
	Violations int      `json:"violations"`
	Findings   []string `json:"findings"`
	// Late counts rows that waited 10 s although 70% of stake was connected.
	Late int `json:"late"`
	// MembersCompared is how many members' final positions were checked.
	MembersCompared int   `json:"members_compared"`
	Crashed         []int `json:"crashed"`
	Accused         []int `json:"accused"`

	CoresPerValidator float64 `json:"cores_per_validator"`
	RSSPerValidator   float64 `json:"rss_mb_per_validator"`
	SentPerValidator  float64 `json:"sent_bytes_per_s_per_validator"`
	// Costs has the groups "all", "relays" and "leaves", and a group for each of a relay's two processes:
	// "relay_validators" and "ledger_nodes".
	Costs map[string]Costs `json:"costs"`
	// Hosts has what each whole machine did.
	Hosts []Host `json:"hosts,omitempty"`
	// Spans has the same costs for each stretch between two faults.
	Spans []Span `json:"spans,omitempty"`

	Pace    []Pace   `json:"pace"`
	Backlog *Backlog `json:"backlog,omitempty"`

	Chain   Chain    `json:"chain"`
	Faults  []Fault  `json:"faults"`
	Stalls  []Stall  `json:"stalls"`
	Changes []Change `json:"changes"`
	// Pairs has the steps of each block of transfers and its closing block.
	Pairs []steps.Pair `json:"pairs,omitempty"`
	// TimeSpent says where the time went: first in the whole run, and then in each part of it.
	TimeSpent []spent.Period `json:"time_spent,omitempty"`
}

// Report is a workload and what became of it.
type Report struct {
	Summary Summary

	workload *workload.Workload
	record   *record.Record
	// answers has each row's first answer. That of a matched row counts from when both sides had it.
	answers []*record.Answer
	// settled has the answers that say so, in the chain's order. It leaves out retries, which repeat an earlier answer,
	// and receipts by history, which can't be told from retries.
	settled []*record.Answer
	// played is the faults as they happened.
	played []played
	terms  []term
	// finals has each final height's first report, by height.
	finals []record.Observation
	// end is the time of the last thing recorded, and lastRow that of the last row.
	end, lastRow workload.Millis
	// deadline is the last time at which an answer counts.
	deadline workload.Millis
	// entered has, for each row, when its first step was verified, or Forever.
	entered []Wait
}

// New has a run audited, and works out its results.
func New(w *workload.Workload, recorded *record.Record) (*Report, error) {
	findings, err := audit.Check(w, recorded, nil)
	if err != nil {
		return nil, err
	}
	released, _ := recorded.Released(w)
	r := &Report{workload: released, record: recorded, lastRow: released.LastRow(), deadline: w.LastEnding() + Grace}
	r.sort()
	r.Summary = Summary{Validators: len(w.Validators), Rows: len(w.Transfers)}
	r.adoptVerdict(findings)
	r.followTables()
	r.gatherPlayed()
	r.describeMachines()
	r.countAnswers()
	r.measureCosts()
	r.measureHosts()
	r.measureSpans()
	r.measurePace()
	r.summarizeChain()
	r.summarizeFaults()
	r.measureChains()
	r.measureNight()
	r.measureRecoveries()
	r.timeSteps()
	return r, nil
}

// sort puts the machines' entries on one time line. It is stable, so that each
// validator's reports stay in the order that it made them.
func (r *Report) sort() {
	slices.SortStableFunc(r.record.Observations, func(a, b record.Observation) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(r.record.Events, func(a, b record.Event) int { return cmp.Compare(a.At, b.At) })
	r.answers = slices.Repeat([]*record.Answer{{Outcome: record.Unknown}}, len(r.workload.Transfers))
	r.end = r.lastRow
	r.entered = slices.Repeat([]Wait{Forever}, len(r.answers))
	for _, step := range r.record.Steps {
		r.entered[step.Row] = min(r.entered[step.Row], Wait(step.Answered))
	}
	r.chooseAnswers()
	seen := map[uint64]bool{}
	for _, observation := range r.record.Observations {
		r.end = max(r.end, observation.At)
		if observation.Status == record.Final && !seen[observation.Height] {
			seen[observation.Height] = true
			r.finals = append(r.finals, observation)
		}
	}
	slices.SortFunc(r.finals, func(a, b record.Observation) int { return cmp.Compare(a.Height, b.Height) })
}

// chooseAnswers fills answers and settled.
func (r *Report) chooseAnswers() {
	buyers := r.record.BuyersTimes()
	for index := range r.record.Answers {
		answer := &r.record.Answers[index]
		if complete := buyers.Complete(answer); complete != answer.Answered {
			answer = new(*answer)
			answer.Answered = complete
		}
		first := r.answers[answer.Row]
		if answer.Answered <= r.deadline && answer.Outcome != record.Unknown && (first.Outcome == record.Unknown || answer.Answered < first.Answered) {
			r.answers[answer.Row], r.end = answer, max(r.end, answer.Answered)
		}
	}
	r.settled = slices.DeleteFunc(slices.Clone(r.answers), func(a *record.Answer) bool { return a.Outcome != record.Settled || !a.IsExact() })
	slices.SortFunc(r.settled, func(a, b *record.Answer) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Order, b.Order), a.Row-b.Row)
	})
	r.settled = slices.CompactFunc(r.settled, func(a, b *record.Answer) bool { return a.Place == b.Place })
}

func (r *Report) describeMachines() {
	cores := map[int]int{}
	for _, run := range r.record.Runs {
		cores[run.Host] = run.Cores
	}
	for _, count := range cores {
		r.Summary.Cores += count
	}
	r.Summary.Machines, r.Summary.Commit = len(cores), r.record.Runs[0].Commit
}
