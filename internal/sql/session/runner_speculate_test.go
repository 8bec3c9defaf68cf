package session

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
)

var readingLedger = []string{
	`CREATE TABLE accounts (id int PRIMARY KEY, name text UNIQUE, balance int NOT NULL, next int)`,
	`CREATE TABLE entries (account int REFERENCES accounts, n int, balance int, PRIMARY KEY (account, n))`,
	`CREATE TABLE audit (id int PRIMARY KEY, total int)`,
	`CREATE SEQUENCE numbers`,
	`INSERT INTO accounts SELECT i, 'n' || i, 100, i + 1 FROM generate_series(1, 9) i`,
	`CREATE FUNCTION pay(payer int, payee int, amount int) RETURNS int LANGUAGE plpgsql AS $$
	DECLARE a accounts;
	BEGIN
		SELECT * INTO STRICT a FROM accounts WHERE id = payer FOR UPDATE;
		IF a.balance < amount THEN
			RAISE NOTICE 'only %', a.balance;
			RAISE 'overdraft' USING ERRCODE = 'check_violation';
		END IF;
		UPDATE accounts SET balance = a.balance - amount WHERE id = payer;
		UPDATE accounts SET balance = balance + amount WHERE id = payee RETURNING * INTO a;
		INSERT INTO entries SELECT payee, coalesce(max(n), 0) + 1, a.balance FROM entries WHERE account = payee;
		RETURN a.balance;
	END $$`,
	`CREATE FUNCTION audited() RETURNS trigger LANGUAGE plpgsql AS $$
	BEGIN
		NEW.total = (SELECT sum(balance) FROM accounts);
		RETURN NEW;
	END $$`,
	`CREATE TRIGGER audited BEFORE INSERT ON audit FOR EACH ROW EXECUTE FUNCTION audited()`,
}

func TestOneShotTransactionsTakeOneTripWhateverTheyRead(t *testing.T) {
	for _, test := range []struct{ sql, want string }{
		{"SELECT pay(1, 2, 5)", "105; SELECT 1"},
		{"SELECT pay(1, 2, 5), pay(2, 3, 105)", "105|205; SELECT 1"},
		{"DO $$ BEGIN PERFORM pay(1, 2, 5); END $$", "DO"},
		{"INSERT INTO audit VALUES (1) RETURNING total", "900; INSERT 0 1"},
		{"UPDATE accounts SET balance = balance * 2 WHERE name = 'n1' RETURNING balance", "200; UPDATE 1"},
		{
			"UPDATE accounts a SET balance = b.balance + 1 FROM accounts b WHERE b.id = a.next AND a.id = 1",
			"UPDATE 1",
		},
		{"INSERT INTO accounts VALUES (1, 'x', 0), (10, 'y', 0) ON CONFLICT DO NOTHING", "INSERT 0 1"},
		{"DELETE FROM accounts WHERE id = 9", "DELETE 1"},
		{
			"WITH a AS (SELECT * FROM accounts WHERE id = 1 FOR UPDATE NOWAIT) " +
				"INSERT INTO entries SELECT id, 1, balance FROM a",
			"INSERT 0 1",
		},
		{"SELECT pg_advisory_xact_lock(1); SELECT pay(1, 2, 5)", "; SELECT 1; 105; SELECT 1"},
		{"SELECT pg_try_advisory_xact_lock(1); SELECT pay(1, 2, 5)", "t; SELECT 1; 105; SELECT 1"},
		{"DO $$ BEGIN PERFORM pay(1, 2, 5); LOCK accounts IN SHARE UPDATE EXCLUSIVE MODE; END $$", "DO"},
		{"SELECT pay(1, 2, 5); SELECT pay(1, 2, 96)", "105; SELECT 1; ERROR 23514"},
		{"SELECT balance FROM accounts WHERE name = 'n3'", "100; SELECT 1"},
		{"SELECT b.name FROM accounts a JOIN accounts b ON b.id = a.next WHERE a.name = 'n1'", "n2; SELECT 1"},
		{"SELECT next FROM accounts WHERE id = 1; SELECT count(*) FROM entries", "2; SELECT 1; 0; SELECT 1"},
	} {
		c, db := open(t, readingLedger...)
		if got := cost(db, func() { c.expect(test.sql, test.want) }); got.Trips != 1 || got.Locks != 0 {
			t.Errorf("%s cost %+v", test.sql, got)
		}
	}
}

