package clauses

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/lab/localcluster"
)

// A reader that begins after a write must not see a view that is older than a refresh which lacks that write.
func TestD91ReadersAreSerializedWithARefresh(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[0].DSN()
	ask(t, dsn, "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0)",
		"CREATE MATERIALIZED VIEW m AS SELECT v FROM t WHERE pg_sleep(3 + 0 * v)::text = ''")
	const raise = "UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v"
	for _, n := range c.Nodes {
		ask(t, dsn, raise)
		refresh := background(dsn, "REFRESH MATERIALIZED VIEW m")
		time.Sleep(1500 * time.Millisecond)
		written := ask(t, c.Nodes[1].DSN(), raise)
		seen := ask(t, n.DSN(), "TABLE m")
		must(t, <-refresh)
		if stored := ask(t, dsn, "TABLE m"); stored != seen && stored != written {
			t.Errorf("after %s was written, %s saw %s in the view, and the refresh stored %s", written, n.Name, seen, stored)
		}
	}
}

// Payments keep the sum of the balances, so a copy or a report has that sum only if it is of one moment.
func TestD96D97BatchJobsAndReportsSeeOneMoment(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[0].DSN()
	createLedger(t, dsn)
	ask(t, dsn, "INSERT INTO accounts (id, balance) SELECT i, 0 FROM generate_series(1000, 99999) i")
	const total = "SELECT count(DISTINCT id), sum(balance) FROM "
	want := ask(t, dsn, total+"accounts")
	l := startLoad(t, c.Nodes, payment)
	for i, n := range c.Nodes[:4] {
		if i == 2 {
			time.AfterFunc(time.Second, c.Nodes[4].Kill)
		}
		expect(t, n.DSN(), total+"accounts", want)
		filled, created := fmt.Sprint("filled", i), fmt.Sprint("created", i)
		ask(t, n.DSN(), "CREATE TABLE "+filled+" (id int PRIMARY KEY, balance bigint)",
			"INSERT INTO "+filled+" SELECT id, balance FROM accounts",
			"CREATE TABLE "+created+" AS SELECT id, balance FROM accounts",
			"UPDATE accounts SET balance = balance * 1 WHERE id < 5000")
		for _, table := range []string{filled, created, "accounts"} {
			expect(t, n.DSN(), total+table, want)
		}
		l.awaitCommits(t)
	}
}
