package session

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
)

func (c conn) number(sql string) int {
	c.t.Helper()
	answer := c.ask(sql)
	first, _, _ := strings.Cut(answer, ";")
	n, err := strconv.Atoi(first)
	if err != nil {
		c.t.Errorf("%s: %s", sql, answer)
	}
	return n
}

const deposits = `
	CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
	CREATE TABLE entries (id serial PRIMARY KEY, balance int);
	CREATE FUNCTION deposit() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		PERFORM nextval('entries_id_seq'), nextval('entries_id_seq'); -- which leaves values over
		PERFORM FROM accounts WHERE id = 1 FOR UPDATE;
		INSERT INTO entries (balance) SELECT coalesce((SELECT balance FROM entries ORDER BY id DESC LIMIT 1), 0) + 100;
	END $$`

func TestASequenceRisesThroughEveryNode(t *testing.T) {
	a, db := open(t, deposits)
	nodes := []conn{a, connect(t, newEngine(t, db, db))}
	for i := range 10 {
		nodes[i%2].expect("SELECT nextval('entries_id_seq')", fmt.Sprintf("%d; SELECT 1", i+1))
	}
	var depositing sync.WaitGroup
	for i := range 6 {
		c := connect(t, nodes[i%2].engine)
		depositing.Go(func() {
			for range 30 {
				c.ask("SELECT deposit()")
			}
		})
	}
	depositing.Wait()
	a.expect("SELECT count(*) > 50, max(balance) = 100 * count(*), count(DISTINCT balance) = count(*) FROM entries", "t|t|t; SELECT 1")
}

// Another node draws at each step in turn. A transaction that runs again may keep its value only if nobody has.
func TestATransactionThatRunsAgainDrawsAboveWhatItHasSeen(t *testing.T) {
	const post = `INSERT INTO entries (balance) SELECT count(*) FROM entries`
	for step, reached := 1, true; reached; step++ {
		other, db := open(t, deposits)
		c, hook := meddled(t, db)
		hook.meddle = func() {
			if hook.calls == step {
				other.ask("SET statement_timeout = 100; " + post) // the position may be locked
			}
		}
		c.must(post)
		reached = hook.calls >= step
		other.expect("SELECT FROM entries a, entries b WHERE a.id < b.id AND a.balance > b.balance", "SELECT 0")
	}
}

func TestTheRowsOfABulkLoadShareTheirTrips(t *testing.T) {
	c, db := open(t, deposits)
	for _, load := range []string{
		"INSERT INTO entries (balance) SELECT 0 FROM generate_series(1, 1000)",
		"DO 'BEGIN FOR i IN 1..1000 LOOP INSERT INTO entries (balance) VALUES (0); END LOOP; END'",
		strings.Repeat("INSERT INTO entries (balance) VALUES (0);", 1000),
	} {
		if trips := cost(db, func() { c.must(load) }).Trips; trips > 30 {
			t.Errorf("%.60s took %d trips", load, trips)
		}
	}
	c.expect("SELECT max(id), (SELECT last_value FROM entries_id_seq) FROM entries", "3000|3000; SELECT 1")
}

func TestASessionsValuesRiseWhereverItsTransactionsRun(t *testing.T) {
	c, db := open(t, "CREATE SEQUENCE s CACHE 100")
	executor := connect(t, newEngine(t, db, db))
	last := 0
	for range 5 {
		for _, nodes := range [][2]conn{{c, executor}, {executor, c}} {
			n := nodes[0].number("SELECT nextval('s')")
			if n <= last {
				t.Fatalf("%d came after %d", n, last)
			}
			last = n
			nodes[1].runner.importState(nodes[0].runner.exportState()) // as a shipment and its receipt do
		}
	}
	if trips := cost(db, func() { executor.must("SELECT nextval('s')", "SELECT nextval('s')") }).Trips; trips > 0 {
		t.Errorf("values from the cache took %d trips", trips)
	}
}

func TestNoNodeGoesOnWithABlockOfASequenceThatWasMoved(t *testing.T) {
	for _, cache := range []string{"1", "100"} {
		for _, move := range []string{"SELECT setval('s', 4999)", "ALTER SEQUENCE s RESTART 5000"} {
			a, db := open(t, "CREATE SEQUENCE s CACHE "+cache, "SELECT nextval('s') FROM generate_series(1, 3)")
			connect(t, newEngine(t, db, db)).must(move)
			a.expect("SELECT nextval('s')", "5000; SELECT 1")
		}
	}
}

func TestNodesThatShareASequenceDoNotQueueForIt(t *testing.T) {
	for _, options := range []string{"", "INCREMENT -3", "MINVALUE -9223372036854775808 START 1", "MAXVALUE 12"} {
		a, db := open(t, "CREATE SEQUENCE s "+options, "CREATE SEQUENCE alone "+options)
		nodes := []conn{a, connect(t, newEngine(t, db, db))}
		draw := func(times int) {
			for i := range times {
				nodes[i%2].expect("SELECT nextval('s')", a.ask("SELECT nextval('alone')"))
			}
		}
		draw(4)
		const ofAlone = 10
		if locks := cost(db, func() { draw(ofAlone) }).Locks; locks > ofAlone && options != "MAXVALUE 12" {
			t.Errorf("with %q, the shared sequence was locked %d times", options, locks-ofAlone)
		}
	}
}
