package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

type millis = workload.Millis

// never is the time of what did not happen.
const never = record.Never

// run is a workload and its record, arranged for the checks.
type run struct {
	// workload has each row that follows another at the time when it was free to go. held has those that never were.
	workload *workload.Workload
	held     map[int]bool
	record   *record.Record
	genesis  *genesis.File
	// faults are the workload's faults, followed by any that were inflicted from outside the bench.
	faults []workload.Fault
	// past is the height that the chain had before the load began, if the network had run before. Otherwise it is 0.
	past uint64
	// stated is the highest height of any statement.
	stated  uint64
	lastRow millis
	// lastEnding is the time by which every row that the run waits for should have been tried for the last time.
	lastEnding millis
	nights     workload.Nights

	// answers holds each row's answers, earliest first. A row has several if its desk lost power and sent it again.
	answers [][]*record.Answer
	buyers  record.BuyersTimes
	// orders holds each row's order. Rows that are retries of each other share one order.
	orders []*order
	// executed holds the orders that have an ending of their own, in the chain's order.
	executed []*order
	// reports holds each validator's reports of blocks, in order of time.
	reports [][]*record.Observation
	// finals holds, for each height, the earliest report of its final block.
	finals   map[uint64]*record.Observation
	receipts []keptReceipt
	// blockTimes has the time of each block, by height.
	blockTimes map[uint64]millis
	timeline   *timeline
	replayed   func() *replay
}

// order is one instruction, however often it was sent.
type order struct {
	*workload.Transfer
	row int
	// first is when it was first to be sent. For a matched row, that is the seller's side, and firstWhole
	// is when both sides had been.
	first, firstWhole millis
	// answer is the order's earliest answer that came with a receipt, or nil.
	answer *record.Answer
	// openUntil is a height up to which the chain was found to hold no ending for the order, or 0.
	openUntil uint64
	// steps are the order's receipts that were not endings, from any of its rows.
	steps []*record.Step
	// rival is the next order with the same sender and ref, but other terms. All such orders form a ring, and an order
	// with no rival points to itself.
	rival *order
}

func newRun(played *workload.Workload, recorded *record.Record, outside []workload.Fault) (r *run, err error) {
	r = &run{workload: played, record: recorded, faults: slices.Concat(played.Faults, outside), lastRow: played.LastRow(), lastEnding: played.LastEnding()}
	if err := r.validate(); err != nil {
		return nil, err
	}
	r.workload, r.held = recorded.Released(played)
	if r.genesis, err = r.readGenesis(); err != nil {
		return nil, fmt.Errorf("the record's %s: %w", record.GenesisFile, err)
	}
	if r.receipts, err = r.verifyReceipts(); err != nil {
		return nil, err
	}
	for _, statement := range recorded.Statements {
		if statement.Before {
			r.past = max(r.past, statement.Height)
		}
		r.stated = max(r.stated, statement.Height)
	}
	r.nights, r.buyers = played.Nights(), recorded.BuyersTimes()
	r.arrangeAnswers()
	r.arrangeOrders()
	for index := range recorded.Steps {
		o := r.orders[recorded.Steps[index].Row]
		o.steps = append(o.steps, &recorded.Steps[index])
	}
	r.arrangeReports()
	r.arrangeBlockTimes()
	r.timeline = newTimeline(played, r.faults, recorded.Events, r.finals, r.handovers())
	r.replayed = sync.OnceValue(r.replay)
	return r, nil
}

// validate makes sure that every number of a row, a validator or a fault in the record exists in the workload.
func (r *run) validate() (err error) {
	rows, validators := len(r.workload.Transfers), len(r.workload.Validators)
	if len(r.record.Runs) == 0 || r.record.Runs[0].Rows != rows {
		return errors.New("the record is not of this workload: the number of rows differs")
	}
	exist := func(what string, count int, numbers ...int) {
		for _, number := range numbers {
			if err == nil && (number < 0 || number >= count) {
				err = fmt.Errorf("the workload has no %s %d", what, number)
			}
		}
	}
	for _, machine := range r.record.Runs {
		exist("validator", validators, machine.Validators...)
	}
	for _, answers := range [][]record.Answer{r.record.Answers, r.record.Buyers, r.record.Endings} {
		for _, answer := range answers {
			exist("row", rows, answer.Row)
		}
	}
	for _, step := range r.record.Steps {
		exist("row", rows, step.Row)
	}
	for _, kept := range r.record.Receipts {
		exist("row", rows, kept.Row)
	}
	for _, report := range r.record.Observations {
		exist("validator", validators, report.Validator)
	}
	for _, event := range r.record.Events {
		exist("validator", validators, event.Validators...)
		if event.Kind == record.Played {
			exist("fault", len(r.workload.Faults), event.Fault)
		}
	}
	if slices.ContainsFunc(r.record.Tables, func(table record.Table) bool { return len(table.Stakes) != validators }) {
		return errors.New("the record is not of this workload: a table has other validators")
	}
	for _, fault := range r.faults {
		exist("validator", validators, slices.Concat(fault.Validators, slices.Concat(fault.Sides...))...)
	}
	return err
}

