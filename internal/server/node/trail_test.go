package node

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestTheFeedHasWhatATransactionHasOverwritten(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE u (id int PRIMARY KEY, v int UNIQUE);
		CREATE TABLE bare (v int); CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t ON DELETE CASCADE);
		CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY LIST (id);
		CREATE TABLE p1 PARTITION OF parts FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF parts FOR VALUES IN (2);
		CREATE TABLE outbox (id int PRIMARY KEY);
		CREATE FUNCTION forget() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM outbox; RETURN NULL; END';
		CREATE TRIGGER forget AFTER INSERT ON outbox FOR EACH ROW EXECUTE FUNCTION forget();
		INSERT INTO t VALUES (1, 0); INSERT INTO u VALUES (1, 1), (2, 2), (3, 3);
		CREATE PUBLICATION p FOR ALL TABLES`)
	const add = "UPDATE t SET v = v + 1 WHERE id = 1;"
	n.expectFeed(
		[2]string{"INSERT INTO t VALUES (9, 9); INSERT INTO t VALUES (8, 8); DELETE FROM t WHERE id > 1",
			"I t[9 9], I t[8 8], D t[8 ], D t[9 ]"},
		[2]string{add + add + add, "U t[1 1], U t[1 2], U t[1 3]"},
		[2]string{add + "INSERT INTO child VALUES (1, 1)", "U t[1 4], I child[1 1]"},
		[2]string{add + "SELECT * FROM t WHERE id = 1;" + add, "U t[1 5], U t[1 6]"},
		[2]string{"BEGIN;" + add + "SAVEPOINT a;" + add + add + "ROLLBACK TO a; UPDATE t SET v = 0; COMMIT",
			"U t[1 7], U t[1 0]"},
		[2]string{"DELETE FROM t; INSERT INTO t VALUES (1, 1)", "D t[1 ], D child[1 ], I t[1 1]"},
		[2]string{"WITH gone AS (DELETE FROM t RETURNING id) INSERT INTO t SELECT id, 2 FROM gone", "D t[1 ], I t[1 2]"},
		[2]string{"UPDATE t SET id = 2; UPDATE t SET id = 1", "D t[1 ], I t[2 2], D t[2 ], I t[1 2]"},
		[2]string{"INSERT INTO t VALUES (5, 0); INSERT INTO t VALUES (5, 0) ON CONFLICT (id) DO UPDATE SET v = t.v + 1",
			"I t[5 0], U t[5 1]"},
		[2]string{"INSERT INTO bare VALUES (1); UPDATE bare SET v = 2; DELETE FROM bare",
			"I bare[1], U bare[2], D bare[2]"},
		[2]string{"INSERT INTO parts VALUES (1); UPDATE parts SET id = 2", "I p1[1], D p1[1], I p2[2]"},
		[2]string{"INSERT INTO outbox VALUES (1)", "I outbox[1], D outbox[1]"},
		[2]string{`DO 'BEGIN INSERT INTO t VALUES (6, 0); BEGIN DELETE FROM t; RAISE ''no''; EXCEPTION WHEN OTHERS THEN END;
			DELETE FROM t WHERE id = 6; END'`, "I t[6 0], D t[6 ]"},
		// A subscriber checks its unique index after each of these.
		[2]string{"UPDATE u SET v = 0 WHERE id = 3; UPDATE u SET v = 3 WHERE id = 2; UPDATE u SET v = 2 WHERE id = 3",
			"U u[3 0], U u[2 3], U u[3 2]"},
	)
}

