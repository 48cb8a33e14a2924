// Package csvfile reads and writes CSV files whose first line names the columns. It is the only reader of CSV.
//
// A file as a spreadsheet saves it reads like a clean one. Columns may come in any order, in any case, and between
// commas, semicolons or tabs. Empty rows and columns are skipped. What could mean two things is refused, and every
// error names its line.
package csvfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A Format says what a file must look like.
type Format struct {
	// Columns are the names in lower case. One with a question mark after it may be left out, and then reads as empty.
	Columns []string
	// NoOthers refuses any other column but one for remarks. That could be an optional one that is misspelt, or could take the rest of a
	// number that is written with a comma.
	NoOthers bool
	// NoShortLines refuses a line that has fewer fields than the header names.
	NoShortLines bool
	// NoOpenEnd refuses a last line that ends in a figure without a line end. A copy that was cut short there would pay
	// 125 for 1250000.
	NoOpenEnd bool
	// NeedsLineEnd refuses any last line without one. It is for names, such as accounts', whose start may be another name.
	NeedsLineEnd bool
}

// A LineError is a fault of one line. The Reader can go on to the next.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// A Reader yields the rows of one file.
type Reader struct {
	format  Format
	source  *ending
	records *csv.Reader
	// header has no empty names at its end.
	header []string
	row    Row
}

// NewReader reads the header.
func NewReader(source io.Reader, format Format) (*Reader, error) {
	r := &Reader{format: format, source: &ending{Reader: transform.NewReader(source, unicode.BOMOverride(transform.Nop))}}
	text := bufio.NewReaderSize(r.source, 1<<16)
	r.records = csv.NewReader(text)
	r.records.Comma, r.records.ReuseRecord, r.records.FieldsPerRecord = separatorOf(text), true, -1
	r.row = Row{words: map[string]string{}, commaSeparated: r.records.Comma == ','}
	err := r.nextRecord()
	if err == nil && strings.Join(r.row.fields, "") == "sep=" { // This line tells Excel the separator.
		err = r.nextRecord()
	}
	if err == io.EOF {
		return nil, fmt.Errorf("it is empty; its first line must name the columns, among %s", r.columnNames())
	} else if err != nil {
		return nil, err
	}
	if err := r.locateColumns(); err != nil {
		return nil, &LineError{r.row.Line, err}
	}
	return r, nil
}

// separatorOf returns the first comma, semicolon or tab, since no column's name has one.
func separatorOf(text *bufio.Reader) rune {
	start, _ := text.Peek(1 << 10) // The next read gets the error again.
	if at := bytes.IndexAny(start, ",;\t"); at >= 0 {
		return rune(start[at])
	}
	return ','
}

func (r *Reader) columnNames() string {
	return strings.ReplaceAll(strings.Join(r.format.Columns, ","), "?", "")
}

func (r *Reader) locateColumns() error {
	r.row.headerFields = len(r.row.fields)
	for _, name := range r.row.fields {
		r.header = append(r.header, strings.Join(strings.Fields(strings.ToLower(name)), "_"))
	}
	for r.header[len(r.header)-1] == "" {
		r.header = r.header[:len(r.header)-1]
	}
	for _, column := range r.format.Columns {
		column, optional := strings.CutSuffix(column, "?")
		place := slices.Index(r.header, column)
		if place < 0 && !optional {
			return fmt.Errorf("the header lacks the column %s; it is %.80q", column, strings.Join(r.row.fields, ","))
		}
		if place >= 0 && slices.Contains(r.header[place+1:], column) {
			return fmt.Errorf("the header has the column %s twice", column)
		}
		r.row.endsInRequired = r.row.endsInRequired || !optional && place == len(r.header)-1
		r.row.columns, r.row.places = append(r.row.columns, column), append(r.row.places, place)
	}
	for place, name := range r.header {
		if forPeople.MatchString(name) && !slices.Contains(r.row.columns, name) {
			r.row.remarks = append(r.row.remarks, place)
		}
		if r.format.NoOthers && name != "" && !slices.Contains(r.row.columns, name) && !forPeople.MatchString(name) {
			return fmt.Errorf("the column %.60q is none of %s", r.row.fields[place], r.columnNames())
		}
	}
	return nil
}

// forPeople matches the name of a column that is always ignored.
var forPeople = regexp.MustCompile(`^(remark|comment|note|memo|description)s?$`)

