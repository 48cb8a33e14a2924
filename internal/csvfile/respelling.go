package csvfile

import (
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// A spreadsheet takes some names for values, such as numbers, dates and formulas, and saves those in its own spelling.
// How depends on the program and the country. So two values count as different only if they have one form and other figures.
// A name beyond ASCII counts too, since a program that takes the file for another encoding garbles it.

// keptDigits is the precision of a spreadsheet, and shownDigits that of a fraction in a cell of the usual width.
const keptDigits, shownDigits = 15, 10

const (
	monthsName = `(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?|` +
		`mär|mrz|mai|okt|dez|janv|févr|mars|avr|juin|juil|août|déc)\.?`
	dateInFigures = `(?:\d\d?|\d{4})[-/.]\d\d?(?:[-/.](?:\d\d?|\d{4}))?|\d\d?[-/]\d{4}`
	dateInWords   = `\d\d?[-/. ]*` + monthsName + `(?:[-/ ]*\d{2,4})?|` + monthsName + `[-/ ]*(?:\d\d?|(?:19|20)\d\d)(?:[-/, ]+\d{2,4})?`
	timeOfDay     = `\d+:\d\d?(?::\d\d?)?(?:[.,]\d+)?(?: ?[ap]m)?`
	dressedNumber = `\(?\p{Sc}? ?\d+(?:[.,'\p{Zs}]\d{3})*(?:[.,]\d+)?\p{Zs}?[%\p{Sc}]?\)?`
	formula       = `[=+-].+|#.+[?!]|#N/A|true|false`
)

var (
	anyNumeral  = regexp.MustCompile(`^[+-]?\d*[.,]?\d+([eE][+-]?\d+)?$`)
	otherValue  = regexp.MustCompile(`(?i)^(?:(?:` + dateInFigures + `|` + dateInWords + `)(?:[ T]` + timeOfDay + `)?|` + timeOfDay + `|` + dressedNumber + `|` + formula + `)$`)
	oneGroup    = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
	beyondASCII = regexp.MustCompile(`[?[:^ascii:]]+`)
	// garbled matches a character that was lost, and UTF-8 that was read as Windows-1252.
	garbled    = regexp.MustCompile(`[?\x{FFFD}]|[\x{C2}-\x{F4}][\x{80}-\x{BF}\x{152}-\x{2DC}\x{2013}-\x{2122}]`)
	valuesPart = regexp.MustCompile(`\d+|\pL+`)
)

// IsValue reports whether a spreadsheet may save a name in another spelling.
func IsValue(name string) bool { return formOf(name) != "" }

// MayBeRespelt reports whether a spreadsheet may have made a name of another.
func MayBeRespelt(name string) bool {
	switch form := formOf(name); form {
	case numeralForm:
		return cutShort(name) == name
	case encodedForm:
		return garbled.MatchString(name) || !norm.NFC.IsNormalString(name)
	default:
		return form != ""
	}
}

// Unspelt returns a text that a name shares with its usual respellings.
func Unspelt(name string) string {
	switch formOf(name) {
	case "":
		return name
	case numeralForm, encodedForm:
		return readingsOf(name)[0]
	}
	return "="
}

// Originals holds values as they were first spelt: by their group, their form, and each of their readings.
type Originals[Group comparable] map[Group]map[string]map[string]string

// Add takes a name that is a value.
func (o Originals[Group]) Add(group Group, name string) {
	form := formOf(name)
	if o[group] == nil {
		o[group] = map[string]map[string]string{}
	}
	if o[group][form] == nil {
		o[group][form] = map[string]string{anyReading: name}
	}
	for _, reading := range readingsOf(name) {
		o[group][form][reading] = name
	}
}

const anyReading = ""

// Find returns a name in the group of which a spreadsheet may have made this value, or else "".
func (o Originals[Group]) Find(group Group, name string) (original string) {
	own := formOf(name)
	if original = o[group][own][readingsOf(name)[0]]; original != "" {
		return original
	}
	for form, names := range o[group] {
		if form != own {
			original = max(original, names[anyReading])
		} else if oneGroup.MatchString(name) {
			original = max(original, names[rounded(withoutMarks(name), keptDigits)])
		}
	}
	return original
}

const numeralForm, encodedForm = "numeral", "encoded"

// formOf returns what the values of one series share, such as 9/9/9999 for 1/31/2027. It is empty for plain text.
func formOf(name string) string {
	switch {
	case anyNumeral.MatchString(name):
		return numeralForm
	case otherValue.MatchString(name):
		return layoutOf(name)
	case beyondASCII.MatchString(name):
		return encodedForm
	}
	return ""
}

func layoutOf(name string) string {
	return valuesPart.ReplaceAllStringFunc(name, func(part string) string {
		switch isWord := part[0] > '9'; {
		case isWord && part == strings.ToUpper(part):
			return strings.Repeat("A", len(part))
		case isWord:
			return strings.Repeat("a", len(part))
		case len(part) == 4:
			return "9999"
		}
		return "9"
	})
}

// readingsOf returns what a value says, and then what else a spreadsheet may make of it within its form.
func readingsOf(name string) []string {
	if form := formOf(name); form == encodedForm {
		return []string{beyondASCII.ReplaceAllString(norm.NFC.String(name), "?")}
	} else if form != numeralForm {
		return []string{valuesPart.ReplaceAllStringFunc(strings.ToLower(name), func(part string) string { return "0" + strings.TrimLeft(part, "0") })}
	}
	readings := []string{rounded(cutShort(name), keptDigits), rounded(name, keptDigits)}
	if withoutMarks(name) != name {
		readings = append(readings, rounded(name, shownDigits))
	}
	if oneGroup.MatchString(name) {
		readings = append(readings, rounded(withoutMarks(name), keptDigits))
	}
	return readings
}

var withoutMarks = strings.NewReplacer(",", "", ".", "").Replace

func rounded(numeral string, digits int) string {
	number, err := strconv.ParseFloat(strings.Replace(numeral, ",", ".", 1), 64)
	if err != nil { // It is too large for a spreadsheet too.
		return numeral
	}
	mantissa, exponent, _ := strings.Cut(strconv.FormatFloat(number, 'e', digits-1, 64), "e")
	return strings.TrimRight(mantissa, "0") + "e" + exponent
}

// cutShort puts zeros in place of the digits that a spreadsheet doesn't keep.
func cutShort(numeral string) string {
	text, digits := []byte(numeral), 0
	for i, c := range text {
		if c == 'e' || c == 'E' {
			break
		}
		if '1' <= c && c <= '9' || c == '0' && digits > 0 {
			if digits++; digits > keptDigits {
				text[i] = '0'
			}
		}
	}
	return string(text)
}
