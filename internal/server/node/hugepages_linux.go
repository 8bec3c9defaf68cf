package node

import (
	"context"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// useHugePages asks Linux for 2 MB pages under the heap and the store's memory, until ctx ends. A node spends
// its time on first touches of 60,000 ranges' state, and in a virtual machine each costs twice as much on small
// pages. Most systems give huge ones only to those who ask. Nothing depends on getting them.
func useHugePages(ctx context.Context, heap int64, worthIt func() bool) {
	// Go maps its heap piece by piece, so map the whole now, without touching it, and hand it back.
	reserve := make([]byte, heap)
	reserved := uintptr(unsafe.Pointer(unsafe.SliceData(reserve)))
	runtime.KeepAlive(reserve)
	runtime.GC()
	for !worthIt() {
		if !sleep(ctx, 500*time.Millisecond) {
			return
		}
	}
	adviseHuge(reserved, uintptr(heap))

	// The store's memory comes from C, in mappings that come and go.
	for sleep(ctx, 500*time.Millisecond) {
		maps, _ := os.ReadFile("/proc/self/maps")
		for line := range strings.Lines(string(maps)) {
			if start, length := anonymousMapping(line); length > 16<<20 { // larger than a thread's stack
				adviseHuge(start, length)
			}
		}
	}
}

// anonymousMapping reads a line of /proc/self/maps. It returns zeros unless that is of writable memory with no name.
func anonymousMapping(line string) (start, length uintptr) {
	addresses, isAnonymous := strings.CutSuffix(strings.TrimSpace(line), " rw-p 00000000 00:00 0")
	if !isAnonymous {
		return 0, 0
	}
	from, to, _ := strings.Cut(addresses, "-")
	first, _ := strconv.ParseUint(from, 16, 64) // the kernel writes only numbers
	end, _ := strconv.ParseUint(to, 16, 64)
	return uintptr(first), uintptr(end - first)
}

func adviseHuge(start, length uintptr) {
	unix.Syscall(unix.SYS_MADVISE, start, length, unix.MADV_HUGEPAGE)
}
