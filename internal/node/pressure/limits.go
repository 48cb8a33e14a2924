package pressure

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strings"
)

// Limits are what a container or a systemd unit allows its processes together. Where there is no limit, a field has
// its largest value.
type Limits struct {
	Memory uint64
	Cores  float64
}

// OwnLimits returns the tightest limits of this process's control groups, and of those above them.
func OwnLimits() Limits { return limitsIn(os.DirFS("/")) }

func limitsIn(root fs.FS) Limits {
	limits := Limits{Memory: math.MaxUint64, Cores: math.MaxFloat64}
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
			directory := path.Join("sys/fs/cgroup", fields[1], group)
			switch controllers := strings.Split(fields[1], ","); {
			case fields[1] == "":
				limits.lower(read(directory, "memory.max"), read(directory, "cpu.max"))
			case slices.Contains(controllers, "memory"), slices.Contains(controllers, "cpu"):
				limits.lower(read(directory, "memory.limit_in_bytes"), read(directory, "cpu.cfs_quota_us")+" "+read(directory, "cpu.cfs_period_us"))
			}
			if group == "/" {
				break
			}
		}
	}
	return limits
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
