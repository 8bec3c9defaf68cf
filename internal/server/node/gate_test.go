package node

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/check/slowtest"
)

const (
	lockEvents = "LOCK TABLE events IN SHARE MODE"
	// A locker that has changed the schema soon stops waiting for the writers under way, and so leaves them to the gate.
	inHaste     = "BEGIN; CREATE TEMP TABLE haste ()"
	insertEvent = "INSERT INTO events DEFAULT VALUES"
	impatiently = "SET LOCAL lock_timeout = '300ms'; "
)

// The writers take no lock, or add to a hot row. A reader that locks the table asks only for higher ids.
func TestAReaderThatLocksTheTableMissesNoId(t *testing.T) {
	n := nodeWithRows(t)
	reader := n.openSession(createEvents)
	var writers sync.WaitGroup
	var running atomic.Int32
	for i := range 9 {
		s := n.openSession()
		running.Add(1)
		writers.Go(func() {
			defer running.Add(-1)
			ways := [][]string{
				{insertEvent}, {"BEGIN", insertEvent, "SELECT pg_sleep(0.02)", "COMMIT"},
				{insertEvent + "; UPDATE rows SET v = v + 1 WHERE id = 1"},
			}
			for range 30 {
				for _, sql := range ways[i%len(ways)] {
					_, _ = s.conn.Exec(t.Context(), sql) // one that fails leaves no event
				}
			}
		})
	}
	defer writers.Wait()
	var last, seen int64
	for more := true; more; {
		more = running.Load() > 0
		reader.ends("BEGIN; "+lockEvents, "")
		const poll = "SELECT coalesce(max(id), $1), count(*) + $2 FROM events WHERE id > $1"
		ok(t, reader.conn.QueryRow(t.Context(), poll, last, seen).Scan(&last, &seen))
		reader.ends("ROLLBACK", "")
	}
	var all int64
	ok(t, reader.conn.QueryRow(t.Context(), "SELECT count(*) FROM events").Scan(&all))
	if seen != all || all < 100 {
		t.Errorf("the reader has seen %d of %d events", seen, all)
	}
}

func TestAnInsertFromBeforeLockTableDoesNotCommitBehindIt(t *testing.T) {
	for name, then := range map[string]string{
		"plainly":              "SELECT 1",
		"with a schema change": "CREATE TABLE other ()",
		"with its own lock":    lockEvents,
	} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRows(t)
			writer := n.openSession(createEvents, "BEGIN", insertEvent)
			bystander := n.openSession("CREATE TABLE others (id serial)", "BEGIN", "INSERT INTO others DEFAULT VALUES")
			n.openSession(insertEvent, inHaste, lockEvents, "ROLLBACK")
			writer.ends(then, "")
			writer.ends("COMMIT", "40001")
			bystander.ends("COMMIT", "")
		})
	}
}

// A migration does not retry.
func TestLockTableDoesNotRefuseItsOwnInserts(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession(createEvents, "BEGIN", insertEvent, lockEvents, insertEvent, "LOCK TABLE events", "CREATE TABLE other ()", "COMMIT",
		"BEGIN", insertEvent, lockEvents, insertEvent, "COMMIT", insertEvent+";"+lockEvents+";"+insertEvent)
	n.expect("SELECT count(*) FROM events", "6")
}

func TestLockTableKeepsOutInsertsThatDrawAndThenWaitsForThem(t *testing.T) {
	n := nodeWithRows(t)
	locker := n.openSession(createEvents, "BEGIN", lockEvents)
	writer := n.openSession()
	writer.ends(impatiently+insertEvent, "55P03")
	writer.ends("SELECT count(*) FROM events", "")
	locker.ends("COMMIT", "")

	writer.ends("BEGIN;"+insertEvent, "")
	locker.ends("BEGIN;"+lockEvents+" NOWAIT", "55P03")
	locker.ends("ROLLBACK", "")
	locker.ends("BEGIN; SELECT FROM rows WHERE id = 1", "")
	var waiting sync.WaitGroup
	waiting.Go(func() { locker.ends(lockEvents, "") })
	time.Sleep(300 * time.Millisecond) // if the locker is later than that, the test only shows less
	writer.ends("COMMIT", "")
	waiting.Wait()
	if tag, _ := locker.try("SELECT FROM events"); tag != "SELECT 1" {
		t.Errorf("the locker's poll has ended with %q", tag)
	}
}

