package session

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
)

// A transaction whose snapshot must stay, or that is read-only at the time, has another hold its locks.
func TestALockLastsUntilItsTransactionHasCommitted(t *testing.T) {
	const lock, write = "SELECT pg_advisory_xact_lock(1)", "UPDATE t SET v = 0"
	const lockTable = "LOCK TABLE t IN SHARE UPDATE EXCLUSIVE MODE"
	for _, c := range []struct{ held, rival string }{
		{"SELECT pg_export_snapshot(); " + lock + "; " + write, lock},
		{"SELECT pg_export_snapshot(); " + lockTable + "; " + write, lockTable},
		{write + "; SET TRANSACTION READ ONLY; " + lock, lock},
		{"SAVEPOINT s; SET TRANSACTION READ ONLY; " + lock + "; RELEASE s; " + write, lock},
		{"SET TRANSACTION READ ONLY; " + lock + "; NOTIFY done", lock},
	} {
		_, db := open(t, threeRows)
		holder, hook := meddled(t, db)
		rival := connect(t, holder.engine)
		rival.must("SET lock_timeout = 1")
		holder.must("BEGIN", c.held)
		isMeddling := false
		hook.before = func() {
			if isMeddling || !holder.presence.committing.Load() {
				return
			}
			isMeddling = true
			if got := rival.ask("BEGIN; " + c.rival); !strings.HasSuffix(got, "ERROR 55P03") {
				t.Errorf("just before the commit of %q, another got %q", c.held, got)
			}
			rival.must("ROLLBACK")
		}
		holder.must("COMMIT")
		if !isMeddling {
			t.Errorf("%q had no commit", c.held)
		}
		rival.must("RESET lock_timeout", "BEGIN", c.rival)
	}
}

func TestATransactionWhoseLockIsTakenAsItCommitsFails(t *testing.T) {
	for step, reached := 1, true; reached; step++ {
		rival, db := open(t, threeRows)
		holder, hook := meddled(t, db)
		holder.must("BEGIN", "SELECT pg_export_snapshot()", "SELECT pg_advisory_xact_lock(1)", "UPDATE t SET v = 0")
		reached = false
		hook.meddle = func() {
			if hook.calls == step && rival.number("SELECT max(v) FROM t") > 0 {
				reached = true
				db.LoseLocks()
				rival.must("SELECT pg_advisory_xact_lock(1)")
			}
		}
		got := holder.ask("COMMIT")
		hook.mu.Lock()
		hook.meddle = nil
		hook.mu.Unlock()
		if reached != (got == "ERROR 40001") {
			t.Errorf("with the lock taken at step %d (%v), the commit gave %q", step, reached, got)
		}
	}
}

func TestASessionKeepsItsLockWhenTheLeaseholderFails(t *testing.T) {
	holder, db := open(t, threeRows, "SELECT pg_advisory_lock(1)")
	rival := connect(t, holder.engine)
	for _, c := range [][2]string{
		{"SELECT pg_try_advisory_lock(1)", "f; SELECT 1"},
		{"SELECT pg_try_advisory_xact_lock(1)", "f; SELECT 1"},
		{"SET LOCAL lock_timeout = 1; SELECT pg_advisory_lock(1)", "SET; ERROR 55P03"},
		{"SET LOCAL lock_timeout = 1; SELECT pg_advisory_xact_lock(1)", "SET; ERROR 55P03"},
	} {
		db.LoseLocks()
		rival.expect(c[0], c[1])
		holder.must("UPDATE t SET v = v + 1")
	}
	holder.expect("SELECT pg_advisory_unlock(1)", "t; SELECT 1")
	rival.must("SELECT pg_advisory_lock(1)")
}

func TestAnIdleSessionIsEndedOnceItsLockIsTaken(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		holder, db := open(t, "SELECT pg_advisory_lock(1), pg_advisory_lock(2), pg_advisory_unlock(2)")
		var ended atomic.Bool
		holder.OnTerminate(func() { ended.Store(true) })
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go holder.engine.ordering.WatchTokens(ctx)
		db.LoseLocks()
		time.Sleep(time.Minute)
		if ended.Load() {
			t.Fatal("it was ended while it had its lock")
		}
		connect(t, newEngine(t, db, db)).must("SELECT pg_advisory_lock(1)") // to that node the holder's is dead
		time.Sleep(2 * time.Second)
		if !ended.Load() {
			t.Error("it is still connected")
		}
	})
}

func TestAReportUnderALockKeepsItsSnapshot(t *testing.T) {
	reader, _ := open(t, threeRows, "BEGIN", "SELECT pg_advisory_xact_lock(1)", "TABLE t")
	before := reader.ask("SELECT sum(v) FROM t")
	connect(t, reader.engine).must("UPDATE t SET v = v + 1")
	reader.expect("SELECT sum(v) FROM t", before)
	reader.expect("COMMIT", "COMMIT")
}

// Only a report counts as at its snapshot. A migration has yet to write the catalog when its locks are guarded.
func TestAMigrationUnderALockSeesARowThatCameMeanwhile(t *testing.T) {
	const tables = `CREATE TABLE versions (v int); CREATE TABLE t (id int PRIMARY KEY, v int);
		CREATE TABLE parents (id int PRIMARY KEY)`
	for _, lock := range []string{"SELECT pg_advisory_xact_lock(1)", "LOCK TABLE versions"} {
		for _, change := range []string{
			"ALTER TABLE t ALTER v TYPE numeric",
			"ALTER TABLE t ADD n serial",
			"CREATE UNIQUE INDEX ON t (v)",
			"ALTER TABLE t ADD CHECK (v > 5)",
			"ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES parents",
			"DO 'BEGIN IF NOT EXISTS (SELECT FROM t) THEN DROP TABLE t; END IF; END'",
		} {
			t.Run(lock+"/"+change, func(t *testing.T) {
				migration, _ := open(t, tables, "BEGIN", lock, change)
				writer := connect(t, migration.engine)
				writer.must("INSERT INTO t VALUES (1, 1)")
				migration.expect("COMMIT", "ERROR 40001")
				writer.expect("DELETE FROM t WHERE v = 1", "DELETE 1")
			})
		}
	}
}
