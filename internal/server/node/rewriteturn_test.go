package node

import (
	"testing"

	"regionfast/internal/check/slowtest"
)

// The rewrite locks its table and then queues for the turn, which another session keeps from it.
func TestARewriteThatHasNoTurnKeepsItsWritersOut(t *testing.T) {
	n := nodeWithRows(t)
	n.run("INSERT INTO rows SELECT g, g FROM generate_series(101, 12000) g")
	idle := n.openSession("BEGIN", "UPDATE rows SET v = 0 WHERE id = 1")
	holder := n.openSession("BEGIN", "CREATE TABLE unrelated ()")
	rewritten := n.openSession().later("ALTER TABLE rows ALTER v TYPE text")
	n.awaitValue("SELECT count(*) FROM pg_locks WHERE granted AND mode = 'ShareLock' AND relation = 'rows'::regclass", "1")
	n.awaitWaiters("1")
	written := n.openSession().later("UPDATE rows SET v = NULL WHERE id = 2")
	n.awaitWaiters("2")
	n.expect("SELECT count(v) FROM rows", "12000")
	holder.ends("COMMIT", "")
	if change, write := <-rewritten, <-written; change != "ALTER TABLE" || write != "UPDATE 1" {
		t.Fatalf("the rewrite ended with %s, and the writer with %s", change, write)
	}
	idle.ends("COMMIT", "40001")
	n.expect("SELECT count(v) || ' ' || min(v) FROM rows", "11999 1")
}

// The client sends one statement at a time, and pauses for longer than a gate stays closed by itself.
func TestARewriteThatBeginsABlockKeepsItsWritersOutUntilTheCommit(t *testing.T) {
	slowtest.Skip(t)
	n := nodeWithRows(t)
	n.run("INSERT INTO rows SELECT g, g FROM generate_series(101, 12000) g")
	migration := n.openSession("BEGIN", "ALTER TABLE rows ALTER v TYPE text")
	n.expect("SELECT count(*) FROM pg_locks WHERE granted AND mode = 'ShareLock' AND relation = 'rows'::regclass", "1")
	written := n.openSession().later("UPDATE rows SET v = NULL WHERE id = 2")
	migration.ends("SELECT pg_sleep(5); UPDATE rows SET v = 'own' WHERE id IN (2, 3)", "")
	migration.ends("COMMIT", "")
	if write := <-written; write != "UPDATE 1" {
		t.Fatalf("the writer ended with %s", write)
	}
	n.expect("SELECT count(v) || ' ' || max(v) FROM rows", "11999 own")
}
