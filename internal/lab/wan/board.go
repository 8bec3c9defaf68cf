package wan

import (
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MaxSites bounds the size of a network.
const MaxSites = 250

// board is memory that the parent and all workers share. So a cut takes effect everywhere at once,
// and workers queue for a capped link without talking to each other.
type board struct {
	bytesPerSecond atomic.Int64
	mends          atomic.Int64 // a change tells workers to look again at what they hold
	tunnelEnd      atomic.Int64 // the site that tunnels lead to
	connections    atomic.Int64
	links          [Regions][Regions]link
	cut            [MaxSites][MaxSites]atomic.Bool
}

// link is one direction between two regions.
type link struct {
	busyUntil                 atomic.Int64 // under a cap, when the last queued byte leaves
	bytes, writes, lateWrites atomic.Int64
	_                         [32]byte // a cache line each
}

// enqueue puts bytes at the end of the link's queue, and returns when they will have left it.
func (l *link) enqueue(now time.Duration, bytes int, bytesPerSecond int64) time.Duration {
	cost := int64(bytes) * int64(time.Second) / bytesPerSecond
	for {
		old := l.busyUntil.Load()
		if until := max(old, int64(now)) + cost; l.busyUntil.CompareAndSwap(old, until) {
			return time.Duration(until)
		}
	}
}

func newBoard() (*os.File, *board, error) {
	fd, err := unix.MemfdCreate("relay", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, err
	}
	file := os.NewFile(uintptr(fd), "relay")
	b, err := mapBoard(fd)
	if err == nil {
		err = file.Truncate(int64(unsafe.Sizeof(board{})))
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return file, b, nil
}

func mapBoard(fd int) (*board, error) {
	memory, err := unix.Mmap(fd, 0, int(unsafe.Sizeof(board{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return (*board)(unsafe.Pointer(&memory[0])), nil
}
