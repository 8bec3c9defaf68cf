package session

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// At each step in turn, a job sets the sequence back to the highest id, draws, and has the transaction run again.
func TestARunDoesNotKeepValuesFromBeforeASetval(t *testing.T) {
	for _, cache := range []int{1, 20} {
		reruns := 0
		for step, reached := 1, true; reached; step++ {
			_, db := open(t, fmt.Sprintf(`CREATE TABLE entries (id bigint GENERATED ALWAYS AS IDENTITY (CACHE %d));
				CREATE TABLE accounts (id int PRIMARY KEY)`, cache))
			c, hook := meddled(t, db)
			job := connect(t, c.engine)
			job.must("INSERT INTO entries DEFAULT VALUES")
			calls := 0
			hook.before = func() {
				if reserving() {
					return
				} else if calls++; calls == step {
					job.ask(`SET statement_timeout = 1000; SELECT setval('entries_id_seq', 1);
						INSERT INTO entries DEFAULT VALUES; INSERT INTO accounts VALUES (1)`)
				}
			}
			answer := c.ask("SELECT count(*) FROM accounts; INSERT INTO entries DEFAULT VALUES")
			reached = calls >= step
			calls = step
			if strings.HasPrefix(answer, "1;") {
				reruns++
			}
			c.expect("SELECT count(*) - count(DISTINCT id) FROM entries", "0; SELECT 1")
		}
		if reruns == 0 {
			t.Error("the job never came in time")
		}
	}
}

func TestNobodyDrawsWhileAMigrationMovesASequence(t *testing.T) {
	for change, next := range map[string]string{
		"ALTER SEQUENCE entries_id_seq RESTART WITH 2":              "2",
		"ALTER SEQUENCE entries_id_seq MAXVALUE 2":                  "2",
		"ALTER SEQUENCE entries_id_seq INCREMENT -1 MINVALUE -1000": "0",
		"ALTER TABLE entries ALTER id RESTART WITH 7":               "7",
		"TRUNCATE entries RESTART IDENTITY":                         "1",
	} {
		for end, want := range map[string]string{"COMMIT": next, "ROLLBACK": "2", "ROLLBACK TO s; COMMIT": "2"} {
			migration, db := open(t, "CREATE TABLE entries (id bigint GENERATED ALWAYS AS IDENTITY)",
				"INSERT INTO entries DEFAULT VALUES")
			other := connect(t, migration.engine)
			migration.must("BEGIN", "SAVEPOINT s", change)
			for _, c := range []conn{other, connect(t, newEngine(t, db, db))} {
				c.must("SET lock_timeout = 1")
				c.expectError("SELECT nextval('entries_id_seq')", "55P03")
				c.expectError("SELECT setval('entries_id_seq', 1)", "55P03")
				c.must("RESET lock_timeout")
			}
			migration.must(end)
			other.expect("SELECT nextval('entries_id_seq')", want+"; SELECT 1")
		}
	}
}

func TestOthersDrawAgainOnceARestartIsUndone(t *testing.T) {
	migration, _ := open(t, "CREATE SEQUENCE s")
	other := connect(t, migration.engine)
	other.must("SET lock_timeout = 1")
	migration.must("BEGIN", "CREATE TABLE t ()", "SAVEPOINT a", "ALTER SEQUENCE s RESTART WITH 7", "SAVEPOINT b", "ROLLBACK TO b")
	other.expectError("SELECT nextval('s')", "55P03")
	migration.must("ROLLBACK TO a")
	other.must("SET lock_timeout = '10s'")
	other.expect("SELECT nextval('s')", "1; SELECT 1")
	migration.expect("SELECT nextval('s')", "2; SELECT 1")
	migration.must("ALTER SEQUENCE s RESTART WITH 9")
	other.must("SET lock_timeout = 1")
	other.expectError("SELECT nextval('s')", "55P03")
	migration.must("ROLLBACK TO a", "COMMIT")
	migration.expect("SELECT nextval('s')", "3; SELECT 1")
}

