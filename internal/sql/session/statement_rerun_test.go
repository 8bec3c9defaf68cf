package session

import (
	"context"
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
)

// overtaken calls a function once, before a transaction that has an idempotency key asks for a lock.
type overtaken struct {
	*memkv.DB
	first func()
}

func (o *overtaken) Begin(options kv.Options) kv.FullTxn { return overtakenTxn{o.DB.Begin(options), o} }

type overtakenTxn struct {
	kv.FullTxn
	db *overtaken
}

func (t overtakenTxn) Do(ctx context.Context, ops []kv.Op) error {
	if first := t.db.first; first != nil && ops[0].Kind == kv.Lock && t.Holds(catalog.IdempotencyKeys.Span()) {
		t.db.first = nil
		first()
	}
	return t.FullTxn.Do(ctx, ops)
}

var requests = []string{
	"CREATE TABLE requests (id int PRIMARY KEY, key text); INSERT INTO requests VALUES (1, 'k')",
	"CREATE TABLE totals (id int PRIMARY KEY, n int); INSERT INTO totals VALUES (1, 1)",
	"CREATE TABLE notes (n int); CREATE TABLE mail (n int)",
	"CREATE FUNCTION send() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO mail VALUES (NEW.n); RETURN NULL; END'",
	"CREATE CONSTRAINT TRIGGER send AFTER INSERT ON notes DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION send()",
	`CREATE FUNCTION pay(key text, lock bool) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
		PERFORM set_config('regionfast.idempotency_key', key, true), set_config('app.runs', concat(current_setting('app.runs', true), 'x'), true);
		INSERT INTO notes VALUES (1);
		PERFORM pg_advisory_lock(1) WHERE lock;
		PERFORM FROM totals;
		UPDATE totals SET n = n * 2 WHERE id = 1;
		RETURN current_setting('app.runs');
	END $$`,
}

const paidOnce = "SELECT (SELECT count(*) FROM regionfast.idempotency_keys), (SELECT count(*) FROM notes), (SELECT count(*) FROM mail)"

func TestAStatementThatIsPlannedAgainKeepsItsKeyAndFiresItsTriggersOnce(t *testing.T) {
	other, db := open(t, requests...)
	c := connect(t, newEngine(t, db, db))
	other.must("ALTER TABLE totals ADD note text")
	c.must("BEGIN")
	c.expect("SELECT pay(key, false) FROM requests", "x; SELECT 1")
	c.must("COMMIT")
	c.expect(paidOnce, "1|1|1; SELECT 1")
}

func TestAStatementThatStartsOverFindsTheSessionAsItWas(t *testing.T) {
	other, db := open(t, requests...)
	slow := &overtaken{DB: db}
	c := connect(t, newEngine(t, slow, slow))
	overtake := func() { other.must("UPDATE totals SET n = n + 1") }

	slow.first = overtake
	c.must("BEGIN")
	c.expect("SELECT pay(key, true) FROM requests", "ERROR 40001") // or else it would hold the lock twice
	c.expect("ROLLBACK; SELECT pg_advisory_unlock(1), pg_advisory_unlock(1)", "ROLLBACK; t|f; SELECT 1")

	slow.first = overtake
	c.must("BEGIN")
	c.expect("SELECT pay(key, false) FROM requests", "x; SELECT 1")
	c.must("COMMIT")
	c.expect(paidOnce+", n FROM totals", "1|1|1|6; SELECT 1")
}

func TestAWrongGuessLeavesNoTrace(t *testing.T) {
	c, _ := open(t, ledger...)
	c.must("CREATE SEQUENCE s", "SELECT nextval('s'), pg_advisory_lock(1)")
	c.expect("SELECT currval('s'), lastval(), nextval('s'); UPDATE accounts SET balance = balance + 1 WHERE id = 0", "1|1|2; SELECT 1; UPDATE 0")
	for _, effect := range []string{"pg_advisory_unlock_all()", "regionfast.split_at('accounts', 50)"} {
		c.must("CREATE OR REPLACE PROCEDURE p() LANGUAGE plpgsql AS $$ BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = 0; IF FOUND THEN PERFORM "+effect+"; END IF; END $$", "CALL p()")
	}
	c.expect("SELECT pg_advisory_unlock(1), count(*) FROM regionfast.ranges WHERE start_key = '50'", "t|0; SELECT 1")
	c.must(`CREATE FUNCTION first_gap() RETURNS int LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..2000000000 LOOP
		UPDATE accounts SET balance = balance + 1 WHERE id = i; IF NOT FOUND THEN RETURN i; END IF; END LOOP; END $$`)
	c.expect("SET statement_timeout = '20s'; SELECT first_gap()", "SET; 101; SELECT 1")
}

func TestAFunctionDoesNotWriteForRowsThatAreNotFetched(t *testing.T) {
	c, _ := open(t, ledger...)
	c.must("CREATE FUNCTION charge(bigint) RETURNS int LANGUAGE sql AS 'UPDATE accounts SET balance = balance - 1 WHERE id = $1 RETURNING 1'")
	c.expect("BEGIN; DECLARE k CURSOR FOR SELECT charge(id) FROM accounts; FETCH 1 FROM k",
		"BEGIN; DECLARE CURSOR; 1; FETCH 1")
	c.expect("SELECT sum(100 - balance) FROM accounts", "1; SELECT 1")
	c.expect("DECLARE l CURSOR FOR SELECT random() FROM accounts WHERE charge(id) = 1 LIMIT 2", "ERROR 0A000")
	c.must("ROLLBACK")
	for query, want := range map[string]string{"SELECT charge(id) FROM accounts": "ERROR 0A000", "SELECT charge(id) FROM accounts WHERE id = 1": "1; suspended"} {
		if got := c.send(Request{Kind: Parse, SQL: query}, Request{Kind: Bind}, Request{Kind: Execute, MaxRows: 1}, Request{Kind: Sync}); got != want {
			t.Errorf("%s: got %s, want %s", query, got, want)
		}
	}
	c.expect("SELECT sum(100 - balance) FROM accounts", "1; SELECT 1")
}

func TestARoutineDoesNotGoOnOnceItsNodeKnowsThatItWasReplaced(t *testing.T) {
	define := func(n string) string {
		return "CREATE OR REPLACE PROCEDURE p() LANGUAGE plpgsql AS 'BEGIN PERFORM FROM pg_class; INSERT INTO notes VALUES (" + n + "); END'"
	}
	other, db := open(t, "CREATE TABLE notes (n int)", define("1"))
	stale := connect(t, newEngine(t, db, db))
	other.must(define("2"))
	stale.expect("CALL p(); SELECT n FROM notes", "CALL; 2; SELECT 1")
}
