package storage

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionfast/internal/base"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/replica/config"
)

func TestTheCollectorOutlivesACompactionWithNoRoom(t *testing.T) {
	var full, refused atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWrite || !full.Load() {
			return nil
		}
		refused.Store(true)
		return syscall.ENOSPC
	}))
	rows, err := mvcc.Open(mvcc.Options{FS: fs, Memory: 32 << 20, Repeatable: true})
	if err != nil {
		t.Fatal(err)
	}
	defer rows.Close()
	batch := rows.NewBatch()
	batch.Put("the last row", base.Version{Time: 1}, []byte{})
	if err := errors.Join(batch.Commit(), rows.Flush()); err != nil {
		t.Fatal(err)
	}

	full.Store(true)
	c := Collector{cfg: &config.Config{Rows: rows, Logger: slog.New(slog.DiscardHandler)}}
	c.compactIfEmptied(t.Context(), base.Everything)
	if !refused.Load() {
		t.Error("it did not try to compact")
	}
}