// A member of a group keeps its node's block from one run to the next, as this statement does from one call to the next.
func TestANodeDrawsNothingBehindAMarkThatItHasShown(t *testing.T) {
	writer, db := open(t, "CREATE SEQUENCE s")
	poller, elsewhere := connect(t, writer.engine), connect(t, newEngine(t, db, db))
	mark, polled := 0, false
	writer.engine.config.WallClock = func() time.Time {
		if len(writer.draws.drawn.Current) > 0 && !polled {
			polled = true
			elsewhere.must("SELECT nextval('s')")
			mark = poller.number("SELECT last_value FROM s")
		}
		return time.Now()
	}
	writer.must("SELECT nextval('s'), nextval('s'), clock_timestamp(), nextval('s')")
	if last := writer.number("SELECT currval('s')"); last <= mark || mark == 0 {
		t.Errorf("%d was drawn after the mark %d", last, mark)
	}
}

func TestOthersDrawAgainOnceAnExceptionHasUndoneARestart(t *testing.T) {
	const undone = "BEGIN ALTER SEQUENCE s %s; RAISE 'no'; EXCEPTION WHEN raise_exception THEN END"
	migration, _ := open(t, "CREATE SEQUENCE s")
	other := connect(t, migration.engine)
	other.must("SET lock_timeout = '10s'")
	migration.must("BEGIN", "DO $$"+fmt.Sprintf(undone, "RESTART WITH 7")+"$$")
	other.expect("SELECT nextval('s')", "1; SELECT 1")

	// The inner block ends with the committed limit, but the outer one goes back to the narrower.
	nested := fmt.Sprintf(undone, "NO MAXVALUE; "+fmt.Sprintf(undone, "CACHE 2"))
	migration.must("ALTER SEQUENCE s MAXVALUE 2", "DO $$"+nested+"$$")
	other.must("SET lock_timeout = 1")
	other.expectError("SELECT nextval('s')", "55P03")
	migration.must("COMMIT")
	migration.expect("SELECT nextval('s')", "2; SELECT 1")
}

// awaitingCluster notes the timestamps that have been waited out.
type awaitingCluster struct {
	kv.Cluster
	past atomic.Int64
}

func (c *awaitingCluster) AwaitPast(ctx context.Context, t base.Timestamp) error {
	if ctx.Err() == nil {
		c.past.Store(int64(t))
	}
	return ctx.Err()
}

func TestACancelledBatchShowsNoValueBeforeItsTime(t *testing.T) {
	const tick = 12345
	db := memkv.New()
	cluster := &awaitingCluster{Cluster: db}
	c := connect(t, newEngine(t, db, cluster))
	c.must("CREATE SEQUENCE s", "BEGIN")
	c.env.Clock = func() (time.Time, error) {
		c.draws.drawing.Unsettle(tick) // as the draw would have, if the sequence were busy on several nodes
		c.Cancel()
		return time.Now(), nil
	}
	c.ask("SELECT nextval('s'); SELECT clock_timestamp(), pg_sleep(60)")
	if cluster.past.Load() != tick {
		t.Error("the client got its value before that was past")
	}
}

func TestALaterCommitKeepsTheWaitForAnEarlierNumber(t *testing.T) {
	for _, batch := range []string{
		"BEGIN; SELECT clock_timestamp(); ROLLBACK; SELECT 1",
		"BEGIN; SELECT txid_current(), clock_timestamp(); COMMIT; RESET application_name",
		"DO 'BEGIN PERFORM clock_timestamp(); ROLLBACK; END'",
	} {
		db := memkv.New()
		cluster := &awaitingCluster{Cluster: db}
		c := connect(t, newEngine(t, db, cluster))
		c.env.Clock = func() (time.Time, error) {
			c.draws.drawing.Unsettle(base.MaxTimestamp) // it stands for a number from ahead
			return time.Now(), nil
		}
		c.must(batch)
		if cluster.past.Load() != int64(base.MaxTimestamp) {
			t.Errorf("%s was answered before its number was past", batch)
		}
	}
}
