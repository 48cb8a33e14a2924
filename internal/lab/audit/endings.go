package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// checkBothSides compares the buyer's receipt of each matched row with the seller's.
func (r *run) checkBothSides(t *Tally) {
	for index := range r.record.Buyers {
		buyer := &r.record.Buyers[index]
		seller := r.orders[buyer.Row].answer
		if seller == nil || !buyer.EndsBothSides() {
			continue
		}
		if t.fails(buyer.Outcome != seller.Outcome || buyer.Outcome == record.Settled && buyer.Height != seller.Height) {
			t.example("for its seller %s, but for its buyer %s", describeAnswer(seller), describeAnswer(buyer))
		}
	}
}

// checkExpected compares each ending with the one that the workload gives. A workload can be sure of a dated trade's
// ending only if the trades that it depends on are there when it falls due. So a bond is left out if any of its dated
// rows with an expected ending was not seen to await its date. Nor does a workload know of cut-offs.
func (r *run) checkExpected(t *Tally) {
	unsure, leftOut, isCutOff := map[string]bool{}, 0, r.hasCutAnyOff()
	awaitsDate := func(step *record.Step) bool { return step.Step == "awaiting date" || step.Step == repoOpened }
	for _, o := range r.orders {
		if o.Expected != 0 && o.Due > o.At && o.rival == o && !slices.ContainsFunc(o.steps, awaitsDate) {
			unsure[o.ISIN] = true
		}
	}
	for _, o := range r.executed {
		if o.Expected == 0 {
			continue
		}
		differs := cmp.Or(o.answer.Reason, string(o.answer.Outcome)) != o.Expected.String()
		if differs && (unsure[o.ISIN] || isCutOff) {
			leftOut++
		} else if t.fails(differs) {
			t.example("%s, but was to end as %v", describeAnswer(o.answer), o.Expected)
		}
	}
	if leftOut > 0 {
		t.Note = fmt.Sprintf("%d more ended otherwise, after a cut-off or in bonds whose trades had not all entered when they fell due", leftOut)
	}
}

// addEndingsReadBack gives the orders that had no answer what the chain said of them after the run. The books need
// those endings, but no wait ends by them.
func (r *run) addEndingsReadBack() {
	for index := range r.record.Endings {
		ending := &r.record.Endings[index]
		if o := r.orders[ending.Row]; !ending.Proven() {
			o.openUntil = max(o.openUntil, ending.Height)
		} else if o.answer == nil {
			o.answer = ending
		}
	}
}

// isStillOpen reports whether an order is known to have had no ending that the rest of the record could show. That a
// desk heard none proves nothing: the chain must have been read. Another machine may have read its statements later
// still. That is no doubt if the order had entered, and nothing had ended for as long as a covered trade may wait.
func (r *run) isStillOpen(o *order) bool {
	var lastEnding uint64
	if count := len(r.executed); count > 0 {
		lastEnding = r.executed[count-1].answer.Height
	}
	return o.openUntil >= max(1, lastEnding, r.stated) || len(o.steps) > 0 && o.openUntil > lastEnding+retryHeights
}
