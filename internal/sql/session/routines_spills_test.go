package session

import (
	"strings"
	"testing"
)

func TestWhateverReadsAheadOfItsReaderSpills(t *testing.T) {
	c, folder := withDisk(t, 1<<30)
	c.must("CREATE FUNCTION same(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'")
	c.engine.budget.SetLimit(3 << 20)
	expectSpills := func(name string, work func()) {
		before := folder.Written()
		work()
		c.must("ROLLBACK")
		if folder.Written() == before || folder.Used() != 0 {
			t.Errorf("%s has spilled %d bytes, and left %d", name, folder.Written()-before, folder.Used())
		}
	}
	// Each row must come once, whole and in its place.
	const check = "n := n + 1; ASSERT e.id = n AND e.memo = repeat(md5(n::text), 30) AND e.pair[1] = n;"
	const done = "ASSERT n = 6000;"
	for body, want := range map[string]string{
		"FOR e IN TABLE t LOOP " + check + " END LOOP;" + done:                                                "DO",
		"FOR e IN EXECUTE 'TABLE t' LOOP " + check + " END LOOP;" + done:                                      "DO",
		"FOR e IN SELECT *, same(id) FROM t LOOP " + check + " END LOOP;" + done:                              "DO",
		"FOR e IN SELECT *, same(id) FROM t LOOP " + check + " COMMIT; END LOOP;" + done:                      "DO",
		"FOR e IN every LOOP " + check + " END LOOP;" + done:                                                  "DO",
		"OPEN c FOR SELECT *, same(id) FROM t; MOVE FORWARD 5999 FROM c; FETCH c INTO e; ASSERT e.id = 6000;": "DO",
		"OPEN c SCROLL FOR TABLE t; MOVE LAST FROM c; FETCH FIRST FROM c INTO e; " + check:                    "DO",
		"FOR e IN TABLE t LOOP EXIT; END LOOP;":                                                               "DO",
		"FOR e IN TABLE t LOOP RAISE 'stop'; END LOOP;":                                                       "ERROR P0001",
		"FOR e IN SELECT *, 1 / (5900 - id) FROM t LOOP " + check + " END LOOP;":                              "ERROR 22012",
		"OPEN c FOR SELECT *, 1 / (5900 - id) FROM t;":                                                        "DO",
		"OPEN c FOR SELECT *, 1 / (5900 - id) FROM t; MOVE FORWARD ALL FROM c;":                               "ERROR 22012",
	} {
		expectSpills(body, func() {
			c.expect("DO $$ DECLARE e record; n int := 0; c refcursor; every CURSOR FOR TABLE t; BEGIN "+body+" END $$", want)
		})
	}
	for _, query := range []string{"SELECT *, same(id) FROM t", "SELECT *, random() FROM t", "SELECT * FROM t WHERE same(id) > 0"} {
		expectSpills(query, func() {
			c.must("BEGIN", "DECLARE c CURSOR FOR "+query)
			c.expect("MOVE ALL c", "MOVE 6000")
		})
	}
}

func TestALoopThatRunsOutOfRoomSeesNoRowTwice(t *testing.T) {
	c, _ := withDisk(t, 500<<10)
	c.expect(`DO $$ DECLARE e record; n int := 0; BEGIN
		FOR e IN TABLE t LOOP n := n + 1; ASSERT e.id = n; END LOOP; END $$`, "ERROR 53100")
}

func TestAFetchThatIsReadInPartsSpills(t *testing.T) {
	c, folder := withDisk(t, 1<<30)
	c.engine.budget.SetLimit(3 << 20)
	c.must("BEGIN", "DECLARE c NO SCROLL CURSOR FOR SELECT id, memo FROM t")
	got := c.send(Request{Kind: Parse, SQL: "FETCH ALL c"}, Request{Kind: Bind}, Request{Kind: Execute, MaxRows: 1}, Request{Kind: Sync})
	if !strings.HasPrefix(got, "1|") || !strings.HasSuffix(got, "suspended") || folder.Used() == 0 {
		t.Errorf("with %d bytes on the disk, it gave %.40s", folder.Used(), got)
	}
	c.must("COMMIT")
	if folder.Used() != 0 {
		t.Error("the file has outlasted the portal")
	}
}
