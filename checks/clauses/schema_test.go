package clauses

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/localcluster"
)

func timed(do func()) time.Duration {
	began := time.Now()
	do()
	return time.Since(began)
}

// background runs a query string on a connection of its own.
func background(dsn, sql string) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := try(dsn, sql)
		result <- err
	}()
	return result
}

func TestD28ASchemaChangeOutlivesItsNode(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[0].DSN()
	ask(t, dsn, "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t SELECT i, i FROM generate_series(1, 40000) i")
	n := c.Nodes[3]
	migration := connect(t, n.DSN())
	await(t, func() error { // it gets 40001 if a lease moves, as they do in a new cluster
		_, err := send(migration, "ROLLBACK; BEGIN; ALTER TABLE t ADD c int; UPDATE t SET c = 1; CREATE TABLE half ()")
		t.Log("the migration:", err)
		return err
	})
	n.Kill()
	atMost(t, "a closed table opens", awaitAnswer(t, dsn, "UPDATE t SET v = v WHERE id = 5 RETURNING *", "5|5"),
		10*time.Second)
	expect(t, dsn, "SELECT to_regclass('half')", "")
	const valid = "SELECT indisvalid FROM pg_index WHERE indrelid = 't'::regclass AND NOT indisprimary"
	builds := map[string]string{"CREATE INDEX i ON t (v)": "t", "CREATE UNIQUE INDEX i ON t ((v % 39000))": ""}
	for sql, want := range builds {
		restart(t, c, n)
		ask(t, dsn, "DROP INDEX IF EXISTS i", "UPDATE t SET v = -v WHERE id = 5") // so that it is not at rest
		background(n.DSN(), sql)
		awaitAnswer(t, dsn, valid, "f")
		n.Kill()
		atMost(t, sql+" is taken over and ended", awaitAnswer(t, dsn, valid, want), 30*time.Second)
	}
	// A table that nobody has written for ten seconds gets its index in one commit, or nothing is left.
	for _, after := range []time.Duration{500 * time.Millisecond, 1200 * time.Millisecond, 1900 * time.Millisecond} {
		restart(t, c, n)
		ask(t, dsn, "DROP INDEX IF EXISTS i")
		time.Sleep(12 * time.Second)
		result := background(n.DSN(), "CREATE INDEX i ON t (v)")
		time.Sleep(after)
		n.Kill()
		err := <-result
		atMost(t, "a table at rest takes a write",
			awaitAnswer(t, dsn, "UPDATE t SET v = -v WHERE id = 5 RETURNING id", "5"), 10*time.Second)
		got := ask(t, dsn, valid)
		t.Logf("killed after %v: the statement gave %v, and the index is %q", after, err, got)
		if got == "f" || got == "" && err == nil {
			t.Error("the index is half made, or lost")
		}
		expect(t, dsn, "SELECT count(*) FROM t WHERE v IN (-5, 5, 1, 20000, 40000)", "4")
	}
}

func TestD29ALostNodeDelaysOnlySchemaChanges(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[1].DSN()
	createLedger(t, dsn)
	ask(t, dsn, "CREATE SEQUENCE s", "CREATE TABLE near (id int PRIMARY KEY)",
		"SELECT regionfast.set_home('near', NULL, NULL, 'us-central')")
	n := c.Nodes[4]
	for i, each := range []struct {
		fault string
		do    func()
		limit time.Duration
	}{
		{"SIGTERM", func() { must(t, n.Term(bounded(t))) }, 2 * time.Second},
		{"a kill", n.Kill, 17 * time.Second},
		{"a cut", func() { c.Isolate(n) }, 17 * time.Second},
	} {
		c.Heal()
		restart(t, c, n)
		ask(t, n.DSN(), "SELECT nextval('s'), count(*) FROM near")
		each.do()
		began := time.Now()
		changes := []<-chan error{
			background(dsn, fmt.Sprintf("ALTER TABLE payments ADD c%d int", i)), background(dsn, "SELECT setval('s', 100)")}
		var longest time.Duration
		for len(changes[0])+len(changes[1]) < 2 {
			longest = max(longest, timed(func() { ask(t, dsn, "INSERT INTO near VALUES (1) ON CONFLICT DO NOTHING") }))
		}
		atMost(t, "after "+each.fault+", a schema change and setval", time.Since(began), each.limit)
		atMost(t, "other statements meanwhile", longest, 4*time.Second)
		must(t, <-changes[0])
		must(t, <-changes[1])
	}
}

