package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/steps"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A Pair is the course of one block of transfers and its closing block.
type Pair struct {
	// Height and Iteration are those of the block of transfers that was ratified first.
	Height    uint64
	Iteration uint32
	// Candidates counts those that got a vote.
	Candidates int
	// Reached has, for each of pairSteps, when enough validators had signed, on the workload's clock. It is zero for a step that was left out.
	Reached [len(pairSteps)]time.Duration
	// Waits are those of the rows that it settled, and Answered is when the last of them had its receipt.
	Waits    Waits
	Answered time.Duration
	// Ages are how long those rows had waited when it was proposed.
	Ages Waits
}

var pairSteps = [...]struct {
	name    string
	kind    chain.Kind
	closing bool
}{
	{"proposed", chain.Propose, false}, {"validate", chain.Validate, false}, {"check", chain.Check, false}, {"ratify", chain.Ratify, false},
	{"execute", chain.Execute, true}, {"ratify", chain.Ratify, true}, {"seal", chain.Seal, true},
}

// pairs returns the pairs of heights that were ratified once the workload had begun.
func (p *playing) pairs() (pairs []Pair) {
	for _, ratified := range p.milestones {
		won := ratified.statement
		if won.Kind == chain.Ratify && !chain.IsClosing(won.Height) && ratified.at > p.zero && (len(pairs) == 0 || won.Height > pairs[len(pairs)-1].Height) {
			pairs = append(pairs, p.pairOf(won))
		}
	}
	return pairs
}

func (p *playing) pairOf(won chain.Statement) Pair {
	pair := Pair{Height: won.Height, Iteration: won.Iteration}
	for _, reached := range p.milestones {
		voted := reached.statement
		if (voted.Height-1)|1 != won.Height {
			continue
		}
		if voted.Kind == chain.Propose {
			pair.Candidates++
		}
		for index, step := range pairSteps {
			if voted.Kind == step.kind && chain.IsClosing(voted.Height) == step.closing && voted.Iteration == won.Iteration {
				pair.Reached[index] = reached.at - p.zero
			}
		}
	}
	for row, f := range p.rows.fates {
		// A later row with that height is a retry.
		if due := p.Workload.Transfers[row].WaitsUntil().Duration(); f.height == won.Height && due <= pair.Reached[0] {
			pair.Waits, pair.Ages = append(pair.Waits, f.answeredAt-p.zero-due), append(pair.Ages, pair.Reached[0]-due)
			pair.Answered = max(pair.Answered, f.answeredAt-p.zero)
		}
	}
	slices.Sort(pair.Waits)
	slices.Sort(pair.Ages)
	return pair
}

// steps sums up what the relays have logged, as the bench's report does.
func (p *playing) steps() []steps.Pair {
	rows := map[uint64][]steps.Row{}
	for row, f := range p.rows.fates {
		rows[f.height] = append(rows[f.height], steps.Row{Due: int64(p.Workload.Transfers[row].WaitsUntil()), Answered: (f.answeredAt - p.zero).Milliseconds()})
	}
	return steps.Pairs(p.timelines, p.Workload.Stakes(), dawn.Add(p.zero).UnixMilli(), rows)
}

// WritePairs prints two lines for each pair of heights: when its votes were signed, and when relays reached its steps.
func (p *Prediction) WritePairs(out io.Writer) {
	fmt.Fprintf(out, "\nWhen each block was proposed, and how long after that each step had enough votes, in seconds:\n%9s%11s", "block", "candidates")
	for _, step := range pairSteps {
		fmt.Fprintf(out, "%9s", step.name)
	}
	fmt.Fprintf(out, "%9s%8s%9s%9s%7s\n", "receipts", "rows", "p99 age", "p99 wait", "worst")
	for _, pair := range p.Pairs {
		var line strings.Builder
		proposed := pair.Reached[0]
		fmt.Fprintf(&line, "%9s%11d%9.2f", fmt.Sprint(pair.Height, ".", pair.Iteration), pair.Candidates, proposed.Seconds())
		for _, at := range append(pair.Reached[1:], pair.Answered) {
			if at == 0 {
				fmt.Fprintf(&line, "%9s", "-")
			} else {
				fmt.Fprintf(&line, "%9.2f", (at - proposed).Seconds())
			}
		}
		if len(pair.Waits) > 0 {
			fmt.Fprintf(&line, "%8d%9.2f%9.2f%7.2f", len(pair.Waits), pair.Ages.Quantile(0.99).Seconds(), pair.Waits.Quantile(0.99).Seconds(), pair.Waits.Quantile(1).Seconds())
		}
		fmt.Fprintln(out, line.String())
	}
	fmt.Fprintln(out)
	steps.WritePairs(out, p.Steps)
}
