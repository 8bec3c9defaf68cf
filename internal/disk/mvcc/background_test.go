package mvcc

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
)

func TestFlushesAndCompactionsRunInTheBackground(t *testing.T) {
	var begun atomic.Int64
	var running sync.WaitGroup
	defer running.Wait() // each must also end, and only once
	s, err := Open(Options{
		FS: vfs.NewMem(), Dir: "rows", Repeatable: true, BackgroundDone: running.Done,
		Background: func() {
			begun.Add(1)
			running.Add(1)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for i := range mergeWidth {
		b := s.NewBatch()
		b.Put("row", base.Version{Time: base.Timestamp(i + 1)}, []byte("value"))
		b.SetMeta("state", nil) // so that the files overlap
		if err := b.Commit(); err != nil {
			t.Fatal(err)
		}
		if err := s.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	if m := s.Metrics(); m.Compactions == 0 || begun.Load() != m.Flushes+m.Compactions {
		t.Errorf("%d of %d flushes and %d compactions began in the background", begun.Load(), m.Flushes, m.Compactions)
	}
}
