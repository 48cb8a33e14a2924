package csvfile

import (
	"fmt"
	"io"
	"os"
	"slices"
)

// NoOthers, as the last of the columns, is for a file that a person has written. It stands for a Format's NoOthers and
// NoOpenEnd.
const NoOthers = "!"

// Read calls visit for each row, and stops at the first fault. The columns are as in a Format.
func Read(source io.Reader, columns []string, visit func(*Row)) error {
	format := Format{Columns: columns}
	if last := len(columns) - 1; columns[last] == NoOthers {
		format = Format{Columns: columns[:last], NoOthers: true, NoOpenEnd: true}
	}
	return format.Read(source, visit)
}

// Read calls visit for each row, and stops at the first fault.
func (f Format) Read(source io.Reader, visit func(*Row)) error {
	reader, err := NewReader(source, f)
	for err == nil {
		var row *Row
		if row, err = reader.Next(); err == nil {
			visit(row)
			err = row.Err()
		}
	}
	if err == io.EOF {
		return nil
	}
	return err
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
