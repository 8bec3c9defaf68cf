package mvcc

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Pebble opens a table to cut keys out of it, so a step may fail when it has cut them out of only some of its runs.
func TestAStepThatFailsAtAnyPointIsRepeatedWithoutLoss(t *testing.T) {
	const runs, rows = mergeWidth - 1, 100
	for failing, struck := int32(1), true; struck; failing++ {
		var untilFailure atomic.Int32
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".sst") && untilFailure.Add(-1) == 0 {
				return syscall.EMFILE
			}
			return nil
		}))
		opts := Options{FS: fs, Dir: "rows", Repeatable: true}
		s := openTiny(t, opts)
		for run := range runs {
			b := s.NewBatch()
			for i := range rows {
				b.Put(numbered(i*runs+run), at(i), noise(i*runs+run, 100))
			}
			must(t, b.Commit())
			must(t, s.Flush())
		}
		m := &merge{runs: s.runs, keys: allKeys, output: &sortedRun{space: s.runs[0].space.merged()}}
		s.runs = append([]*sortedRun{m.output}, s.runs...)

		untilFailure.Store(failing)
		for !m.keys.empty() {
			if err := s.step(m); err != nil {
				t.Log(err)
			}
		}
		struck = untilFailure.Swap(0) <= 0
		if n := countVersions(t, s); n != runs*rows {
			t.Errorf("%d rows of %d are left after open number %d has failed", n, runs*rows, failing)
		}
		must(t, s.Close())
	}
}
