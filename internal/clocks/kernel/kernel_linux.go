package kernel

import (
	"time"

	"golang.org/x/sys/unix"
)

// Suspended returns how long the machine has been suspended since it booted. The boot clock counts that time, and
// the monotonic clock doesn't.
func Suspended() time.Duration { return lead(unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC) }

// Slewed returns how far a time daemon has moved the machine's clock since it booted, by changing its pace. That moves
// the monotonic clock too, but not the raw one.
func Slewed() time.Duration { return lead(unix.CLOCK_MONOTONIC, unix.CLOCK_MONOTONIC_RAW) }

// lead returns how far one of the kernel's clocks is ahead of another.
func lead(clock, other int32) time.Duration {
	var a, b unix.Timespec
	if unix.ClockGettime(clock, &a) != nil || unix.ClockGettime(other, &b) != nil {
		return 0
	}
	return time.Duration(a.Nano() - b.Nano())
}