// openOutdated returns a session whose replica of a table lacks what some statements have done.
func openOutdated(t *testing.T, table string, statements ...string) (conn, *memkv.DB) {
	c, db := open(t, readingLedger...)
	c.must(statements[0])
	for _, stored := range catalog.All[*catalog.Table](c.pin.Committed()) {
		if stored.Name == table {
			db.FreezeReplica(stored.Span())
		}
	}
	if table == "" {
		db.FreezeReplica(base.Everything)
	}
	c.must("BEGIN", "SELECT FROM audit")
	c.must(statements[1:]...)
	c.must("COMMIT")
	return c, db
}

func TestOutdatedRowsDecideNothing(t *testing.T) {
	const poor, rich = "UPDATE accounts SET balance = 0 WHERE id = 1", "UPDATE accounts SET balance = 7 WHERE id = 1"
	const isPoor = "(SELECT balance FROM accounts WHERE name = 'n1') = 0"
	whenPoor := func(statement string) string {
		return "DO $$ BEGIN IF " + isPoor + " THEN " + statement + "; END IF; END $$"
	}
	for name, test := range map[string]struct{ was, is, sql, want string }{
		"a decline":        {poor, rich, "SELECT pay(1, 2, 5)", "105; SELECT 1"},
		"an overdraft":     {rich, poor, "SELECT pay(1, 2, 5)", "ERROR 23514"},
		"a result":         {poor, rich, "SELECT balance FROM accounts WHERE name = 'n1'", "7; SELECT 1"},
		"a reader's error": {poor, rich, "SELECT 7 / balance FROM accounts WHERE name = 'n1'", "1; SELECT 1"},
		"no row":           {poor, rich, "UPDATE accounts SET next = 0 WHERE id < 2 AND balance > 0", "UPDATE 1"},
		"a rollback": {
			poor, rich, "BEGIN; SELECT balance FROM accounts WHERE name = 'n1'; ROLLBACK",
			"BEGIN; 7; SELECT 1; ROLLBACK",
		},
		"a result before an error": {
			poor, rich, "SELECT balance FROM accounts WHERE name = 'n1'; SELECT 1 / 0", "7; SELECT 1; ERROR 22012",
		},
		"a caught error": {
			poor, rich, "DO $$ BEGIN PERFORM 1 / balance FROM accounts WHERE id = 1; EXCEPTION WHEN OTHERS THEN " +
				"PERFORM setval('numbers', 50); END $$; SELECT nextval('numbers')", "DO; 1; SELECT 1",
		},
		"setval": {
			poor, rich, whenPoor("PERFORM setval('numbers', 50)") + "; SELECT nextval('numbers')", "DO; 1; SELECT 1",
		},
		"a session's lock": {
			poor, rich, whenPoor("PERFORM pg_advisory_lock(1)") + "; SELECT pg_advisory_unlock(1)", "DO; f; SELECT 1",
		},
		"a split": {poor, rich, whenPoor("PERFORM regionfast.split_at('accounts', 5)"), "DO"},
		"a sleep": {poor, rich, whenPoor("PERFORM pg_sleep(1e6)"), "DO"},
		"a loop":  {poor, rich, whenPoor("LOOP END LOOP"), "DO"},
		"memory": {
			poor, rich,
			whenPoor("PERFORM array_agg(repeat('x', 1000000 + i)) FROM generate_series(1, 500) i GROUP BY i"), "DO",
		},
		"a stream": {
			poor, rich,
			"SELECT generate_series(1, 300000 * (7 - balance) + 1) FROM accounts WHERE name = 'n1'", "1; SELECT 1",
		},
		"a cycle": {
			"UPDATE accounts SET next = 1 WHERE id = 2", "UPDATE accounts SET next = NULL WHERE id = 2",
			`WITH RECURSIVE chain AS (SELECT 1 AS id UNION ALL SELECT next FROM accounts JOIN chain USING (id))
			SELECT count(*) FROM chain`, "3; SELECT 1",
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := openOutdated(t, "", test.was, test.is)
			c.expect(test.sql, test.want)
			c.expect("SELECT count(*) FROM regionfast.ranges WHERE table_name LIKE '%accounts' AND start_key LIKE '%5'",
				"0; SELECT 1")
		})
	}
}

