package sql

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

func TestOnlyKeysOlderThanTheRetentionExpire(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)")
	use := func(key string) string {
		return c.ask("BEGIN; SET LOCAL regionfast.idempotency_key = '%s'; COMMIT", key)
	}
	now := func() base.Timestamp {
		at, _ := db.Begin(kv.Options{}).Snapshot(t.Context(), 0)
		return at
	}
	use("old")
	c.must("INSERT INTO t VALUES (2)")
	limit := now()
	c.engine.config.WallClock = func() time.Time { return time.Unix(0, 0) } // must not make a key old
	use("young")
	if err := c.engine.ExpireKeys(t.Context(), base.Everything, now().Sub(limit)); err != nil {
		t.Fatal(err)
	}
	if got := c.ask("SELECT key FROM regionfast.idempotency_keys; SELECT count(*) FROM t"); got != "young; SELECT 1; 2; SELECT 1" {
		t.Error(got)
	}
}