func TestD30SchemaChangesWaitForNoOpenTransaction(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[0].DSN()
	ask(t, dsn, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1), (2, 2)",
		"CREATE TABLE other (id text PRIMARY KEY)")
	l := startLoad(t, c.Nodes, func(name string) string { return "INSERT INTO other VALUES ('" + name + "')" })
	for _, open := range []string{
		"SELECT * FROM t", "SELECT * FROM t FOR UPDATE", "UPDATE t SET v = 3", "INSERT INTO t VALUES (9, 9)",
		"DECLARE c CURSOR FOR SELECT * FROM t; FETCH c", "SELECT count(*) FROM pg_attribute",
	} {
		for _, change := range []string{"ALTER TABLE t ADD c int", "ALTER TABLE t DROP c", "TRUNCATE t"} {
			conn := connect(t, c.Nodes[3].DSN())
			_, err := send(conn, "BEGIN; "+open)
			must(t, err)
			release := time.AfterFunc(15*time.Second, func() { conn.Conn().Close() })
			atMost(t, change+", beside "+open, timed(func() { ask(t, dsn, change) }), 3*time.Second)
			release.Stop()
			conn.Conn().Close()
			ask(t, dsn, "INSERT INTO t VALUES (1, 1), (2, 2) ON CONFLICT DO NOTHING")
		}
	}
	times, failures := l.during(time.Time{}, time.Now())
	if len(failures) > 0 {
		t.Errorf("%d writes to another table failed; the first: %v", len(failures), failures[0])
	}
	atMost(t, "writes to another table", quantile(times, 1), time.Second)
}

func TestD31ANodeWithoutTheCatalog(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	n := c.Nodes[3]
	ask(t, n.DSN(), "CREATE TABLE t (id int PRIMARY KEY)", "CREATE VIEW v AS SELECT 1", "SELECT * FROM t, v")
	open := connect(t, n.DSN())
	c.Isolate(n)
	time.Sleep(15 * time.Second)
	for _, sql := range []string{
		"SELECT * FROM t", "SELECT * FROM v", "EXPLAIN SELECT * FROM t", "INSERT INTO t VALUES (1)",
		"SELECT * FROM missing", "SET regionfast.max_staleness = '1h'; SELECT * FROM t",
	} {
		_, err := send(open, sql)
		expectCode(t, sql, err, "57P03")
	}
	expect(t, n.DSN(), "SELECT 1", "1")
	expect(t, n.DSN(), "SELECT node_id FROM regionfast.nodes ORDER BY 1", "1\n2\n3\n4\n5")
	c.Heal()
	awaitAnswer(t, n.DSN(), "SELECT count(*) FROM t", "0")
}

// Readers wait for a refresh (D91). This one takes 2 s, and 1.25 s for each of its two changes of the schema.
func TestD33RefreshHoldsUpNobodyElse(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[0].DSN()
	createLedger(t, dsn)
	ask(t, dsn, `CREATE MATERIALIZED VIEW total AS SELECT id % 10 AS digit, sum(balance) AS amount FROM accounts
		WHERE id % 250 > 0 OR pg_sleep(0.5)::text = '' GROUP BY 1`, "CREATE UNIQUE INDEX ON total (digit)")
	writers := startLoad(t, c.Nodes, payment)
	readers := startLoad(t, c.Nodes, func(string) string { return "SELECT 1 / (sum(amount) = 1000000)::int FROM total" })
	for _, sql := range []string{"REFRESH MATERIALIZED VIEW total", "REFRESH MATERIALIZED VIEW CONCURRENTLY total"} {
		watch(t, readers, "readers: "+sql, 5*time.Second, func() {
			watch(t, writers, "writers: "+sql, time.Second, func() { ask(t, dsn, sql) })
		})
	}
}

// Members that fail, are cancelled or never end are sent to a hot row, beside honest ones.
func TestD10AMemberOfAGroupHarmsNoOther(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[0].DSN()
	ask(t, dsn, `CREATE TABLE hot (id int PRIMARY KEY, n int); INSERT INTO hot VALUES (1, 0), (2, 0);
		CREATE FUNCTION bump(k int, how text) RETURNS void LANGUAGE plpgsql AS $$ DECLARE v int; BEGIN
			SELECT n INTO v FROM hot WHERE id = k FOR UPDATE; UPDATE hot SET n = v + 1 WHERE id = k;
			IF how = 'fails' THEN RAISE 'no'; END IF;
			WHILE how = 'loops' LOOP END LOOP; END $$`,
		"SELECT regionfast.set_home('hot', 1, 2, 'us-east'), regionfast.set_home('hot', 2, 3, 'eu-central')")
	must(t, c.Settle(bounded(t)))
	l := startLoad(t, c.Nodes[:4], func(string) string { return "SELECT bump(1, 'well')" })
	time.Sleep(5 * time.Second)
	for how, code := range map[string]string{"fails": "P0001", "loops": "57014"} {
		watch(t, l, "a member that "+how, 1500*time.Millisecond, func() {
			for _, n := range c.Nodes[1:3] {
				_, err := try(n.DSN()+"&statement_timeout=4000", "SELECT bump(1, '"+how+"')")
				expectCode(t, "a member that "+how, err, code)
			}
		})
	}
	l.stop()
	committed, unknown := 0, 0
	for _, a := range l.record() {
		if a.err == nil {
			committed++
		} else if client.Ambiguous(a.err) {
			unknown++
		}
	}
	expect(t, dsn, fmt.Sprintf("SELECT n BETWEEN %d AND %d FROM hot WHERE id = 1", committed, committed+unknown), "t")
}
