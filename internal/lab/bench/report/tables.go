package report

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// A term is the time in which one table votes, or two jointly.
type term struct {
	from    workload.Millis
	tables  [][]uint64
	relays  []int
	version uint32
}

// followTables works out the terms and the changes from the record's tables. A term starts when the block before its
// first block was reported, since the next vote is then the new table's.
func (r *Report) followTables() {
	inForce := r.workload.Stakes()
	r.terms = []term{{0, [][]uint64{inForce}, r.record.Runs[0].Relays, 0}}
	r.Summary.Changes = []Change{}
	for _, table := range r.record.DistinctTables() {
		next := term{r.end, [][]uint64{table.Stakes}, table.Relays, table.Version}
		if first := slices.IndexFunc(r.record.Observations, func(seen record.Observation) bool { return seen.Height+1 >= table.Height }); first >= 0 {
			next.from = max(0, r.record.Observations[first].At)
		}
		if table.Epoch == 0 {
			r.terms[0].version = table.Version
		}
		if table.Joint {
			next.tables = append(next.tables, inForce)
			r.Summary.Changes = append(r.Summary.Changes, Change{Epoch: table.Epoch, Version: table.Version, Started: next.from, Done: Forever})
		} else {
			inForce = table.Stakes
			if len(r.Summary.Changes) > 0 {
				r.Summary.Changes[len(r.Summary.Changes)-1].Done = Wait(next.from)
			}
		}
		r.terms = append(r.terms, next)
	}
	for index := range r.Summary.Changes {
		change := &r.Summary.Changes[index]
		change.Window = r.waitsBetween(change.Started-changeWindow, min(workload.Millis(change.Done), r.end)+changeWindow)
	}
}

// changeWindow is the margin before and after a change in which rows' waits count towards it. It takes in the rows that
// were waiting when the change started, or could be delayed by its end.
const changeWindow workload.Millis = 4_000

// Change is one change of the table, its keys or the protocol.
type Change struct {
	Epoch   uint32          `json:"epoch"`
	Version uint32          `json:"version"`
	Started workload.Millis `json:"started_ms"`
	Done    Wait            `json:"done_ms"`
	// Window is the waits of the rows from 4 s before its start to 4 s after its end.
	Window Waits `json:"window"`
}

// inForceAt returns when a table first voted alone that has the stakes, or the new version, that a fault asked for.
func (r *Report) inForceAt(request workload.Fault) Wait {
	before := r.terms[0].version
	for _, t := range r.terms {
		if len(t.tables) > 1 {
			continue
		}
		if t.from <= request.At {
			before = t.version
			continue
		}
		asked, valid := request.ApplyTo(t.tables[0])
		if request.Action == workload.SetStake && valid && slices.Equal(asked, t.tables[0]) || request.Action == workload.RequestVersion && t.version > before {
			return Wait(t.from)
		}
	}
	return Forever
}

func (r *Report) termAt(at workload.Millis) term {
	later := slices.IndexFunc(r.terms, func(t term) bool { return t.from > at })
	if later < 0 {
		later = len(r.terms)
	}
	return r.terms[max(0, later-1)]
}

// withStake leaves out the validators that had nothing to vote with at a time.
func (r *Report) withStake(validators []int, at workload.Millis) []int {
	tables := r.termAt(at).tables
	return slices.DeleteFunc(slices.Clone(validators), func(validator int) bool {
		return slices.ContainsFunc(tables, func(stakes []uint64) bool { return stakes[validator] == 0 })
	})
}