func TestOutdatedRowsUseUpNoTimeout(t *testing.T) {
	c, _ := openOutdated(t, "", "SELECT", "UPDATE accounts SET balance = 0 WHERE id = 1")
	c.must("SET statement_timeout = '400ms'")
	c.expect("SELECT count(*) FROM accounts, generate_series(1, balance * 1e9::int8) WHERE name = 'n1'", "0; SELECT 1")
}

func TestTablesOfDifferentAgesBreakNoConstraint(t *testing.T) {
	c, _ := openOutdated(t, "entries", "SELECT", "SELECT pay(1, 2, 5)")
	c.expect("SELECT pay(1, 2, 5)", "110; SELECT 1")
	c.expect("SELECT n, balance FROM entries", "1|105; 2|110; SELECT 2")
}

func TestALostSpeculationRunsAgainOnTheCurrentRows(t *testing.T) {
	c, db := openOutdated(t, "accounts", "SELECT", "UPDATE accounts SET balance = 50 WHERE id = 2")
	if got := cost(db, func() { c.expect("SELECT pay(1, 2, 5)", "55; SELECT 1") }); got.Trips != 2 || got.Locks != 0 {
		t.Errorf("it cost %+v", got)
	}
	if got := c.ask("SELECT sum(balance) FROM accounts"); !strings.HasPrefix(got, "850") {
		t.Error(got)
	}
}

func TestARepeatedKeyComesBeforeASpeculativeDecline(t *testing.T) {
	c, _ := open(t, readingLedger...)
	const sql = "SELECT set_config('regionfast.idempotency_key', 'k', true); SELECT pay(1, 2, 60)"
	c.expect(sql, "k; SELECT 1; 160; SELECT 1")
	c.expect(sql, "ERROR 23505 idempotency_key")
}

func TestAFailedOneShotTransactionCanGoOnFromASavepoint(t *testing.T) {
	c, _ := openOutdated(t, "entries", "SELECT", "SELECT pay(1, 2, 5)")
	c.expect("BEGIN; SAVEPOINT s; SELECT pay(1, 2, 500); COMMIT", "BEGIN; SAVEPOINT; ERROR 23514")
	c.expect("ROLLBACK TO s; SELECT count(*) FROM entries", "ROLLBACK; 1; SELECT 1")
}

func TestOnlyAStatementThatIsSlowAgainAndAgainStopsSpeculating(t *testing.T) {
	var statement slowness
	now := time.Unix(0, 0)
	clock := func() time.Time { return now }
	barredFor := func() time.Duration {
		began := now
		for statement.bars(clock) {
			now = now.Add(time.Second)
		}
		return now.Sub(began)
	}
	for _, seconds := range []time.Duration{0, 1, 2, 4, 8, 16, 32, 60, 60} {
		now = now.Add(maxSpeculationTime)
		for range 100 { // one stall ends all the runs that are under way
			statement.noteOverdue(now)
		}
		if got := barredFor(); got != seconds*time.Second {
			t.Fatalf("it did not speculate for %v, want %d s", got, seconds)
		}
	}
	statement.noteTimely()
	statement.noteOverdue(now.Add(maxSpeculationTime))
	now = now.Add(maxSpeculationTime)
	if got := barredFor(); got != 0 {
		t.Errorf("after a timely run and a slow one, it did not speculate for %v", got)
	}
}

func TestOneSlowRunLeavesTheNextSpeculative(t *testing.T) {
	c, db := openOutdated(t, "accounts", "SELECT", "UPDATE accounts SET balance = 0 WHERE id = 1")
	const sql = "SELECT count(*) FROM accounts, generate_series(1, (balance / %d) * 1e9::int8) WHERE name = 'n%d'"
	c.expect(fmt.Sprintf(sql, 100, 1), "0; SELECT 1")
	if got := cost(db, func() { c.expect(fmt.Sprintf(sql, 1000, 2), "0; SELECT 1") }); got.Trips != 1 {
		t.Errorf("it cost %+v", got)
	}
}
