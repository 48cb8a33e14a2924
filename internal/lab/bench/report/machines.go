package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// Host is what one whole machine did while rows were being sent.
type Host struct {
	Host      int    `json:"host"`
	Processor string `json:"processor,omitempty"`
	Desks     bool   `json:"desks,omitempty"`
	// Busy, Kernel, Stolen and Bench are in cores. Busy includes Kernel and Bench.
	Busy   float64 `json:"busy_cores"`
	Kernel float64 `json:"kernel_cores"`
	Stolen float64 `json:"stolen_cores"`
	Bench  float64 `json:"bench_cores"`
	// Full is the share of the time in which under a tenth of the machine was idle.
	Full float64 `json:"full_share"`
	// Waiting is the share of the time in which some thread was waiting for a core.
	Waiting    float64 `json:"waiting_share"`
	Packets    float64 `json:"packets_per_s"`
	Resent     float64 `json:"resent_per_s"`
	PageFaults int64   `json:"page_faults"`
	// Available is the least memory that was left, and Overslept the longest that the bench stood still.
	Available float64         `json:"available_mb"`
	Overslept workload.Millis `json:"overslept_ms"`
}

func (r *Report) measureHosts() {
	samples := map[int][]record.MachineSample{}
	for _, sample := range r.record.Machines {
		samples[sample.Host] = append(samples[sample.Host], sample)
	}
	runs := map[int]record.Run{}
	for _, run := range r.record.Runs {
		runs[run.Host] = run
	}
	for _, number := range slices.Sorted(maps.Keys(samples)) {
		if host, measured := measureHost(samples[number], r.lastRow); measured {
			host.Host, host.Processor, host.Desks = number, runs[number].Processor, runs[number].Clients > 0
			r.Summary.Hosts = append(r.Summary.Hosts, host)
		}
	}
}

// measureHost adds up the differences between one machine's samples. It skips one across a power cut, after which the
// totals begin again.
func measureHost(samples []record.MachineSample, until workload.Millis) (host Host, measured bool) {
	var sum record.MachineSample
	var full workload.Millis
	sum.Available = samples[0].Available
	for index, after := range samples[1:] {
		before := samples[index]
		if before.At >= until || after.At <= before.At || after.Bench < before.Bench || after.User < before.User {
			continue
		}
		user, kernel, stolen, idle := after.User-before.User, after.Kernel-before.Kernel, after.Stolen-before.Stolen, after.Idle-before.Idle
		if 10*idle < user+kernel+stolen+idle {
			full += after.At - before.At
		}
		sum = record.MachineSample{
			At: sum.At + after.At - before.At, User: sum.User + user, Kernel: sum.Kernel + kernel, Stolen: sum.Stolen + stolen,
			Queued: sum.Queued + after.Queued - before.Queued, Bench: sum.Bench + after.Bench - before.Bench,
			Packets: sum.Packets + after.Packets - before.Packets, Resent: sum.Resent + after.Resent - before.Resent,
			PageFaults: sum.PageFaults + after.PageFaults - before.PageFaults,
			Available:  min(sum.Available, after.Available), Overslept: max(sum.Overslept, after.Overslept),
		}
	}
	if sum.At == 0 {
		return Host{}, false
	}
	share := func(time workload.Millis) float64 { return round(float64(time)/float64(sum.At), 3) }
	rate := func(count int64) float64 { return round(float64(count)/sum.At.Duration().Seconds(), 0) }
	return Host{
		Busy: share(sum.User + sum.Kernel), Kernel: share(sum.Kernel), Stolen: share(sum.Stolen), Bench: share(sum.Bench), Full: share(full),
		Waiting: share(sum.Queued), Packets: rate(sum.Packets), Resent: rate(sum.Resent), PageFaults: sum.PageFaults,
		Available: round(float64(sum.Available)/megabyte, 0), Overslept: sum.Overslept,
	}, true
}

// printHosts prints every machine that ran desks. Of the others it prints the median, the busiest and the one that was
// robbed most by its host.
func (s *Summary) printHosts(out io.Writer) {
	var others []Host
	for _, host := range s.Hosts {
		if host.Desks {
			host.print(out, "desks'")
		} else {
			others = append(others, host)
		}
	}
	if len(others) > 0 {
		slices.SortStableFunc(others, func(a, b Host) int { return cmp.Compare(a.Busy, b.Busy) })
		others[len(others)/2].print(out, "median")
		others[len(others)-1].print(out, "busiest")
		slices.MaxFunc(others, func(a, b Host) int { return cmp.Compare(a.Stolen, b.Stolen) }).print(out, "most robbed")
	}
}

func (h Host) print(out io.Writer, kind string) {
	fmt.Fprintf(out, "%s host (%d)\t%.2f cores busy (kernel %.2f, bench %.2f), %.2f stolen, full %.0f%% of the time, threads wait %.0f%%, %.0f packets a second, stood still for %v\n",
		kind, h.Host, h.Busy, h.Kernel, h.Bench, h.Stolen, 100*h.Full, 100*h.Waiting, h.Packets, Wait(h.Overslept))
}
