package node

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// affinity returns on how many cores the process may run now.
func affinity() int {
	var cores unix.CPUSet
	if unix.SchedGetaffinity(os.Getpid(), &cores) != nil {
		return runtime.NumCPU()
	}
	return cores.Count()
}