func (r *run) arrangeAnswers() {
	r.answers = make([][]*record.Answer, len(r.workload.Transfers))
	for index := range r.record.Answers {
		if answer := &r.record.Answers[index]; answer.Proven() || answer.Outcome == record.Rejected {
			r.answers[answer.Row] = append(r.answers[answer.Row], answer)
		}
	}
	for _, answers := range r.answers {
		slices.SortStableFunc(answers, func(a, b *record.Answer) int { return cmp.Compare(a.Answered, b.Answered) })
	}
}

func (r *run) arrangeOrders() {
	r.orders = make([]*order, len(r.workload.Transfers))
	for row, firstUse := range r.workload.FirstUses() {
		transfer := &r.workload.Transfers[row]
		sent, _ := transfer.SentAt(r.record.Runs[0].SidesApart)
		o := join(r.orders[firstUse], &order{Transfer: transfer, row: row, first: sent, firstWhole: transfer.At})
		r.orders[row], o.first, o.firstWhole = o, min(o.first, sent), min(o.firstWhole, transfer.At)
		if answer := r.confirmation(row); isBookable(answer) && (o.answer == nil || answer.Answered < o.answer.Answered) {
			o.answer = answer
		}
	}
	r.addEndingsReadBack()
	for row, o := range r.orders {
		if o.row == row && o.answer != nil && !o.lostRef() {
			r.executed = append(r.executed, o)
		}
	}
	slices.SortFunc(r.executed, inChainOrder)
}

// isBookable reports whether an answer says all that the replay needs: its exact place, if it has one of its own.
func isBookable(answer *record.Answer) bool {
	return answer != nil && (answer.IsExact() || answer.Reason == refUsed)
}

// lostRef reports whether the order was answered with the receipt of another, which had used its ref.
func (o *order) lostRef() bool { return o.answer != nil && o.answer.Reason == refUsed }

// join returns the order in a ring of rivals that has the newcomer's terms. If there is none, it adds the newcomer to
// the ring, and returns that.
func join(ring, newcomer *order) *order {
	if ring == nil {
		newcomer.rival = newcomer
		return newcomer
	}
	for o := ring.rival; ; o = o.rival {
		if o.Terms == newcomer.Terms {
			return o
		}
		if o == ring {
			ring.rival, newcomer.rival = newcomer, ring.rival
			return newcomer
		}
	}
}

func inChainOrder(a, b *order) int { return comparePlaces(&a.answer.Place, &b.answer.Place) }

func comparePlaces(a, b *record.Place) int {
	if a.Height == b.Height && !(a.IsExact() && b.IsExact()) {
		return 0
	}
	return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Order, b.Order))
}

// confirmation is the row's first answer with a receipt, or nil.
func (r *run) confirmation(row int) *record.Answer {
	for _, answer := range r.answers[row] {
		if answer.Proven() {
			return answer
		}
	}
	return nil
}

func (r *run) arrangeReports() {
	r.reports = make([][]*record.Observation, len(r.workload.Validators))
	r.finals = map[uint64]*record.Observation{}
	for index := range r.record.Observations {
		report := &r.record.Observations[index]
		r.reports[report.Validator] = append(r.reports[report.Validator], report)
		if first := r.finals[report.Height]; report.Status == record.Final && (first == nil || report.At < first.At) {
			r.finals[report.Height] = report
		}
	}
	for _, reports := range r.reports {
		slices.SortStableFunc(reports, func(a, b *record.Observation) int { return cmp.Compare(a.At, b.At) })
	}
}

// gaps says what is missing, most likely since a machine's record was not gathered.
func (r *run) gaps() (gaps []string) {
	lack := func(missing, of int, what string) {
		if missing > 0 {
			gaps = append(gaps, fmt.Sprintf("%d of %d %s", missing, of, what))
		}
	}
	silent := 0
	for _, reports := range r.reports {
		if len(reports) == 0 {
			silent++
		}
	}
	lack(silent, len(r.reports), "validators reported no block")
	played, listed := map[int]bool{}, map[uint64]bool{}
	for _, event := range r.record.Events {
		if event.Kind == record.Played {
			played[event.Fault] = true
		}
	}
	lack(len(r.workload.Faults)-len(played), len(r.workload.Faults), "faults are not recorded as played, and are taken as played on time")
	for _, statement := range r.record.Statements {
		if !statement.Before {
			listed[statement.Member] = true
		}
	}
	members := len(r.workload.Members())
	lack(members-len(listed), members, "members have no closing statement")
	return gaps
}

// seconds writes a time on the workload's clock, or a span of it.
func seconds(at millis) string {
	if at == never {
		return "never"
	}
	return fmt.Sprintf("%.2f s", at.Duration().Seconds())
}

func describeAnswer(answer *record.Answer) string {
	outcome := string(answer.Outcome)
	if answer.Reason != "" {
		outcome += " (" + answer.Reason + ")"
	}
	if answer.Proven() {
		outcome += fmt.Sprintf(" in block %.12s at height %d, place %d", answer.BlockHash.String(), answer.Height, answer.Order)
	}
	return fmt.Sprintf("row %d was %s", answer.Row, outcome)
}

func describeReport(report *record.Observation) string {
	return fmt.Sprintf("at %s validator %d reported %s block %.12s, height %d, iteration %d",
		seconds(report.At), report.Validator, report.Status, report.BlockHash.String(), report.Height, report.Iteration)
}
