package mvcc

import (
	"fmt"
	"testing"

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

func TestUpkeepIsUrgentOnlyWhileTheStoreIsBehind(t *testing.T) {
	for _, c := range []struct {
		arenas, runs int
		flush, merge bool
	}{{1, 5, false, false}, {1, maxRuns - 1, false, true}, {maxArenas, 5, true, true}} {
		s := new(Store)
		s.view.Store(&view{arenas: make([]*arena, c.arenas), files: &fileSet{spaces: make([]keyspace, c.runs)}})
		if flush, merge := s.flushIsUrgent(), s.mergeIsUrgent(); flush != c.flush || merge != c.merge {
			t.Errorf("%+v: a flush is urgent: %v; a merge is: %v", c, flush, merge)
		}
	}
}