func TestTheWeakerModesOfLockTableKeepNoInsertOut(t *testing.T) {
	n := nodeWithRows(t)
	writer := n.openSession(createEvents, "BEGIN", insertEvent)
	n.openSession("BEGIN", "LOCK TABLE events IN ACCESS SHARE MODE", "LOCK TABLE events IN SHARE UPDATE EXCLUSIVE MODE")
	writer.ends("COMMIT", "")
	writer.ends(insertEvent, "")
}

// The gate stays closed for as long as it is locked, and writers share it no longer once it has opened.
func TestWritersTakeNoLockSomeTimeAfterLockTable(t *testing.T) {
	n := nodeWithRows(t)
	locker := n.openSession(createEvents, "BEGIN", lockEvents)
	time.Sleep(5 * time.Second)
	writer := n.openSession()
	writer.ends(impatiently+insertEvent, "55P03")
	locker.ends("COMMIT", "")
	writer.ends(insertEvent, "")
	writer.ends("BEGIN;"+insertEvent, "")
	locker.ends(inHaste+";"+lockEvents, "")
	writer.ends("COMMIT", "40001")
}

func TestLockTableHoldsUpNoSchemaChange(t *testing.T) {
	n := nodeWithRows(t)
	admin := n.openSession(createEvents, "CREATE ROLE poller", "GRANT ALL ON events TO poller")
	n.openSession("SET ROLE poller", "BEGIN", lockEvents)
	admin.ends("CREATE TABLE other (); ALTER TABLE rows ADD w int", "")
	admin.ends("BEGIN; REVOKE ALL ON events FROM poller", "")
	admin.ends(insertEvent, "") // which takes the lock away, since all other schema changes wait for this one
	admin.ends("COMMIT", "")
}

func TestADeadlockThroughLockTableIsFound(t *testing.T) {
	slowtest.Keep(t)
	n := nodeWithRows(t)
	const lockRow = "SELECT FROM rows WHERE id = 1 FOR UPDATE"
	locker := n.openSession(createEvents, "BEGIN", lockEvents)
	writer := n.openSession("BEGIN", lockRow)
	codes := make(chan string)
	for s, statement := range map[openSession]string{locker: lockRow, writer: insertEvent} {
		go func() {
			_, code := s.try(statement)
			codes <- code
		}()
	}
	if both := <-codes + <-codes; both != "40P01" {
		t.Errorf("they have ended with %q", both)
	}
}

func TestLockTableKeepsOutEveryWayToInsertOnEveryNode(t *testing.T) {
	t.Parallel()
	nodes := threeRegions(t)
	locker := nodes[0].openSession("CREATE TABLE events (id serial, note text) PARTITION BY LIST (note)",
		"CREATE TABLE part PARTITION OF events DEFAULT", "CREATE TABLE source (n int)",
		"CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN "+insertEvent+"; RETURN NEW; END'",
		"CREATE TRIGGER post AFTER INSERT ON source FOR EACH ROW EXECUTE FUNCTION post()")
	early := nodes[1].openSession("BEGIN", insertEvent)
	writer := nodes[2].openSession(insertEvent, "SET lock_timeout = '300ms'")
	locked := locker.later("BEGIN READ ONLY;" + lockEvents + "; SELECT FROM events")
	nodes[0].awaitWaiters("1")
	early.ends("COMMIT", "")
	if got := <-locked; got != "SELECT 2" {
		t.Fatalf("the locker got %s", got)
	}
	for _, statement := range []string{
		insertEvent, "INSERT INTO part DEFAULT VALUES", "INSERT INTO source VALUES (1)", "UPDATE events SET id = DEFAULT",
		"INSERT INTO events VALUES (nextval('events_id_seq'))", "DO 'BEGIN " + insertEvent + "; END'",
		"MERGE INTO events USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES",
	} {
		writer.ends(statement, "55P03")
	}
	_, err := writer.conn.PgConn().CopyFrom(t.Context(), strings.NewReader("x\n"), "COPY events (note) FROM STDIN")
	fails(t, err, "55P03")
}

func TestLockTableOnlyKeepsOutInsertsThroughTheParent(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession("CREATE TABLE events (id serial, note text) PARTITION BY LIST (note)",
		"CREATE TABLE part PARTITION OF events DEFAULT", "BEGIN", "LOCK TABLE ONLY events IN SHARE MODE")
	n.openSession().ends(impatiently+insertEvent, "55P03")
}

