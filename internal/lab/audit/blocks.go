package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// reportSkew allows for the delay in noting a report: two reports may be recorded out of order by up to this much.
const reportSkew millis = 500

// checkOneChain checks that all nodes report the same final block at each height, and that each receipt's block builds
// on the final block below it. A block's hash covers its ancestors, so equal hashes mean equal chains.
func (r *run) checkOneChain(t *Tally) {
	for index := range r.record.Observations {
		report := &r.record.Observations[index]
		if first := r.finals[report.Height]; report.Status == record.Final && t.fails(report.BlockHash != first.BlockHash) {
			t.example("%s, but %s", describeReport(first), describeReport(report))
		}
	}
	for _, kept := range r.receipts {
		if kept.Receipt == nil {
			continue
		}
		height, parent := kept.parent()
		if below := r.finals[height]; below != nil && t.fails(below.BlockHash != parent) {
			t.example("%s, but the receipt of row %d builds on %.12s", describeReport(below), kept.row, parent.String())
		}
	}
}

func (r *run) checkFinalHeights(t *Tally) {
	for _, reports := range r.reports {
		var last *record.Observation
		for _, report := range reports {
			if report.Status != record.Final {
				continue
			}
			if last != nil && t.fails(report.Height < last.Height) {
				t.example("%s, after height %d at %s", describeReport(report), last.Height, seconds(last.At))
			}
			last = report
		}
	}
}

func (r *run) checkNeverBlurred(t *Tally) {
	firstOf := map[genesis.Hash]*record.Observation{}
	surpassed := r.whenSurpassed()
	for _, reports := range r.reports {
		var final, attested uint64
		for _, report := range reports {
			if firstOf[report.BlockHash] == nil {
				firstOf[report.BlockHash] = report
			}
			first, fault := firstOf[report.BlockHash], ""
			switch {
			case first.Height != report.Height || first.Iteration != report.Iteration:
				fault = "but " + describeReport(first)
			case report.Status == record.Attested && report.Height <= final:
				fault = fmt.Sprintf("after height %d was final", final)
			case report.Status == record.Attested:
				attested = report.Height
			case report.Status != record.Final:
				fault = "which is neither attested nor final"
			// Check this only if the node had reported this height as attested, and so was being watched at the time. A
			// stream of reports that starts later may never show the later block that made this one final.
			case report.Height == attested && surpassed[attested]-reportSkew > report.At:
				fault = "before any node reported a later block"
			default:
				final = max(final, report.Height)
			}
			if t.fails(fault != "") {
				t.example("%s, %s", describeReport(report), fault)
			}
		}
	}
}

func (r *run) checkIterationZero(t *Tally) {
	r.checkReplacements(t, func(iteration uint32) bool { return iteration == 0 })
}

func (r *run) checkLowerIteration(t *Tally) {
	replaced := r.checkReplacements(t, func(iteration uint32) bool { return iteration > 0 })
	if t.Checked > 0 {
		t.Note = fmt.Sprintf("%d blocks were replaced", replaced)
	}
}

// checkReplacements checks that an attested block is replaced only by a lower iteration. It looks at each attested
// block whose iteration is chosen, and compares it with the same node's next report at that height, and with the final
// block there. If no block became final there, it compares with the first block that any node reported for the same
// height and iteration. It returns how many blocks were replaced.
func (r *run) checkReplacements(t *Tally, chosen func(iteration uint32) bool) (replaced int) {
	losers := map[genesis.Hash]bool{}
	compare := func(attested, later *record.Observation) {
		if attested == nil || later == nil || !chosen(attested.Iteration) {
			return
		}
		differs := later.BlockHash != attested.BlockHash
		if differs {
			losers[attested.BlockHash] = true
		}
		if t.fails(differs && later.Iteration >= attested.Iteration) {
			t.example("%s, but %s", describeReport(attested), describeReport(later))
		}
	}
	firsts := map[[2]uint64]*record.Observation{}
	for _, reports := range r.reports {
		latest := map[uint64]*record.Observation{}
		for _, report := range reports {
			if report.Status == record.Attested {
				compare(latest[report.Height], report)
				place := [2]uint64{report.Height, uint64(report.Iteration)}
				compare(report, cmp.Or(r.finals[report.Height], firsts[place]))
				firsts[place] = cmp.Or(firsts[place], report)
				latest[report.Height] = report
			}
		}
	}
	return len(losers)
}

// whenSurpassed gives, for each reported height, the first time that any node
// reported a higher one.
func (r *run) whenSurpassed() map[uint64]millis {
	reached := map[uint64]millis{}
	for _, report := range r.record.Observations {
		if first, seen := reached[report.Height]; !seen || report.At < first {
			reached[report.Height] = report.At
		}
	}
	surpassed, soonest := map[uint64]millis{}, never
	for _, height := range slices.Backward(slices.Sorted(maps.Keys(reached))) {
		surpassed[height], soonest = soonest, min(soonest, reached[height])
	}
	return surpassed
}

// finalBy is the highest height that any node had reported final by a time.
func (r *run) finalBy(at millis) (height uint64) {
	for _, report := range r.finals {
		if report.At <= at {
			height = max(height, report.Height)
		}
	}
	return height
}
