package report

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
)

// checkReports holds what nodes reported against each other and the receipts.
func (r *Report) checkReports() {
	finals := map[uint64]record.Observation{}
	for _, final := range r.finals {
		finals[final.Height] = final
	}
	highest := map[int]uint64{}
	for _, seen := range r.record.Observations {
		final, decided := finals[seen.Height]
		differs := decided && seen.BlockHash != final.BlockHash
		switch {
		case seen.Status == record.Attested && differs && final.Iteration >= seen.Iteration:
			r.violation("height %d: validator %d reported iteration %d attested, but another block, of iteration %d, became final",
				seen.Height, seen.Validator, seen.Iteration, final.Iteration)
		case seen.Status == record.Attested:
			continue
		case differs:
			r.violation("height %d: validators %d and %d reported different final blocks", seen.Height, final.Validator, seen.Validator)
		case seen.Height < highest[seen.Validator]:
			r.violation("validator %d: its final height fell from %d to %d at %d ms", seen.Validator, highest[seen.Validator], seen.Height, seen.At)
		default:
			highest[seen.Validator] = seen.Height
		}
	}
	r.checkTwins(finals)
	r.checkReceiptBlocks()
	r.checkEvidence()
}

// checkTwins finds two blocks of one iteration at a height that never became final, as a fork may not.
func (r *Report) checkTwins(finals map[uint64]record.Observation) {
	firsts := map[[2]uint64]record.Observation{}
	for _, seen := range r.record.Observations {
		_, decided := finals[seen.Height]
		place := [2]uint64{seen.Height, uint64(seen.Iteration)}
		if first, found := firsts[place]; !found {
			firsts[place] = seen
		} else if !decided && first.BlockHash != seen.BlockHash {
			r.violation("height %d: validators %d and %d reported different blocks attested at iteration %d", seen.Height, first.Validator, seen.Validator, seen.Iteration)
		}
	}
}

func (r *Report) checkReceiptBlocks() {
	hashes := map[uint64]genesis.Hash{}
	for _, final := range r.finals {
		hashes[final.Height] = final.BlockHash
	}
	for _, answer := range r.record.Answers {
		if hash, known := hashes[answer.Height]; answer.Proven() && known && hash != answer.BlockHash {
			r.violation("row %d: its receipt names another block at height %d than was final", answer.Row, answer.Height)
		} else if answer.Proven() && !known {
			hashes[answer.Height] = answer.BlockHash
		}
	}
}

func (r *Report) checkEvidence() {
	for _, accused := range r.Summary.Accused {
		if !slices.ContainsFunc(r.played, func(fault played) bool {
			return fault.Action == workload.Byzantine && slices.Contains(fault.Validators, accused)
		}) {
			r.violation("validator %d: there is evidence that it broke a signing rule, though it was honest", accused)
		}
	}
}

// checkStalls finds blocks that became final while there was no quorum. Votes
// that were already cast may still finish the heights that they were for.
func (r *Report) checkStalls() {
	const heightsInFlight = 3
	for _, stall := range r.stalls() {
		begun := stall.from
		for _, fault := range r.played {
			if fault.At == stall.from {
				begun = max(begun, fault.done)
			}
		}
		before, after := r.finalHeightAt(begun+timeInFlight), r.finalHeightAt(stall.until-1)
		if before > 0 && after > before+heightsInFlight {
			r.violation("heights %d to %d became final while a third of stake or more was absent", before+1, after)
		}
	}
}

// checkLateness counts the rows that took 10 s from when they were due, or from when
// 70% of stake was connected if that came later. A row is owed nothing by a stretch
// of 70% that ends before its time is up. One that is told to wait is due when that is over.
func (r *Report) checkLateness() {
	const limit workload.Millis = 10_000
	late := make([]bool, len(r.answers))
	for _, stretch := range r.spans(func(p presence) bool { return p.connected.isEnough() }) {
		backlogTime := r.backlogTime(stretch.from)
		for row := range r.answers {
			due := r.workload.Transfers[row].WaitsUntil()
			deadline := due + limit
			if due < stretch.from {
				deadline = stretch.from + limit + backlogTime
			}
			if !late[row] && deadline <= min(stretch.until, r.deadline) && r.openAt(row, deadline) {
				late[row] = true
				r.Summary.Late++
			}
		}
	}
}

// openAt reports whether a row was due before a time, and had no answer before it.
func (r *Report) openAt(row int, at workload.Millis) bool {
	transfer := &r.workload.Transfers[row]
	return transfer.WaitsUntil() < at && r.wait(row) >= Wait(at-transfer.At)
}

// backlogTime is the one allowance for rows: the extra time that a very large backlog gets.
func (r *Report) backlogTime(at workload.Millis) workload.Millis {
	const ordinaryBacklog, rowsPerSecond = 180_000, 15_000
	backlog := 0
	for row := range r.answers {
		if r.openAt(row, at) {
			backlog++
		}
	}
	return workload.Millis(max(0, backlog-ordinaryBacklog)/rowsPerSecond) * 1000
}
