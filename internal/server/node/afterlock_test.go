package node

import (
	"fmt"
	"testing"
)

// The lock's last holder has added an event, and has left the locked row as it was.
func TestEveryReadUnderALockSeesItsLastHolder(t *testing.T) {
	const row, advisory = "SELECT FROM rows WHERE id = 1 FOR UPDATE", "SELECT pg_advisory_xact_lock(1)"
	const manyLocks = `DO $$BEGIN FOR i IN 1..300 LOOP
		PERFORM FROM rows WHERE id = 10 + i % 50 FOR UPDATE; PERFORM FROM rows WHERE id = -i; END LOOP; END$$`
	n := nodeWithRows(t)
	holder := n.openSession(createEvents, "CREATE TABLE requests (ref text PRIMARY KEY)",
		`CREATE FUNCTION find(wanted bigint) RETURNS SETOF events LANGUAGE plpgsql AS $$
		BEGIN RETURN QUERY SELECT * FROM events WHERE id = wanted; END$$`)
	reader := n.openSession()
	id := 0
	for _, earlier := range []string{
		"SELECT", "INSERT INTO requests VALUES ('a')", "SET LOCAL regionfast.idempotency_key = 'k'", manyLocks,
	} {
		for _, lock := range []string{
			row, row + " NOWAIT", shareRow, advisory, "UPDATE rows SET v = v + 1 WHERE id = 1", "DELETE FROM rows WHERE id = 1",
		} {
			for _, read := range []string{
				"SELECT * FROM events WHERE id = %d", "SELECT note FROM events WHERE id = %d", "SELECT FROM events WHERE id >= %d",
				"SELECT FROM find(%d)", "DECLARE c CURSOR FOR SELECT FROM events WHERE id >= %d; FETCH ALL FROM c",
			} {
				if earlier == manyLocks && (lock != row && lock != advisory || read[0] == 'D') {
					continue // these are slow, and such a cursor gets 40001
				}
				id++
				reader.endsInTurn("", "BEGIN", earlier, "SELECT * FROM rows WHERE id = 2")
				holder.ends(fmt.Sprintf("%s; %s; INSERT INTO events VALUES (%d)", row, advisory, id), "")
				reader.ends(lock, "")
				if tag, code := reader.try(fmt.Sprintf(read, id)); tag != "SELECT 1" && tag != "FETCH 1" {
					t.Errorf("after %s and %s, %s gave %q and ended with %q", earlier, lock, read, tag, code)
				}
				reader.ends("ROLLBACK", "")
			}
		}
	}
}

// After the pause, the routine's own validation finds the outdated answer, before the end of the statement does.
func TestARoutineUnderALockSeesItsLastHolderAfterAPause(t *testing.T) {
	const lock = "SELECT FROM rows WHERE id = 1 FOR UPDATE"
	n := nodeWithRows(t)
	holder := n.openSession(createEvents, `CREATE FUNCTION find(wanted bigint) RETURNS SETOF events LANGUAGE plpgsql AS $$
		BEGIN RETURN QUERY SELECT * FROM events WHERE id = wanted; END$$`)
	reader := n.openSession("BEGIN", `DO $$BEGIN FOR i IN 1..300 LOOP
		PERFORM FROM rows WHERE id = 10 + i % 50 FOR UPDATE; PERFORM FROM rows WHERE id = -i; END LOOP; END$$`)
	reader.endsInTurn("", "SELECT * FROM rows WHERE id = 2", "SELECT pg_sleep(1)")
	holder.ends(lock+"; INSERT INTO events VALUES (1)", "")
	reader.ends(lock, "")
	if tag, code := reader.try("SELECT FROM find(1)"); tag != "SELECT 1" {
		t.Errorf("the routine gave %q and ended with %q", tag, code)
	}
}

// The transaction remembers what it has been told of a row. It must not say that again once a lock's holder has changed it.
func TestNoAnswerFromBeforeALockIsRepeatedUnderIt(t *testing.T) {
	n := nodeWithRows(t)
	const lock = "SELECT FROM rows WHERE id = 1 FOR UPDATE"
	reader := n.openSession("ALTER TABLE rows ADD note text")
	for read, change := range map[string]string{
		"SELECT * FROM rows WHERE id = 2":                     "UPDATE rows SET v = 0 WHERE id = 2",
		"SELECT v FROM rows WHERE id = 3":                     "UPDATE rows SET v = 0 WHERE id = 3",
		"SELECT FROM rows WHERE id = 200":                     "INSERT INTO rows VALUES (200, 0)",
		"UPDATE rows SET v = v + 1 WHERE id = 201":            "INSERT INTO rows VALUES (201, 0)",
		"UPDATE rows SET v = v - 50 WHERE id = 4 AND v >= 50": "UPDATE rows SET v = 99 WHERE id = 4",
	} {
		reader.endsInTurn("", "BEGIN", read, lock, read, "ROLLBACK", "BEGIN", read)
		n.openSession(lock + "; " + change)
		reader.endsInTurn("40001", lock, read)
		reader.ends("ROLLBACK", "")
	}
}
