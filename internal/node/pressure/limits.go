package pressure

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"time"
)

// Limits are what a container or a systemd unit allows its processes together. Where there is no limit, a field has
// its largest value.
type Limits struct {
	Memory uint64
	Cores  float64
}

// OwnLimits returns the tightest limits of this process's control groups, and of those above them.
func OwnLimits() Limits {
	limits, _ := limitsIn(os.DirFS("/"))
	return limits
}

// OwnMemory returns the limit on memory, or the machine's memory if that is less.
func OwnMemory() uint64 {
	var kilobytes uint64
	text, _ := os.ReadFile("/proc/meminfo")
	if _, err := fmt.Sscanf(string(text), "MemTotal: %d", &kilobytes); err != nil {
		return OwnLimits().Memory
	}
	return min(OwnLimits().Memory, kilobytes<<10)
}

// limitsIn also returns the directory of the group that limits the cores, if any does.
func limitsIn(root fs.FS) (limits Limits, limiting string) {
	limits = Limits{Memory: math.MaxUint64, Cores: math.MaxFloat64}
	read := func(directory, name string) string {
		text, _ := fs.ReadFile(root, path.Join(directory, name))
		return string(text)
	}
	for line := range strings.Lines(read("proc/self", "cgroup")) {
		// A line is ID:CONTROLLERS:GROUP. Version 2 names no controllers.
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 {
			continue
		}
		// A container may see its own group as the root, whatever the line calls it.
		for group := path.Join("/", fields[2]); ; group = path.Dir(group) {
			directory, cores := path.Join("sys/fs/cgroup", fields[1], group), limits.Cores
			switch controllers := strings.Split(fields[1], ","); {
			case fields[1] == "":
				limits.lower(read(directory, "memory.max"), read(directory, "cpu.max"))
			case slices.Contains(controllers, "memory"), slices.Contains(controllers, "cpu"):
				limits.lower(read(directory, "memory.limit_in_bytes"), read(directory, "cpu.cfs_quota_us")+" "+read(directory, "cpu.cfs_period_us"))
			}
			if limits.Cores < cores {
				limiting = directory
			}
			if group == "/" {
				break
			}
		}
	}
	return limits, limiting
}

// lower takes a number of bytes, and a quota with its period. The kernel writes "max" or -1 for no limit.
func (l *Limits) lower(memory, cores string) {
	var bytes, quota, period uint64
	if _, err := fmt.Sscan(memory, &bytes); err == nil {
		l.Memory = min(l.Memory, bytes)
	}
	if _, err := fmt.Sscan(cores, &quota, &period); err == nil && quota > 0 && period > 0 {
		l.Cores = min(l.Cores, float64(quota)/float64(period))
	}
}

// Spare returns a function that is like IdleTime, but counts no more than the control group leaves of its quota. That is
// for one goroutine to call.
func Spare() func() time.Duration { return spareIn(os.DirFS("/"), IdleTime, time.Now) }

func spareIn(root fs.FS, idleTime func() time.Duration, now func() time.Time) func() time.Duration {
	limits, group := limitsIn(root)
	if group == "" {
		return idleTime
	}
	spare := idleTime()
	lastAt, lastIdle, lastUsed := now(), spare, usedBy(root, group)
	return func() time.Duration {
		at, idle, used := now(), idleTime(), usedBy(root, group)
		spare += max(min(idle-lastIdle, at.Sub(lastAt)-time.Duration(float64(used-lastUsed)/limits.Cores)), 0)
		lastAt, lastIdle, lastUsed = at, idle, used
		return spare
	}
}

// usedBy returns the processor time that a control group of either version has had, or zero if that can't be read.
func usedBy(root fs.FS, group string) (used time.Duration) {
	text, _ := fs.ReadFile(root, path.Join(group, "cpu.stat"))
	if _, err := fmt.Sscanf(string(text), "usage_usec %d", &used); err == nil {
		return used * time.Microsecond
	}
	if below, isApart := strings.CutPrefix(group+"/", "sys/fs/cgroup/cpu/"); isApart { // Otherwise it is in cpu,cpuacct.
		group = path.Join("sys/fs/cgroup/cpuacct", below)
	}
	text, _ = fs.ReadFile(root, path.Join(group, "cpuacct.usage"))
	_, _ = fmt.Sscan(string(text), &used)
	return used
}
