package session

import (
	"testing"
)

func TestACursorsRowsAreValidatedWhenAStatementStartsAgain(t *testing.T) {
	for _, use := range []string{"UPDATE totals SET v = v * 2 WHERE id = $1", "MOVE 1500 IN k; PERFORM FROM totals WHERE id = $1 FOR UPDATE"} {
		a, db := open(t, `
			CREATE TABLE big (id int PRIMARY KEY, v int); INSERT INTO big SELECT g, 0 FROM generate_series(1, 20000) g;
			CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1);
			CREATE TABLE totals (id int PRIMARY KEY, v int); INSERT INTO totals VALUES (1, 0);
			CREATE FUNCTION f(int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE k refcursor = 'k'; BEGIN `+use+`; RETURN 0; END $$`)
		b := connect(t, newEngine(t, db, db))
		a.must("BEGIN", "DECLARE k CURSOR FOR SELECT v FROM big ORDER BY id", "FETCH 1 FROM k", "SAVEPOINT s")
		b.must("UPDATE big SET v = 1 WHERE id = 20000; UPDATE totals SET v = 1")
		a.expect("SELECT f(id) FROM jobs", "ERROR 40001")
		a.must("ROLLBACK TO s")
		a.expect("SELECT v FROM totals", "0; SELECT 1")
	}
}

// Each of these leaves something in its session, then reads a row and updates it.
const posting = `
	CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100);
	CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (0); CREATE TABLE other (); CREATE SEQUENCE s;
	CREATE FUNCTION post() RETURNS text LANGUAGE plpgsql AS $$ DECLARE old int; seen text; BEGIN
		seen = concat_ws(' ', current_setting('app.posted', true) IS NULL, currval('s'), current_setting('transaction_read_only'));
		PERFORM set_config('app.posted', 'yes', true), nextval('s');
		SELECT balance INTO old FROM accounts WHERE id = 1;
		PERFORM pg_notify('balances', (old + 1)::text), pg_advisory_xact_lock(old);
		UPDATE accounts SET balance = old + 1 WHERE id = 1;
		PERFORM set_config('app.seen', seen, false);
		RETURN seen;
	END $$;
	CREATE FUNCTION post_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM post(); RETURN NULL; END';
	CREATE CONSTRAINT TRIGGER post AFTER INSERT ON events INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post_event()`

func TestADiscardedRunOfAStatementLeavesNothing(t *testing.T) {
	for _, statement := range []string{
		"SELECT post() FROM events", "SET CONSTRAINTS ALL IMMEDIATE", "CREATE TABLE copied AS SELECT post()",
	} {
		a, db := open(t, posting, "SELECT nextval('s')")
		b := connect(t, newEngine(t, db, db))
		a.must("BEGIN", "SELECT FROM other")
		if statement == "SET CONSTRAINTS ALL IMMEDIATE" {
			a.must("INSERT INTO events VALUES (1)")
		}
		b.must("UPDATE accounts SET balance = 900")
		a.must(statement)
		a.expect("SELECT current_setting('app.seen'), balance FROM accounts", "t 1 off|901; SELECT 1")
		if notified := a.txn.outbox.Len(); notified != 1 {
			t.Errorf("%s would send %d notifications", statement, notified)
		}
		b.expect("SELECT pg_try_advisory_xact_lock(100), pg_try_advisory_xact_lock(900)", "t|f; SELECT 1")
	}
}

func TestADiscardedRunOfATransactionDefinesNoSetting(t *testing.T) {
	c, _ := open(t, ledger...)
	c.must(`DO $$ BEGIN
		IF current_setting('app.charged', true) IS NULL THEN
			PERFORM set_config('app.charged', 'yes', true);
			UPDATE accounts SET balance = balance + 1 WHERE id = 0;
			INSERT INTO accounts VALUES (101, 0);
		END IF; END $$`)
	c.expect("SELECT count(*) FROM accounts", "101; SELECT 1")
}
