package node

import (
	"cmp"
	"errors"
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
)

func TestSharersAndAdditionsTakeTurns(t *testing.T) {
	const share, add = "SELECT v FROM rows WHERE id = 1 FOR SHARE", "UPDATE rows SET v = v + 1 WHERE id = 1"
	n := nodeWithRows(t)
	for _, c := range []struct{ held, before, sent string }{
		{share, "SELECT", add}, {share, "BEGIN; SELECT FROM rows WHERE id = 2", add}, {add, "BEGIN", share},
	} {
		const value = "SELECT v FROM rows WHERE id = 1"
		before := n.openSession().integer(value)
		holder := n.openSession("BEGIN", c.held)
		other := n.openSession("SET lock_timeout = '200ms'", c.before)
		other.ends(c.sent, "55P03")
		other.ends("ROLLBACK; RESET lock_timeout", "")
		holder.ends("COMMIT", "")
		other.ends(c.sent, "")
		if after := other.integer(value); after != before+1 {
			t.Errorf("one addition has taken the row from %d to %d", before, after)
		}
	}
}

// awaitWaiters returns once so many sessions wait for locks.
func (n *testNode) awaitWaiters(count string) {
	eventually(n.t, func() error {
		if got := n.value("SELECT count(DISTINCT pid) FROM pg_locks WHERE NOT granted"); got != count {
			return errors.New(got + " sessions wait")
		}
		return nil
	})
}

// later runs a statement in the background, and gives its tag or the code of its error.
func (s openSession) later(statement string) <-chan string {
	ended := make(chan string, 1)
	go func() {
		tag, code := s.try(statement)
		ended <- cmp.Or(code, tag)
	}()
	return ended
}

func TestLocksKeepOutWhomTheyKeepOutInPostgreSQL(t *testing.T) {
	t.Parallel()
	const keyShare, remove = "SELECT FROM rows WHERE id = 2 FOR KEY SHARE", "DELETE FROM rows WHERE id = 2"
	const read, write = "SELECT v FROM rows WHERE id = 2", "UPDATE rows SET v = v * 2 WHERE id = 2"
	nodes := threeRegions(t)
	nodes[0].run("CREATE TABLE rows (id int PRIMARY KEY, v int, u int UNIQUE)", "INSERT INTO rows VALUES (2, 0, 2)",
		"CREATE TABLE whole (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF whole DEFAULT",
		"INSERT INTO whole VALUES (1)")
	holder, other := nodes[1].openSession(), nodes[2].openSession()
	for _, c := range []struct{ held, keptOut, let string }{
		{remove, keyShare, read}, // before anybody has shared a key of the table
		{keyShare, remove, write},
		{keyShare, "UPDATE rows SET u = 7", "UPDATE rows SET u = u, v = v + 1"},
		{keyShare, "SELECT FROM rows FOR UPDATE NOWAIT", "SELECT FROM rows FOR NO KEY UPDATE"},
		{remove, keyShare, read},
		{"SELECT FROM whole FOR KEY SHARE", "DELETE FROM part", "SELECT FROM part"},
		{write, "BEGIN; LOCK rows IN SHARE MODE", keyShare},
		{read, "BEGIN; LOCK rows NOWAIT", "BEGIN; LOCK rows IN EXCLUSIVE MODE"},
		{"LOCK rows IN SHARE MODE", "ALTER TABLE rows ADD w int", keyShare},
		{"LOCK rows IN EXCLUSIVE MODE", keyShare, read},
		{"LOCK rows", read, "GRANT SELECT ON rows TO PUBLIC"},
		{"LOCK rows", "DROP TABLE rows", "CREATE TABLE others ()"},
		{"LOCK rows", "DO 'BEGIN TRUNCATE rows; END'", "SELECT FROM others"},
	} {
		holder.ends("BEGIN", "")
		holder.ends(c.held, "")
		other.ends("SET lock_timeout = '100ms'", "")
		other.ends(c.keptOut, "55P03")
		other.ends("ROLLBACK; RESET lock_timeout", "")
		other.ends(c.let, "")
		other.ends("ROLLBACK", "")
		holder.ends("ROLLBACK", "")
	}
}

