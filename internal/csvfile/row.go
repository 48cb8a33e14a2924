package csvfile

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// maxWords bounds how many different values Row.Word remembers.
const maxWords = 1 << 20

// Row is the line being read. It keeps the first fault that is found in a field.
type Row struct {
	// Line counts from 1.
	Line int

	columns        []string
	places         []int
	fields         []string
	words          map[string]string
	commaSeparated bool
	// headerFields counts the header's fields, even empty ones at its end.
	headerFields int
	// remarks has the places of the columns for people.
	remarks []int
	// endsInRequired says that the header's last column is one that the format requires.
	endsInRequired bool
	err            error
}

// Err returns the row's first fault as a *LineError, or nil.
func (r *Row) Err() error {
	if r.err == nil {
		return nil
	}
	return &LineError{r.Line, r.err}
}

// Refuse rejects the row, unless err is nil.
func (r *Row) Refuse(err error) {
	if r.err == nil {
		r.err = err
	}
}

// field returns a column's text. It is empty if the line ends early, or the file lacks the column.
func (r *Row) field(column string) string {
	if place := r.places[slices.Index(r.columns, column)]; place >= 0 && place < len(r.fields) {
		return r.fields[place]
	}
	return ""
}

// Fail rejects the column's value, with a complaint such as "is too large".
func (r *Row) Fail(column, complaint string) {
	r.Refuse(fmt.Errorf("%s: %q %s", column, r.field(column), complaint))
}

// Text returns the field exactly as it was written.
func (r *Row) Text(column string) string { return strings.Clone(r.field(column)) }

// Trimmed returns the field without the spaces around it.
func (r *Row) Trimmed(column string) string { return strings.TrimSpace(r.field(column)) }

// Word is Trimmed for a column whose values repeat, such as ISINs. It returns the
// same string for equal values, so that a large file keeps each in memory once.
func (r *Row) Word(column string) string {
	text := r.Trimmed(column)
	word, seen := r.words[text]
	if !seen {
		word = strings.Clone(text)
		if len(r.words) < maxWords {
			r.words[word] = word
		}
	}
	return word
}

// Uint returns the field as an integer that is not negative.
func (r *Row) Uint(column string) uint64 {
	value, err := strconv.ParseUint(r.Trimmed(column), 10, 64)
	if err != nil || r.mayGoOnInNextField(column) || r.mayHaveShiftedLine(column, 0) {
		value, err = strconv.ParseUint(r.Number(column, 0), 10, 64)
	}
	if err != nil {
		r.Fail(column, "is not a whole number that fits in 64 bits")
	}
	return value
}

// ID is Uint for a member's or a validator's number, in a file whose required columns may not be empty. If one of those
// is the last, then "3,600," is validator 3 and a last separator, since validator 3,600 would have no stake.
func (r *Row) ID(column string) uint64 {
	if value, err := strconv.ParseUint(r.Trimmed(column), 10, 64); err == nil && (r.endsInRequired || !r.mayGoOnInNextField(column)) {
		return value
	}
	return r.Uint(column)
}

// Hex returns the bytes that the field spells in hexadecimal.
func (r *Row) Hex(column string) []byte {
	value, err := hex.DecodeString(r.Trimmed(column))
	if err != nil {
		r.Fail(column, "is not hexadecimal")
	}
	return value
}

// Bool reads true or false in any case, as well as yes or no. An empty field is false.
func (r *Row) Bool(column string) bool {
	text := strings.ToLower(r.Trimmed(column))
	value := text == "true" || text == "yes"
	if !value && text != "false" && text != "no" && text != "" {
		r.Fail(column, "is neither true nor false")
	}
	return value
}

// Filled yields each column that is not empty, with its trimmed text.
func (r *Row) Filled(yield func(column, text string) bool) {
	for index, place := range r.places {
		if place >= 0 && place < len(r.fields) && hasText(r.fields[place]) && !yield(r.columns[index], strings.TrimSpace(r.fields[place])) {
			return
		}
	}
}