// Next returns the next row, which is valid until Next is called again. After the last it returns io.EOF.
func (r *Reader) Next() (*Row, error) {
	if err := r.nextRecord(); err != nil {
		return nil, err
	}
	if err := r.checkShape(); err != nil {
		return nil, &LineError{r.row.Line, err}
	}
	return &r.row, nil
}

// nextRecord reads the next line that has anything but separators and spaces.
func (r *Reader) nextRecord() error {
	for {
		fields, err := r.records.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return &LineError{malformed.StartLine, malformed.Err}
		} else if err != nil {
			return err
		}
		r.row.fields, r.row.err = fields, nil
		r.row.Line, _ = r.records.FieldPos(0)
		for _, field := range fields {
			if !utf8.ValidString(field) || strings.IndexByte(field, 0) >= 0 {
				return &LineError{r.row.Line, fmt.Errorf(`%.60q is not text in UTF-8; save the file as "CSV UTF-8"`, field)}
			}
		}
		if slices.ContainsFunc(fields, hasText) {
			return nil
		}
	}
}

func hasText(field string) bool { return strings.TrimSpace(field) != "" }

func (r *Reader) checkShape() error {
	fields := r.row.fields
	for place, field := range fields {
		if place >= len(r.header) && hasText(field) {
			return fmt.Errorf("it has %d fields, and the header %d; write numbers without commas", len(fields), len(r.header))
		}
		if place < len(r.header) && r.header[place] == "" && r.format.NoOthers && hasText(field) {
			return fmt.Errorf("%.60q is in column %d, which has no name", field, place+1)
		}
	}
	for _, place := range r.row.remarks {
		if place < len(fields) && r.holdsFields(fields[place]) {
			return errors.New(`its remark goes on over what looks like another line or field; a " begins a quotation, so write it as """"`)
		}
	}
	if r.format.NoShortLines && len(fields) < len(r.header) {
		return fmt.Errorf("it has %d fields, and the header %d", len(fields), len(r.header))
	}
	if last := fields[len(fields)-1]; r.format.NoOpenEnd && r.source.isFigureAt(r.records.InputOffset()) && !ofFixedLength.MatchString(last) ||
		r.format.NeedsLineEnd && r.records.InputOffset() == r.source.size && r.source.last != '\n' && r.source.last != '\r' {
		return fmt.Errorf("the file ends in %.60q without a line end, so it may have been cut short; if it is whole, end the line", last)
	}
	return nil
}

// holdsFields reports whether a remark could be the text between two ditto marks. That ends where a field begins, however many
// fields the lines leave out. Up to any other " on a later line it has a separator for each column that is no remark.
func (r *Reader) holdsFields(remark string) bool {
	separator, text := string(r.records.Comma), strings.Trim(remark, " ")
	if !strings.Contains(text, "\n") {
		return strings.HasPrefix(text, separator) && strings.HasSuffix(text, separator)
	}
	count := strings.Count(text, separator)
	return strings.HasSuffix(text, separator) || strings.HasSuffix(text, "\n") && count > 0 || count >= len(r.header)-len(r.row.remarks)
}

// ofFixedLength matches a date, an ISIN or a key. If one of those is cut short, its own check fails.
var ofFixedLength = regexp.MustCompile(`^(\d{4}-\d\d-\d\d|[A-Z]{2}[A-Z\d]{10}|[\da-fA-F]{64,})$`)

// An ending makes every line end in "\n", and notes how much has been read and the last byte. It repeats an error, so
// that peeking loses none.
type ending struct {
	io.Reader
	size int64
	last byte
	err  error
}

func (e *ending) Read(into []byte) (count int, _ error) {
	if e.err == nil {
		count, e.err = e.Reader.Read(into)
	}
	kept := into[:0]
	for _, c := range into[:count] {
		if c == '\r' {
			kept = append(kept, '\n')
		} else if c != '\n' || e.last != '\r' {
			kept = append(kept, c)
		}
		e.last = c
	}
	e.size += int64(len(kept))
	return len(kept), e.err
}

// isFigureAt reports whether a line that ends at this offset ends in a figure, and so without a line end.
func (e *ending) isFigureAt(offset int64) bool {
	return offset == e.size && strings.IndexByte("0123456789.", e.last) >= 0
}
