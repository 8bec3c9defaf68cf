package node

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// None of these writers draws a serial.

const lockRows = "LOCK TABLE rows IN EXCLUSIVE MODE"

func TestLockTableKeepsOutEveryWayToWriteOnEveryNode(t *testing.T) {
	t.Parallel()
	nodes := threeRegions(t)
	locker := nodes[0].openSession("CREATE TABLE parents (id int PRIMARY KEY)", "INSERT INTO parents VALUES (1), (2)",
		"CREATE TABLE items (id int PRIMARY KEY, v int, parent int REFERENCES parents ON DELETE CASCADE ON UPDATE SET NULL)",
		"INSERT INTO items VALUES (1, 0, 1), (2, 0, 2)", "CREATE VIEW shown AS SELECT * FROM items",
		"CREATE TABLE source (n int)",
		"CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE items SET v = 1; RETURN NEW; END'",
		"CREATE CONSTRAINT TRIGGER post AFTER INSERT ON source INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post()")
	const add = "UPDATE items SET v = v + 1 WHERE id = 1"
	early := nodes[1].openSession("BEGIN", "UPDATE items SET v = 7 WHERE id = 2")
	interactive := nodes[1].openSession("SET lock_timeout = '300ms'", "BEGIN")
	writer := nodes[2].openSession("UPDATE items SET v = v + 0 WHERE id = 1", "SET lock_timeout = '300ms'")
	locker.ends(inHaste+"; LOCK TABLE items IN SHARE MODE", "")
	interactive.ends(add, "55P03")
	early.ends("COMMIT", "40001")
	for _, statement := range []string{
		add, add + " RETURNING v", "INSERT INTO items VALUES (3)", "DELETE FROM items WHERE id = 1", "UPDATE shown SET v = 1",
		"INSERT INTO items VALUES (1) ON CONFLICT (id) DO UPDATE SET v = 1", "INSERT INTO source VALUES (1)",
		"DELETE FROM parents WHERE id = 1", "UPDATE parents SET id = 3 WHERE id = 1", "DO 'BEGIN " + add + "; END'",
		"WITH gone AS (DELETE FROM items RETURNING id) SELECT FROM gone", "EXPLAIN ANALYZE " + add,
		"MERGE INTO items USING (SELECT) s ON true WHEN MATCHED THEN DELETE",
	} {
		writer.ends(statement, "55P03")
	}
	_, err := writer.conn.PgConn().CopyFrom(t.Context(), strings.NewReader("4\n"), "COPY items (id) FROM STDIN")
	fails(t, err, "55P03")
	locker.ends("COMMIT", "")
	nodes[2].expect("SELECT count(*) + sum(v) FROM items", "2")
	nodes[2].run(add)
}

// That is what LOCK TABLE is for: to read and rewrite all of a busy table, without being retried.
func TestALockerThatRewritesABusyTableCommits(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE TABLE counts (id int PRIMARY KEY, n int); INSERT INTO counts VALUES (0, 0), (1, 0)")
	var stop atomic.Bool
	var added atomic.Int64
	var writers sync.WaitGroup
	for range 4 {
		s := n.openSession()
		writers.Go(func() {
			for !stop.Load() {
				if _, code := s.try("UPDATE counts SET n = n + 1 WHERE id = 1"); code == "" {
					added.Add(1)
				}
			}
		})
	}
	locker := n.openSession()
	for range 5 {
		for _, statement := range []string{
			"BEGIN", "LOCK TABLE counts IN EXCLUSIVE MODE", "SELECT sum(n) FROM counts", "SELECT pg_sleep(0.05)",
			"UPDATE counts SET n = (SELECT sum(n) FROM counts) * (1 - id)", "COMMIT",
		} {
			locker.ends(statement, "")
		}
	}
	stop.Store(true)
	writers.Wait()
	var sum int64
	ok(t, locker.conn.QueryRow(t.Context(), "SELECT sum(n) FROM counts").Scan(&sum))
	if sum != added.Load() {
		t.Errorf("%d additions have made %d", added.Load(), sum)
	}
}

func TestAWriterThatHasLostItsShareDoesNotCommitBehindLockTable(t *testing.T) {
	n := nodeWithRows(t)
	// The writer comes within 4 s of the closing. If it is later than that, it is refused for the next closing instead.
	writer := n.openSession("BEGIN", lockRows, "COMMIT", "BEGIN", "UPDATE rows SET v = 5 WHERE id = 1")
	n.openSession("BEGIN", "CREATE TABLE other ()", lockRows, "ROLLBACK") // takes the share away
	writer.ends("COMMIT", "40001")
}

func TestALockerThatHasLostItsLockDoesNotCommit(t *testing.T) {
	for _, begin := range []string{"BEGIN", "BEGIN READ ONLY"} {
		t.Run(begin, func(t *testing.T) {
			n := nodeWithRows(t)
			locker := n.openSession(begin, lockRows)
			n.run("CREATE TABLE other (); UPDATE rows SET v = 5 WHERE id = 1") // takes the lock away
			locker.ends("COMMIT", "40001")
		})
	}
}

