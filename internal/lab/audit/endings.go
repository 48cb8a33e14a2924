package audit

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// checkBothSides compares the buyer's receipt of each matched row with the seller's.
func (r *run) checkBothSides(t *Tally) {
	for index := range r.record.Buyers {
		buyer := &r.record.Buyers[index]
		seller := r.orders[buyer.Row].answer
		if seller == nil || !buyer.EndsBothSides() && !(buyer.Proven() && seller.Outcome == record.Settled) {
			continue
		}
		if t.fails(buyer.Outcome != seller.Outcome || buyer.Outcome == record.Settled && buyer.Height != seller.Height) {
			t.example("for its seller %s, but for its buyer %s", describeAnswer(seller), describeAnswer(buyer))
		}
	}
}

// checkExpected compares each ending with the one that the workload gives.
func (r *run) checkExpected(t *Tally) {
	upset, leftOut := sync.OnceValue(r.upsetOrders), 0
	for _, o := range r.executed {
		if o.Expected == 0 {
			continue
		}
		differs := cmp.Or(o.answer.Reason, string(o.answer.Outcome)) != o.Expected.String()
		if differs && upset()[o] {
			leftOut++
		} else if t.fails(differs) {
			t.example("%s, but was to end as %v", describeAnswer(o.answer), o.Expected)
		}
	}
	if leftOut > 0 {
		t.Note = fmt.Sprintf("%d more ended otherwise, since they or trades that they depend on met a cut-off or entered late", leftOut)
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
