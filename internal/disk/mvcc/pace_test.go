package mvcc

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
)

func TestFlushesMergesAndChecksumsPayForTheirCPU(t *testing.T) {
	scheduler := priority.NewScheduler(host.Machine{}, 1)
	s, err := Open(Options{FS: vfs.NewMem(), Dir: "rows", Memory: 1 << 30, Scheduler: scheduler})
	must(t, err)
	defer s.Close()
	mustPay := func(what string, work func() error) {
		before := scheduler.Stats().BulkCPU
		must(t, work())
		if scheduler.Stats().BulkCPU == before {
			t.Errorf("%s paid nothing", what)
		}
	}
	for version := range base.Timestamp(2) {
		batch := s.NewBatch()
		for i := range 200_000 {
			key := fmt.Sprintf("%016x", uint64(i)*0x9e3779b97f4a7c15)
			batch.Put(base.Key(key), base.Version{Time: version + 1}, []byte(key))
		}
		mustPay("a flush", func() error {
			must(t, batch.Commit())
			return s.Flush()
		})
	}
	mustPay("a merge", func() error { return s.Compact(t.Context(), base.Everything) })
	mustPay("a checksum", func() error {
		_, err := s.Checksum(base.Everything, base.MaxTimestamp)
		return err
	})
	if paid := scheduler.Stats().StatementCPU; paid != 0 {
		t.Errorf("%v counted as long statements, for which Go gets spare processors", paid)
	}
}

// storeWith returns a store whose newest arena is half full.
func storeWith(arenas, runs int) *Store {
	s := &Store{arenaBytes: 1 << 20}
	v := &view{files: &fileSet{spaces: make([]keyspace, runs)}}
	for range arenas {
		v.arenas = append(v.arenas, new(arena))
	}
	v.arenas[0].size.Store(1 << 19)
	s.view.Store(v)
	return s
}

func TestUpkeepIsUrgentOnlyWhileTheStoreIsBehind(t *testing.T) {
	for _, c := range []struct {
		arenas, runs int
		flush, merge priority.Urgency
	}{{1, 5, 0, 0}, {2, behindRuns, 0, 0}, {3, 5, 0.5, 0}, {1, maxRuns - 1, 0, 1}, {maxArenas, 5, 1, 1}} {
		s := storeWith(c.arenas, c.runs)
		if flush, merge := s.flushUrgency(), s.mergeUrgency(); flush != c.flush || merge != c.merge {
			t.Errorf("%+v: a flush has the urgency %v, and a merge %v", c, flush, merge)
		}
		if isUrgent := c.flush+c.merge > 0; s.Behind() != isUrgent {
			t.Errorf("%+v: loads pause: %t", c, s.Behind())
		}
	}
}

func TestOneMoreRunGivesMergesOnlyALittleMore(t *testing.T) {
	for runs := 1; runs < maxRuns; runs++ {
		before, after := storeWith(1, runs), storeWith(1, runs+1)
		if rise := after.mergeUrgency() - before.mergeUrgency(); rise < 0 || rise > 0.07 {
			t.Errorf("after %d runs, the urgency rises by %v", runs, rise)
		}
		if fall := before.pauseAfter(time.Second) - after.pauseAfter(time.Second); fall < 0 || fall > time.Second/8 {
			t.Errorf("after %d runs, the pause falls by %v", runs, fall)
		}
	}
}
