package node

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

// Whichever route a load takes, its rows come as they were written. The column n numbers them in that order.
func TestTheRowsOfALargeLoadAreSentInTheirOrder(t *testing.T) {
	t.Parallel()
	const plain = "CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE, v text)"
	const partitioned = `CREATE TABLE t (id int PRIMARY KEY, n int, v text) PARTITION BY HASH (id);
		CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE t1 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1)`
	const withRow = "; INSERT INTO t VALUES (-1, -1)"
	const insert = "INSERT INTO t SELECT n * 7919 % 100003, n FROM generate_series(1, 5000) n"
	for name, c := range map[string]struct {
		tables      string
		rows, width int
		insert      string
	}{
		"a COPY in blocks":               {plain + withRow, 3000, 40, ""},
		"a COPY in blocks of partitions": {partitioned, 3000, 40, ""},
		"an INSERT in blocks":            {plain + withRow, 5000, 0, insert},
		"an INSERT into partitions":      {partitioned + withRow, 5000, 0, insert},
		"a COPY of many commits":         {plain, 20_000, 1800, ""},
		"a COPY of many into partitions": {partitioned, 20_000, 1800, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNode(t, "east").start().awaitReady()
			n.run(c.tables, "CREATE PUBLICATION p FOR ALL TABLES",
				"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
			if c.insert != "" {
				n.run(c.insert)
			} else {
				n.copyShuffled(c.rows, c.width)
			}
			n.expect("SELECT count(DISTINCT n) FROM t WHERE id >= 0", fmt.Sprint(c.rows))
			n.expectFeedInOrder(c.rows)
		})
	}
}

// copyShuffled copies rows with random keys into t.
func (n *testNode) copyShuffled(rows, width int) {
	conn, err := pgconn.Connect(n.t.Context(), "postgres://admin@"+n.SQL+"/regionfast")
	ok(n.t, err)
	defer conn.Close(n.t.Context())
	var file strings.Builder
	for i, id := range rand.New(rand.NewPCG(1, 2)).Perm(rows) {
		fmt.Fprintf(&file, "%d\t%d\t%s\n", id, i+1, strings.Repeat("x", width))
	}
	_, err = conn.CopyFrom(n.t.Context(), strings.NewReader(file.String()), "COPY t FROM STDIN")
	ok(n.t, err)
}

// expectFeedInOrder demands one transaction, in which the second column counts from 1.
func (n *testNode) expectFeedInOrder(rows int) {
	n.t.Helper()
	got, _, err := n.readFeed("admin", "s", 0)
	ok(n.t, err)
	if len(got) != 1 {
		n.t.Fatalf("the feed has %d transactions", len(got))
	}
	changes := strings.Split(got[0], ", ")
	if len(changes) != rows {
		n.t.Fatalf("the feed has %d changes, and not %d", len(changes), rows)
	}
	for i, change := range changes {
		if strings.Fields(change)[2] != strconv.Itoa(i+1) {
			n.t.Fatalf("change %d of the feed is %.40q", i+1, change)
		}
	}
}

// The statement has begun to fill its blocks, without their places, when its table is published.
func TestALoadThatIsPublishedMeanwhileIsSentInItsOrder(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY, n int, v text)", "CREATE PUBLICATION p",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	_, _, err := n.readFeed("admin", "s", 0) // a slot that has never streamed may follow any table
	ok(t, err)
	var loading sync.WaitGroup
	loading.Go(func() {
		n.openSession().ends(`INSERT INTO t SELECT n * 7919 % 100003, n, CASE WHEN n = 4000 THEN pg_sleep(3)::text END
			FROM generate_series(1, 5000) n`, "")
	})
	n.awaitValue("SELECT count(*) FROM pg_stat_progress_copy", "1")
	n.run("ALTER PUBLICATION p ADD TABLE t")
	loading.Wait()
	n.expectFeedInOrder(5000)
}

// It reads much of a busy table, and so commits at its snapshot.
func TestTheRowsOfABatchJobAreSentInTheirOrder(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE TABLE t (id int PRIMARY KEY, n int, v text)", "CREATE PUBLICATION p FOR TABLE t",
		"INSERT INTO rows SELECT g, g FROM generate_series(101, 3000) g",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	stop := keepRunning(t, []*testNode{n}, "UPDATE rows SET v = v + 1 WHERE id = 1")
	n.run(`INSERT INTO t SELECT -n, n, total
		FROM (SELECT max(md5(repeat(v::text, 1000))) FROM rows) AS s (total), generate_series(1, 500) n ORDER BY n`)
	stop()
	n.expectFeedInOrder(500)
}
