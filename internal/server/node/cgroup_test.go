package node

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestANodeFindsTheLimitOfItsControlGroup(t *testing.T) {
	const service = "0::/system.slice/regionfast.service\n"
	for _, c := range []struct {
		name, groups string
		files        map[string]string
		want         int64
	}{
		{"no groups", "", nil, math.MaxInt64},
		{"a container", "0::/\n", map[string]string{"memory.max": "7\n"}, 7},
		{"a throttle", "0::/\n", map[string]string{"memory.max": "9\n", "memory.high": "7\n"}, 7},
		{"a service", service, map[string]string{
			"system.slice/memory.max": "max\n", "system.slice/regionfast.service/memory.max": "7\n",
			"system.slice/other.service/memory.max": "1\n",
		}, 7},
		{"its slice", service, map[string]string{
			"system.slice/memory.max": "7\n", "system.slice/regionfast.service/memory.max": "9\n",
		}, 7},
		{"a service in version 1", "5:cpu:/other\n4:memory:/a/b\n0::/\n", map[string]string{
			"memory/memory.limit_in_bytes": "9223372036854771712\n", "memory/a/b/memory.limit_in_bytes": "7\n",
		}, 7},
		{"a container in version 1", "4:memory:/docker/1f\n", map[string]string{"memory/memory.limit_in_bytes": "7\n"}, 7},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.groups)}}
		for name, text := range c.files {
			root["sys/fs/cgroup/"+name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := groupLimit(root); got != c.want {
			t.Errorf("%s: the limit is %d", c.name, got)
		}
	}
}

func TestANodeFindsItsQuotaOfCPU(t *testing.T) {
	for _, c := range []struct {
		name, groups string
		files        map[string]string
		want         float64
	}{
		{"no groups", "", nil, math.Inf(1)},
		{"no quota", "0::/\n", map[string]string{"cpu.max": "max 100000\n"}, math.Inf(1)},
		{"a container", "0::/\n", map[string]string{"cpu.max": "150000 100000\n"}, 1.5},
		{"a slice", "0::/a/b\n", map[string]string{"a/cpu.max": "50000 100000\n", "a/b/cpu.max": "max 100000\n"}, 0.5},
		{"version 1", "5:cpu,cpuacct:/a\n", map[string]string{
			"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n",
			"cpu/a/cpu.cfs_quota_us": "200000\n", "cpu/a/cpu.cfs_period_us": "100000\n",
		}, 2},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.groups)}}
		for name, text := range c.files {
			root["sys/fs/cgroup/"+name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := groupQuota(root); got != c.want {
			t.Errorf("%s: the quota is %v", c.name, got)
		}
	}
}