func TestTheFeedHasWhatASchemaChangeHasOverwritten(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE large (id int PRIMARY KEY);
		CREATE TABLE hidden (id int PRIMARY KEY); INSERT INTO large SELECT generate_series(1, 20000);
		CREATE PUBLICATION p FOR TABLE t, large`)
	const leave, join = "ALTER PUBLICATION p DROP TABLE t;", "ALTER PUBLICATION p ADD TABLE t;"
	n.expectFeed(
		[2]string{"INSERT INTO t VALUES (1, 1); TRUNCATE t", "I t[1 1], T t[]"},
		[2]string{"INSERT INTO large VALUES (0); TRUNCATE large; INSERT INTO large VALUES (0)",
			"I large[0], T large[], I large[0]"},
		[2]string{"TRUNCATE t; TRUNCATE t; INSERT INTO t VALUES (2, 2); TRUNCATE t; INSERT INTO t VALUES (2, 3)",
			"T t[], I t[2 2], T t[], I t[2 3]"},
		[2]string{"BEGIN; UPDATE t SET v = 4; SAVEPOINT a; TRUNCATE t; ROLLBACK TO a; UPDATE t SET v = 5; COMMIT",
			"U t[2 4], U t[2 5]"},
		[2]string{"UPDATE t SET v = 6; ALTER TABLE t ADD w int DEFAULT 7; UPDATE t SET v = 8; ALTER TABLE t DROP w",
			"U t[2 6], U t[2 8 7]"},
		[2]string{`INSERT INTO t VALUES (3, 3), (4, 4); DELETE FROM t WHERE id IN (2, 3);
			ALTER TABLE t ALTER v TYPE text USING v * 10; UPDATE t SET v = 'x'`,
			"I t[3 3], I t[4 4], D t[2 ], D t[3 ], U t[4 40], U t[4 x]"},
		[2]string{"INSERT INTO t VALUES (5); DELETE FROM t WHERE id = 5;" + leave + "DELETE FROM t;" + join,
			"I t[5 ], D t[5 ]"},
		[2]string{`INSERT INTO hidden VALUES (1); ALTER TABLE hidden RENAME TO shown;
			ALTER PUBLICATION p ADD TABLE shown; DELETE FROM shown`, "I shown[1], D shown[1]"},
		[2]string{"CREATE TABLE new (id int PRIMARY KEY, v int); ALTER PUBLICATION p ADD TABLE new;" +
			"INSERT INTO new VALUES (1, 1); UPDATE new SET v = 2; DROP TABLE new", "I new[1 1], U new[1 2]"},
		[2]string{`CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql
			AS 'BEGIN INSERT INTO shown VALUES (7); DELETE FROM shown; RETURN NULL; END';
			CREATE TRIGGER tell AFTER TRUNCATE ON t EXECUTE FUNCTION tell()`, ""},
		[2]string{"TRUNCATE t", "T t[], I shown[7], D shown[7]"},
		[2]string{"CREATE TRIGGER warn BEFORE TRUNCATE ON t EXECUTE FUNCTION tell()", ""},
		[2]string{"TRUNCATE t", "I shown[7], D shown[7], T t[], I shown[7], D shown[7]"},
		[2]string{"TRUNCATE shown, t", "I shown[7], D shown[7], T t[], T shown[], I shown[7], D shown[7]"},
		[2]string{"DROP TRIGGER tell ON t; TRUNCATE shown, t", "I shown[7], D shown[7], T t[], T shown[]"},
		[2]string{`CREATE FUNCTION told() RETURNS int LANGUAGE sql
			AS 'INSERT INTO shown VALUES (8); DELETE FROM shown; SELECT 1'`, ""},
		[2]string{"CREATE TABLE copied AS SELECT told()", "I shown[8], D shown[8]"},
		[2]string{"BEGIN; ALTER TABLE copied ADD more int DEFAULT told(); COMMIT", "I shown[8], D shown[8]"},
	)
}

func TestTheFeedHasEveryMemberOfAGroupInItsOrder(t *testing.T) {
	t.Parallel()
	nodes := threeRegions(t)
	n := nodes[0]
	n.run(hotLedger, "CREATE PUBLICATION p FOR TABLE accounts, entries",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	stop := keepHot(t, nodes)
	eventually(t, func() error {
		if sumOfMetric(nodes, "group_members")-sumOfMetric(nodes, "groups") < 200 {
			return errors.New("few transactions have shared a group")
		}
		return nil
	})
	stop()

	lines, _, err := n.readFeed("admin", "s", 0)
	ok(t, err)
	changes := strings.Split(strings.Join(lines, ", "), ", ")
	balance := 0
	for posting := range slices.Chunk(changes, 2) {
		balance++
		slices.Sort(posting) // one that commits alone has its changes in another order
		hasEntry := strings.HasSuffix(posting[0], fmt.Sprintf(" %d plain]", balance))
		if !hasEntry || posting[len(posting)-1] != fmt.Sprintf("U accounts[1 %d]", balance) {
			t.Fatalf("posting %d is %q in the feed", balance, posting)
		}
	}
	n.expect("SELECT balance FROM accounts", fmt.Sprint(balance))
}

// keepsOverwrittenRows reports whether a commit carries a megabyte that it has inserted into a table and deleted again.
func (n *testNode) keepsOverwrittenRows(table string) bool {
	sent := func() (bytes float64) {
		_, page := get(plainClient, "http://"+n.HTTP+"/metrics")
		for line := range strings.Lines(page) {
			if strings.HasPrefix(line, "regionfast_network_sent_bytes_total") {
				value, err := strconv.ParseFloat(strings.Fields(line)[1], 64)
				ok(n.t, err)
				bytes += value
			}
		}
		return bytes
	}
	before := sent()
	n.run("INSERT INTO " + table + " SELECT 0, string_agg(md5(i::text), '') FROM generate_series(1, 32768) i; DELETE FROM " + table)
	return sent()-before > 400<<10 // if it is compressed
}

func (n *testNode) awaitNoTrails(table string) {
	n.t.Helper()
	eventually(n.t, func() error {
		if n.keepsOverwrittenRows(table) {
			return errors.New("a table that is not published still has trails")
		}
		return nil
	})
}

func TestOnlyOverwrittenRowsThatAFeedMayReadLeaveTrails(t *testing.T) {
	t.Parallel()
	nodes := threeRegions(t)
	n, other := nodes[0], nodes[1]
	n.run("CREATE TABLE t (id int PRIMARY KEY, filler text); CREATE PUBLICATION p",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	n.expectFeedFrom("s", 0, "")
	// A node takes a moment to find out that there is no slot of test_decoding, but none to hear of a new one.
	n.awaitNoTrails("t")
	other.run("SELECT lsn FROM pg_create_logical_replication_slot('text', 'test_decoding')")
	if !n.keepsOverwrittenRows("t") {
		t.Error("a slot that sends every table would miss a row")
	}
	other.run("SELECT pg_drop_replication_slot('text')")
	n.awaitNoTrails("t")
	other.run("ALTER PUBLICATION p ADD TABLE t")
	n.run("INSERT INTO t VALUES (0, 'a'); DELETE FROM t")
	n.expectFeedFrom("s", 0, "I t[0 a], D t[0 ]")
}
