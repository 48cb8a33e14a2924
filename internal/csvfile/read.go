// Package csvfile reads and writes CSV files whose first line names the columns.
// Columns may come in any order, unknown ones are ignored, and every error
// names its line and column.
package csvfile

import (
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
)

// maxWords bounds how many different values Row.Word remembers.
const maxWords = 1 << 20

// NoOthers, as the last of the columns, refuses a file with any unknown column. That could be an optional one that is
// misspelt, or could take the rest of a number that is written with a comma.
const NoOthers = "!"

// Row is the line being read. A bad field makes Read stop at this line.
type Row struct {
	columns []string
	places  []int
	fields  []string
	words   map[string]string
	err     error
}

// Read calls visit for each line after the header, which must name the columns. A column that is listed with a question
// mark after its name may be left out, and then reads as empty. A line with more values than the header is refused,
// since 25,000 would be read as 25.
func Read(source io.Reader, columns []string, visit func(*Row)) error {
	reader := csv.NewReader(source)
	reader.ReuseRecord = true
	reader.FieldsPerRecord = -1
	header, err := reader.Read()
	if err != nil {
		return fmt.Errorf("line 1: expected the header %s: %w", strings.Join(columns, ","), err)
	}
	row, width := Row{words: map[string]string{}}, len(header)
	if err := row.locate(columns, header); err != nil {
		return err
	}
	for {
		row.fields, err = reader.Read()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return err
		}
		if len(row.fields) > width && strings.TrimSpace(strings.Join(row.fields[width:], "")) != "" {
			row.err = fmt.Errorf("it has %d fields, and the header %d; write numbers without commas", len(row.fields), width)
		} else {
			visit(&row)
		}
		if row.err != nil {
			line, _ := reader.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, row.err)
		}
	}
}

// Collect returns what convert makes of each line.
func Collect[Value any](source io.Reader, columns []string, convert func(*Row) Value) ([]Value, error) {
	var values []Value
	err := Read(source, columns, func(row *Row) {
		if len(values) == cap(values) {
			// Double the capacity. append grows it in smaller steps, and would copy millions of rows five times.
			values = slices.Grow(values, len(values))
		}
		values = append(values, convert(row))
	})
	return values, err
}

// CollectFile is Collect on the file at a path.
func CollectFile[Value any](path string, columns []string, convert func(*Row) Value) ([]Value, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	values, err := Collect(file, columns, convert)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return values, nil
}

// locate finds the columns in the header.
func (r *Row) locate(columns, header []string) error {
	const byteOrderMark = "\ufeff"
	for index, name := range header {
		header[index] = strings.Trim(name, " "+byteOrderMark)
	}
	for _, column := range columns {
		if column == NoOthers {
			if other := slices.IndexFunc(header, func(name string) bool { return !slices.Contains(r.columns, name) }); other >= 0 {
				return fmt.Errorf("line 1: the column %q is none of %s", header[other], strings.Join(r.columns, ","))
			}
			break
		}
		column, optional := strings.CutSuffix(column, "?")
		place := slices.Index(header, column)
		if place < 0 && !optional {
			return fmt.Errorf("line 1: the header lacks the column %s", column)
		}
		if place >= 0 && slices.Contains(header[place+1:], column) {
			return fmt.Errorf("line 1: the header has the column %s twice", column)
		}
		r.columns, r.places = append(r.columns, column), append(r.places, place)
	}
	return nil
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
	if r.err == nil {
		r.err = fmt.Errorf("%s: %q %s", column, r.field(column), complaint)
	}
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
	if err != nil {
		r.Fail(column, "is not a whole number that fits in 64 bits")
	}
	return value
}

// Hex returns the bytes that the field spells in hexadecimal.
func (r *Row) Hex(column string) []byte {
	value, err := hex.DecodeString(r.Trimmed(column))
	if err != nil {
		r.Fail(column, "is not hexadecimal")
	}
	return value
}
