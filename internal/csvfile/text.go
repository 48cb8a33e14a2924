package csvfile

import (
	"errors"
	"regexp"
	"strings"
)

// A spreadsheet takes some text for a value, and saves it in its own spelling: 0042 as 42, 3-1 as 1-Mar, MAR-45 as Mar-45.
// Nothing in the saved file shows that. So a name that must stay the same has to be one that no spreadsheet reads as a value,
// or at least one that none writes. Then of a name and what it was turned into, at most one passes.

const (
	englishMonths = `jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?`
	// otherMonths are how a date's month is written in German, French, Spanish, Italian, Portuguese, Dutch, Polish and the
	// Scandinavian languages.
	otherMonths = `mrz|mai|okt|dez|janv|mars|avr|juin|juil|juni|juli|ene|abr|ago|dic|gen|mag|giu|lug|set|ott|fev|out|mrt|mei|maj|des|` +
		`sty|lut|kwi|cze|lip|sie|wrz|lis|gru`
	dayOrYear   = `\.?[-/.]?\d{1,4}([-/.,]\d{1,4})?$`
	truthValues = `true|false|wahr|falsch|vrai|faux|verdadero|verdadeiro|vero|falso|waar|onwaar|prawda|sand|sann|sant|falsk|falskt|usann`
)

var (
	englishDate = regexp.MustCompile(`(?i)^(` + englishMonths + `)` + dayOrYear)
	otherDate   = regexp.MustCompile(`(?i)^(` + otherMonths + `)` + dayOrYear)
	// longCode matches a UUID or a UTI. It is too long for a date, so it is a value only if it is a number.
	longCode   = regexp.MustCompile(`^[0-9A-Za-z]{20,}$`)
	number     = regexp.MustCompile(`^\d+([eE]\d+)?$`)
	truthValue = regexp.MustCompile(`(?i)^(` + truthValues + `)$`)
)

// CheckStaysText says why a spreadsheet could change a name that is not empty, or could have made it of another.
func CheckStaysText(name string) error {
	switch first := name[0]; {
	case !('a' <= first && first <= 'z' || 'A' <= first && first <= 'Z' || first == '~'):
		if !longCode.MatchString(name) || number.MatchString(name) {
			return errors.New("doesn't begin with a letter")
		}
	case strings.ContainsFunc(name, func(c rune) bool { return c <= ' ' || c > '~' || c == '?' }): // A letter that is lost becomes ?.
		return errors.New("has a space, a question mark or a character beyond ASCII")
	case englishDate.MatchString(name), otherDate.MatchString(name) && name != strings.ToUpper(name): // None writes OUT-45.
		return errors.New("reads as a date")
	case truthValue.MatchString(name):
		return errors.New("reads as true or false")
	}
	return nil
}
