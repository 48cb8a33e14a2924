package report

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
)

// The replay puts every receipt through a ledger that is too simple to be wrong,
// in the order of the chain. It must come to the same outcomes, and to the
// positions that nodes reported.
//
// A row without an answer may or may not have settled. Whatever it touches is
// doubtful, and there the receipts are believed.

type position struct {
	account workload.Account
	asset   string
}

type name struct {
	sender uint64
	ref    string
}

func nameOf(transfer *workload.Transfer) name { return name{transfer.From.Member, transfer.Ref} }

type naiveLedger struct {
	// opening, and then moved, hold each member's positions.
	opening, moved map[uint64]map[position]uint64
	used           map[name]bool
	doubtful       map[position]bool
	doubtfulRefs   map[name]bool
	// openRefs are those of the rows that may have used their ref before their ending.
	openRefs map[name]bool
	// since is the height before the load. If above zero, any ref may be used.
	since uint64
}

// inChainOrder returns one answer for each place that a receipt names.
func inChainOrder(answers []record.Answer) []record.Answer {
	proven := slices.DeleteFunc(slices.Clone(answers), func(answer record.Answer) bool { return !answer.Proven() })
	slices.SortFunc(proven, comparePlaces)
	return slices.CompactFunc(proven, func(a, b record.Answer) bool { return a.Place == b.Place })
}

func comparePlaces(a, b record.Answer) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Order, b.Order))
}

func (r *Report) replay() {
	r.checkRetries()
	ledger := r.openLedger()
	statements := slices.DeleteFunc(slices.Clone(r.record.Statements), func(statement record.AccountStatement) bool { return statement.Before })
	slices.SortFunc(statements, func(a, b record.AccountStatement) int { return cmp.Compare(a.Height, b.Height) })
	compareBelow := func(height uint64) {
		for ; len(statements) > 0 && statements[0].Height < height; statements = statements[1:] {
			r.compare(ledger, statements[0])
		}
	}
	for answers := inChainOrder(r.record.Answers); len(answers) > 0; {
		first, count := answers[0], 1
		for first.Netted && count < len(answers) && answers[count].Netted && answers[count].Height == first.Height {
			count++
		}
		compareBelow(first.Height)
		if first.Height > ledger.since {
			r.applyTogether(ledger, answers[:count])
		}
		answers = answers[count:]
	}
	compareBelow(math.MaxUint64)
}

// applyTogether applies one answer, or a netted set. Within a set a position may wrap round below zero.
func (r *Report) applyTogether(ledger *naiveLedger, answers []record.Answer) {
	for _, answer := range answers {
		r.apply(ledger, answer)
	}
	if !answers[0].Netted {
		return
	}
	for _, answer := range answers {
		for _, leg := range legsOf(&r.workload.Transfers[answer.Row]) {
			if ledger.get(leg.from) > math.MaxInt64 && !ledger.doubtful[leg.from] {
				r.violation("row %d: the netted set in block %d leaves its %s negative", answer.Row, answer.Height, leg.from.asset)
			}
		}
	}
}

// checkRetries demands one answer for each instruction, and one instruction for
// each place.
func (r *Report) checkRetries() {
	type identity struct {
		name
		workload.Terms
	}
	identify := func(answer record.Answer) identity {
		transfer := &r.workload.Transfers[answer.Row]
		return identity{nameOf(transfer), transfer.Terms}
	}
	firstByName := make(map[name][]*record.Answer, len(r.record.Answers))
	var proven []record.Answer
	for index := range r.record.Answers {
		answer := &r.record.Answers[index]
		if !answer.Proven() {
			continue
		}
		proven = append(proven, *answer)
		this := identify(*answer)
		earlier := firstByName[this.name]
		if same := slices.IndexFunc(earlier, func(first *record.Answer) bool { return identify(*first) == this }); same < 0 {
			firstByName[this.name] = append(earlier, answer)
		} else if first := earlier[same]; first.Place != answer.Place || first.Reason != answer.Reason {
			r.violation("row %d: it repeats row %d, but got another answer", answer.Row, first.Row)
		}
	}
	slices.SortFunc(proven, comparePlaces)
	for index := 1; index < len(proven); index++ {
		if a, b := proven[index-1], proven[index]; comparePlaces(a, b) == 0 && identify(a) != identify(b) {
			r.violation("rows %d and %d: they differ, but their receipts name the same place in block %d", a.Row, b.Row, a.Height)
		}
	}
}

func (r *Report) openLedger() *naiveLedger {
	ledger := &naiveLedger{
		opening: map[uint64]map[position]uint64{}, moved: map[uint64]map[position]uint64{},
		used: make(map[name]bool, len(r.answers)), doubtful: map[position]bool{}, doubtfulRefs: map[name]bool{}, openRefs: map[name]bool{},
	}
	for _, member := range r.workload.Members() {
		ledger.opening[member], ledger.moved[member] = map[position]uint64{}, map[position]uint64{}
	}
	for _, holding := range r.workload.Holdings {
		ledger.opening[holding.Account.Member][position{holding.Account, holding.Asset}] += holding.Quantity
	}
	for _, statement := range r.record.Statements {
		if statement.Before {
			ledger.moved[statement.Member], ledger.since = positionsOf(statement), max(ledger.since, statement.Height)
		}
	}
	for row, answer := range r.answers {
		transfer := &r.workload.Transfers[row]
		if transfer.MayStayOpen() && answer.Reason != instruction.RefUsed.String() {
			ledger.openRefs[nameOf(transfer)] = true
		}
		if answer.Outcome == record.Unknown && !r.isStillOpen(row) {
			ledger.doubtfulRefs[nameOf(transfer)] = true
			for _, leg := range legsOf(transfer) {
				ledger.doubtful[leg.from], ledger.doubtful[leg.to] = true, true
			}
		}
	}
	return ledger
}

