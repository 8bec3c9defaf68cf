package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"regionfast/internal/base/priority"
	"regionfast/internal/server/core"
)

// This file decides when Go collects its garbage. journal/collections-and-the-tail.md has the measurements.

// roomyPercent lets the heap grow to five times what is live: a node has little live data and much garbage.
// While it commits steadily, each collection makes some of its commits slow, and busyPercent makes those rare.
const roomyPercent, busyPercent, tightPercent = 400, 1200, 50

// building is set when a node of this process gains or loses replicas in bulk, and has little else to do.
var building atomic.Bool

// committing is set when one has many prepares.
var committing atomic.Bool

// paceCollector sets how much garbage may gather, and begins the collections of a node that commits steadily.
//
// It is little while replicas are being made. Go never moves an object, so those born in a roomy heap pin its pages
// for good, and an idle replica then costs twice as much.
func paceCollector(ctx context.Context, memory int64) {
	// A lull in the commits, as in a failover, is the worst time to lower the allowance and so set a collection off.
	const buildingLingers, committingLingers = 5 * time.Second, 30 * time.Second
	var builtAt, committedAt, heldAt time.Time
	var early earlyCollector
	for percent := roomyPercent; sleep(ctx, watchEvery); {
		if building.Swap(false) {
			builtAt = time.Now()
		}
		if committing.Swap(false) {
			committedAt = time.Now()
		}
		isCommitting := time.Since(committedAt) < committingLingers
		wanted := garbagePercent(memory, liveBytes(), isCommitting)
		if time.Since(builtAt) < buildingLingers {
			wanted = tightPercent
		}
		if wanted != percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
		if heap := readHeap(); early.isDue(heap) && isCommitting {
			beginCollection()
			if time.Since(heldAt) >= holdEvery {
				heldAt = time.Now()
				holdUpkeepUntilMarked(ctx, heap.cycles)
			}
		}
	}
}

// garbagePercent keeps the garbage to a part of memory. When a region fails, thousands of waiting connections double
// what is live, and to take four times that again from the system, just then, cost a seventh of a node's CPU in page
// faults.
func garbagePercent(memory, live int64, isCommitting bool) int {
	allowance, most := memory/4, int64(roomyPercent)
	if isCommitting {
		allowance, most = max(memory/3, memory/16*9-live), busyPercent
	}
	return int(min(max(allowance*100/max(live, 1), 100), most)) / 10 * 10
}

// noteWork takes a node's counts, watchEvery apart. Under load the collector's CPU matters more than memory.
func noteWork(before, now core.Stats) {
	const bulk, busy = 32, 50
	switch {
	case now.Prepares-before.Prepares >= busy:
		committing.Store(true)
	case max(now.Replicas-before.Replicas, before.Replicas-now.Replicas) >= bulk && before.Replicas > 0:
		building.Store(true)
	}
}

// Go begins a collection so late that it just ends at the heap's goal, going by the last few. Whenever the load has
// risen since those, every task that allocates must help to mark, and marking then takes half of the CPU or more in
// place of a quarter. So a node that commits begins it while a part of the garbage's allowance is left, 1/earlyBy.
// Go compares whole spans with the goal, which are some 4% more than the objects that the node can count.
const earlyBy = 12

// heapState is what Go says of its heap.
type heapState struct {
	cycles     uint64 // collections that have ended
	allocated  uint64 // ever
	live, goal uint64
	objects    uint64 // the live ones and the garbage, with that of the last collection until it has been swept
}

func readHeap() heapState {
	s := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(s)
	return heapState{s[0].Value.Uint64(), s[1].Value.Uint64(), s[2].Value.Uint64(), s[3].Value.Uint64(), s[4].Value.Uint64()}
}

// earlyCollector follows the garbage from one collection to the next.
type earlyCollector struct {
	since  heapState // the first look after the last collection
	wasDue bool      // since then
}

// isDue takes a look at the heap, and reports whether to begin a collection. It does so at most once for each.
func (e *earlyCollector) isDue(now heapState) bool {
	if now.cycles != e.since.cycles {
		*e = earlyCollector{since: now}
	}
	allowance := now.goal - min(now.live, now.goal)
	isSwept := now.allocated-e.since.allocated >= allowance/2
	if e.wasDue || !isSwept || now.objects < now.goal-allowance/earlyBy {
		return false
	}
	e.wasDue = true
	return true
}

// beginCollection returns as soon as one has begun. runtime.GC would sweep it too, and yield after each of 100,000 spans.
func beginCollection() {
	const large = 64 << 10 // Go compares the heap with its goal whenever it allocates so much
	percent := debug.SetGCPercent(0)
	runtime.KeepAlive(escaped(large))
	debug.SetGCPercent(percent)
}

// Upkeep takes at least a tenth of a node, and marking a quarter. A busy node has no room for both, so upkeep waits for
// up to longestHold. It loses at most a tenth of its time to that, even where a load makes collections frequent.
const longestHold, holdEvery = time.Second, 10 * time.Second

// holdUpkeepUntilMarked takes the count of collections from before this one.
func holdUpkeepUntilMarked(ctx context.Context, cycles uint64) {
	priority.HoldUpkeep(true)
	defer priority.HoldUpkeep(false)
	for began := time.Now(); time.Since(began) < longestHold && readHeap().cycles == cycles; {
		if !sleep(ctx, 50*time.Millisecond) {
			return
		}
	}
}

//go:noinline
func escaped(bytes int) []byte { return make([]byte, bytes) }
