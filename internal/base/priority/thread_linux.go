package priority

import "syscall"

// lowNice is added to the process's niceness. It leaves a thread a tenth of a core that a usual thread wants too, so
// that one which holds a lock soon lets go of it.
const lowNice = 10

// processNice is read before any thread is lowered.
var processNice = threadNice()

func threadNice() int {
	inverted, _ := syscall.Getpriority(syscall.PRIO_PROCESS, syscall.Gettid()) // fails only for a thread that is gone
	return 20 - inverted
}

func lowerThread() {
	// Only a sandbox refuses this, and the work then runs at the usual priority.
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), processNice+lowNice)
}
