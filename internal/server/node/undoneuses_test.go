package node

import "testing"

const undoneInsert = "SAVEPOINT s; INSERT INTO rows VALUES (-1, 0); ROLLBACK TO s"

func TestAnUndoneWriteHoldsUpNoLockTable(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE TABLE notes (id serial)")
	writer, locker := n.openSession(), n.openSession("SET lock_timeout = '20s'")
	for _, c := range []struct{ undone, code string }{
		{undoneInsert, ""}, // at an open gate
		{undoneInsert, ""}, // at a closed one
		{"SELECT count(*) FROM rows; ROLLBACK TO first", ""},
		{"INSERT INTO rows VALUES (-nextval('notes_id_seq'), 0); ROLLBACK TO first", ""},
		{"INSERT INTO rows VALUES (-1, 0), (-1, 0)", "23505"},
		{"DO $$BEGIN INSERT INTO rows VALUES (-1, 0), (-1, 0); EXCEPTION WHEN unique_violation THEN NULL; END$$", ""},
		{"INSERT INTO rows VALUES (-1, 0); LOCK rows; ROLLBACK TO first", ""},
		{"INSERT INTO rows VALUES (-1, 0); SAVEPOINT s; LOCK rows; ROLLBACK TO s; ROLLBACK TO first", ""},
	} {
		t.Log(c.undone)
		writer.ends("BEGIN; INSERT INTO notes DEFAULT VALUES; SAVEPOINT first", "")
		writer.ends(c.undone, c.code)
		locker.ends("BEGIN; LOCK rows", "")
		writer.ends("ROLLBACK TO first; COMMIT", "")
		locker.ends("COMMIT", "")
	}
}

// The row that was in the insert's way stays locked, and so its table stays in use.
func TestAnUndoneDuplicateHoldsUpNoLockTable(t *testing.T) {
	n := nodeWithRows(t)
	for _, c := range []struct{ name, undone, code string }{
		{"an error", "INSERT INTO rows VALUES (1, 0)", "23505"},
		{"a handler", "DO $$BEGIN INSERT INTO rows VALUES (1, 0); EXCEPTION WHEN unique_violation THEN NULL; END$$", ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			writer, locker := n.openSession("BEGIN; SAVEPOINT first"), n.openSession("BEGIN")
			writer.t, locker.t = t, t
			defer locker.ends("ROLLBACK", "")
			defer writer.ends("ROLLBACK TO first; COMMIT", "")
			writer.ends(c.undone, c.code)
			expectKnownAnswer(t, "TV2", <-locker.later("LOCK rows NOWAIT"), "LOCK TABLE", "55P03")
		})
	}
}

func TestAWriteBeforeOrAfterAnUndoneOneHoldsUpLockTable(t *testing.T) {
	const insert = "INSERT INTO rows VALUES (-2, 0)"
	n := nodeWithRows(t)
	writer, locker := n.openSession(), n.openSession()
	for _, writes := range []string{insert + ";" + undoneInsert, undoneInsert + ";" + insert} {
		writer.ends("BEGIN;"+writes, "")
		locker.ends("BEGIN; LOCK rows IN SHARE MODE NOWAIT", "55P03")
		locker.ends("ROLLBACK", "")
		writer.ends("ROLLBACK", "")
	}
	for range 2 { // at an open gate, and at a closed one
		writer.ends("BEGIN;"+undoneInsert, "")
		locker.ends("BEGIN; LOCK rows IN SHARE MODE", "")
		writer.ends("SET LOCAL lock_timeout = 100;"+insert, "55P03")
		locker.ends("COMMIT", "")
		writer.ends("ROLLBACK", "")
	}
}

// Or else the locker would wait for the row, and its holder for the table.
func TestATableStaysInUseWhileAnUndoneWriteKeepsItsRow(t *testing.T) {
	for name, c := range map[string]struct{ undone, code string }{
		"duplicate": {"INSERT INTO rows VALUES (1, 0)", "23505"},
		"handler":   {"DO $$BEGIN INSERT INTO rows VALUES (1, 0); EXCEPTION WHEN unique_violation THEN NULL; END$$", ""},
		"update":    {"UPDATE rows SET v = 0 WHERE id = 1", ""},
		"addition":  {"UPDATE rows SET v = v + 1 WHERE id = 1", ""},
		"share":     {"SELECT FROM rows WHERE id = 1 FOR SHARE", ""},
	} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRows(t)
			writer, locker := n.openSession(), n.openSession()
			for range 2 { // at an open gate, and at a closed one
				writer.ends("BEGIN; SAVEPOINT s", "")
				writer.ends(c.undone, c.code)
				writer.ends("ROLLBACK TO s", "")
				locker.ends("BEGIN; LOCK rows IN EXCLUSIVE MODE NOWAIT", "55P03")
				locker.ends("ROLLBACK; BEGIN", "")
				locked := locker.later("LOCK rows IN EXCLUSIVE MODE; UPDATE rows SET v = v + 8; COMMIT")
				n.awaitWaiters("1")
				expectCommits(t, writer.later("UPDATE rows SET v = v + 9 WHERE id = 1; COMMIT"), locked)
			}
		})
	}
}
