package node

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestANodeThatCommitsCollectsSeldomButWithinItsMemory(t *testing.T) {
	const mib, memory = 1 << 20, 3 << 30
	for _, live := range []int64{0, 5 * mib, 100 * mib, 400 * mib, 900 * mib} {
		quiet := live * int64(garbagePercent(memory, live, false)) / 100
		busy := live * int64(garbagePercent(memory, live, true)) / 100
		if busy < quiet || live+busy > heapLimit(memory, live) || live == 100*mib && busy < 2*quiet {
			t.Errorf("with %d MiB live, it allows %d MiB of garbage, and %d while it commits", live/mib, quiet/mib, busy/mib)
		}
	}
}

func TestACollectionIsDueOnceAndBeforeTheGoal(t *testing.T) {
	var early earlyCollector
	for i, step := range []struct {
		cycles, allocated, objects uint64
		due                        bool
	}{
		{1, 5000, 200, false}, {1, 6399, 1566, false}, {1, 6400, 1567, true}, {1, 6410, 1610, false},
		{2, 6420, 1620, false}, {2, 6430, 1605, false}, {2, 7900, 1600, true},
	} {
		if due := early.isDue(heapState{step.cycles, step.allocated, 100, 1700, step.objects}); due != step.due {
			t.Errorf("at look %d a collection is due: %v", i, due)
		}
	}
}

func TestAnEarlyCollectionBeginsFarBelowTheGoalAndLeavesIt(t *testing.T) {
	const percent = 100_000
	defer debug.SetGCPercent(debug.SetGCPercent(percent))
	runtime.GC()
	before := readHeap()
	runtime.KeepAlive(escaped(8 << 20)) // Go leaves its sweeper a little room after any collection
	beginCollection()
	if now := debug.SetGCPercent(percent); now != percent {
		t.Errorf("the allowance is now %d%%", now)
	}
	for began := time.Now(); readHeap().cycles == before.cycles; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute { // after two, Go collects by itself
			t.Fatal("no collection has ended")
		}
	}
}
