package audit

import (
	"regexp"
	"strconv"
	"unicode/utf8"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// The refusals that a transfer can meet, as docs/specification/ledger.md names them.
const (
	shortOfSecurities = "short of securities"
	shortOfCash       = "short of cash"
	wouldOverflow     = "position would overflow"
	refUsed           = record.RefUsed
	expired           = "expired"
	lapsed            = "lapsed"
	tooManyOpen       = "too many open instructions"
)

func (r *run) checkRetries(t *Tally) {
	for row, o := range r.orders {
		for _, answer := range r.answers[row] {
			if answer.Proven() && o.answer != nil && answer != o.answer && t.fails(!agree(answer, o.answer)) {
				t.example("%s, but with the same ref and terms %s", describeAnswer(o.answer), describeAnswer(answer))
			}
		}
	}
}

// checkRefs checks that only one of the orders with a ref has outcomes, and that the others were shown one of those.
func (r *run) checkRefs(t *Tally) {
	for row, o := range r.orders {
		switch {
		case o.row != row:
		case o.lostRef():
			// If the chain ran before this workload, an instruction that the record doesn't know may have used the ref.
			if t.fails(r.past == 0 && o.findRival(func(rival *order) bool { return rival.mayHaveOutcomeAt(&o.answer.Place) }) == nil) {
				t.example("%s, but nothing with its ref has an outcome there", describeAnswer(o.answer))
			}
		case o.rival != o && o.usedRef():
			if other := o.findRival((*order).usedRef); t.fails(other != nil) {
				t.example("rows %d and %d have one ref and other terms, and each has an outcome", row, other.row)
			}
		}
	}
}

func (o *order) usedRef() bool { return len(o.steps) > 0 || o.answer != nil && !o.lostRef() }

func (o *order) findRival(fits func(*order) bool) *order {
	for rival := o.rival; rival != o; rival = rival.rival {
		if fits(rival) {
			return rival
		}
	}
	return nil
}

// mayHaveOutcomeAt allows for the outcomes that a desk may have missed: any step, and an unanswered order's ending.
func (o *order) mayHaveOutcomeAt(place *record.Place) bool {
	if o.answer == nil {
		return wellFormed(o.Transfer)
	}
	order := comparePlaces(place, &o.answer.Place)
	return !o.lostRef() && (order == 0 || order < 0 && (o.MayStayOpen() || o.answer.Clock != 0))
}

func (r *run) checkAdmission(t *Tally) {
	for row, answers := range r.answers {
		for _, answer := range answers {
			if valid := wellFormed(&r.workload.Transfers[row]); t.fails(valid == (answer.Outcome == record.Rejected)) {
				t.example("%s, though it is %s", describeAnswer(answer), map[bool]string{true: "valid", false: "malformed"}[valid])
			}
		}
	}
}

var (
	isinShape     = regexp.MustCompile(`^[A-Z]{2}[A-Z0-9]{9}[0-9]$`)
	currencyShape = regexp.MustCompile(`^[A-Z]{3}$`)
)

// wellFormed reports whether the admission check should accept a row. It follows docs/specification/ledger.md, and not the code of
// that check.
func wellFormed(transfer *workload.Transfer) bool {
	inRange := func(units uint64) bool { return units >= 1 && units < 1e18 }
	length := utf8.RuneCountInString(transfer.Ref)
	return length >= 1 && length <= 35 && utf8.ValidString(transfer.Ref) &&
		(transfer.Kind == workload.Pay || inRange(transfer.Quantity) && isinShape.MatchString(transfer.ISIN) && checkDigitFits(transfer.ISIN)) &&
		(transfer.Kind == workload.FOP || inRange(transfer.Amount) && currencyShape.MatchString(transfer.Currency))
}

func checkDigitFits(isin string) bool {
	digits := make([]byte, 0, 24)
	for _, character := range isin {
		if character >= 'A' {
			digits = strconv.AppendInt(digits, int64(character-'A'+10), 10)
		} else {
			digits = append(digits, byte(character))
		}
	}
	sum := 0
	for index, digit := range digits {
		value := int(digit - '0')
		if (len(digits)-index)%2 == 0 {
			value *= 2
		}
		sum += value/10 + value%10
	}
	return sum%10 == 0
}
