package audit

import (
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// The refusals that a transfer can meet, as docs/ledger.md names them.
const (
	shortOfSecurities = "short of securities"
	shortOfCash       = "short of cash"
	wouldOverflow     = "position would overflow"
	refUsed           = "ref already used"
	expired           = "expired"
	lapsed            = "lapsed"
)

func (r *run) checkRetries(t *Tally) {
	for row, o := range r.orders {
		if answer := r.confirmation(row); answer != nil && answer != o.answer && t.fails(!agree(answer, o.answer) && !r.mayBeAnOlderCopy(answer, o.answer)) {
			t.example("%s, but with the same ref and terms %s", describeAnswer(o.answer), describeAnswer(answer))
		}
	}
}

// mayBeAnOlderCopy reports whether an answer of "expired" may belong to an older copy of the instruction, which expired
// before the copy with the later answer was executed. A desk signs everything in one run with the same expiry, so that
// is possible only if the record has runs with different expiries.
func (r *run) mayBeAnOlderCopy(answer, later *record.Answer) bool {
	signedAgain := slices.ContainsFunc(r.record.Runs, func(machine record.Run) bool { return machine.Expiry != r.record.Runs[0].Expiry })
	before := answer.Height < later.Height || answer.Height == later.Height && answer.Order < later.Order
	return signedAgain && r.mayHaveExpired(answer) && (later.Reason == expired || before)
}

func (r *run) checkRefs(t *Tally) {
	for _, o := range r.executed {
		refused := o.answer.Reason == refUsed
		if o.rival == o && !refused {
			continue
		}
		var earlier *order
		// If the chain ran before this workload, an instruction that the record doesn't know may have used the ref.
		doubt := r.past > 0
		for rival := o.rival; rival != o; rival = rival.rival {
			if rival.answer == nil {
				doubt = doubt || wellFormed(rival.Transfer)
			} else if rival.answer.Reason == expired || rival.answer.Reason == refUsed {
				continue // Neither outcome uses up the ref.
			} else if inChainOrder(rival, o) < 0 {
				earlier = rival
			} else {
				// It ended later, but may have taken the ref earlier, when it entered the ledger.
				doubt = doubt || rival.MayStayOpen()
			}
		}
		switch {
		case earlier != nil && t.fails(!refused):
			t.example("%s, but with the same ref %s", describeAnswer(earlier.answer), describeAnswer(o.answer))
		case earlier == nil && t.fails(refused && !doubt):
			t.example("%s, but nothing before it had its ref", describeAnswer(o.answer))
		}
	}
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

// wellFormed reports whether the admission check should accept a row. It follows docs/ledger.md, and not the code of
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
