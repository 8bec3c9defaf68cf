// With the race detector, Pebble keeps its cache in Go's heap.
//go:build !race

package node

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/check/faketime"
)

func TestANodeNearItsAllowanceReturnsTheCHeapsFreePages(t *testing.T) {
	if os.Getenv("REGIONFAST_TEST_ALONE") == "" { // other tests would change the resident memory of this process
		alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "REGIONFAST_TEST_ALONE=1")
		if out, err := alone.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	const freed = 48 << 20
	fragmentCHeap(t, freed)
	returned := func(memory int64) (bytes int64) {
		faketime.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			before := residentBytes()
			trimCHeap(ctx, memory)
			bytes = before - residentBytes()
		})
		return bytes
	}
	if got := returned(100 * residentBytes()); got > freed/2 {
		t.Errorf("a node with memory to spare returned %d MiB", got>>20)
	}
	if got := returned(residentBytes()); got < freed/2 {
		t.Errorf("a node near its allowance returned %d MiB of the %d that were free", got>>20, freed>>20)
	}
}

func TestUnderUlimitAllThreadsShareTheCHeap(t *testing.T) {
	if os.Getenv("REGIONFAST_TEST_ALONE") != "" {
		if !hasOneArena() {
			t.Error("each thread has an arena of its own")
		}
		return
	}
	alone := exec.Command("sh", "-c", `ulimit -S -d 8000000; exec "$0" "$1"`, os.Args[0], "-test.run=^"+t.Name()+"$")
	alone.Env = append(os.Environ(), "REGIONFAST_TEST_ALONE=1")
	if out, err := alone.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

// Go reserves over 1 GiB of addresses that it never uses, and ulimit -v counts those.
func TestUnderUlimitOfAddressesTheReservedOnesAreNoRoom(t *testing.T) {
	if os.Getenv("REGIONFAST_TEST_ALONE") != "" {
		var size, unused, data int64
		pages, err := os.ReadFile("/proc/self/statm")
		ok(t, err)
		_, err = fmt.Sscan(string(pages), &size, &unused, &unused, &unused, &unused, &data)
		ok(t, err)
		reserved := (size - data) * int64(os.Getpagesize())
		limit := syscall.Rlimit{Cur: uint64(size)*uint64(os.Getpagesize()) + 4<<30}
		limit.Max = limit.Cur
		ok(t, syscall.Setrlimit(syscall.RLIMIT_AS, &limit))
		if got := addressLimit(); got > int64(limit.Cur)-reserved/2 || got < 2<<30 {
			t.Errorf("of %d MiB, with %d reserved, the node reckons with %d", limit.Cur>>20, reserved>>20, got>>20)
		}
		return
	}
	alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	alone.Env = append(os.Environ(), "REGIONFAST_TEST_ALONE=1")
	if out, err := alone.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

// fragmentCHeap leaves about so many free bytes in the C heap, between blocks that are still in use. It fills two of
// Pebble's caches by turns, and drops one.
func fragmentCHeap(t *testing.T, bytes int) {
	const blockSize = 32 << 10
	var stores [2]*pebble.DB
	for i := range stores {
		options := &pebble.Options{CacheSize: int64(4 * bytes), DisableWAL: true}
		db, err := pebble.Open(t.TempDir(), options)
		ok(t, err)
		for block := range bytes / blockSize {
			ok(t, db.Set([]byte{byte(block >> 8), byte(block)}, make([]byte, blockSize), pebble.NoSync))
		}
		ok(t, db.Flush())
		stores[i] = db
	}
	for block := range bytes / blockSize {
		for _, db := range stores {
			_, value, err := db.Get([]byte{byte(block >> 8), byte(block)})
			ok(t, err)
			ok(t, value.Close())
		}
	}
	ok(t, stores[0].Close())
	t.Cleanup(func() { stores[1].Close() })
}
