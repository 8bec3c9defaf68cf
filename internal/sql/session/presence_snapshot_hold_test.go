package session

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/kv/retention"
)

func TestALongTransactionHoldsItsSnapshot(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		first, db := open(t, threeRows)
		second := connect(t, first.engine)
		alive, die := context.WithCancel(t.Context())
		defer die()
		first.engine.SetSnapshotRetention(time.Hour)
		go first.engine.holdSnapshots(alive)
		begin := func(c conn) base.Timestamp {
			c.must("BEGIN", "TABLE t")
			at, _ := c.txn.kv.Observed()
			return at
		}
		expectAfter := func(d time.Duration, snapshot base.Timestamp, when string) {
			t.Helper()
			pass(db, d)
			txn := db.Begin(kv.Options{})
			defer txn.Rollback()
			at, held, err := retention.Oldest(t.Context(), txn)
			if err != nil || held != (snapshot != 0) || held && (at > snapshot || snapshot.Sub(at) > time.Minute) {
				t.Fatalf("%s: held is %t, at %v, for the snapshot %v (%v)", when, held, at, snapshot, err)
			}
		}
		expectAfter(10*time.Minute, 0, "with no transaction")
		early := begin(first)
		expectAfter(time.Minute, 0, "for a short transaction")
		expectAfter(2*time.Minute, early, "before versions are collected")
		expectAfter(30*time.Minute, early, "for a long one")
		late := begin(second)
		expectAfter(30*time.Minute, late, "once the first is over the limit")
		second.must("COMMIT")
		expectAfter(time.Minute, 0, "after the commit")
		expectAfter(3*time.Minute, begin(second), "for the next one")
		die()
		expectAfter(5*time.Minute, 0, "once the node is dead")
		if err := retention.EndOverdue(t.Context(), db, time.Hour); err != nil {
			t.Fatal(err)
		}
		second.expect("SELECT name FROM regionfast.history_holds", "SELECT 0")
	})
}

// pass moves the test's clock and the database's on together.
func pass(db *memkv.DB, d time.Duration) {
	for range d / time.Second {
		db.Advance(time.Second)
		time.Sleep(time.Second)
		synctest.Wait()
	}
}
