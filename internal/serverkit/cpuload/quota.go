package cpuload

import (
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"

	"github.com/prometheus/procfs"
)

// readOwnQuota returns the number of CPUs that the process's cgroup allows, or infinity.
func readOwnQuota() float64 {
	var groups []procfs.Cgroup
	process, err := procfs.Self()
	if err == nil {
		groups, _ = process.Cgroups() // A kernel without cgroups has no quota.
	}
	return readQuota(cgroupFiles, groups)
}

// readQuota returns the least CPU quota of groups and their ancestors, in cgroup v1 or v2, or infinity.
// A container may see only the last ancestor.
func readQuota(root fs.FS, groups []procfs.Cgroup) float64 {
	readFile := func(elements ...string) string {
		content, _ := fs.ReadFile(root, path.Join(append([]string{"."}, elements...)...))
		return string(content)
	}
	quota := math.Inf(1)
	for _, group := range groups {
		if group.HierarchyID != 0 && !slices.Contains(group.Controllers, "cpu") {
			continue
		}
		for directory, isDone := path.Join("/", group.Path), false; !isDone; directory, isDone = path.Dir(directory), directory == "/" {
			text := readFile(directory, "cpu.max")
			if group.HierarchyID != 0 {
				text = readFile("cpu", directory, "cpu.cfs_quota_us") + readFile("cpu", directory, "cpu.cfs_period_us")
			}
			var limit, period float64
			_, err := fmt.Sscan(text, &limit, &period)
			if err == nil && limit > 0 && period > 0 {
				quota = min(quota, limit/period)
			}
		}
	}
	return quota
}
