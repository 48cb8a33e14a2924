// Package audit holds the record of a run against each promise in
// docs/promises.md.
//
// It is a second opinion. It is written from the documents and the public
// packages, and shares no code with the node or with the bench's own report, so
// that one misunderstanding can't both cause a fault and excuse it.
//
// A promise is broken only if the record proves it. Where the record leaves
// room for doubt, as with a row that was never answered or a fault that took a
// while to play, the system gets the benefit, and the verdict says how many
// cases were left to check.
package audit

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
)

// maxCounterexamples is how many a verdict keeps. The rest are only counted.
const maxCounterexamples = 5

var promises = []struct {
	name, text string
	check      func(*run, *Tally)
}{
	{"receipts", "A receipt verifies from the genesis file, and is for its row's instruction and answer.", (*run).checkReceipts},
	{"never-reversed", "Nothing confirmed is reversed or contradicted, also after restarts and power cuts.", (*run).checkNeverReversed},
	{"one-chain", "The final chains of all honest nodes are prefixes of one another.", (*run).checkOneChain},
	{"final-height", "A node's final height never decreases, whatever becomes of its disk.", (*run).checkFinalHeights},
	{"never-blurred", "A block is attested or final: final only once a later one is attested, and then for good.", (*run).checkNeverBlurred},
	{"iteration-zero", "An attested block of iteration 0 is never replaced.", (*run).checkIterationZero},
	{"lower-iteration", "Any other attested block is replaced only by a lower iteration.", (*run).checkLowerIteration},
	{"retries", "A retry gets the first answer, and never settles again.", (*run).checkRetries},
	{"refs", "Of the instructions that share a ref, the first uses it and the others are refused.", (*run).checkRefs},
	{"door", "Malformed instructions are rejected, and no others.", (*run).checkAdmission},
	{"outcomes", "Each outcome is the one that the ledger's rules give, in the chain's order.", func(r *run, t *Tally) { *t = r.replayed().outcomes }},
	{"no-overdraft", "No position is ever negative.", func(r *run, t *Tally) { *t = r.replayed().overdrafts }},
	{"positions", "Positions are what the receipts add up to: both legs or neither, and once.", func(r *run, t *Tally) { *t = r.replayed().positions }},
	{"due", "Nothing settles before it is due, and nothing gives up before it was told to.", (*run).checkDue},
	{"backdating", "Nothing that is sent after a day's end or a record time counts as before it.", (*run).checkBackdating},
	{"steps", "An instruction's steps fit its terms, and all come before its one ending.", (*run).checkSteps},
	{"waiting", "A trade that is short waits, and settles soon after it is covered.", func(r *run, t *Tally) { *t = r.replayed().waiting }},
	{"netting", "A netted set settles whole, and its net changes are covered.", func(r *run, t *Tally) { *t = r.replayed().netted }},
	{"conservation", "Transfers neither create nor destroy any asset.", (*run).checkConservation},
	{"ten-seconds", "With at least 70% of stake connected, confirmation takes under 10 s.", (*run).checkTenSeconds},
	{"under-attack", "While up to 30% of stake misbehaves, confirmation still takes under 10 s.", (*run).checkUnderAttack},
	{"keeps-confirming", "With just under a third of stake offline, confirmation goes on.", (*run).checkKeepsConfirming},
	{"stalls-safely", "With a third or more offline, nothing new is confirmed.", (*run).checkStallsSafely},
	{"resumes", "After a stall, confirmation resumes within 5 s of a quorum being back and caught up.", (*run).checkResumes},
	{"answered", "Every row gets an answer, once there is a quorum.", (*run).checkAnswered},
	{"catches-up-first", "A node with an old or empty disk catches up before it reports.", (*run).checkCatchesUpFirst},
	{"votes-again", "A restarted validator votes again by itself.", (*run).checkVotesAgain},
	{"evidence", "Evidence names only validators that misbehaved, and never one that merely restarted.", (*run).checkEvidence},
	{"tables", "Stakes change only as the operators ask, and by a joint vote of the old table and the new.", (*run).checkTables},
	{"changes", "A change takes effect once 70% of both tables is connected.", (*run).checkChangesHappen},
	{"no-crash", "No validator ends unless it is told to.", (*run).checkNoCrash},
}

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
	// Gaps are what the record lacks. They weaken every verdict of Kept.
	Gaps []string `json:"gaps,omitempty"`
}

// A Verdict is on one promise.
type Verdict struct {
	Name    string `json:"name"`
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

// fails counts a case, and reports whether to describe it with example.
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

// Check audits the record of a workload. Outside lists any faults that were
// inflicted by other means than the bench. An error means that the record is
// not of this workload, and not that a promise is broken.
func Check(played *workload.Workload, recorded *record.Record, outside []workload.Fault) (*Findings, error) {
	r, err := newRun(played, recorded, outside)
	if err != nil {
		return nil, err
	}
	findings := &Findings{Gaps: r.gaps()}
	for _, promise := range promises {
		var tally Tally
		promise.check(r, &tally)
		findings.Verdicts = append(findings.Verdicts, Verdict{promise.name, promise.text, tally.result(), tally})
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
