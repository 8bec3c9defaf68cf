package node

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// These need the real lock table. A statement_timeout ends each wait that would otherwise never end.

type openSession struct {
	t    *testing.T
	conn *pgx.Conn
}

func (n *testNode) openSession(statements ...string) openSession {
	conn, err := pgx.Connect(n.t.Context(), "postgres://admin@"+n.SQL+"/regionfast?statement_timeout=40s")
	ok(n.t, err)
	n.t.Cleanup(func() { conn.Close(n.t.Context()) })
	s := openSession{n.t, conn}
	for _, statement := range statements {
		s.ends(statement, "")
	}
	return s
}

// try returns a statement's command tag, or else its SQLSTATE.
func (s openSession) try(statement string) (tag, code string) {
	result, err := s.conn.Exec(s.t.Context(), statement)
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal {
		return "", refusal.Code
	}
	ok(s.t, err)
	return result.String(), ""
}

func (s openSession) ends(statement, wantCode string) {
	s.t.Helper()
	if _, code := s.try(statement); code != wantCode {
		s.t.Fatalf("%s ended with %q, and not with %q", statement, code, wantCode)
	}
}

func nodeWithRows(t *testing.T) *testNode {
	t.Parallel()
	n := ledgerNode(t)
	n.run("CREATE TABLE rows (id int PRIMARY KEY, v int)", "INSERT INTO rows SELECT g, g FROM generate_series(1, 100) g")
	return n
}

func TestAWaitThatHasTimedOutDoesNotGetItsLock(t *testing.T) {
	n := nodeWithRows(t)
	holder := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 2 FOR UPDATE")
	late := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 3 FOR UPDATE", "SAVEPOINT s")
	late.ends("SET LOCAL lock_timeout = '500ms'; SELECT FROM rows WHERE id IN (1, 2, 3) FOR UPDATE", "55P03")
	late.ends("ROLLBACK TO s", "")
	holder.ends("COMMIT", "")
	other := n.openSession()
	other.ends("SELECT FROM rows WHERE id IN (1, 2) FOR UPDATE", "")
	other.ends("SELECT FROM rows WHERE id = 3 FOR UPDATE NOWAIT", "55P03")
}

func TestLockTimeoutEndsTheWaitOfAScan(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession("BEGIN", "UPDATE rows SET v = v + 1 WHERE id = 1")
	scanner := n.openSession("BEGIN", "UPDATE rows SET v = v + 2 WHERE id = 1", "SET lock_timeout = '200ms'")
	scanner.ends("SELECT sum(v) FROM rows", "55P03")
}

func TestNoWaitFailsOnlyForARowThatItSelects(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession("BEGIN", "SELECT FROM rows WHERE id IN (1, 500) FOR UPDATE")
	s := n.openSession()
	s.ends("SELECT FROM rows WHERE id = 1 FOR UPDATE NOWAIT", "55P03")
	s.ends("SELECT FROM rows WHERE id = 1 AND v = 7 FOR UPDATE NOWAIT", "")
	s.ends("SELECT FROM rows WHERE id = 500 FOR UPDATE NOWAIT", "")
}

func TestASchemaChangeTakesRowLocksFromAnIdleTransaction(t *testing.T) {
	for name, change := range map[string][]string{
		"truncate":  {"TRUNCATE rows"},
		"migration": {"BEGIN", "ALTER TABLE rows ADD COLUMN w int", "UPDATE rows SET w = 1", "COMMIT"},
	} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRows(t)
			idle := n.openSession("BEGIN", "SELECT FROM rows WHERE id < 50 FOR UPDATE", "UPDATE rows SET v = 0 WHERE id = 1")
			n.openSession(change...)
			idle.ends("COMMIT", "40001")
		})
	}
}

func TestAUniqueIndexIsBuiltPastAnIdleWriter(t *testing.T) {
	n := nodeWithRows(t)
	for try := 0; ; try++ { // until the writer comes between the build's first step and its backfill
		reader := n.openSession("BEGIN", "SELECT FROM rows") // which makes the first step take its time
		writer := n.openSession()
		built := make(chan error, 1)
		go func() {
			_, err := n.query("CREATE UNIQUE INDEX rows_v ON rows (v)", "statement_timeout=40s")
			built <- err
		}()
		eventually(t, func() error {
			_, err := n.query("SELECT 'rows_v'::regclass")
			return err
		})
		writer.ends("BEGIN; SELECT pg_sleep(0.3)", "")
		writer.try(fmt.Sprintf("UPDATE rows SET v = %d WHERE id = 5", 1000+try))
		reader.try("ROLLBACK")
		ok(t, <-built)
		_, code := writer.try("COMMIT")
		n.expect("SELECT count(*) FROM rows WHERE v > 0", "100")
		if code == "40001" || try == 2 {
			return
		}
		n.run("DROP INDEX rows_v")
	}
}

func TestASchemaChangeTakesNoLockOfAnotherTableInItsGroup(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE TABLE parts (whole int REFERENCES rows, n int, PRIMARY KEY (whole, n))")
	n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE")
	migration := n.openSession("BEGIN", "ALTER TABLE parts ADD COLUMN w int", "SET LOCAL lock_timeout = '2500ms'")
	migration.ends("UPDATE rows SET v = v * 2 WHERE id = 1", "55P03")
}
