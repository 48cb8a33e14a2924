package bench

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// sampleMachine records the whole machine once a second. The validators' own samples can't show what the kernel, the
// host or the desks took, and a machine that stands still looks like a slow network.
func (r *run) sampleMachine(ctx context.Context) {
	const gap workload.Millis = 1000
	for due := r.now(); r.sleepUntil(ctx, due) == nil; {
		woke := r.now()
		sample, err := readMachine()
		if err != nil {
			return // This system has no /proc.
		}
		sample.At, sample.Host, sample.Overslept = woke, r.Devnet.Host, woke-due
		r.record.Machine.Add(sample)
		due = woke/gap*gap + gap // It may have stood still since it woke.
	}
}

func readMachine() (record.MachineSample, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return record.MachineSample{}, err
	}
	self, err := proc.Self()
	if err != nil {
		return record.MachineSample{}, err
	}
	whole, errWhole := proc.Stat()
	own, errOwn := self.Stat()
	network, errNetwork := self.Snmp()
	memory, errMemory := proc.Meminfo()
	if err := errors.Join(errWhole, errOwn, errNetwork, errMemory); err != nil {
		return record.MachineSample{}, err
	}
	cpu := whole.CPUTotal
	sample := record.MachineSample{
		User: millis(cpu.User + cpu.Nice), Kernel: millis(cpu.System + cpu.IRQ + cpu.SoftIRQ), Stolen: millis(cpu.Steal), Idle: millis(cpu.Idle + cpu.Iowait),
		Packets: orZero(network.OutSegs), Resent: orZero(network.RetransSegs), Available: orZero(memory.MemAvailableBytes),
		Bench: millis(own.CPUTime()), PageFaults: int64(own.MajFlt), Queued: pressure(proc, "cpu"),
	}
	return sample, nil
}

// tickMachine records what the cores did, ten times a second while rows are sent and answered.
func (r *run) tickMachine(ctx context.Context) {
	const gap, afterLastRow workload.Millis = 100, 5000
	proc, err := procfs.NewDefaultFS()
	if err != nil || len(r.cluster.Validators) == 0 {
		return
	}
	var last *record.Tick
	for due := r.now(); due < r.lastEnding+afterLastRow && r.sleepUntil(ctx, due) == nil; due = r.now()/gap*gap + gap {
		whole, err := proc.Stat()
		if err != nil {
			return
		}
		cpu := whole.CPUTotal
		totals := record.Tick{
			Host: r.Devnet.Host, Until: r.now(), Queued: pressure(proc, "cpu"), Stalled: pressure(proc, "io"),
			User: millis(cpu.User + cpu.Nice), System: millis(cpu.System), Interrupts: millis(cpu.IRQ + cpu.SoftIRQ),
			Stolen: millis(cpu.Steal), Disk: millis(cpu.Iowait), Idle: millis(cpu.Idle),
		}
		if last != nil {
			r.record.Ticks.Add(totals.Since(*last))
		}
		last = &totals
	}
}

func millis(seconds float64) workload.Millis { return workload.Millis(math.Round(seconds * 1000)) }

// pressure returns how long some thread has been waiting for a resource, or 0 if the kernel doesn't count that.
func pressure(proc procfs.FS, resource string) workload.Millis {
	if stalls, err := proc.PSIStatsForResource(resource); err == nil && stalls.Some != nil {
		return workload.MillisOf(time.Duration(stalls.Some.Total) * time.Microsecond)
	}
	return 0
}

func orZero[Count float64 | uint64](count *Count) int64 {
	if count == nil {
		return 0
	}
	return int64(*count)
}

// processorName is the model of this machine's processors, or empty if the system doesn't say.
func processorName() string {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if cores, err := proc.CPUInfo(); err == nil && len(cores) > 0 {
			return cores[0].ModelName
		}
	}
	return ""
}
