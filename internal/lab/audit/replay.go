package audit

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// replay executes the receipts again in the chain's order, on a naive ledger. It books the outcomes that were given,
// even wrong ones, so that one wrong outcome counts as one failure and doesn't make later ones look wrong.
type replay struct {
	books books
	// now is the time as of which the outcome that is being booked counts, or failing that a later one.
	now millis
	// doubts are the valid orders that never got a receipt, sorted by when they were first due. From that time on, each
	// may or may not have settled.
	doubts []*order
	// openings are the repos whose opening legs have yet to be booked.
	openings []*order
	// shortSteps have yet to be held against the books.
	shortSteps []*record.Step
	queue      *queue
	// statements are the closing statements that have yet to be compared with the books, sorted by height.
	statements []record.AccountStatement

	// set is the netted set that is being booked: the netted rows of one block that have followed each other without a
	// break.
	set []*order

	outcomes, overdrafts, positions, waiting, reasons, netted Tally
}

func (r *run) replay() *replay {
	p := &replay{books: r.openBooks(), doubts: r.doubts(), openings: r.openings(), statements: r.closingStatements()}
	p.shortSteps, p.queue = r.shortSteps(), r.newQueue(p.books, &p.waiting)
	if len(p.doubts) > 0 {
		p.outcomes.Note = fmt.Sprintf("allowing for %d unanswered instructions, which may have settled", len(p.doubts))
	}
	quotas := sync.OnceValue(r.quotas)
	for index, o := range r.executed {
		if o.answer.Height <= r.past {
			continue
		}
		if len(p.set) > 0 && (!o.answer.Netted || o.answer.Height != p.set[0].answer.Height) {
			p.closeSet()
		}
		p.admitDoubts(o.answer.Answered + reportSkew)
		p.takeSteps(r, &o.answer.Place)
		p.reach(o.answer.Height)
		if index > 0 && inChainOrder(r.executed[index-1], o) == 0 && p.outcomes.fails(true) {
			p.outcomes.example("%s, and so was row %d", describeAnswer(o.answer), r.executed[index-1].row)
		}
		if at, known := r.asOf(&o.answer.Place); known {
			p.now = at
		} else {
			p.now = o.answer.Answered
		}
		untried := r.mayHaveExpired(o) || r.mayHaveMissedCutOff(o) || o.answer.Reason == tooManyOpen && quotas().mayHaveRefused(o)
		if !untried && r.hasMissedCutOff(o) && p.outcomes.fails(true) {
			p.outcomes.example("%s, but the rules give %s", describeAnswer(o.answer), missedCutOff)
		}
		p.execute(o, untried)
	}
	p.closeSet()
	p.admitDoubts(never)
	p.takeSteps(r, &record.Place{Height: math.MaxUint64})
	p.reach(math.MaxUint64)
	p.books, p.queue = nil, nil // Only the tallies are needed from here on.
	return p
}

// takeSteps takes the steps up to a place in the chain.
func (p *replay) takeSteps(r *run, upTo *record.Place) {
	for ; len(p.shortSteps) > 0 && comparePlaces(&p.shortSteps[0].Place, upTo) < 0; p.shortSteps = p.shortSteps[1:] {
		step := p.shortSteps[0]
		p.bookOpenings(&step.Place)
		p.checkReason(r.orders[step.Row], step)
	}
	p.bookOpenings(upTo)
}

// reach is called before anything is booked at a height.
func (p *replay) reach(height uint64) {
	p.queue.endBlocksBefore(height)
	p.compareStatements(height - 1)
}

func (r *run) doubts() (doubts []*order) {
	for row, o := range r.orders {
		if o.row == row && o.answer == nil && wellFormed(o.Transfer) && !r.isStillOpen(o) {
			doubts = append(doubts, o)
		}
	}
	slices.SortFunc(doubts, func(a, b *order) int { return cmp.Compare(a.first, b.first) })
	return doubts
}

func (r *run) closingStatements() []record.AccountStatement {
	statements := slices.DeleteFunc(slices.Clone(r.record.Statements), func(s record.AccountStatement) bool { return s.Before })
	slices.SortFunc(statements, func(a, b record.AccountStatement) int { return cmp.Compare(a.Height, b.Height) })
	return statements
}

// mayHaveExpired reports whether an order has ended as expired, and rightly so. A client lets an instruction expire at
// its give-up time at the latest. Only its entry can expire, so never one that has had a step, and never by the clock.
func (r *run) mayHaveExpired(o *order) bool {
	answer := o.answer
	if answer.Reason != expired || answer.Clock != 0 || len(o.steps) > 0 {
		return false
	}
	return o.Waits() && answer.BlockTime > o.GiveUp || slices.ContainsFunc(r.record.Runs, func(machine record.Run) bool {
		return machine.Expiry != 0 && machine.Expiry < machine.Start+int64(answer.Answered)+int64(machine.Parameters.ClockTolerance)
	})
}

