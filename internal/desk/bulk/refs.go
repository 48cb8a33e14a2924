package bulk

import (
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/csvfile"
)

// CheckRefs refuses lines with a ref that a spreadsheet could respell. As a line's own ref, another spelling would pay it
// again. In any other column it would name another trade, or none, and leave the one that was meant to settle.
func CheckRefs(lines []Line) error {
	const listed = 10
	var faults []error
	count := 0
	for i := range lines {
		in := &lines[i].Instruction
		for _, field := range [...]struct{ column, ref string }{
			{"ref", in.Ref}, {"target", in.Target}, {"with", in.Schedule.With}, {"after", in.Schedule.After}, {"common_ref", in.Schedule.Matching.CommonRef},
		} {
			if field.ref == "" {
				continue
			}
			if err := csvfile.CheckStaysText(field.ref); err != nil {
				if count++; count <= listed {
					faults = append(faults, fmt.Errorf("line %d: %s: %q %w", lines[i].Number, field.column, field.ref, err))
				}
			}
		}
	}
	if count > listed {
		faults = append(faults, fmt.Errorf("and %d more", count-listed))
	}
	return errors.Join(faults...)
}