func TestRowExclusiveModeWaitsForLockTable(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession("BEGIN", lockRows)
	n.openSession("BEGIN").ends("LOCK TABLE rows IN ROW EXCLUSIVE MODE NOWAIT", "55P03")
	n.openSession("BEGIN").ends(impatiently+"LOCK TABLE rows IN ROW EXCLUSIVE MODE", "55P03")
}

func TestAWriteThatLockTableHasKeptOutHoldsUpNoOther(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession(createEvents, "BEGIN", lockRows)
	writer := n.openSession("BEGIN", "SAVEPOINT a")
	writer.ends(impatiently+"DELETE FROM rows", "55P03")
	writer.ends("ROLLBACK TO a;"+insertEvent+"; COMMIT", "")
}

func TestAWriterThatHasTurnedReadOnlyDoesNotWaitForItself(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession("BEGIN", lockRows, "COMMIT",
		"BEGIN", "SET LOCAL lock_timeout = '20s'", "DELETE FROM rows", "SET TRANSACTION READ ONLY", lockRows, "COMMIT")
}

// A reader that polls by the clock would otherwise never see the first stamp.
func TestAStampFromBeforeLockTableDoesNotCommitBehindIt(t *testing.T) {
	const stamp = "INSERT INTO stamps DEFAULT VALUES"
	n := nodeWithRows(t)
	writer := n.openSession("CREATE TABLE stamps (at timestamptz DEFAULT clock_timestamp())", "BEGIN", stamp)
	n.openSession(stamp, inHaste, "LOCK TABLE stamps IN SHARE MODE", "SELECT max(at) FROM stamps", "COMMIT")
	writer.ends("COMMIT", "40001")
}

func TestALockOnAPartitionKeepsOutOnlyItsOwnWriters(t *testing.T) {
	n := nodeWithRows(t)
	locker := n.openSession("CREATE TABLE whole (id int PRIMARY KEY, v int) PARTITION BY LIST (id)",
		"CREATE TABLE ones PARTITION OF whole FOR VALUES IN (1, 11, 21) PARTITION BY LIST (id)",
		"CREATE TABLE leaf PARTITION OF ones DEFAULT", "CREATE TABLE twos PARTITION OF whole FOR VALUES IN (2, 12, 22)",
		"INSERT INTO whole VALUES (1, 0), (2, 0)")
	writer := n.openSession("SET lock_timeout = '300ms'")
	for _, locked := range []string{"leaf", "ones", "ONLY ones"} {
		bystander := n.openSession("BEGIN", "UPDATE whole SET v = v + 1 WHERE id = 2")
		locker.ends("BEGIN; LOCK TABLE "+locked+" IN SHARE MODE", "")
		bystander.ends("INSERT INTO whole VALUES (12, 0); DELETE FROM whole WHERE id = 12; COMMIT", "")
		for _, statement := range []string{
			"INSERT INTO whole VALUES (22, 0), (11, 0)", "UPDATE whole SET v = v + 1 WHERE id = 1", "DELETE FROM whole",
			"UPDATE whole SET id = 11 WHERE id = 2", "UPDATE whole SET id = 22 WHERE id = 1",
			"INSERT INTO whole VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET v = 5",
			"MERGE INTO whole USING (SELECT) s ON id = 1 WHEN MATCHED THEN DELETE",
		} {
			writer.ends(statement, "55P03")
		}
		locker.ends("COMMIT", "")
	}
	locker.ends("BEGIN; LOCK TABLE ONLY whole", "")
	n.run("INSERT INTO leaf VALUES (21, 0)")
	writer.ends("INSERT INTO whole VALUES (22, 0)", "55P03")
}

// The value is drawn before the row is routed.
func TestAnIdFromBeforeALockOnItsPartitionDoesNotCommitBehindIt(t *testing.T) {
	n := nodeWithRows(t)
	writer := n.openSession("CREATE TABLE events (id serial, note text) PARTITION BY LIST (note)",
		"CREATE TABLE part PARTITION OF events DEFAULT", "BEGIN", "DELETE FROM events", "SELECT nextval('events_id_seq')")
	n.openSession(inHaste, "LOCK TABLE part IN SHARE MODE", "COMMIT")
	_, code := writer.try("INSERT INTO events VALUES (1); COMMIT")
	if code != "40001" {
		t.Errorf("it has ended with %q", code)
	}
}

func TestADrawMayFollowTheDroppingOfAPartitionThatWasWritten(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession(createEvents, "CREATE TABLE whole (id int) PARTITION BY LIST (id)", "CREATE TABLE part PARTITION OF whole DEFAULT")
	for _, table := range []string{"part", "whole"} {
		n.openSession("BEGIN", "INSERT INTO whole VALUES (1)", "DROP TABLE "+table, insertEvent, "ROLLBACK")
	}
}
