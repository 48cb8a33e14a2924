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
	r.checkReceiptBlocks()
	r.checkEvidence()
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
	const heightsInFlight, timeInFlight = 3, workload.Millis(2_000)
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

// checkLateness holds the network to 10 s wherever it has had 70% of stake
// connected, and no attacker, for 10 s on both sides of a row.
func (r *Report) checkLateness() {
	const limit, enough = workload.Millis(10_000), 0.7
	excuses := r.spans(func(p presence) bool { return p.connected < enough || p.attacked })
	for row := range r.answers {
		due := r.workload.Transfers[row].At
		if r.wait(row) >= Wait(limit) && !slices.ContainsFunc(excuses, func(excuse span) bool { return excuse.from <= due+limit && excuse.until >= due-limit }) {
			r.Summary.Late++
		}
	}
}
