package spent

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

const useHeading = "computing\tkernel\tpackets\tdisk\tstolen\tidle\tqueued\tstalled"

func (u Use) cells() (cells string) {
	for _, share := range []float64{u.Computing, u.Kernel, u.Packets, u.Disk, u.Stolen, u.Idle, u.Queued, u.Stalled} {
		cells += fmt.Sprintf("%.0f%%\t", 100*share)
	}
	return cells
}

// Print writes the period's tables for a terminal.
func (p *Period) Print(terminal io.Writer) {
	out := tabwriter.NewWriter(terminal, 0, 0, 2, ' ', 0)
	defer out.Flush()
	fmt.Fprintf(out, "Milliseconds after the opening, in the median of %d blocks, and the cores' time until 90%% of the machines had finished\n", p.Blocks)
	fmt.Fprintf(out, "phase\tmachines\thalf\t90%%\tlast\tworst\t%s\twaits for\n", useHeading)
	for _, phase := range p.Phases {
		fmt.Fprintf(out, "%s to %s\t%d\t%d\t%d\t%d\t%d\t%s%s\n", phase.From, phase.To, phase.Machines, phase.Half, phase.Most, phase.Last, phase.Worst, phase.Use.cells(), phase.Awaits)
	}
	fmt.Fprint(out, "The last to store a block was last for")
	for _, cause := range slices.Sorted(maps.Keys(p.Causes)) {
		fmt.Fprintf(out, " (%d) %s", p.Causes[cause], cause)
	}
	fmt.Fprintf(out, "\nhost\tlast\tin a fault\tledger nodes\t%s\t\n", useHeading)
	for _, last := range p.Last {
		fmt.Fprintf(out, "%d\t%d\t%d\t%d\t%s\n", last.Host, last.Blocks, last.Faults, last.LedgerNodes, last.Use.cells())
	}
	fmt.Fprintf(out, "A row's wait in milliseconds; %.1f%% missed a block\nphase\tp50\tp99\tslowest 1%%\n", 100*p.Missed)
	for _, phase := range p.Rows {
		fmt.Fprintf(out, "%s\t%d\t%d\t%d\n", phase.Name, phase.P50, phase.P99, phase.Slowest)
	}
}
