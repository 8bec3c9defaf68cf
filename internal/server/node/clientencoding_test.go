package node

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestAnAdditionWhoseRowCannotBeEncodedIsRolledBack(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY, balance bigint, holder text); INSERT INTO t VALUES (1, 100, 'Łukasz')")
	// A try that is run again takes locks, and is then right.
	got := "22P05 100"
	for tries := 0; tries < 20 && got == "22P05 100"; tries++ {
		_, err := n.query("UPDATE t SET balance = balance - 10 WHERE id = 1 RETURNING *", "client_encoding=LATIN1")
		refusal, isRefusal := errors.AsType[*pgconn.PgError](err)
		if !isRefusal {
			t.Fatalf("the UPDATE gave %v", err)
		}
		got = refusal.Code + " " + n.value("SELECT balance FROM t")
	}
	if got != "22P05 100" {
		t.Errorf("the code and the balance are %s", got)
	}
}

func TestAPipelineFollowsAChangeOfEncoding(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE holders (name text)")
	conn := n.connect("admin").PgConn()
	ok(t, conn.Exec(t.Context(), "SET client_encoding = 'LATIN1'").Close())
	var batch pgconn.Batch
	batch.ExecParams("SET client_encoding = 'UTF8'", nil, nil, nil, nil)
	batch.ExecParams("INSERT INTO holders VALUES ('Müller')", nil, nil, nil, nil)
	ok(t, conn.ExecBatch(t.Context(), &batch).Close())
	n.expect("TABLE holders", "Müller")

	n.run(`CREATE FUNCTION to_latin() RETURNS text RETURN set_config('client_encoding', 'LATIN1', false)`)
	batch = pgconn.Batch{}
	batch.ExecParams("SELECT to_latin()", nil, nil, nil, nil)
	batch.ExecParams("INSERT INTO holders VALUES ('\xc3\xbc')", nil, nil, nil, nil)
	fails(t, conn.ExecBatch(t.Context(), &batch).Close(), "0A000")
}
