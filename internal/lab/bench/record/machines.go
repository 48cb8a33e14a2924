package record

import "github.com/tidewater-clearing/tidewater/internal/devnet/workload"

// MachineSample is the state of a whole machine at one moment. All but Overslept and Available are running totals.
type MachineSample struct {
	At   workload.Millis `json:"at_ms"`
	Host int             `json:"host"`
	// User, Kernel, Stolen and Idle add up to all of the cores' time. Stolen is what a virtual machine's host kept.
	User   workload.Millis `json:"user_ms"`
	Kernel workload.Millis `json:"kernel_ms"`
	Stolen workload.Millis `json:"stolen_ms,omitempty"`
	Idle   workload.Millis `json:"idle_ms"`
	// Queued is how long some thread has been waiting for a core. It is 0 if the kernel doesn't count that.
	Queued workload.Millis `json:"queued_ms,omitempty"`
	// Packets counts the TCP segments that were sent, and Resent those that were sent again.
	Packets int64 `json:"packets"`
	Resent  int64 `json:"resent,omitempty"`
	// Available is the memory that programs could still take.
	Available int64 `json:"available_bytes"`
	// Bench is the processor time of the bench's own process, which holds the desks. PageFaults are those of its faults
	// that had to wait for the disk.
	Bench      workload.Millis `json:"bench_ms"`
	PageFaults int64           `json:"page_faults,omitempty"`
	// Overslept is how late the bench woke for this sample.
	Overslept workload.Millis `json:"overslept_ms,omitempty"`
}

// Tick is what a machine's cores did in the tenth of a second or so from From to Until. A block's steps are too short
// for a MachineSample.
type Tick struct {
	Host  int             `json:"host"`
	From  workload.Millis `json:"from_ms"`
	Until workload.Millis `json:"until_ms"`
	// These six add up to all of the cores' time. System is spent in calls to the kernel, and Interrupts mostly on
	// packets. Disk is idle time in which a thread was waiting for the disk.
	User       workload.Millis `json:"user_ms,omitempty"`
	System     workload.Millis `json:"system_ms,omitempty"`
	Interrupts workload.Millis `json:"interrupts_ms,omitempty"`
	Stolen     workload.Millis `json:"stolen_ms,omitempty"`
	Disk       workload.Millis `json:"disk_ms,omitempty"`
	Idle       workload.Millis `json:"idle_ms,omitempty"`
	// Queued is how long some thread was waiting for a core, and Stalled for the disk.
	Queued  workload.Millis `json:"queued_ms,omitempty"`
	Stalled workload.Millis `json:"stalled_ms,omitempty"`
}

// Since takes two ticks that hold running totals, and returns the difference.
func (t Tick) Since(earlier Tick) Tick {
	return Tick{
		Host: t.Host, From: earlier.Until, Until: t.Until,
		User: t.User - earlier.User, System: t.System - earlier.System, Interrupts: t.Interrupts - earlier.Interrupts,
		Stolen: t.Stolen - earlier.Stolen, Disk: t.Disk - earlier.Disk, Idle: t.Idle - earlier.Idle,
		Queued: t.Queued - earlier.Queued, Stalled: t.Stalled - earlier.Stalled,
	}
}
