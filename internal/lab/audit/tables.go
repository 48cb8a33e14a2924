package audit

import (
	"math/big"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// A share is a fraction of all stake in the table in force. During a change, it is the smaller of the fractions in the
// old table and the new.
type share = *big.Rat

func isQuorum(s share) bool         { return s.Cmp(big.NewRat(2, 3)) > 0 }
func isSeventyPercent(s share) bool { return s.Cmp(big.NewRat(7, 10)) >= 0 }

func larger(shares ...share) share  { return slices.MaxFunc(shares, (*big.Rat).Cmp) }
func smaller(shares ...share) share { return slices.MinFunc(shares, (*big.Rat).Cmp) }

// shareOf weighs validators by the tables that vote now.
func (w *world) shareOf(numbers []int) share {
	least := big.NewRat(1, 1)
	for _, stakes := range w.tables {
		least = smaller(least, shareIn(stakes, numbers))
	}
	return least
}

func shareIn(stakes []uint64, numbers []int) share {
	var held, total uint64
	for _, stake := range stakes {
		total += stake
	}
	for _, number := range numbers {
		held += stakes[number]
	}
	return new(big.Rat).SetFrac(whole(held).big(), whole(total).big())
}

func (w *world) hasStake(number int) bool {
	return !slices.ContainsFunc(w.tables, func(stakes []uint64) bool { return stakes[number] == 0 })
}

// A handover is a stake table, with the time from which it voted.
type handover struct {
	record.Table
	at millis
}

// handovers returns the record's tables with their times. A table's time is when any node first reported the block just
// before the table's first block.
func (r *run) handovers() (dated []handover) {
	for _, table := range r.record.DistinctTables() {
		at := never
		for _, report := range r.record.Observations {
			if report.Height+1 >= table.Height {
				at = min(at, report.At)
			}
		}
		dated = append(dated, handover{table, at})
	}
	return dated
}

func (w *world) handOver(to record.Table) {
	if to.Joint {
		w.tables = [][]uint64{w.tables[0], to.Stakes}
	} else {
		w.tables = [][]uint64{to.Stakes}
	}
}

// askedFor returns the tables that the workload's operators ask for, in order, and when.
func (r *run) askedFor() []handover {
	asked := []handover{{Table: record.Table{Stakes: r.workload.Stakes()}}}
	for _, fault := range r.faults {
		if fault.Action != workload.SetStake {
			continue
		}
		if stakes, valid := fault.ApplyTo(asked[len(asked)-1].Stakes); valid {
			asked = append(asked, handover{record.Table{Stakes: stakes}, fault.At})
		}
	}
	return asked
}

// isAsAsked reports whether a table has the stakes that were asked for. A validator that misbehaved may have none, since
// anyone can have it convicted.
func (r *run) isAsAsked(table, asked []uint64) bool {
	for validator, stake := range table {
		if stake != asked[validator] && (stake != 0 || !r.timeline.misbehaved[validator]) {
			return false
		}
	}
	return true
}

// checkTables checks that each table is one that the operators had asked for by then, and that it came by a joint vote.
// One change may carry out several requests at once.
func (r *run) checkTables(t *Tally) {
	asked := r.askedFor()
	previous := record.Table{Stakes: asked[0].Stakes}
	for _, h := range r.handovers() {
		place := slices.IndexFunc(asked, func(a handover) bool { return a.at <= h.at && r.isAsAsked(h.Stakes, a.Stakes) })
		switch {
		case h.Height <= r.past: // The table was asked for before this workload.
		case t.fails(place < 0):
			t.example("the table of epoch %d, from height %d, is none that the operators had asked for", h.Epoch, h.Height)
		case t.fails(h.Joint == previous.Joint || !h.Joint && h.Epoch != previous.Epoch):
			t.example("epoch %d, from height %d, did not come by a joint vote of the old table and the new", h.Epoch, h.Height)
		}
		asked, previous = asked[max(place, 0):], h.Table
	}
}

const (
	// changeTime is how long a change may take with 70% of both tables connected. It covers
	// a new relay's fetching the ledger, and the wait for the other 30%.
	changeTime millis = 45_000
	// turnsTime is the extra time that a change gets if other changes may have their turns first: those of the other
	// two tracks, or an earlier one of its own track.
	turnsTime millis = 150_000
	// A change that can't become ready still has its turn, during which no other change moves. stakesTurn allows for
	// such a turn of a change of stakes, and upgradeTurn for one of an upgrade.
	stakesTurn, upgradeTurn millis = 60_000, 12_000
)

// timeFor returns how long the last request may take to come into force. It adds turnsTime only if another change may
// have been under way.
func (r *run) timeFor(asked, happened []handover) millis {
	last, before := asked[len(asked)-1], asked[max(0, len(asked)-2)]
	isClear := len(asked) <= 2 || slices.ContainsFunc(happened, func(h handover) bool { return h.at <= last.at && slices.Equal(h.Stakes, before.Stakes) })
	if isClear && !slices.ContainsFunc(r.faults, func(f workload.Fault) bool { return f.Action.Amends() && f.Action != workload.SetStake }) {
		return changeTime
	}
	return changeTime + turnsTime
}

// ableFor returns the spans, while rows were being sent, in which a request could go ahead: there was no partition, and
// 70% of stake was connected both in the tables that vote and in the table that is asked for.
func (r *run) ableFor(request handover) []span {
	return r.timeline.spans(func(p period) bool {
		return p.from < r.lastRow && isSeventyPercent(p.connected) && !p.partitioned && isSeventyPercent(shareIn(request.Stakes, p.counted))
	})
}

func (r *run) checkChangesHappen(t *Tally) {
	asked, happened := r.askedFor(), r.handovers()
	for place := 1; place < len(asked); place++ {
		r.checkChangeMoves(t, asked, place, happened)
	}
	r.checkLastChangeEnds(t, asked, happened)
}

// checkChangeMoves checks that the electorate doesn't stand still for too long while a request waits and could go
// ahead. Any change counts as movement, since others may go first. It follows the request until that is in force, or
// until the next request, which may be merged with it.
func (r *run) checkChangeMoves(t *Tally, asked []handover, place int, happened []handover) {
	request, until := asked[place], r.lastRow
	if place+1 < len(asked) {
		until = min(until, asked[place+1].at)
	}
	for _, h := range happened {
		if !h.Joint && h.at >= request.at && r.isAsAsked(h.Stakes, request.Stakes) {
			until = min(until, h.at)
		}
	}
	for _, able := range r.ableFor(request) {
		waiting := span{max(able.from, request.at), min(able.until, until)}
		if waiting.from >= waiting.until {
			continue
		}
		still := longestStill(waiting, happened)
		if t.fails(still.until-still.from > changeTime+r.idleTurns(asked[:place], happened, still)) {
			t.example("the stakes asked for at %s waited, and nothing moved from %s to %s", seconds(request.at), seconds(still.from), seconds(still.until))
		}
	}
}

// longestStill returns the longest part of a span in which no new table began to vote.
func longestStill(within span, happened []handover) (longest span) {
	times := []millis{within.from}
	for _, h := range happened {
		if within.holds(h.at) {
			times = append(times, h.at)
		}
	}
	times = append(times, within.until)
	for i, until := range times[1:] {
		if until-times[i] > longest.until-longest.from {
			longest = span{times[i], until}
		}
	}
	return longest
}

// idleTurns returns the extra time to allow, during a span, for the turns of changes that may be proposed and never
// become ready. Those are an upgrade, and an earlier request for stakes that has not started, and whose table has under
// 70% connected.
func (r *run) idleTurns(earlier, happened []handover, during span) (turns millis) {
	if slices.ContainsFunc(r.faults, func(f workload.Fault) bool { return f.Action == workload.RequestVersion && f.At < during.until }) {
		turns += upgradeTurn
	}
	for _, request := range slices.Backward(earlier[1:]) {
		if slices.ContainsFunc(happened, func(h handover) bool { return h.at <= during.from && slices.Equal(h.Stakes, request.Stakes) }) {
			break
		}
		if firstRoom(r.ableFor(request), during.from, during.until-during.from) != during.from {
			return turns + stakesTurn
		}
	}
	return turns
}

// checkLastChangeEnds checks that the last request came into force, if it had the time to. An earlier request need
// never be in force by itself, since a later one may have been merged with it.
func (r *run) checkLastChangeEnds(t *Tally, asked, happened []handover) {
	last, inForce := asked[len(asked)-1], asked[0].Stakes
	for _, h := range happened {
		if !h.Joint {
			inForce = h.Stakes
		}
	}
	allowed := r.timeFor(asked, happened)
	begun := firstRoom(r.ableFor(last), last.at, allowed)
	owed, done := begun != never && begun+allowed <= r.lastRow, r.isAsAsked(inForce, last.Stakes)
	if len(asked) > 1 && (owed || done) && t.fails(!done) {
		t.example("the stakes asked for at %s never took effect, though 70%% of both tables was connected from %s", seconds(last.at), seconds(begun))
	}
}
