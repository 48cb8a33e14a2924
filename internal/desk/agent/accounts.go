package agent

import (
	"errors"
	"regexp"
	"strings"
	"unicode"
)

var (
	// likeNumber is what a spreadsheet makes of a long row of digits: 3.704E+17, or 370,400,440.00.
	likeNumber = regexp.MustCompile(`^(\d+([.,]\d+)?[eE][+-]\d+|\d+[.,]\d+[eE]\d+|\d{1,3}(,\d{3})+(\.\d+)?|\d+[.,]00?)$`)
	likeIBAN   = regexp.MustCompile(`^[A-Z]{2}\d\d[A-Z0-9]{11,30}$`)
)

// CheckAccount says why the name of an account in a payment message is not likely to be the one that was meant.
func CheckAccount(name string) error {
	compact := strings.ToUpper(strings.ReplaceAll(name, " ", ""))
	switch {
	case len(name) > 34:
		return errors.New("has over 34 characters")
	case strings.ContainsFunc(name, func(c rune) bool { return !unicode.IsPrint(c) || c == unicode.ReplacementChar || c == '?' }):
		return errors.New("has a character that has been lost, or can't be seen")
	case likeNumber.MatchString(name) || strings.HasPrefix(name, "'") || strings.HasPrefix(name, "=") || strings.HasPrefix(name, "#"):
		return errors.New("has been rewritten by a spreadsheet: import the column as text")
	case likeIBAN.MatchString(compact) && remainderOf(compact[4:]+compact[:4]) != 1:
		return errors.New("has the form of an IBAN, and the wrong check digits")
	}
	return nil
}

// remainderOf is that of ISO 7064, by 97. A letter counts as two digits, from A for 10.
func remainderOf(text string) (remainder rune) {
	for _, c := range text {
		if c <= '9' {
			remainder = (remainder*10 + c - '0') % 97
		} else {
			remainder = (remainder*100 + c - 'A' + 10) % 97
		}
	}
	return remainder
}
