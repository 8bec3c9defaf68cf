package session

import (
	"context"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
)

// jumpedDB tells a time that is two hours later, as after a forced cold start or two.
type jumpedDB struct{ kv.DB }

type jumpedTxn struct{ kv.FullTxn }

func (db jumpedDB) Begin(o kv.Options) kv.FullTxn { return jumpedTxn{db.DB.Begin(o)} }

func (t jumpedTxn) Snapshot(ctx context.Context, atLeast base.Timestamp) (base.Timestamp, error) {
	now, err := t.FullTxn.Snapshot(ctx, atLeast)
	return now.Add(2 * time.Hour), err
}

func TestAJumpOfTheClustersTimeAgesNoKey(t *testing.T) {
	c, db := open(t)
	c.must("BEGIN; SET LOCAL regionfast.idempotency_key = 'once'; COMMIT")
	var monotonic time.Duration
	stopwatch := retention.Stopwatch{Monotonic: func() time.Duration { return monotonic }}
	for _, db := range []kv.DB{db, jumpedDB{db}} {
		monotonic += time.Minute
		if err := stopwatch.Lap(t.Context(), db); err != nil {
			t.Fatal(err)
		}
	}
	expirer := &Engine{config: Config{DB: jumpedDB{db}}}
	if err := expirer.ExpireKeys(t.Context(), base.Everything, time.Hour); err != nil {
		t.Fatal(err)
	}
	if got := c.ask("SELECT key FROM regionfast.idempotency_keys"); got != "once; SELECT 1" {
		t.Errorf("a minute after its commit, the keys are: %s", got)
	}
}
