package bench

import (
	"context"
	"errors"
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
	millis := func(seconds float64) workload.Millis { return workload.Millis(seconds * 1000) }
	cpu := whole.CPUTotal
	sample := record.MachineSample{
		User: millis(cpu.User + cpu.Nice), Kernel: millis(cpu.System + cpu.IRQ + cpu.SoftIRQ), Stolen: millis(cpu.Steal), Idle: millis(cpu.Idle + cpu.Iowait),
		Packets: orZero(network.OutSegs), Resent: orZero(network.RetransSegs), Available: orZero(memory.MemAvailableBytes),
		Bench: millis(own.CPUTime()), PageFaults: int64(own.MajFlt),
	}
	if pressure, err := proc.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil {
		sample.Queued = workload.MillisOf(time.Duration(pressure.Some.Total) * time.Microsecond)
	}
	return sample, nil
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