// That is how a writer that draws before it inserts keeps its order in PostgreSQL.
func TestLockTableKeepsOutADrawUnderRowExclusiveMode(t *testing.T) {
	n := nodeWithRows(t)
	writer := n.openSession(createEvents, "BEGIN", "LOCK TABLE events IN ROW EXCLUSIVE MODE", "SELECT nextval('events_id_seq')")
	n.openSession(inHaste, lockEvents, "ROLLBACK")
	writer.ends("INSERT INTO events VALUES (1)", "")
	writer.ends("COMMIT", "40001")
}

// The first transaction finds the gate open, and the second closed.
func TestAReturnFromLockTableDoesNotRefuseEarlierInserts(t *testing.T) {
	n := nodeWithRows(t)
	s := n.openSession(createEvents)
	for _, last := range []string{"SELECT 1", "SELECT 1", lockEvents} {
		for _, statement := range []string{"BEGIN", insertEvent, "SAVEPOINT a", lockEvents, "ROLLBACK TO a", insertEvent, last, "COMMIT"} {
			s.ends(statement, "")
		}
		n.openSession("BEGIN", lockEvents, "COMMIT")
	}
}

// Members of groups have drawn when the gate closes. They must run again, and come back to their groups.
func TestAHotRowsWritersOutlastLockTable(t *testing.T) { checkWritersOutlastLockTable(t, "0") }

// They must not wait for the gate to open, which takes longer.
func TestAHotRowsImpatientWritersOutlastLockTable(t *testing.T) {
	checkWritersOutlastLockTable(t, "3s")
}

func checkWritersOutlastLockTable(t *testing.T, lockTimeout string) {
	n := nodeWithRows(t)
	locker := n.openSession(createEvents)
	var stop atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop.Store(true)
	for range 12 {
		s := n.openSession("SET lock_timeout = '" + lockTimeout + "'")
		writers.Go(func() {
			for !stop.Load() {
				// Only an overloaded machine may refuse it.
				if _, code := s.try("SELECT FROM rows WHERE id = 1 FOR UPDATE;" + insertEvent); code != "" && code != "53000" {
					t.Errorf("a writer has got %s", code)
				}
			}
		})
	}
	awaitGroups := func() {
		before := sumOfMetric([]*testNode{n}, "group_members")
		eventually(t, func() error {
			if sumOfMetric([]*testNode{n}, "group_members") < before+50 {
				return errors.New("few transactions have committed in groups")
			}
			return nil
		})
	}
	awaitGroups()
	locker.ends("BEGIN;"+lockEvents, "")
	locker.ends("COMMIT", "")
	awaitGroups()
}

// A schema change takes the lock away. Then id 2 is still under way when id 3 commits, and a poll must not see only 3.
func TestALockerThatHasLostItsLockMissesNoId(t *testing.T) {
	for name, c := range map[string]struct{ begin, move string }{
		"a newer row":    {"BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE"},
		"another table":  {"BEGIN", "LOCK TABLE rows"},
		"the same table": {"BEGIN READ ONLY", lockEvents},
		"no move":        {"BEGIN", "SELECT 1"},
	} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRows(t)
			locker := n.openSession(createEvents, c.begin, lockEvents)
			n.openSession("BEGIN", "CREATE TABLE other ()", insertEvent, "ROLLBACK")
			slow := n.openSession("BEGIN", insertEvent)
			n.openSession(insertEvent, "UPDATE rows SET v = 0 WHERE id = 1")
			tag, code := locker.try(c.move + "; SELECT FROM events")
			if name == "no move" && tag != "SELECT 0" || name != "no move" && code != "40001" {
				t.Errorf("the poll has ended with %q, %q", tag, code)
			}
			locker.ends("ROLLBACK", "")
			slow.ends("COMMIT", "")
		})
	}
}

func TestALockerThatKeepsItsLockMayMoveItsSnapshot(t *testing.T) {
	n := nodeWithRows(t)
	locker := n.openSession(createEvents, "BEGIN", lockEvents)
	var waiting sync.WaitGroup
	defer waiting.Wait()
	writer := n.openSession()
	waiting.Go(func() { writer.ends(insertEvent, "") })
	n.run("UPDATE rows SET v = 0 WHERE id = 1")
	for _, statement := range []string{"SELECT FROM rows WHERE id = 1 FOR UPDATE", "LOCK TABLE rows", lockEvents, "COMMIT"} {
		locker.ends(statement, "")
	}
	for _, statement := range []string{"BEGIN READ ONLY", lockEvents, "LOCK TABLE rows", "COMMIT"} {
		locker.ends(statement, "")
	}
}
