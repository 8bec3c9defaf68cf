package session

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/retention"
)

func TestOnlyKeysOlderThanTheRetentionExpire(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)")
	use := func(key string) string {
		return c.ask("BEGIN; SET LOCAL regionfast.idempotency_key = '%s'; COMMIT", key)
	}
	var monotonic time.Duration
	stopwatch := retention.Stopwatch{Monotonic: func() time.Duration { return monotonic }}
	lapAt := func(at time.Duration) {
		monotonic = at
		if err := stopwatch.Lap(t.Context(), db); err != nil {
			t.Fatal(err)
		}
	}
	use("old")
	c.must("INSERT INTO t VALUES (2)")
	lapAt(0)
	c.engine.config.WallClock = func() time.Time { return time.Unix(0, 0) } // must not make a key old
	use("young")
	for minute := range time.Duration(61) {
		lapAt((1 + minute) * time.Minute)
	}
	if err := c.engine.ExpireKeys(t.Context(), base.Everything, time.Hour); err != nil {
		t.Fatal(err)
	}
	if got := c.ask("SELECT key FROM regionfast.idempotency_keys; SELECT count(*) FROM t"); got != "young; SELECT 1; 2; SELECT 1" {
		t.Error(got)
	}
}
