package pressure

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheTightestLimitsOfTheControlGroupsCount(t *testing.T) {
	for name, c := range map[string]struct {
		groups string
		files  map[string]string
		want   Limits
	}{
		"another system": {"", nil, Limits{math.MaxUint64, math.MaxFloat64}},
		"no limits":      {"0::/\n", map[string]string{"memory.max": "max", "cpu.max": "max 100000"}, Limits{math.MaxUint64, math.MaxFloat64}},
		"a container":    {"0::/\n", map[string]string{"memory.max": "536870912", "cpu.max": "50000 100000"}, Limits{512 << 20, 0.5}},
		"a unit in a slice": {"0::/a.slice/b.service\n", map[string]string{
			"a.slice/memory.max": "1024", "a.slice/cpu.max": "400000 100000", "a.slice/b.service/memory.max": "4096", "a.slice/b.service/cpu.max": "150000 100000",
		}, Limits{1024, 1.5}},
		"version 1": {"4:memory:/docker/1\n2:cpu,cpuacct:/docker/1\n", map[string]string{
			"memory/memory.limit_in_bytes": "2048", "cpu,cpuacct/cpu.cfs_quota_us": "25000", "cpu,cpuacct/cpu.cfs_period_us": "100000",
			"cpu,cpuacct/docker/cpu.cfs_quota_us": "-1", "cpu,cpuacct/docker/cpu.cfs_period_us": "100000",
		}, Limits{2048, 0.25}},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.groups)}}
		for file, text := range c.files {
			root["sys/fs/cgroup/"+file] = &fstest.MapFile{Data: []byte(text + "\n")}
		}
		if got := limitsIn(root); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
