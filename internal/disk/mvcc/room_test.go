package mvcc

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/disk/room"
)

const testReserve = 64 << 20

func openWithRoom(t *testing.T, free int64) *Store {
	ledger := new(room.Ledger)
	ledger.Measured(free, testReserve)
	s, err := Open(Options{FS: vfs.NewMem(), Dir: "rows", Memory: 32 << 20, Room: ledger})
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

func TestRowsThatAreAppliedAgainTakeNoRoomOnAFullDisk(t *testing.T) {
	s := openWithRoom(t, testReserve)
	fill(t, s, 0, 1000, 1)
	must(t, s.Flush())
	fill(t, s, 0, 1000, 1)
	if bytes := s.Unflushed(); bytes != 0 {
		t.Errorf("they take %d bytes", bytes)
	}

	b := s.NewBatch()
	b.Put(numbered(1), at(2), noise(1, 100))
	b.Put(numbered(2), at(1), noise(2, 100))
	b.Put(numbered(3), at(2), nil)
	b.Clear(base.Span{Start: numbered(5), End: numbered(7)})
	b.Put(numbered(5), at(1), noise(5, 100))
	must(t, b.Commit())
	if n := countVersions(t, s); n != 1001 {
		t.Errorf("%d versions are left", n)
	}
}

func TestMergesWaitForRoomAndFlushesDoNot(t *testing.T) {
	s := openWithRoom(t, 1<<20)
	for run := range maxRuns + 1 {
		fill(t, s, run, run+1, 1)
		must(t, s.Flush())
	}
	if err := s.Compact(t.Context(), base.Everything); !errors.Is(err, ErrNoRoom) || s.steps.Load() != 0 {
		t.Fatalf("Compact gives %v, and merges have taken %d steps", err, s.steps.Load())
	}
	s.room.Measured(testReserve, testReserve)
	must(t, s.Compact(t.Context(), base.Everything))
}

func TestCollectLeavesTheLastRoomAlone(t *testing.T) {
	s := openWithRoom(t, 1<<20)
	fill(t, s, 0, 100, 1)
	fill(t, s, 0, 100, 2)
	if _, err := s.Collect(base.Everything, 3, 1000); !errors.Is(err, ErrNoRoom) || countVersions(t, s) != 200 {
		t.Fatalf("it gives %v", err)
	}
}
