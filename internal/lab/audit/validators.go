package audit

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

const (
	// spreadTime is how long it may take, after one node reports a block final, until every peer that a returning node
	// might ask has it as final too.
	spreadTime millis = 5_000
	// returnTime is how long a validator must have been in reach of a quorum before it counts as a failure that the
	// validator has not voted again.
	returnTime millis = 30_000
)

func (r *run) checkCatchesUpFirst(t *Tally) {
	partitions := r.timeline.spans(func(p period) bool { return p.partitioned })
	for _, life := range r.timeline.lives {
		reports := r.reports[life.validator]
		index := slices.IndexFunc(reports, func(report *record.Observation) bool { return life.holds(report.At) })
		if !life.lostDisk || index < 0 {
			continue
		}
		first, known := reports[index], life.from-spreadTime
		// Behind a partition the validator can't learn what it has missed.
		if slices.ContainsFunc(partitions, span{known, first.At}.overlaps) {
			continue
		}
		if height := r.finalBy(known); t.fails(first.Height < height) {
			t.example("%s, though it restarted at %s and height %d was final by %s", describeReport(first), seconds(life.from), height, seconds(known))
		}
	}
}

func (r *run) checkVotesAgain(t *Tally) {
	var slowest millis
	for _, life := range r.timeline.lives {
		if life.voted == never && life.waited < returnTime {
			continue
		}
		if t.fails(life.voted == never) {
			t.example("validator %d restarted at %s, was in reach of a quorum for %s, and never voted", life.validator, seconds(life.from), seconds(life.waited))
		}
		slowest = max(slowest, life.waited)
		t.Note = "worst " + seconds(slowest)
	}
}

// checkCatchesUp leaves a life that has broken votes-again to that check.
func (r *run) checkCatchesUp(t *Tally) {
	var slowest millis
	for _, life := range r.timeline.lives {
		if life.voted == never || !life.isBack && life.lagged < returnTime {
			continue
		}
		if t.fails(!life.isBack) {
			t.example("validator %d restarted at %s and voted, but was in reach of a quorum for %s and never caught up", life.validator, seconds(life.from), seconds(life.lagged))
		}
		slowest = max(slowest, life.lagged)
		t.Note = "worst " + seconds(slowest)
	}
}

// checkEvidence checks that only validators that misbehaved are accused. Its cases are the accused validators, and
// every validator that restarted, since a restart might have led it to sign twice.
func (r *run) checkEvidence(t *Tally) {
	accused := map[int]bool{}
	for _, life := range r.timeline.lives {
		accused[life.validator] = false
	}
	for _, validator := range r.named(record.Accused) {
		accused[validator] = true
	}
	for _, validator := range slices.Sorted(maps.Keys(accused)) {
		if t.fails(accused[validator] && !r.timeline.misbehaved[validator]) {
			t.example("nodes hold evidence against validator %d, which was never told to sign falsely", validator)
		}
	}
}

func (r *run) checkNoCrash(t *Tally) {
	crashed := r.named(record.Crashed)
	for _, machine := range r.record.Runs {
		for _, validator := range machine.Validators {
			if t.fails(slices.Contains(crashed, validator)) {
				t.example("validator %d ended by itself; its log is in the record of host %d", validator, machine.Host)
			}
		}
	}
}

// named lists the validators of all events of a kind.
func (r *run) named(kind record.EventKind) (validators []int) {
	for _, event := range r.record.Events {
		if event.Kind == kind {
			validators = append(validators, event.Validators...)
		}
	}
	return validators
}
