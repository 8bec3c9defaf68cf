package main

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"regionfast/internal/lab/testbinary"
)

func TestANodeUsesCoresThatItIsGivenWhileItRuns(t *testing.T) {
	var all, one, two unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &all))
	if runtime.GOMAXPROCS(0) < 2 {
		t.Skip("this test needs two cores")
	}
	for core := 0; two.Count() < 2; core++ {
		if all.IsSet(core) {
			one = two
			two.Set(core)
		}
	}
	binary := testbinary.Build(t, "-buildvcs=false", "-ldflags=-s")
	m := newMachine(t, "")
	runtime.LockOSThread() // a child takes the affinity of the thread that starts it
	defer runtime.UnlockOSThread()
	must(t, unix.SchedSetaffinity(0, &one))
	m.startLoggingTo(binary, nil)
	must(t, unix.SchedSetaffinity(0, &all))

	m.awaitAnswer("SELECT 1", "1")
	m.awaitMetric(`go_sched_gomaxprocs_threads 1\n`)
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", m.process.Process.Pid))
	must(t, err)
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, &two) // the thread may have ended
	}
	m.awaitMetric(`go_sched_gomaxprocs_threads 2\n`)
	m.awaitMetric(`regionfast_bulk_cores 2\n`)
}
