package node

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#include <sys/resource.h>
static void trim(void) { malloc_trim(0); }

// ulimit counts the most that each arena has ever held, whatever has been trimmed since. With an arena for each thread,
// a full store took half as much again as it asked for. So under such a limit all threads share one. That must be set
// before there is a second thread.
static int shared;
__attribute__((constructor)) static void share_arena(void) {
	struct rlimit data, all;
	if (getrlimit(RLIMIT_DATA, &data) == 0 && getrlimit(RLIMIT_AS, &all) == 0 &&
		(data.rlim_cur != RLIM_INFINITY || all.rlim_cur != RLIM_INFINITY)) {
		shared = mallopt(M_ARENA_MAX, 1);
	}
}
static int one_arena(void) { return shared; }
#else
static void trim(void) {}
static int one_arena(void) { return 1; }
#endif
*/
import "C"

import (
	"context"
	"fmt"
	"os"
	"time"
)

// trimCHeap gives the C library's free pages back to the system while the process is near its allowance. The store's
// cache lives there, and is filled and emptied by many threads, each of whose arenas keeps the most that it ever had.
// A trim holds each arena's lock for a while, so a node with memory to spare goes without. One that is about to overdraw
// trims sooner, for a fiftieth of the time at most: a load empties a third of the cache within a second.
func trimCHeap(ctx context.Context, memory int64) {
	const usually, restPerTrim = 10 * time.Second, 50
	var trimmedAt time.Time
	var took time.Duration
	for sleep(ctx, 250*time.Millisecond) {
		resident, since := residentBytes(), time.Since(trimmedAt)
		if resident > memory/4*3 && since >= usually || resident > memory/10*9 && since >= restPerTrim*took {
			began := time.Now()
			C.trim()
			trimmedAt = time.Now()
			took = trimmedAt.Sub(began)
		}
	}
}

// hasOneArena reports whether all threads share the C heap.
func hasOneArena() bool { return C.one_arena() == 1 }

// residentBytes returns the process's resident memory, or zero if that cannot be told.
func residentBytes() int64 {
	var size, resident int64
	pages, _ := os.ReadFile("/proc/self/statm")
	fmt.Sscan(string(pages), &size, &resident)
	return resident * int64(os.Getpagesize())
}
