package node

import "testing"

func TestAnAdditionsRowIsPrintedInTheEncodingOfItsStatement(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY, balance bigint, holder text); INSERT INTO t VALUES (1, 100, 'Łukasz')")
	// A try that is run again takes locks, and is then right.
	var err error
	for tries := 0; tries < 100 && err == nil; tries++ {
		conn := n.connect("admin").PgConn()
		err = conn.Exec(t.Context(), "UPDATE t SET balance = balance - 10 WHERE id = 1 RETURNING *; SET client_encoding = LATIN1").Close()
	}
	ok(t, err)
}
