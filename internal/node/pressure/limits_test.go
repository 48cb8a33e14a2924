package pressure

import (
	"math"
	"testing"
	"testing/fstest"
	"time"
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
		if got, _ := limitsIn(root); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAContainerHasNoMoreTimeToSpareThanItsQuotaLeaves(t *testing.T) {
	for groups, files := range map[string][][2]string{
		"0::/\n": {{"cpu.max", "50000 100000"}, {"cpu.stat", "usage_usec 400000\nuser_usec 1"}},
		"2:cpu,cpuacct:/\n": {
			{"cpu,cpuacct/cpu.cfs_quota_us", "50000"}, {"cpu,cpuacct/cpu.cfs_period_us", "100000"}, {"cpu,cpuacct/cpuacct.usage", "400000000"},
		},
	} {
		root, now, idle := fstest.MapFS{"proc/self/cgroup": {Data: []byte(groups)}}, time.Now(), time.Hour
		write := func(files [][2]string) {
			for _, file := range files {
				root["sys/fs/cgroup/"+file[0]] = &fstest.MapFile{Data: []byte(file[1] + "\n")}
			}
		}
		write(files[:len(files)-1])
		spare := spareIn(root, func() time.Duration { return idle }, func() time.Time { return now })
		write(files)
		now, idle = now.Add(time.Second), idle+time.Second
		limited := spare() - time.Hour
		now, idle = now.Add(time.Second), idle+time.Second/2
		if after := spare() - time.Hour; limited != 200*time.Millisecond || after != 700*time.Millisecond {
			t.Errorf("%q: it has %v to spare, and then %v", groups, limited, after)
		}
	}
}

func TestAUsedQuotaIsSeenWhereItsAccountIsMountedApart(t *testing.T) {
	root, now, idle := fstest.MapFS{}, time.Now(), time.Duration(0)
	for file, text := range map[string]string{
		"proc/self/cgroup": "3:cpuacct:/\n2:cpu:/\n",
		"proc/self/mountinfo": "31 25 0:27 / /sys/fs/cgroup/cpu rw - cgroup cgroup rw,cpu\n" +
			"32 25 0:28 / /sys/fs/cgroup/cpuacct rw - cgroup cgroup rw,cpuacct\n",
		"sys/fs/cgroup/cpu/cpu.cfs_quota_us":  "50000\n",
		"sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
		"sys/fs/cgroup/cpuacct/cpuacct.usage": "0\n",
	} {
		root[file] = &fstest.MapFile{Data: []byte(text)}
	}
	spare := spareIn(root, func() time.Duration { return idle }, func() time.Time { return now })
	root["sys/fs/cgroup/cpuacct/cpuacct.usage"].Data, now, idle = []byte("500000000\n"), now.Add(time.Second), time.Second
	if got := spare(); got != 0 {
		t.Errorf("with its whole quota used, it has %v to spare", got)
	}
}