func TestLockTableWaitsForTheWritersUnderWay(t *testing.T) {
	slowtest.Keep(t)
	n := nodeWithRows(t)
	writer := n.openSession("BEGIN", "INSERT INTO rows VALUES (-1, 0)")
	locker := n.openSession("BEGIN")
	locked := locker.later("LOCK rows IN SHARE MODE; SELECT FROM rows WHERE id < 0")
	n.awaitWaiters("1")
	late := n.openSession().later("INSERT INTO rows VALUES (-3, 0)")
	n.awaitWaiters("2")
	writer.ends("INSERT INTO rows VALUES (-2, 0); COMMIT", "")
	if got := <-locked; got != "SELECT 2" {
		t.Errorf("the locker got %s", got)
	}
	locker.ends("COMMIT", "")
	if got := <-late; got != "INSERT 0 1" {
		t.Errorf("the late writer got %s", got)
	}
}

func TestAReaderThatHasWaitedForLockTableSeesWhatItsHolderDid(t *testing.T) {
	n := nodeWithRows(t)
	early := n.openSession("BEGIN", "SELECT FROM rows")
	locker := n.openSession("BEGIN")
	locked := locker.later("LOCK rows")
	n.awaitWaiters("1")
	const read = "SELECT FROM rows r WHERE r::text = '(-1,0,7)'"
	readers := []<-chan string{n.openSession().later(read), n.openSession("BEGIN").later(read),
		n.openSession("BEGIN READ ONLY").later(read)}
	n.awaitWaiters("4")
	early.ends("UPDATE rows SET v = 1 WHERE id = 1; COMMIT", "") // it goes ahead of a locker that waits for it
	if got := <-locked; got != "LOCK TABLE" {
		t.Fatalf("the locker got %s", got)
	}
	locker.ends("ALTER TABLE rows ADD w int; INSERT INTO rows VALUES (-1, 0, 7); COMMIT", "")
	for i, reader := range readers {
		if got := <-reader; got != "SELECT 1" {
			t.Errorf("reader %d got %s", i, got)
		}
	}
}

func TestADeadlockWithAWriterUnderWayIsFound(t *testing.T) {
	n := nodeWithRows(t)
	writer := n.openSession("BEGIN", "INSERT INTO rows VALUES (-1, 0)")
	locked := n.openSession("BEGIN", "SELECT pg_advisory_xact_lock(1)").later("LOCK rows IN SHARE MODE")
	n.awaitWaiters("1")
	if both := <-writer.later("SELECT pg_advisory_xact_lock(1)") + <-locked; strings.Count(both, "40P01") != 1 {
		t.Errorf("they ended with %q", both)
	}
}

func TestAKeySharerThatHasWaitedMissesTheDeletedRow(t *testing.T) {
	n := nodeWithRows(t)
	for _, id := range []string{"1", "2"} { // the first is before anybody has shared a key of the table
		remover := n.openSession("BEGIN", "DELETE FROM rows WHERE id = "+id)
		sharer := n.openSession("BEGIN")
		shared := sharer.later("SELECT FROM rows WHERE id = " + id + " FOR KEY SHARE")
		n.awaitWaiters("1")
		remover.ends("COMMIT", "")
		if got := <-shared; got != "SELECT 0" {
			t.Errorf("the sharer of row %s got %s", id, got)
		}
		sharer.ends("SELECT FROM rows WHERE id = 3 FOR KEY SHARE", "")
		n.expect("SELECT count(*) FROM (SELECT FROM rows WHERE id + 0 = 3 FOR UPDATE SKIP LOCKED) s", "0")
	}
}

func TestLockTableKeepsOutTheWritersOfIdempotencyKeys(t *testing.T) {
	const pay = "BEGIN; SET LOCAL regionfast.idempotency_key = 'k'; UPDATE rows SET v = v + 1 WHERE id = 1; COMMIT"
	n := nodeWithRows(t)
	locker := n.openSession("BEGIN", "LOCK regionfast.idempotency_keys IN SHARE MODE")
	n.openSession("SET lock_timeout = '100ms'").ends(pay, "55P03")
	locker.ends("COMMIT", "")
	n.openSession(pay)
}
