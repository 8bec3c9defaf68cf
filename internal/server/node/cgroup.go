package node

import (
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"
)

// controlGroups returns the folders of the process's control group for a controller, and of all the groups above it, in
// both versions. A container may see its own group as the root. A service of systemd does not, and has its limits
// further down.
func controlGroups(root fs.FS, controller string) (folders []string) {
	var v1, v2 string
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		if controllers == "" {
			v2 = group
		} else if slices.Contains(strings.Split(controllers, ","), controller) {
			v1 = group
		}
	}
	addUp := func(mount, group string) {
		for group = path.Join("/", group); group != "/"; group = path.Dir(group) {
			folders = append(folders, path.Join(mount, group))
		}
		folders = append(folders, mount)
	}
	addUp("sys/fs/cgroup", v2)
	addUp("sys/fs/cgroup/"+controller, v1)
	return folders
}

// groupLimit is the least memory that the process's control groups allow. Above memory.high it would be throttled.
func groupLimit(root fs.FS) int64 {
	least := int64(math.MaxInt64)
	for _, folder := range controlGroups(root, "memory") {
		for _, file := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
			var limit int64
			if _, err := fmt.Sscan(readAll(root, folder, file), &limit); err == nil {
				least = min(least, limit)
			}
		}
	}
	return least
}

// groupQuota is the fewest cores' worth of CPU time that the process's control groups allow, which may be infinite.
func groupQuota(root fs.FS) float64 {
	least := math.Inf(1)
	for _, folder := range controlGroups(root, "cpu") {
		var quota, period float64
		text := readAll(root, folder, "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us")
		if _, err := fmt.Sscan(text, &quota, &period); err == nil && quota > 0 { // none is "max" or -1
			least = min(least, quota/period)
		}
	}
	return least
}

// readAll joins those of a folder's files that exist.
func readAll(root fs.FS, folder string, files ...string) (text string) {
	for _, file := range files {
		content, _ := fs.ReadFile(root, path.Join(folder, file))
		text += string(content)
	}
	return text
}
