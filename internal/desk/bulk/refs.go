package bulk

import (
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
)

// A NamedRef is a ref, and the column that has it.
type NamedRef struct{ Column, Ref string }

// RefsOf returns every ref in an instruction. Those that it lacks are empty.
func RefsOf(in *instruction.Instruction) [5]NamedRef {
	return [...]NamedRef{
		{"ref", in.Ref}, {"target", in.Target}, {"with", in.Schedule.With}, {"after", in.Schedule.After}, {"common_ref", in.Schedule.Matching.CommonRef},
	}
}

// CheckRefs refuses lines with a ref that a spreadsheet could respell. As a line's own ref, another spelling would pay it
// again. In any other column it would name another trade, or none, and leave the one that was meant to settle.
func CheckRefs(lines []Line) error {
	const listed = 10
	var faults []error
	count := 0
	for i := range lines {
		for _, field := range RefsOf(&lines[i].Instruction) {
			if field.Ref == "" {
				continue
			}
			if err := csvfile.CheckStaysText(field.Ref); err != nil {
				if count++; count <= listed {
					faults = append(faults, fmt.Errorf("line %d: %s: %q %w", lines[i].Number, field.Column, field.Ref, err))
				}
			}
		}
	}
	if count > listed {
		faults = append(faults, fmt.Errorf("and %d more", count-listed))
	}
	return errors.Join(faults...)
}
