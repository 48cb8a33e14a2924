package sim

import (
	"fmt"
	"io"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// A Variant is one choice of parameters, and what outages cost with it.
type Variant struct {
	// Group names what is varied, and Name its value.
	Group, Name string
	Parameters  genesis.Parameters
	// Chosen is set if these are the study's own parameters.
	Chosen bool
	Summary
}

// vary makes a variant of the base for each value of one parameter.
func vary[Value any](base genesis.Parameters, group string, field func(*genesis.Parameters) *Value, values ...Value) (variants []Variant) {
	for _, value := range values {
		parameters := base
		*field(&parameters) = value
		variants = append(variants, Variant{Group: group, Name: fmt.Sprint(value), Parameters: parameters})
	}
	return variants
}

// dusk puts Dusk's published values into this protocol. Dusk gossips its votes,
// so it gets as many collectors and uplinks as keep their loss out of the result.
// journal/parameters.md says what else differs.
func dusk(base genesis.Parameters, interval genesis.Milliseconds) Variant {
	p := base
	p.BlockInterval, p.CommitteeSeats, p.RollCall = interval, 64, false
	p.SequentialIterations, p.ParallelIterations = 16, 34
	p.IterationTimeout, p.MaxIterationTimeout, p.EmergencyWait = 7000, 40_000, 6_120_000
	p.Collectors, p.Uplinks = 12, 8
	return Variant{Group: "Dusk's values", Name: fmt.Sprintf("%d s blocks", interval/1000), Parameters: p}
}

func variantsOf(base genesis.Parameters) []Variant {
	type p = *genesis.Parameters
	return slices.Concat(
		vary(base, "committee seats", func(p p) *uint32 { return &p.CommitteeSeats }, 16, 64, 128, 256, 512),
		vary(base, "relays' stake, %", func(p p) *uint32 { return &p.RelayStakePercent }, 71, 75, 80),
		vary(base, "checkers' stake, %", func(p p) *uint32 { return &p.CheckStakePercent }, 34, 37, 41),
		vary(base, "sequential iterations", func(p p) *uint32 { return &p.SequentialIterations }, 0, 1, 2, 4, 16),
		vary(base, "parallel iterations", func(p p) *uint32 { return &p.ParallelIterations }, 1, 4, 14, 32),
		vary(base, "iteration timeout, ms", func(p p) *genesis.Milliseconds { return &p.IterationTimeout }, 300, 450, 600, 1000, 2000),
		vary(base, "collectors", func(p p) *uint32 { return &p.Collectors }, 1, 2, 4, 8),
		vary(base, "uplinks", func(p p) *uint32 { return &p.Uplinks }, 2, 3, 4, 6),
		vary(base, "roll call", func(p p) *bool { return &p.RollCall }, false, true),
		[]Variant{dusk(base, 2000), dusk(base, 10_000)},
	)
}

// Sweep runs the same outages with one parameter after another changed, and
// writes a row for each as it goes.
func (s Study) Sweep(out io.Writer, first uint64, count int) ([]Variant, error) {
	fmt.Fprintf(out, "%-*s%s\n", nameWidth, "", summaryHeading)
	variants, measured := variantsOf(s.Parameters), map[genesis.Parameters]Summary{}
	for i := range variants {
		variant, study := &variants[i], s
		study.Parameters = variant.Parameters
		if _, done := measured[variant.Parameters]; !done {
			results, err := Each(first, count, study.Outage)
			if err != nil {
				return nil, fmt.Errorf("%s %s: %w", variant.Group, variant.Name, err)
			}
			measured[variant.Parameters] = Summarize(results)
		}
		variant.Summary, variant.Chosen = measured[variant.Parameters], variant.Parameters == s.Parameters
		fmt.Fprintln(out, variant.row(variant.Group+": "+variant.Name))
	}
	return variants, nil
}
