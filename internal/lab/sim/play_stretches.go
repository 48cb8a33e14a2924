package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
)

// shortestStretch is the shortest Stretch that is reported. It leaves out the moments between faults that belong
// together.
const shortestStretch = 5 * time.Second

// A Stretch is the time from one fault to the next. Each figure is an average for a second of that time, and is that
// of the honest validator for which it is highest. The figures are of consensus alone, and leave out the ledger
// nodes.
type Stretch struct {
	From, Until    time.Duration
	Sent, Received Packets
	// Checks counts the votes and certificates whose signatures it has verified.
	Checks int
	Cores  float64
}

func (p *playing) stretches(samples [][]sample) (stretches []Stretch) {
	edges := []int{0, len(samples) - 1}
	for _, fault := range p.Workload.Faults {
		edges = append(edges, min(int(fault.At.Duration()/sampleEvery), len(samples)-1))
	}
	slices.Sort(edges)
	for i, last := range edges[1:] {
		first := edges[i]
		if stretch := (Stretch{From: time.Duration(first) * sampleEvery, Until: time.Duration(last) * sampleEvery}); stretch.Until-stretch.From >= shortestStretch {
			for index, m := range p.world.machines {
				if p.liars[m] == nil {
					stretch.raiseTo(samples[first][index], samples[last][index])
				}
			}
			stretches = append(stretches, stretch)
		}
	}
	return stretches
}

// raiseTo takes in what one validator did between two samples.
func (s *Stretch) raiseTo(before, after sample) {
	seconds := (s.Until - s.From).Seconds()
	rate := func(before, after int) int { return int(float64(after-before) / seconds) }
	rates := func(before, after Packets) Packets {
		return Packets{rate(before.Count, after.Count), rate(before.Bytes, after.Bytes)}
	}
	s.Sent.raiseTo(rates(before.effort.Sent, after.effort.Sent))
	s.Received.raiseTo(rates(before.effort.Received, after.effort.Received))
	s.Checks = max(s.Checks, rate(before.bill.Count[costs.VoteChecks], after.bill.Count[costs.VoteChecks]))
	s.Cores = max(s.Cores, (after.worked-before.worked).Seconds()/seconds)
}

func writeStretches(out io.Writer, stretches []Stretch) {
	fmt.Fprintf(out, "\nThe most that consensus took of any honest validator in each second, from one fault to the next:\n")
	fmt.Fprintf(out, "%-20s%13s%8s%12s%7s%8s%7s\n", "", "Packets out", "KB out", "Packets in", "KB in", "Checks", "Cores")
	for _, s := range stretches {
		fmt.Fprintf(out, "%-20s%13d%8d%12d%7d%8d%7.3f\n", inSeconds(s.From)+" to "+inSeconds(s.Until),
			s.Sent.Count, s.Sent.Bytes/1000, s.Received.Count, s.Received.Bytes/1000, s.Checks, s.Cores)
	}
}