func (p *replay) admitDoubts(dueBy millis) {
	for ; len(p.doubts) > 0 && p.doubts[0].first <= dueBy; p.doubts = p.doubts[1:] {
		terms := p.doubts[0].Terms
		legs := p.books.legs(terms)
		if terms.ClosingAmount != 0 {
			terms.From, terms.To, terms.Amount = terms.To, terms.From, terms.ClosingAmount
			legs = append(legs, p.books.legs(terms)...)
		}
		for _, leg := range legs {
			leg.mayMove()
		}
	}
}

func (p *replay) execute(o *order, untried bool) {
	if untried {
		return // That doesn't depend on positions.
	}
	if o.hasOpened() && o.opening() == nil {
		p.bookOpening(o, &o.answer.Place)
	}
	legs := p.books.legs(o.lastLeg())
	if o.answer.Netted {
		p.bookInSet(o, legs)
		return
	}
	given, allowed := cmp.Or(o.answer.Reason, string(o.answer.Outcome)), possibleOutcomes(legs)
	allowed = append(allowed, shortagesByTheClock(o, &o.answer.Place, legs)...)
	if o.Waits() {
		p.checkWaited(o, legs)
		if allowed = slices.DeleteFunc(allowed, isShortage); p.queue.mayLapse(o, legs) {
			allowed = append(allowed, lapsed)
		}
	}
	if p.outcomes.fails(!slices.Contains(allowed, given)) {
		p.outcomes.example("%s, but the rules give %s", describeAnswer(o.answer), strings.Join(allowed, " or "))
	}
	if o.answer.Outcome != record.Settled {
		return
	}
	for _, leg := range legs {
		if p.overdrafts.fails(leg.mustBeShort()) {
			p.overdrafts.example("%s, taking %v from a position of %v", describeAnswer(o.answer), leg.units, leg.from)
		}
		p.move(leg, &o.answer.Place)
	}
}

func (p *replay) move(leg leg, place *record.Place) {
	p.queue.noteLow(leg.to)
	leg.move(p.now, place)
	p.queue.noteLow(leg.from)
}

// possibleOutcomes returns the outcomes that the ledger's rules allow for a transfer. There is just one, unless its
// positions are in doubt.
func possibleOutcomes(legs []leg) (outcomes []string) {
	for _, leg := range legs {
		if leg.mayBeShort() {
			outcomes = append(outcomes, leg.shortage)
		}
		if leg.mustBeShort() {
			return outcomes
		}
	}
	if slices.ContainsFunc(legs, leg.mayOverflow) {
		outcomes = append(outcomes, wouldOverflow)
	}
	if slices.ContainsFunc(legs, leg.mustOverflow) {
		return outcomes
	}
	return append(outcomes, string(record.Settled))
}

func (p *replay) compareStatements(upToHeight uint64) {
	for ; len(p.statements) > 0 && p.statements[0].Height <= upToHeight; p.statements = p.statements[1:] {
		statement := p.statements[0]
		p.books.read(statement, func(slot slot, held *position, stated uint64) {
			if p.positions.fails(!held.mayHold(stated)) {
				p.positions.example("at height %d account %d/%d is said to hold %d of %s, but the receipts give %v",
					statement.Height, statement.Member, slot.account, stated, slot.asset, held)
			}
		})
	}
}

// checkConservation checks that the closing statements hold as much of each asset as the opening positions did. It uses
// no receipts.
func (r *run) checkConservation(t *Tally) {
	closing, why := r.statementsOfOneMoment()
	t.Note = why
	if why != "" {
		return
	}
	books, growth := r.openBooks(), map[string]units{}
	for _, statement := range closing {
		books.read(statement, func(slot slot, opening *position, stated uint64) {
			growth[slot.asset] = growth[slot.asset].plus(whole(stated)).minus(opening.most)
		})
	}
	for _, asset := range slices.Sorted(maps.Keys(growth)) {
		if t.fails(growth[asset] != whole(0)) {
			t.example("the supply of %s changed by %v", asset, growth[asset])
		}
	}
}

// statementsOfOneMoment returns each member's last statement, if together they describe one state of the ledger.
// Otherwise it says why they can't be added up.
func (r *run) statementsOfOneMoment() (last map[uint64]record.AccountStatement, why string) {
	last = map[uint64]record.AccountStatement{}
	for _, statement := range r.closingStatements() {
		last[statement.Member] = statement
	}
	if len(last) < len(r.workload.Members()) {
		return nil, "not every member has a closing statement"
	}
	var lowest, highest uint64 = math.MaxUint64, 0
	for _, statement := range last {
		lowest, highest = min(lowest, statement.Height), max(highest, statement.Height)
	}
	between := func(o *order) bool { return o.answer.Height > lowest && o.answer.Height <= highest }
	if lowest < highest && (slices.ContainsFunc(r.executed, between) || len(r.doubts()) > 0) {
		return nil, "transfers may have settled between the statements"
	}
	return last, ""
}
