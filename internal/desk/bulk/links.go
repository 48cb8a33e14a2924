package bulk

import (
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// checkLinks refuses a link of the kind with to a line that could settle before the ledger has heard of that link. A
// file's lines may be executed in any order, and any of them may be refused.
func checkLinks(lines []Line) error {
	named := map[name]*Line{}
	for i := range lines {
		if in := &lines[i].Instruction; in.Schedule.With != "" {
			named[name{in.Sender(), in.Schedule.With}] = nil
		}
	}
	for i := range lines {
		own := name{lines[i].Instruction.Sender(), lines[i].Instruction.Ref}
		if _, isNamed := named[own]; isNamed {
			named[own] = &lines[i]
		}
	}
	partnerOf := func(line *Line) *Line { return named[name{line.Instruction.Sender(), line.Instruction.Schedule.With}] }
	var faults []error
	for i := 0; i < len(lines) && len(faults) < maxFaults; i++ {
		line, partner := &lines[i], partnerOf(&lines[i])
		if partner == nil || partner.Instruction.Schedule.Hold {
			continue
		}
		reached := partner
		for left := instruction.MaxGroup; left > 0 && reached != nil && reached != line; left-- {
			reached = partnerOf(reached)
		}
		if reached != line {
			faults = append(faults, fmt.Errorf("line %d: with: %q on line %d could settle without this line; let each of a group's lines name the next, and the last the first",
				line.Number, partner.Instruction.Ref, partner.Number))
		}
	}
	return errors.Join(faults...)
}
