// Package priority decides which of a node's work goes first.
//
// Go has one run queue, and lets a goroutine that does not wait keep its processor for 10 ms. A compaction would so
// add 10 ms to every step of a ping or a commit. Such work runs on a thread of low priority instead, which the kernel
// interrupts at once, and Go is given spare processors, so that the threads which wait for a core hold up nobody.
package priority

import "runtime"

// SpareProcessors is how many processors Go has beyond the cores: one for a flush, and one for a compaction.
const SpareProcessors = 2

var cores = runtime.GOMAXPROCS(0)

// Cores returns how many cores the process may use, by its affinity and its container's limit. Size things by it,
// and not by GOMAXPROCS, which follows the load and counts the spare processors.
func Cores() int { return cores }

// Demote moves the calling goroutine to a thread of low priority, for good: only a privileged process could raise it
// again. The thread ends with the goroutine.
func Demote() {
	runtime.LockOSThread()
	lowerThread()
}
