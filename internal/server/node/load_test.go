package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/server/backup"
)

// loadedRows are more than one commit of a test's node is expected to take.
const loadedRows = 20_000

type loadingConn struct {
	*pgconn.PgConn
	t *testing.T
}

func (n *testNode) loadingConn() loadingConn {
	conn, err := pgconn.Connect(n.t.Context(), "postgres://admin@"+n.SQL+"/regionfast")
	ok(n.t, err)
	n.t.Cleanup(func() { conn.Close(n.t.Context()) })
	return loadingConn{conn, n.t}
}

// run gives each COPY loadedRows, of an id and a wide text.
func (c loadingConn) run(statements ...string) {
	c.t.Helper()
	for _, statement := range statements {
		if !strings.HasPrefix(statement, "COPY") {
			ok(c.t, c.Exec(c.t.Context(), statement).Close())
			continue
		}
		var data strings.Builder
		for id := 1; id <= loadedRows; id++ {
			fmt.Fprintf(&data, "%d\t%01800d\n", id, id)
		}
		_, err := c.CopyFrom(c.t.Context(), strings.NewReader(data.String()), statement+" FROM STDIN")
		ok(c.t, err)
	}
}

// summary counts the changes of a feed's transaction that follow each other with the same operation and table.
func summary(line string) string {
	var parts []string
	count := 0
	changes := strings.Split(line, ", ")
	for i, change := range changes {
		kind, _, _ := strings.Cut(change, "[")
		count++
		if i+1 == len(changes) || !strings.HasPrefix(changes[i+1], kind+"[") {
			parts = append(parts, fmt.Sprint(count, " ", kind))
			count = 0
		}
	}
	return strings.Join(parts, ", ")
}

func TestTheFeedHasTheRowsOfALoadAtItsCommit(t *testing.T) {
	t.Parallel()
	expectFeedOfLoads(t, [][2]string{
		{"BEGIN; COPY t; ROLLBACK", ""},
		{"BEGIN; COPY t; DELETE FROM t WHERE id = 1; COMMIT", "20000 I t, 1 D t"},
		{"ALTER TABLE t ADD PRIMARY KEY (id)", ""},
		{"BEGIN; ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id); DELETE FROM t WHERE id = 2; COMMIT", "1 D t"},
		{"BEGIN; TRUNCATE t; COPY t; COMMIT", "1 T t, 20000 I t"},
		{"BEGIN; CREATE TABLE u (id int, v text); COPY u; ALTER TABLE u ADD PRIMARY KEY (id); COMMIT", "20000 I u"},
		{"ALTER PUBLICATION p SET (publish = 'insert, delete'); ALTER TABLE t ALTER id TYPE bigint USING -id",
			"20000 D t, 20000 I t"},
		{"INSERT INTO t VALUES (0)", "1 I t"},
	})
}

func TestTheFeedHasALoadWhateverItsTransactionGoesOnToDo(t *testing.T) {
	t.Parallel()
	expectFeedOfLoads(t, [][2]string{
		{"BEGIN; COPY t; TRUNCATE t; COMMIT", "20000 I t, 1 T t"},
		{"BEGIN; COPY t; ALTER TABLE t RENAME TO u; COMMIT", "20000 I t"},
		{"ALTER PUBLICATION p SET (publish = 'insert, update, delete')", ""},
		{"BEGIN; TRUNCATE u; COPY u; COMMIT", "20000 I u"},
		{"ALTER PUBLICATION p SET (publish = 'insert')", ""},
		{"BEGIN; CREATE TABLE t (id int, v text); COPY t; ALTER TABLE t ADD PRIMARY KEY (id); DROP TABLE t; COMMIT",
			"20000 I t"},
		{"CREATE TABLE narrow AS SELECT id, 1 AS n FROM generate_series(1, 20000) id", "20000 I narrow"},
		{"BEGIN; ALTER TABLE narrow ADD PRIMARY KEY (id); ALTER TABLE narrow ALTER n TYPE numeric; COMMIT", ""},
	})
}

func TestAPublishedTableOfAnySizeIsRewrittenAfterItsMigrationHasWrittenIt(t *testing.T) {
	t.Parallel()
	expectFeedOfLoads(t, [][2]string{
		{"ALTER TABLE t ADD PRIMARY KEY (id); COPY t", "20000 I t"},
		{"BEGIN; DELETE FROM t WHERE id = 1; ALTER TABLE t ALTER id TYPE bigint USING -id; DELETE FROM t WHERE id = -2; COMMIT",
			"1 D t, 1 T t, 19999 I t, 1 D t"},
		{"BEGIN; DELETE FROM t WHERE id = -3; CREATE INDEX ON t (v); INSERT INTO t VALUES (0); COMMIT", "1 D t, 1 I t"},
	})
}

func TestAFeedWithoutDeletionsHasNoTruncationThatASubscriberWouldRefuse(t *testing.T) {
	t.Parallel()
	expectFeedOfLoads(t, [][2]string{
		{"ALTER TABLE t ADD PRIMARY KEY (id); COPY t", "20000 I t"},
		{"CREATE TABLE u (t int REFERENCES t) PARTITION BY LIST (t); CREATE TABLE part PARTITION OF u DEFAULT", ""},
		{"ALTER PUBLICATION p SET (publish = 'insert, truncate'); ALTER TABLE t ALTER id TYPE bigint USING -id", ""},
	})
}

// expectFeedOfLoads runs some transactions on a new node with a published table t, and compares the summary of each.
func expectFeedOfLoads(t *testing.T, steps [][2]string) {
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int, v text); CREATE PUBLICATION p FOR ALL TABLES",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	conn := n.loadingConn()
	var want []string
	for _, step := range steps {
		conn.run(strings.Split(step[0], "; ")...)
		if step[1] != "" {
			want = append(want, step[1])
		}
	}
	got, _, err := n.readFeed("admin", "s", 0)
	ok(t, err)
	for i := range got {
		got[i] = summary(got[i])
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the feed is %q, and not %q", got, want)
	}
}

func TestABackupHasALoadWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	source, a := newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	conn := source.loadingConn()
	conn.run("CREATE TABLE t (id int UNIQUE, v text)", "BEGIN", "COPY t")
	_, err := backup.Take(t.Context(), source.backups(), a, nil, backup.Options{})
	ok(t, err)
	conn.run("COMMIT")
	_, err = backup.Take(t.Context(), source.backups(), a, chainOf(t, a, 0), backup.Options{})
	ok(t, err)

	for i, rows := range []int{0, loadedRows} {
		target := newTestNode(t, "east").start().awaitReady()
		_, err := chainOf(t, a, i+1).Restore(t.Context(), target.backups(), backup.Options{})
		ok(t, err)
		target.expect("SELECT count(v) FROM t", fmt.Sprint(rows))
		target.expect("SELECT count(*) FROM t WHERE id = 7", fmt.Sprint(i))
		target.run("CREATE TABLE later (id int, v text)", "ALTER TABLE later ADD PRIMARY KEY (id)", "TRUNCATE t")
		target.expect("SELECT count(*) FROM later", "0")
	}
}
