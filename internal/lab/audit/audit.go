// Package audit checks the record of a run against each promise in docs/specification/promises.md.
//
// The bench's report prints the audit's verdict. The audit is written from the documents and the public packages, and
// shares no code with the node, so that one misunderstanding can't both cause a fault and excuse it.
//
// A promise is broken only if the record proves it. Where the record leaves room for doubt, as with a row that was
// never answered or a fault that took a while to play, the system gets the benefit of the doubt. The verdict says how
// many cases could be checked.
package audit

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// maxCounterexamples is how many failed cases a verdict describes. Further failures are only counted.
const maxCounterexamples = 5

var promises = []struct {
	name  string
	kind  Kind
	text  string
	check func(*run, *Tally)
}{
	{"receipts", Safety, "A receipt verifies from the genesis file, and is for its row's instruction and answer.", (*run).checkReceipts},
	{"never-reversed", Safety, "Nothing confirmed is reversed or contradicted, also after restarts and power cuts.", (*run).checkNeverReversed},
	{"one-chain", Safety, "The final chains of all honest nodes are prefixes of one another.", (*run).checkOneChain},
	{"final-height", Safety, "A node's final height never decreases, whatever becomes of its disk.", (*run).checkFinalHeights},
	{"never-blurred", Safety, "A block is attested or final: final only once a later one is attested, and then for good.", (*run).checkNeverBlurred},
	{"iteration-zero", Safety, "An attested block of iteration 0 is never replaced.", (*run).checkIterationZero},
	{"lower-iteration", Safety, "Any other attested block is replaced only by a lower iteration.", (*run).checkLowerIteration},
	{"retries", Safety, "A retry gets the first answer, and never settles again.", (*run).checkRetries},
	{"refs", Safety, "Of the instructions that share a ref, the first uses it and the others are refused.", (*run).checkRefs},
	{"door", Safety, "Malformed instructions are rejected, and no others.", (*run).checkAdmission},
	{"outcomes", Safety, "Each outcome is the one that the ledger's rules give, in the chain's order.", func(r *run, t *Tally) { *t = r.replayed().outcomes }},
	{"no-overdraft", Safety, "No position is ever negative.", func(r *run, t *Tally) { *t = r.replayed().overdrafts }},
	{"positions", Safety, "Positions are what the receipts add up to: both legs or neither, and once.", func(r *run, t *Tally) { *t = r.replayed().positions }},
	{"due", Safety, "Nothing settles before it is due or after its cut-off, and nothing gives up before it was told to.", func(r *run, t *Tally) { r.checkDue(t); r.checkCutOffs(t) }},
	{"backdating", Safety, "Nothing that is sent after a day's end or a record time counts as before it.", (*run).checkBackdating},
	{"steps", Safety, "An instruction's steps fit its terms, and all come before its one ending.", (*run).checkSteps},
	{"reasons", Safety, "A step that says what a trade lacks is true at its place in the chain.", func(r *run, t *Tally) { *t = r.replayed().reasons }},
	{"waiting", Safety, "A trade that is short waits, and settles soon after it is covered.", func(r *run, t *Tally) { *t = r.replayed().waiting }},
	{"netting", Safety, "A netted set settles whole, and its net changes are covered.", func(r *run, t *Tally) { *t = r.replayed().netted }},
	{"both-sides", Safety, "The two sides of a matched trade settle together, or neither does.", (*run).checkBothSides},
	{"expected", Safety, "A row whose ending the workload has made certain ends so.", (*run).checkExpected},
	{"conservation", Safety, "Transfers neither create nor destroy any asset.", (*run).checkConservation},
	{"ten-seconds", Progress, "With at least 70% of stake connected, confirmation takes under 10 s.", (*run).checkTenSeconds},
	{"under-attack", Progress, "While up to 30% of stake misbehaves, confirmation still takes under 10 s.", (*run).checkUnderAttack},
	{"keeps-confirming", Progress, "With just under a third of stake offline, confirmation goes on.", (*run).checkKeepsConfirming},
	{"stalls-safely", Safety, "With a third or more offline, nothing new is confirmed.", (*run).checkStallsSafely},
	{"resumes", Progress, "After a stall, confirmation resumes within 5 s of a quorum being back and caught up.", (*run).checkResumes},
	{"answered", Progress, "Every row gets an answer, once there is a quorum.", (*run).checkAnswered},
	{"catches-up-first", Safety, "A node with an old or empty disk catches up before it reports.", (*run).checkCatchesUpFirst},
	{"votes-again", Progress, "A restarted validator votes again by itself.", (*run).checkVotesAgain},
	{"catches-up", Progress, "A restarted validator that votes also catches up by itself, with its ledger node if it is a relay.", (*run).checkCatchesUp},
	{"evidence", Safety, "Evidence names only validators that misbehaved, and never one that merely restarted.", (*run).checkEvidence},
	{"tables", Safety, "Stakes change only as the operators ask, and by a joint vote of the old table and the new.", (*run).checkTables},
	{"changes", Progress, "A change takes effect once 70% of both tables is connected.", (*run).checkChangesHappen},
	{"no-crash", Progress, "No validator ends unless it is told to.", (*run).checkNoCrash},
}

