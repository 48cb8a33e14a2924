package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// hoursRetry is the pause after nodes have failed to give the calendar.
const hoursRetry = time.Minute

// hours keeps the desk's calendar up to date.
type hours struct {
	facts[struct{}, genesis.Calendar]
	// through is the last date that had begun when the calendar was read. The operators can change only later ones.
	through instruction.Date
	retryAt time.Time
}

// readHours gives the desk the calendar as of the final block.
func (g *Gateway) readHours() (trouble error) {
	calendar, trouble := g.hours.answer(g, struct{}{}, func(ctx context.Context, _ struct{}) (genesis.Calendar, error) { return g.Network.Calendar(ctx) })
	if trouble == nil {
		g.desk.Hours = &calendar
	}
	return trouble
}

// knowsHoursOf reports whether an outcome can be reported yet. Only the status of a dated trade needs the calendar, to say
// whether it is pending or failing. That is not worth holding up the confirmations behind it, if the nodes don't answer.
func (g *Gateway) knowsHoursOf(r *receipt.Receipt) bool {
	h, date := &g.hours, g.Genesis.Calendar().DateAt(int64(r.Time))
	if date <= h.through || r.Outcome.Ended() || !r.Instruction.Scheduled() || g.now().Before(h.retryAt) {
		return true
	}
	switch err := g.readHours(); {
	case errors.Is(err, errWait):
		return false
	case err != nil:
		g.Log.Warn("statuses go by the cut-offs and holidays that were last known", "error", err)
		h.retryAt = g.now().Add(hoursRetry)
	default:
		h.through = date
	}
	return true
}

// checkHolidays refuses a date that the operators have closed, unless the instruction matches a side that has it. To be sure
// that there is none, it waits until the member's history has been read up to the present, and the ledger has answered
// the equal and opposite instructions before it.
func (t *intake) checkHolidays(in *instruction.Instruction, q *queued) (iso20022.Faults, error) {
	faults := t.desk.CheckHolidays(in)
	if faults == nil || !in.Kind.OneSided() {
		return faults, nil
	}
	if t.unmatched == nil {
		t.unmatched = map[legsDue]map[side][]*instruction.Instruction{}
	}
	if t.unmatched[dueOf(in)] == nil {
		t.unmatched[dueOf(in)] = t.unmatchedSides(dueOf(in))
	}
	unmatched := t.unmatched[dueOf(in)]
	others := slices.DeleteFunc(slices.Clone(unmatched[sideOf(in).other()]), func(other *instruction.Instruction) bool { return !t.desk.Unmatched.Agree(in, other) })
	rivals := t.rivalsFor(others)
	if t.isFreshFor(q) {
		q.soughtAt = cmp.Or(q.soughtAt, t.final.Height)
	}
	switch {
	case len(others) > rivals, unmatched[side{}] != nil:
		return nil, nil
	case q.soughtAt == 0, t.Progress.Cursor.Height <= q.soughtAt, rivals > 0, t.rivalsFor([]*instruction.Instruction{in}) > 0:
		return nil, errWait
	}
	return faults, nil
}

// rivalsFor counts the instructions that are on their way to match any of some equal sides.
func (t *intake) rivalsFor(others []*instruction.Instruction) (count int) {
	if len(others) == 0 {
		return 0
	}
	for _, e := range t.unanswered {
		matches := func(other *instruction.Instruction) bool { return t.desk.Unmatched.Agree(e.instruction(), other) }
		if !e.answered() && sideOf(e.instruction()) == sideOf(others[0]).other() && slices.ContainsFunc(others, matches) {
			count++
		}
	}
	return count
}

// legsDue is when an instruction's legs are due. Sides match only if that is equal.
type legsDue struct{ opening, closing int64 }

func dueOf(in *instruction.Instruction) legsDue {
	return legsDue{in.Schedule.Due, in.Schedule.Repo.Due}
}

// unmatchedSides has those with some dates: the member's own, and those alleged against it. Format 1 kept no terms of
// those, so they have the zero side.
func (s *state) unmatchedSides(due legsDue) map[side][]*instruction.Instruction {
	all := map[side][]*instruction.Instruction{}
	add := func(in *instruction.Instruction) {
		if dueOf(in) == due || in.Kind == 0 {
			all[sideOf(in)] = append(all[sideOf(in)], in)
		}
	}
	for _, e := range s.Entries.rows {
		if e.answered() && !isMatched(e.Outcome) && isTwoSided(e.instruction()) {
			add(e.instruction())
		}
	}
	for _, alleged := range s.Alleged.rows {
		in, _ := instruction.DecodeBody(alleged.Body)
		add(&in)
	}
	return all
}
