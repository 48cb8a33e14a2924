package report

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// This file measures what takes more than one row: a chain, a night, and the way out of a stall.

// Chains sums up the chains of one length. Each wait runs from the first row's time to the last row's answer.
type Chains struct {
	Count int `json:"count"`
	Waits
}

func (r *Report) measureChains() {
	waits := map[int][]Wait{}
	for _, chain := range r.workload.Chains() {
		waits[chain.Length] = append(waits[chain.Length], r.answeredAt(chain.Last).since(r.workload.Transfers[chain.First].At))
	}
	r.Summary.Chains = map[int]Chains{}
	for length, each := range waits {
		r.Summary.Chains[length] = Chains{len(each), Summarize(each)}
	}
}

func (r *Report) answeredAt(row int) Wait {
	if r.answers[row].Outcome == record.Unknown {
		return Forever
	}
	return Wait(r.answers[row].Answered)
}

// since turns a moment into the time from an earlier one.
func (w Wait) since(from workload.Millis) Wait {
	if w == Forever {
		return Forever
	}
	return max(0, w-Wait(from))
}

// leastNight is the fewest trades that are reported as a night. It is far below what earns a night's allowance, so
// that a small run has the same figures as a large one.
const leastNight = 100

// Night is the moment at which the most rows fall due.
type Night struct {
	Due    workload.Millis `json:"due_ms"`
	Trades int             `json:"trades"`
	// EndedAfter runs from Due to the last of their endings.
	EndedAfter Wait `json:"ended_after_ms"`
}

func (r *Report) measureNight() {
	nights := map[workload.Millis]Night{}
	for row := range r.workload.Transfers {
		if transfer := &r.workload.Transfers[row]; transfer.Due > transfer.At && !r.isStillOpen(row) {
			night := nights[transfer.Due]
			nights[transfer.Due] = Night{transfer.Due, night.Trades + 1, max(night.EndedAfter, r.answeredAt(row).since(transfer.Due))}
		}
	}
	for _, due := range slices.Sorted(maps.Keys(nights)) {
		if night := nights[due]; night.Trades >= leastNight && (r.Summary.Night == nil || night.Trades > r.Summary.Night.Trades) {
			r.Summary.Night = &night
		}
	}
}

// measureRecoveries says how long after each stall the network had caught up.
func (r *Report) measureRecoveries() {
	if len(r.Summary.Stalls) == 0 {
		return
	}
	normal := r.normalWait()
	due, answered, _ := r.ordinaryRows(Wait(normal))
	for index := range r.Summary.Stalls {
		stall := &r.Summary.Stalls[index]
		if stall.AnsweredAfter, stall.BacklogGoneAfter = Forever, Forever; stall.Until == Forever {
			continue
		}
		until := workload.Millis(stall.Until)
		stall.AnsweredAfter = r.lastAnswerTo(until).since(until)
		for at := until; at <= r.deadline && stall.BacklogGoneAfter == Forever; at += backlogStep {
			if countUpTo(answered, at) >= countUpTo(due, at-normal) {
				stall.BacklogGoneAfter = Wait(at - until)
			}
		}
		if night := r.Summary.Night; night != nil && night.Due <= until && night.EndedAfter > Wait(stall.From-night.Due) {
			stall.NightEndedAfter = new(night.EndedAfter.since(until - night.Due))
		}
	}
}

// lastAnswerTo returns when all ordinary rows that were due by a time had their answers.
func (r *Report) lastAnswerTo(due workload.Millis) (last Wait) {
	for row := range r.workload.Transfers {
		if transfer := &r.workload.Transfers[row]; transfer.At <= due && !transfer.Scheduled() {
			last = max(last, r.answeredAt(row))
		}
	}
	return last
}

func (s *Summary) printChainsAndNight(out io.Writer) {
	for _, length := range slices.Sorted(maps.Keys(s.Chains)) {
		chains := s.Chains[length]
		fmt.Fprintf(out, "  chains of %d\tp50 %v, p99 %v, worst %v, of %d\n", length, chains.P50, chains.P99, chains.Max, chains.Count)
	}
	if night := s.Night; night != nil {
		fmt.Fprintf(out, "night\t%d trades fell due at %v, and had ended %v later\n", night.Trades, Wait(night.Due), night.EndedAfter)
	}
}

func (s Stall) print(out io.Writer) {
	fmt.Fprintf(out, "stall\tfrom %v until %v; confirming again %v later\n", Wait(s.From), s.Until, s.ResumedAfter)
	fmt.Fprintf(out, "\tits rows were answered after %v, and the backlog was gone after %v\n", s.AnsweredAfter, s.BacklogGoneAfter)
	if s.NightEndedAfter != nil {
		fmt.Fprintf(out, "\tthe night had ended after %v\n", *s.NightEndedAfter)
	}
}
