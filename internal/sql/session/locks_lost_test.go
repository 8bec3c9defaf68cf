package session

import (
	"context"
	"strings"
	"testing"

	"regionfast/internal/sql/sqlerr"
)

// expectEnd checks that a statement ends the connection, and that nothing is said to have succeeded.
func (c conn) expectEnd(sql string) {
	c.t.Helper()
	err := c.Run(context.Background(), []Request{{Kind: Query, SQL: sql}})
	if answers := strings.Join(c.out.lines, "; "); err == nil || sqlerr.From(err).Code != sqlerr.AdminShutdown || answers != "" {
		c.t.Errorf("%s gave %q and %v", sql, answers, err)
	}
}

var takeLock = [][]string{
	{"SELECT pg_advisory_lock(1)"},
	{"SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)"},
	{"SELECT pg_advisory_xact_lock(1)"},
	{"BEGIN", "SELECT pg_try_advisory_xact_lock(1)"},
	{"BEGIN", "SELECT pg_advisory_xact_lock(1) FROM t", "ROLLBACK"},
	{"BEGIN READ ONLY", "SELECT pg_advisory_xact_lock(1)"},
}

func TestASessionWhoseAdvisoryLockWasTakenIsEnded(t *testing.T) {
	for _, taking := range takeLock {
		for _, next := range []string{"SELECT 1", "SELECT pg_advisory_unlock(1)", "SELECT pg_try_advisory_lock(1)", "UPDATE t SET v = 0"} {
			holder, db := open(t, "CREATE TABLE t (v int); INSERT INTO t VALUES (1)", "SELECT pg_advisory_lock(1)")
			rival := connect(t, newEngine(t, db, db))
			db.LoseLocks()
			holder.expect("SELECT 1", "1; SELECT 1") // nobody has taken it yet
			rival.must(taking...)
			holder.expectEnd(next)
			holder.Close()
			rival.expect("SELECT v FROM t", "1; SELECT 1")
			rival.expect("COMMIT", "COMMIT")
		}
	}
}

// The lock is taken away at each step in turn. The holder may commit only if that came too late.
func TestNothingCommitsOnceItsSessionsAdvisoryLockWasTaken(t *testing.T) {
	for _, taking := range takeLock {
		for _, write := range []string{"UPDATE t SET v = v + 1 WHERE id = 1", "BEGIN; UPDATE t SET v = v * 2 WHERE id = 1; SELECT pg_sleep(0); COMMIT"} {
			for step, reached := 1, true; reached; step++ {
				rival, db := open(t, threeRows)
				holder, hook := meddled(t, db)
				holder.must("SELECT pg_advisory_lock(1)")
				hook.meddle = func() {
					if hook.calls == step {
						db.LoseLocks()
						rival.must(taking...)
						rival.must("ROLLBACK") // or the holder would wait for it
					}
				}
				err := holder.Run(t.Context(), []Request{{Kind: Query, SQL: write}})
				reached = hook.calls >= step
				hook.meddle = nil
				if got := rival.ask("SELECT v FROM t WHERE id = 1"); reached && (got != "1; SELECT 1" || err == nil) {
					t.Fatalf("%s, with %s at step %d, left %s and gave %v", write, taking, step, got, err)
				}
			}
		}
	}
}

func TestATransactionWhoseAdvisoryLockASessionTookCannotCommit(t *testing.T) {
	a, db := open(t, threeRows, "BEGIN", "SELECT pg_advisory_xact_lock(1)", "UPDATE t SET v = 0")
	db.LoseLocks()
	connect(t, newEngine(t, db, db)).must("SELECT pg_advisory_lock(1)")
	db.LoseLocks()
	a.expect("COMMIT", "ERROR 40001")
}

func TestAnAdvisoryLockThatWasReleasedFailsNobody(t *testing.T) {
	for _, release := range []string{"SELECT pg_advisory_unlock(1)", "SELECT pg_advisory_unlock_all()", "DISCARD ALL"} {
		a, db := open(t, threeRows, "BEGIN", "SELECT FROM t")
		b := connect(t, newEngine(t, db, db))
		b.must("SELECT pg_advisory_lock(1)", release, "SELECT 1")
		a.must("SELECT pg_advisory_xact_lock(1)", "UPDATE t SET v = 0", "COMMIT")
	}
}
