// Package timeline notes when a relay's validator and its ledger node reach each step of a pair of heights. Each logs one
// line for the pair, so that an operator can see where a slow receipt's time went.
package timeline

import (
	"log/slog"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A Step is something that happens on the way from a block's opening to its receipts.
type Step = string

// The validator's steps. If a height has rivals, each is noted for the first that reaches it.
const (
	// Opened is when the height was due, or was entered if that was later.
	Opened Step = "opened"
	// Backed is when it asked its ledger node to check a candidate, and Checked is when it heard the verdict.
	Backed  Step = "backed"
	Checked Step = "checked"
	// Validated, Ratified and Sealed are the certificates. Closing is the closing block's Execute certificate, and
	// Closed its Ratify certificate.
	Validated Step = "validated"
	Ratified  Step = "ratified"
	Closing   Step = "closing"
	Closed    Step = "closed"
	Sealed    Step = "sealed"
)

// The ledger node's steps.
const (
	// Asked is when it was shown a candidate. Held is when it had the batches, verified, and the parent's results.
	Asked Step = "asked"
	Held  Step = "held"
	// Executing and Executed are the start and the end of the final block's execution. Its rivals have lines of their own.
	Executing Step = "executing"
	Executed  Step = "executed"
	// Proven is when it knew the executed block to be final, and Stored when it could give receipts.
	Proven Step = "proven"
	Stored Step = "stored"
)

// Steps are in their usual order.
var Steps = []Step{Opened, Backed, Asked, Held, Checked, Executing, Executed, Validated, Ratified, Closing, Closed, Sealed, Proven, Stored}

// Message is that of the lines in the log.
const Message = "steps"

// A Pair has the times of the steps that were reached, in Unix milliseconds.
type Pair struct {
	// Height and Iteration are those of the block of transfers that became final.
	Height    uint64
	Iteration uint32
	At        map[Step]int64
}

// maxPairs bounds what a node remembers while nothing becomes final on it.
const maxPairs = 16

// A Timeline holds the pairs that are under way. Its zero value is empty.
type Timeline struct{ pairs map[uint64]map[Step]int64 }

// Note records a step of the pair that has this height, unless that step has been noted before.
func (t *Timeline) Note(height uint64, step Step, at time.Time) {
	first := (height - 1) | 1
	if t.pairs[first] == nil {
		if t.pairs == nil || len(t.pairs) >= maxPairs {
			t.pairs = map[uint64]map[Step]int64{}
		}
		t.pairs[first] = map[Step]int64{}
	}
	if _, noted := t.pairs[first][step]; !noted {
		t.pairs[first][step] = at.UnixMilli()
	}
}

// Finish takes a final block, and the step that has made it so. It logs the pair of a block of transfers, if any earlier
// step was noted, and forgets that pair and those below it.
func (t *Timeline) Finish(log *slog.Logger, final *chain.Header, last Step, now time.Time) {
	if steps := t.pairs[final.Height]; steps != nil {
		steps[last] = now.UnixMilli()
		line := []any{"height", final.Height, "iteration", final.Iteration}
		for _, step := range Steps {
			if at, reached := steps[step]; reached {
				line = append(line, step, at)
			}
		}
		log.Info(Message, line...)
	}
	maps.DeleteFunc(t.pairs, func(height uint64, _ map[Step]int64) bool { return height <= final.Height })
}

// Parse reads a line of a log in the text format, and reports false if it is about anything else.
func Parse(line string) (Pair, bool) {
	_, fields, found := strings.Cut(line, " msg="+Message+" ")
	pair := Pair{At: map[Step]int64{}}
	for field := range strings.FieldsSeq(fields) {
		name, text, _ := strings.Cut(field, "=")
		switch value, err := strconv.ParseInt(text, 10, 64); {
		case err != nil:
		case name == "height":
			pair.Height = uint64(value)
		case name == "iteration":
			pair.Iteration = uint32(value)
		default:
			pair.At[name] = value
		}
	}
	return pair, found
}
