package csvfile

import (
	"encoding/csv"
	"errors"
	"os"
	"slices"
	"strconv"
)

// Writer builds a file field by field. End finishes a line.
type Writer struct {
	lines  *csv.Writer
	fields []string
}

// WriteFile creates a file with the columns' header and the lines that fill writes.
func WriteFile(path string, columns []string, fill func(*Writer)) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := Writer{lines: csv.NewWriter(file), fields: slices.Clone(columns)}
	writer.End()
	fill(&writer)
	writer.lines.Flush()
	return errors.Join(writer.lines.Error(), file.Close())
}

// Text adds a field.
func (w *Writer) Text(value string) *Writer {
	w.fields = append(w.fields, value)
	return w
}

// Int adds a signed integer.
func (w *Writer) Int(value int64) *Writer { return w.Text(strconv.FormatInt(value, 10)) }

// Uint adds an unsigned integer.
func (w *Writer) Uint(value uint64) *Writer { return w.Text(strconv.FormatUint(value, 10)) }

// End finishes the line. A failure to write it is reported by WriteFile.
func (w *Writer) End() {
	w.lines.Write(w.fields)
	w.fields = w.fields[:0]
}