func positionsOf(statement record.AccountStatement) map[position]uint64 {
	positions := make(map[position]uint64, len(statement.Changed))
	for _, changed := range statement.Changed {
		positions[position{workload.Account{Member: statement.Member, Number: changed.Account}, changed.Asset}] = changed.Quantity
	}
	return positions
}

type leg struct {
	from, to position
	quantity uint64
	short    instruction.Outcome
}

func legsOf(t *workload.Transfer) []leg {
	if t.Kind == workload.Pay {
		return []leg{{position{t.From, t.Currency}, position{t.To, t.Currency}, t.Amount, instruction.ShortOfCash}}
	}
	legs := []leg{{position{t.From, t.ISIN}, position{t.To, t.ISIN}, t.Quantity, instruction.ShortOfSecurities}}
	if t.Kind != workload.FOP {
		legs = append(legs, leg{position{t.To, t.Currency}, position{t.From, t.Currency}, t.Amount, instruction.ShortOfCash})
	}
	return legs
}

func (l *naiveLedger) get(at position) uint64 {
	if quantity, moved := l.moved[at.account.Member][at]; moved {
		return quantity
	}
	return l.opening[at.account.Member][at]
}

// judge returns the outcome that the transfer must have, unless that is doubtful.
func (l *naiveLedger) judge(transfer *workload.Transfer) (outcome instruction.Outcome, certain bool) {
	if l.used[nameOf(transfer)] {
		return instruction.RefUsed, true
	}
	legs := legsOf(transfer)
	certain = !l.doubtfulRefs[nameOf(transfer)]
	for _, leg := range legs {
		certain = certain && !l.doubtful[leg.from]
		if l.get(leg.from) < leg.quantity {
			return leg.short, certain
		}
	}
	for _, leg := range legs {
		certain = certain && !l.doubtful[leg.to]
		if leg.from != leg.to && l.get(leg.to) > math.MaxInt64-leg.quantity {
			return instruction.Overflow, certain
		}
	}
	return instruction.Settled, certain
}

// endedEarly reports whether a row settled before it was due, or lapsed before it was to give up.
func endedEarly(transfer *workload.Transfer, answer record.Answer) bool {
	return answer.Outcome == record.Settled && transfer.Due != 0 && answer.BlockTime < transfer.Due ||
		answer.Reason == instruction.Lapsed.String() && answer.BlockTime <= transfer.GiveUp
}

func (r *Report) apply(ledger *naiveLedger, answer record.Answer) {
	transfer, got := &r.workload.Transfers[answer.Row], cmp.Or(answer.Reason, instruction.Settled.String())
	want, certain := ledger.judge(transfer)
	switch short := want == instruction.ShortOfSecurities || want == instruction.ShortOfCash; {
	case got == instruction.RefUsed.String():
		certain = certain && ledger.since == 0 && !ledger.openRefs[nameOf(transfer)]
	case want == instruction.RefUsed:
	case got == instruction.Lapsed.String() && transfer.Waits():
		want = instruction.Lapsed
	case answer.Netted:
		want = instruction.Settled
	case short && transfer.Waits():
		want = instruction.Lapsed
	}
	if certain && got != want.String() {
		r.violation("row %d: its receipt says %q, but replaying the chain gives %q", answer.Row, got, want)
	}
	if endedEarly(transfer, answer) {
		r.violation("row %d: its receipt says %q at %d ms, while it was still to wait", answer.Row, got, answer.BlockTime)
	}
	if got != instruction.RefUsed.String() {
		ledger.used[nameOf(transfer)] = true
	}
	if answer.Outcome == record.Settled {
		for _, leg := range legsOf(transfer) {
			ledger.moved[leg.from.account.Member][leg.from] = ledger.get(leg.from) - leg.quantity
			ledger.moved[leg.to.account.Member][leg.to] = ledger.get(leg.to) + leg.quantity
		}
	}
}

func (r *Report) compare(ledger *naiveLedger, statement record.AccountStatement) {
	r.Summary.MembersCompared++
	reported := positionsOf(statement)
	for at := range ledger.moved[statement.Member] {
		if _, changed := reported[at]; !changed {
			reported[at] = ledger.opening[statement.Member][at]
		}
	}
	for at, quantity := range reported {
		if want := ledger.get(at); quantity != want && !ledger.doubtful[at] {
			r.violation("member %d, account %d: holds %d of %s at height %d, but replaying the chain gives %d",
				statement.Member, at.account.Number, quantity, at.asset, statement.Height, want)
		}
	}
}
