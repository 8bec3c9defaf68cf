package session

import (
	"io"
	"strings"
	"testing"
)

// copyClient shows the data of a COPY TO, and calls a function once, when a COPY of either kind is under way.
type copyClient struct {
	*recorder
	meanwhile func()
}

func (c *copyClient) interrupt() {
	if meanwhile := c.meanwhile; meanwhile != nil {
		c.meanwhile = nil
		meanwhile()
	}
}

func (c *copyClient) CopyIn(binary bool, columns int) (io.Reader, error) {
	c.interrupt()
	return c.recorder.CopyIn(binary, columns)
}

func (c *copyClient) CopyData(data []byte) {
	c.add(string(data))
	c.interrupt()
}

func TestACopyIsNeverReadByOtherColumnsThanItWasSentFor(t *testing.T) {
	const refused = "ERROR 40001"
	for _, change := range []struct{ list, sql, answer string }{
		{"", "DROP a, ADD tax int", refused},
		{"", "ADD note text", refused},
		{"(id, a, v)", "ALTER v TYPE real", refused},
		{"(id, a, v)", "ADD note text", "COPY 300"},
	} {
		for _, begin := range []string{"", "BEGIN"} {
			other, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, a int, v int)")
			c := connect(t, newEngine(t, db, db))
			c.client = &copyClient{c.out, func() { other.must("ALTER TABLE t " + change.sql) }}
			c.must(begin)
			got := c.copyIn("COPY t "+change.list+" FROM STDIN", lines(1, 300))
			if ended := c.ask("COMMIT"); strings.Contains(ended, "ERROR") {
				got = ended
			}
			if got != change.answer && (begin == "" || got != refused) {
				t.Errorf("%s, beside %s: the COPY gave %s, and not %s", begin, change.sql, got, change.answer)
			} else if got == refused {
				other.expect("SELECT count(*) FROM t", "0; SELECT 1")
			}
		}
	}
}

func TestABinaryCopyThatStartsOverHasOneHeader(t *testing.T) {
	for _, change := range []string{"UPDATE t SET v = v + 1", "DELETE FROM t"} {
		other, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1), (2, 2)",
			`CREATE FUNCTION post(row_id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
				IF row_id = 2 THEN UPDATE t SET v = v * 2 WHERE id = 2; END IF;
				RETURN row_id;
			END $$`)
		c := connect(t, newEngine(t, db, db))
		c.client = &copyClient{c.out, func() { other.must(change) }}
		c.must("BEGIN")
		got := c.ask("COPY (SELECT post(id) FROM t) TO STDOUT (FORMAT binary)")
		if !strings.HasPrefix(got, "PGCOPY") || strings.Count(got, "PGCOPY") != 1 || strings.Contains(got, "ERROR") {
			t.Errorf("beside %s, the COPY gave %q", change, got)
		}
	}
}
