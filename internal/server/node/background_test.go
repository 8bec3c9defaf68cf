package node

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/disk/mvcc"
)

func TestCompactionsPayUnderAQuotaUnlessTheStoreIsBehind(t *testing.T) {
	for _, c := range []struct{ rationed, behind, pays bool }{{true, false, true}, {true, true, false}, {}} {
		b := &background{scheduler: priority.NewScheduler(host.Machine{}, 1)}
		b.rationed.Store(c.rationed)
		b.behind.Store(c.behind)
		rows := mvcc.Options{FS: vfs.NewMem(), Dir: "rows"}
		b.govern(&rows)
		store, err := mvcc.Open(rows)
		ok(t, err)
		for version := range base.Timestamp(2) {
			batch := store.NewBatch()
			for i := range 200_000 {
				key := fmt.Sprintf("%016x", uint64(i)*0x9e3779b97f4a7c15)
				batch.Put(base.Key(key), base.Version{Time: version + 1}, []byte(key))
			}
			ok(t, batch.Commit())
			ok(t, store.Flush())
		}
		ok(t, store.Compact(t.Context(), base.Everything))
		ok(t, store.Close())
		if paid := b.scheduler.Stats().BulkCPU; paid > 0 != c.pays {
			t.Errorf("%+v: compactions paid for %v", c, paid)
		}
	}
}

func TestOnlyALongStatementIsBulkWork(t *testing.T) {
	n := newTestNode(t, "us-east").start().awaitReady()
	hasPaid := func() bool {
		_, page := get(plainClient, "http://"+n.HTTP+"/metrics?scope=node")
		return !strings.Contains(page, "regionfast_bulk_cpu_seconds_total 0\n")
	}
	n.expect("SELECT count(*) FROM generate_series(1, 20), pg_sleep(0.05)", "20")
	if hasPaid() {
		t.Error("a short statement that waits was bulk work")
	}
	n.expect("SELECT count(*) FROM generate_series(1, 3000000)", "3000000")
	if !hasPaid() {
		t.Error("a long statement was no bulk work")
	}
}
