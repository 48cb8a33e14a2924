package csvfile

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	// twoWays is 1,250 or 1.250, which is over a thousand in some countries and under two in others.
	twoWays = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
	// The notations capture a number's whole part and its decimals. Each has one separator of thousands, and only twoWays fits
	// two of them. So the comma of 1 250,125 can only start the decimals.
	notations = []*regexp.Regexp{
		regexp.MustCompile(`^([1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d+))?$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:\.\d{3})+|\d+)(?:,(\d+))?$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:\p{Zs}\d{3})+)(?:[.,](\d+))?$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:['’]\d{3})+)(?:[.,](\d+))?$`),
	}
	scientific   = regexp.MustCompile(`^(\d)(?:[.,](\d+))?[eE]\+?(\d\d?)$`)
	restOfNumber = regexp.MustCompile(`^\d{1,3}(\.\d+)?$`)
	numberLike   = regexp.MustCompile(`^\s*\d[\d.,'’\p{Zs}]*$`)
	notDigits    = regexp.MustCompile(`\D`)
	// withWords captures a number that has a currency, a dash or words after it. In a remark, beforeText takes any text but the
	// rest of a date.
	withWords  = regexp.MustCompile(`(?s)^(\d+(?:\.\d+)?)(?:\.\p{Pd}|\p{Zs}|\p{Sc}|\pL{3}$)`)
	beforeText = regexp.MustCompile(`(?s)^(\d+(?:\.\d+)?)(?:[^\d./:-]|[./:-](?:\D|$))`)
)

// Number returns a field without separators of thousands, and with a point before any decimals. A spreadsheet saves a
// number as it shows it, such as 1,497.50 or 1.497,50. Number leaves any other text as it is, for the caller to refuse.
// decimals is how many the number can have.
func (r *Row) Number(column string, decimals int) string {
	text := r.Trimmed(column)
	if r.mayGoOnInNextField(column) {
		r.Fail(column, "may go on in the next field, which is a remark or beyond the header; write numbers without commas")
	} else if r.mayHaveShiftedLine(column, decimals) {
		r.Fail(column, "may go on in the next field, and have pushed the rest of the line into a remark; write numbers without commas, or put the remarks first")
	}
	if r.commaSeparated && isPlain(text) {
		return text
	}
	if parts := scientific.FindStringSubmatch(text); parts != nil {
		return r.withoutExponent(column, parts[1]+parts[2], parts[3], decimals)
	}
	if twoWays.MatchString(text) {
		r.Fail(column, "could have decimals or thousands; write thousands without a separator, and decimals with a 0 in front")
		return text
	}
	for _, notation := range notations {
		if parts := notation.FindStringSubmatch(text); parts != nil {
			return strings.TrimSuffix(notDigits.ReplaceAllString(parts[1], "")+"."+parts[2], ".")
		}
	}
	return text
}

// withoutExponent takes 1.25000E+05, but not 1.25E+05, which is what a spreadsheet makes of 125,499 too.
func (r *Row) withoutExponent(column, digits, exponent string, decimals int) string {
	power, _ := strconv.Atoi(exponent) // It has one or two digits.
	if whole := power + 1; len(digits) >= whole+decimals {
		return strings.TrimSuffix(digits[:whole]+"."+strings.TrimRight(digits[whole:], "0"), ".")
	}
	r.Fail(column, "may have lost digits to its exponent; format the cell as a plain number")
	return ""
}

func isPlain(number string) bool {
	return strings.Trim(number, "0123456789.") == "" && strings.Count(number, ".") < 2
}

// mayGoOnInNextField tells a last separator from the comma of 1,497.50, which has pushed an empty field off the line's end,
// or the rest of the number into a remark.
func (r *Row) mayGoOnInNextField(column string) bool {
	place := r.places[slices.Index(r.columns, column)]
	if !r.commaSeparated || place < 0 || place+1 >= len(r.fields) {
		return false
	}
	isBeforeRemark := slices.Contains(r.remarks, place+1) && hasText(r.fields[place]) && !strings.ContainsAny(r.fields[place], ".,")
	return (len(r.fields) > r.headerFields || isBeforeRemark) && restOfNumber.MatchString(strings.TrimSpace(r.fields[place+1]))
}

// mayHaveShiftedLine reports whether a number and the next field could be one number with a comma, on a line that has left out a
// later remark. Under quantity,amount,remarks the line 1,500,1497.50 has as many fields as the header.
func (r *Row) mayHaveShiftedLine(column string, decimals int) bool {
	place := r.places[slices.Index(r.columns, column)]
	if !r.commaSeparated || place < 0 || !slices.ContainsFunc(r.remarks, func(remark int) bool { return remark > place && remark < len(r.fields) }) {
		return false
	}
	next := r.numberAt(place + 1)
	if !restOfNumber.MatchString(next) {
		return false
	}
	fraction, isOne := decimalsOf(strings.TrimSpace(r.fields[place]) + "," + next)
	if !isOne {
		return false
	}
	if len(fraction) <= decimals || next == "00" {
		return true
	}
	// A quantity may be written as 1,500.00. But that is far more often a quantity and an amount, unless one more number follows.
	nextColumn := slices.Index(r.places, place+1)
	isAmount := nextColumn >= 0 && strings.HasSuffix(r.columns[nextColumn], "amount")
	return strings.Contains(next, ".") && len(strings.TrimRight(fraction, "0")) <= decimals &&
		(!isAmount || place+2 < len(r.fields) && numberLike.MatchString(r.numberAt(place+2)))
}

// numberAt returns a field, without any words that follow a number at its start.
func (r *Row) numberAt(place int) string {
	field, start := strings.TrimSpace(r.fields[place]), withWords
	if slices.Contains(r.remarks, place) {
		start = beforeText
	}
	if parts := start.FindStringSubmatch(field); parts != nil {
		return parts[1]
	}
	return field
}

// decimalsOf returns a number's decimals, if it is in one of the notations.
func decimalsOf(text string) (_ string, isNumber bool) {
	for _, notation := range notations {
		if parts := notation.FindStringSubmatch(text); parts != nil {
			return parts[2], true
		}
	}
	return "", false
}
