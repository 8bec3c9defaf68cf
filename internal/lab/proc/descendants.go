package proc

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const signalTimeout = 30 * time.Second

// withDescendants lists root and its descendants, parents before their children.
func withDescendants(root int) []int {
	pids := []int{root}
	for i := 0; i < len(pids); i++ {
		pids = append(pids, children(pids[i])...)
	}
	return pids
}

func children(pid int) []int {
	var pids []int
	threads, _ := procfs.AllThreads(pid) // none, if it has just ended
	for _, thread := range threads {
		list, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, thread.PID)) // likewise
		for field := range strings.FieldsSeq(string(list)) {
			child, _ := strconv.Atoi(field) // the kernel wrote it
			pids = append(pids, child)
		}
	}
	return pids
}

// freeze stops root and its descendants, and returns them. It goes a generation at a time,
// since only a stopped parent's list of children is final.
func freeze(root int) (all []int, err error) {
	for generation := []int{root}; len(generation) > 0; {
		all = append(all, generation...)
		signalAll(generation, syscall.SIGSTOP)
		if err == nil {
			err = await(generation, "stop", isStopped)
		}
		var next []int
		for _, pid := range generation {
			next = append(next, children(pid)...)
		}
		generation = next
	}
	return all, err
}

// signalAll goes backwards, so that no parent can reap a child, and free its pid, before that child's turn.
func signalAll(pids []int, signal syscall.Signal) {
	for _, pid := range slices.Backward(pids) {
		_ = syscall.Kill(pid, signal) // it may have just ended
	}
}

// stateOf returns a thread's state, as proc(5) spells it.
func stateOf(thread procfs.Proc) string {
	stat, err := thread.Stat()
	if err != nil {
		return "X" // it is gone
	}
	return stat.State
}

func isDead(state string) bool    { return state == "Z" || state == "X" }
func isStopped(state string) bool { return state == "T" || state == "t" || isDead(state) }

// await waits until every thread of the processes is gone or in a wanted state.
func await(pids []int, verb string, wanted func(state string) bool) error {
	deadline := time.Now().Add(signalTimeout)
	for _, pid := range pids {
		threads, _ := procfs.AllThreads(pid) // none, if it has just ended
		for _, thread := range threads {
			for !wanted(stateOf(thread)) {
				if time.Now().After(deadline) {
					return fmt.Errorf("process %d did not %s within %v", pid, verb, signalTimeout)
				}
				time.Sleep(time.Millisecond)
			}
		}
	}
	return nil
}

// measureAll measures processes, with their ended children. Their memory is what each has to itself, and the most that
// any one has of shared memory. That is a lower bound, which costs no walk of page tables.
func measureAll(pids []int) (sum Usage) {
	var ownPages, sharedPages int64
	for _, pid := range pids {
		stat, err := readStat(pid)
		if err != nil {
			continue // it has just ended
		}
		sum.CPU += time.Duration(stat.UTime+stat.STime)*tick + time.Duration(stat.CUTime+stat.CSTime)*tick
		var size, resident, shared int64
		statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid)) // all are zero, if it has just ended
		_, _ = fmt.Sscan(string(statm), &size, &resident, &shared)
		ownPages += resident - shared
		sharedPages = max(sharedPages, shared)
	}
	sum.RSS = (ownPages + sharedPages) * int64(os.Getpagesize())
	return sum
}
