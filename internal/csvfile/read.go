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

// Row is the line being read. A bad field makes Read stop at this line.
type Row struct {
	columns []string
	places  []int
	fields  []string
	words   map[string]string
	err     error
}

// Read calls visit for each line after the header, which must name the columns. A column that is listed with a question
// mark after its name may be left out, and then reads as empty.
func Read(source io.Reader, columns []string, visit func(*Row)) error {
	reader := csv.NewReader(source)
	reader.ReuseRecord = true
	reader.FieldsPerRecord = -1
	header, err := reader.Read()
	if err != nil {
		return fmt.Errorf("line 1: expected the header %s: %w", strings.Join(columns, ","), err)
	}
	row := Row{words: map[string]string{}}
	for _, column := range columns {
		row.columns = append(row.columns, strings.TrimSuffix(column, "?"))
	}
	row.places, err = locate(columns, header)
	if err != nil {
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
		visit(&row)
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

func locate(columns, header []string) ([]int, error) {
	const byteOrderMark = "\ufeff"
	places := make([]int, len(columns))
	for index, column := range columns {
		column, optional := strings.CutSuffix(column, "?")
		places[index] = slices.IndexFunc(header, func(name string) bool { return strings.Trim(name, " "+byteOrderMark) == column })
		if places[index] < 0 && !optional {
			return nil, fmt.Errorf("line 1: the header lacks the column %s", column)
		}
	}
	return places, nil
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
