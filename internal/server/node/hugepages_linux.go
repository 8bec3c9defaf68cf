package node

import (
	"context"
	"fmt"
	"os"
	"runtime"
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
			var start, end uintptr
			if fields := strings.Fields(line); len(fields) == 5 && fields[1] == "rw-p" {
				fmt.Sscanf(fields[0], "%x-%x", &start, &end)
				if end-start > 16<<20 { // larger than a thread's stack
					adviseHuge(start, end-start)
				}
			}
		}
	}
}

func adviseHuge(start, length uintptr) {
	unix.Syscall(unix.SYS_MADVISE, start, length, unix.MADV_HUGEPAGE)
}
