package session

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"regionfast/internal/kv/memkv"
)

// A statement means the same by whichever route its rows go.

func TestALoadSeesTheSettingsOfItsTransaction(t *testing.T) {
	const settings = "current_setting('regionfast.idempotency_key') || ' ' || current_setting('transaction_read_only')"
	c, _ := loader(t, memkv.New())
	c.out.copyIn = lines(1, 200)
	c.must("CREATE TABLE t (id int, a int, v int, batch text DEFAULT "+settings+")", "SET default_transaction_read_only = on",
		"BEGIN READ WRITE", "SET LOCAL regionfast.idempotency_key = 'file-17'", "COPY t (id, a, v) FROM STDIN",
		"ALTER TABLE t ALTER v TYPE text USING "+settings, "COMMIT")
	c.expect("SELECT batch, v, count(*) FROM t GROUP BY 1, 2", "file-17 off|file-17 off|200; SELECT 1")
}

func TestAStatementHasOneAuditEntryAtAnySize(t *testing.T) {
	c, _ := open(t, "ALTER SYSTEM SET regionfast.audit_log = on", "CREATE TABLE t (id int, a int, v int) WITH (audit = on)",
		"CREATE MATERIALIZED VIEW m WITH (audit = on) AS SELECT * FROM t WHERE id < 1000")
	entries := func(statement string, rows int) string {
		c.out.copyIn = lines(1, rows)
		c.must("DELETE FROM regionfast.audit_log", statement)
		return c.ask("SELECT count(*) FROM regionfast.audit_log WHERE kind = 'write'")
	}
	statements := []string{"COPY t FROM STDIN", "BEGIN; COPY t FROM STDIN; COMMIT", "REFRESH MATERIALIZED VIEW m"}
	var small []string
	for _, statement := range statements {
		small = append(small, entries(statement, 1))
	}
	for i, statement := range statements {
		if large := entries(statement, copyRows+1); large != small[i] {
			t.Errorf("%s has the entries %s if it is large, and %s if it is small", statement, large, small[i])
		}
	}
}

// smallNode returns a node with the thresholds of its memory, of which its statements have 8 MiB.
func smallNode(t *testing.T) *Engine {
	db := memkv.New()
	e := NewEngine(Config{DB: db, Cluster: db, Node: 1, Memory: 16 << 20})
	if err := e.lease.Renew(t.Context()); err != nil {
		t.Fatal(err)
	}
	e.surveyWideSlots(t.Context())
	return e
}

func TestAFewWideRowsMayTakeMoreThanTheNodesMemory(t *testing.T) {
	const query = " SELECT i, repeat('x', 10000) FROM generate_series(1, 2000) i"
	for _, statement := range []string{
		"CREATE TABLE u AS", "CREATE MATERIALIZED VIEW u AS", "BEGIN; CREATE TABLE u (id int, note text); INSERT INTO u",
	} {
		c := connect(t, smallNode(t))
		c.must(statement + query)
		c.expect("SELECT count(*) FROM u", "2000; SELECT 1")
	}
}

// Each COPY would fit by itself, and begins while the one before it holds all its data.
func TestCopiesIntoEmptyTablesLeaveEachOtherRoom(t *testing.T) {
	e := smallNode(t)
	data := strings.ReplaceAll(lines(1, 3000), "\n", "\t"+strings.Repeat("x", 1000)+"\n")
	var copyInto func(table int)
	copyInto = func(table int) {
		if table == 4 {
			return
		}
		c := connect(t, e)
		c.must(fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY, a int, v int, note text)", table), "BEGIN")
		c.client = slowToEnd{c.out, func() { copyInto(table + 1) }}
		if got := c.copyIn(fmt.Sprintf("COPY t%d FROM STDIN", table), data); got != "COPY 3000" {
			t.Errorf("COPY number %d gave %s", table, got)
		}
		c.must("COMMIT")
	}
	copyInto(1)
}

// slowToEnd is a client that does something else before it ends the data of a COPY.
type slowToEnd struct {
	*recorder
	meanwhile func()
}

func (c slowToEnd) CopyIn(binary bool, columns int) (io.Reader, error) {
	data, err := c.recorder.CopyIn(binary, columns)
	return io.MultiReader(data, c), err
}

func (c slowToEnd) Read([]byte) (int, error) {
	c.meanwhile()
	return 0, io.EOF
}

func TestACopyIntoAPublishedTableNeverConflictsWithItself(t *testing.T) {
	const plain = "CREATE TABLE t (id int PRIMARY KEY, a int, v int)"
	for _, test := range []struct{ tables, before, want string }{
		{plain, "BEGIN; TRUNCATE t; INSERT INTO t VALUES (0)", "COPY 200"},
		{plain, "BEGIN; INSERT INTO t VALUES (0)", "COPY 200"},
		{twoPartitions, "INSERT INTO t VALUES (0)", "ERROR 54000"},
	} {
		c, _ := loader(t, memkv.New())
		c.must(test.tables, "CREATE PUBLICATION p FOR TABLE t", test.before)
		if got := c.copyIn("COPY t FROM STDIN", lines(1, 200)); got != test.want {
			t.Errorf("after %s, the COPY gave %s", test.before, got)
		}
	}
}

func TestAMigrationTakesAPublishedTableOfAnySizeThatItHasWritten(t *testing.T) {
	for _, change := range []string{"ALTER TABLE t ALTER v TYPE numeric", "CREATE INDEX ON t (note, v)"} {
		c := connect(t, smallNode(t))
		c.must("CREATE TABLE t (id int PRIMARY KEY, v int, note text)",
			"INSERT INTO t SELECT i, i, repeat('x', 1000) FROM generate_series(1, 10000) i", "CREATE PUBLICATION p FOR TABLE t",
			"BEGIN", "UPDATE t SET v = 0 WHERE id = 1", change)
		if len(c.txn.loads) != 1 {
			t.Errorf("%s has made %d loads", change, len(c.txn.loads))
		}
		c.expect("COMMIT; SELECT count(*), min(v) FROM t WHERE note > 'x'", "COMMIT; 10000|0; SELECT 1")
	}
}

func TestALockingCursorSkipsARowThatIsDeletedAfterALargeCopy(t *testing.T) {
	c, _ := loader(t, memkv.New())
	c.out.copyIn = lines(3, 200)
	c.must("CREATE TABLE t (id int PRIMARY KEY, a int, v int); INSERT INTO t VALUES (1), (2)", "BEGIN",
		"DECLARE c CURSOR FOR SELECT id FROM t FOR UPDATE", "COPY t FROM STDIN", "DELETE FROM t WHERE id = 1")
	c.expect("FETCH ALL c", "2; FETCH 1")
}

func TestRowsWithNoPrimaryKeyKeepTheirOrderThroughLoads(t *testing.T) {
	c, _ := loader(t, memkv.New())
	c.must("CREATE TABLE t AS SELECT i FROM generate_series(1, 200) i ORDER BY i DESC", "ALTER TABLE t ALTER i TYPE text")
	c.expect("SELECT * FROM t LIMIT 2", "200; 199; SELECT 2")
}
