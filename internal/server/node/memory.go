package node

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// maxRowCacheBytes bounds the leaseholders' cache: some two million rows, and filters for a hundred million keys. A
// shard's part of it grows by copying, which then takes a few milliseconds.
const maxRowCacheBytes = 512 << 20

// DefaultMemory is a quarter of what the machine, or the process's container, has.
func DefaultMemory() int64 { return max(systemMemory()/4, minMemory) }

// machineMemory is the latest reading, which stands while the process has no descriptor to spare for another.
var machineMemory atomic.Int64

// systemMemory is the least of what the machine has, and what its container and its resource limits allow the process.
func systemMemory() int64 {
	if info, err := os.ReadFile("/proc/meminfo"); err == nil {
		var kibibytes int64
		if _, err := fmt.Sscanf(string(info), "MemTotal: %d", &kibibytes); err == nil {
			machineMemory.Store(kibibytes << 10)
		}
	}
	total := cmp.Or(machineMemory.Load(), 4<<30) // where there is no /proc to ask
	return min(total, groupLimit(os.DirFS("/")), addressLimit())
}

// addressLimit is what ulimit allows the process.
func addressLimit() int64 {
	return min(resourceLimit(syscall.RLIMIT_DATA), resourceLimit(syscall.RLIMIT_AS)-reservedBytes())
}

func resourceLimit(resource int) int64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(resource, &limit) != nil {
		return math.MaxInt64
	}
	return int64(min(limit.Cur, math.MaxInt64))
}

// reservedBytes is how much of the process's address space can hold no data: the program, and some 1.1 GiB that Go sets
// aside for its own tables. ulimit -v counts that, and ulimit -d does not.
var reservedBytes = sync.OnceValue(func() int64 {
	var size, other, data int64
	pages, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(pages), &size, &other, &other, &other, &other, &data); err != nil {
		return 0
	}
	return (size - data) * int64(os.Getpagesize())
})

// usableMemory is systemMemory less the threads' stacks, which a limit of ulimit counts even if they are never touched.
func usableMemory() int64 {
	const bytesPerThread, otherThreads = 10 << 20, 24
	return min(systemMemory(), addressLimit()-bytesPerThread*int64(runtime.NumCPU()+otherThreads))
}

// TuneRuntime fits Go's runtime to --memory and to the load until ctx ends, unless GOGC or GOMEMLIMIT say
// otherwise. It acts on the whole process, which is why Run does not call it.
func TuneRuntime(ctx context.Context, memory int64) {
	room := ownLimits(memory)
	go fitProcessors(ctx)
	if memory >= 512<<20 {
		// They round a small node's memory up by too much, unless it has much in use anyway.
		worthIt := func() bool { return memory >= 1<<30 || liveBytes() >= 32<<20 }
		go useHugePages(ctx, min(heapLimit(memory, 0), room.heap, 4<<30), worthIt)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(roomyPercent)
		go paceCollector(ctx, memory)
	}
	go returnMemory(ctx)
	go trimCHeap(ctx, memory)
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	readAt := time.Now()
	for ok := true; ok; ok = sleep(ctx, 500*time.Millisecond) {
		if time.Since(readAt) >= limitsEvery {
			readAt = time.Now()
			room = ownLimits(memory)
		}
		live := liveBytes()
		debug.SetMemoryLimit(room.fitHeap(heapLimit(memory-overdraft(memory), live), live))
	}
}

func liveBytes() int64 {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(live)
	return int64(live[0].Value.Uint64() + live[1].Value.Uint64())
}

// returnMemory gives the collector's headroom back to the system whenever the node has been idle for a while.
// Left alone, an idle node keeps several times what its replicas need.
func returnMemory(ctx context.Context) {
	const idleFor, idleAllocates, minGarbage = 4 * time.Second, 8 << 20, 8 << 20
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	for before, returnedAt := uint64(0), uint64(0); sleep(ctx, idleFor); {
		metrics.Read(samples)
		allocated := samples[0].Value.Uint64()
		live := samples[1].Value.Uint64()
		if allocated-before < idleAllocates && allocated-returnedAt > max(minGarbage, live/4) {
			debug.FreeOSMemory()
			returnedAt = allocated
		}
		before = allocated
	}
}

// overdraft returns by how much less memory the heap should be sized, for the process to stay inside its allowance. The
// program and the C library's spare pages are in neither the store's part nor the heap's. It is zero unless collections are
// cheap, as they are in a load, whose garbage is most of the heap and has no pointers.
func overdraft(memory int64) int64 {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/scan/total:bytes"},
	}
	metrics.Read(samples)
	ofGo, scanned := samples[0].Value.Uint64()-samples[1].Value.Uint64(), samples[2].Value.Uint64()
	// The store may begin two arenas before the next look, and the heap takes a while to give pages back.
	margin := memory / 12
	return overdraftOf(memory, residentBytes()-int64(ofGo)+margin, int64(scanned))
}

// overdraftOf takes what is resident outside Go, and how much a collection scans.
func overdraftOf(memory, outside, scanned int64) int64 {
	if scanned > memory/8 {
		return 0
	}
	return max(outside-memory/8*3, 0) / 5 * 8
}

// heapLimit is the 5/8 of memory that the store leaves. A limit near what is live would have the collector
// run without pause and take half the CPU, so there the limit gives way.
func heapLimit(memory, live int64) int64 { return max(memory/8*5, live+live/2+32<<20) }