// Kind says what a broken promise costs.
type Kind string

// A run that breaks a promise of Safety gave a wrong answer. One that breaks a promise of Progress lost time.
const (
	Safety   Kind = "safety"
	Progress Kind = "progress"
)

// Result is what a run shows of a promise.
type Result string

// The results. NotExercised means that the run had no case to check.
const (
	Kept         Result = "kept"
	Broken       Result = "broken"
	NotExercised Result = "not exercised"
)

// Findings are all that an audit found.
type Findings struct {
	Verdicts []Verdict `json:"verdicts"`
	// Gaps says what is missing from the record, such as the reports of some validators. Gaps weaken every verdict of
	// Kept.
	Gaps []string `json:"gaps,omitempty"`
	// Late counts the rows that are late as docs/specification/workloads.md defines it.
	Late int `json:"late"`
	// Presence says how much stake was connected, in order of time and up to the end of the run.
	Presence []Presence `json:"-"`
}

// Presence is how much stake was connected, from the time From until that of the next Presence.
type Presence struct {
	From workload.Millis
	// Percent is the stake that counts as connected.
	Percent float64
	// Stalled says that the scheduled faults leave no quorum, even counting validators that have come back too recently
	// to count as connected.
	Stalled bool
}

// A Verdict says whether a run kept one promise.
type Verdict struct {
	Name    string `json:"name"`
	Kind    Kind   `json:"kind"`
	Promise string `json:"promise"`
	Result  Result `json:"result"`
	Tally
}

// A Tally counts the cases of one promise.
type Tally struct {
	Checked         int      `json:"checked"`
	Failed          int      `json:"failed"`
	Counterexamples []string `json:"counterexamples,omitempty"`
	Note            string   `json:"note,omitempty"`
}

// fails counts a case as checked, and as failed if failed is set. It reports whether the caller should describe the
// failure by calling example, which is so for the first few.
func (t *Tally) fails(failed bool) bool {
	t.Checked++
	if failed {
		t.Failed++
	}
	return failed && len(t.Counterexamples) < maxCounterexamples
}

func (t *Tally) example(format string, arguments ...any) {
	t.Counterexamples = append(t.Counterexamples, fmt.Sprintf(format, arguments...))
}

func (t *Tally) result() Result {
	switch {
	case t.Failed > 0:
		return Broken
	case t.Checked > 0:
		return Kept
	}
	return NotExercised
}

// Check audits the record of a workload. outside lists any faults that were inflicted by other means than the bench. An
// error means that the record is not of this workload, and not that a promise is broken.
func Check(played *workload.Workload, recorded *record.Record, outside []workload.Fault) (*Findings, error) {
	r, err := newRun(played, recorded, outside)
	if err != nil {
		return nil, err
	}
	findings := &Findings{Gaps: r.gaps(), Late: r.lateRows(), Presence: r.timeline.presence()}
	for _, promise := range promises {
		var tally Tally
		promise.check(r, &tally)
		findings.Verdicts = append(findings.Verdicts, Verdict{promise.name, promise.kind, promise.text, tally.result(), tally})
	}
	return findings, nil
}

// Broken names the promises that were broken.
func (f *Findings) Broken() (names []string) {
	for _, verdict := range f.Verdicts {
		if verdict.Result == Broken {
			names = append(names, verdict.Name)
		}
	}
	return names
}
