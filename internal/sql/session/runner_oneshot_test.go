package session

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

func TestTransfersCommitInOneRoundWithNoLock(t *testing.T) {
	const others = `
		CREATE TYPE state AS ENUM ('open', 'frozen');
		CREATE TABLE wallets (id text PRIMARY KEY, owner text UNIQUE, state state DEFAULT 'open', active bool DEFAULT true, touched timestamptz,
			balance numeric(12,2) CHECK (balance BETWEEN 0 AND 1000000), version int DEFAULT 0);
		CREATE TABLE payments (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), ref text UNIQUE, wallet text REFERENCES wallets, amount numeric);
		CREATE INDEX ON payments (wallet, amount DESC);
		CREATE TABLE postings (payment uuid REFERENCES payments, owner text REFERENCES wallets (owner), amount numeric);
		INSERT INTO wallets (id, owner, balance) VALUES ('a', 'ann', 100), ('b', 'bob', 100)`
	for name, sql := range map[string]string{
		"the main job": transfer("k", 1, 2, 5),
		"guards and a column that rides along": `BEGIN;
			UPDATE wallets SET balance = balance - 1.5 - 0.25, version = version + 1, touched = now() WHERE id = 'a' AND balance >= 1.75 AND state = 'open' AND active;
			UPDATE wallets SET balance = 1.5 + balance WHERE id = 'b' RETURNING id;
			INSERT INTO payments (ref, wallet, amount) VALUES ('r', 'a', 1.5) ON CONFLICT (ref) DO NOTHING;
			COMMIT`,
		"one statement": `
			WITH debit AS (UPDATE wallets SET balance = balance - 2 WHERE id = 'a' AND balance - 2 >= 0 RETURNING id),
			     credit AS (UPDATE wallets SET balance = balance + 2 WHERE id = 'b' AND EXISTS (SELECT FROM debit)),
			     payment AS (INSERT INTO payments (ref, wallet, amount) SELECT 'r', id, 2 FROM debit RETURNING id)
			INSERT INTO postings SELECT id, owner, amount FROM payment, (VALUES ('ann', -2), ('bob', 2)) legs (owner, amount)`,
		"legs from a list":  `UPDATE accounts a SET balance = balance + leg.amount FROM unnest(ARRAY[1, 2], ARRAY[-5, 5]) leg (id, amount) WHERE a.id = leg.id`,
		"legs by the key":   `UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -5 ELSE 5 END WHERE id IN (1, 2)`,
		"a plain overwrite": `UPDATE wallets SET state = 'frozen' WHERE id = 'a'`,
	} {
		t.Run(name, func(t *testing.T) {
			c, db := open(t, append(ledger, others)...)
			if got := cost(db, func() { c.must(sql) }); got != (memkv.Stats{Trips: 1}) {
				t.Errorf("it cost %+v", got)
			}
		})
	}
}

func TestStatementByStatementTakesOneTripEach(t *testing.T) {
	c, db := open(t, ledger...)
	for i, sql := range strings.Split(transfer("k", 1, 2, 5), ";") {
		if got := cost(db, func() { c.must(sql) }); got.Trips != min(i, 1) || strings.Contains(sql, "UPDATE") && got.Locks > 0 {
			t.Errorf("%s cost %+v", sql, got)
		}
	}
}

func TestWrongGuessesGivePostgreSQLsAnswers(t *testing.T) {
	c, _ := open(t, ledger...)
	c.expect(transfer("a", 1, 2, 101), "BEGIN; a; SELECT 1; ERROR 23514 accounts_balance_check")
	c.must("ROLLBACK")
	c.expect(transfer("a", 1, 999, 5), "BEGIN; a; SELECT 1; UPDATE 1; UPDATE 0; INSERT 0 1; ERROR 23503 entries_account_fkey")
	c.must("ROLLBACK")
	c.expect(transfer("a", 1, 2, 100), transferred("a"))
	c.expect(transfer("a", 1, 2, 100), "BEGIN; ERROR 23505 idempotency_key") // and not the overdraft
	c.must("ROLLBACK")
	c.expect("UPDATE accounts SET balance = balance - 1 WHERE id = 1 AND balance >= 1", "UPDATE 0")
	c.expect("SELECT key FROM regionfast.idempotency_keys", "a; SELECT 1")
}

func TestConflictsAreRetriedWithTheSessionAsItWas(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (id serial PRIMARY KEY, v text)", "SET app.n = 'x'", "INSERT INTO t (v) VALUES ('first')", "SELECT nextval('t_id_seq')")
	db.FailCommits(kv.ErrConflict, kv.ErrDeadlock, kv.ErrConflict)
	got := c.send(
		Request{Kind: Parse, Statement: "s", SQL: "INSERT INTO t (v) VALUES (set_config('app.n', current_setting('app.n') || $1, false)) RETURNING *"},
		Request{Kind: Bind, Statement: "s", Params: [][]byte{[]byte("y")}}, Request{Kind: Execute}, Request{Kind: Sync})
	if want := "3|xy; INSERT 0 1"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	conflicts := make([]error, maxAttempts)
	for i := range conflicts {
		conflicts[i] = kv.ErrConflict
	}
	db.FailCommits(conflicts...)
	c.expect("DELETE FROM t", "ERROR 40001")
}

func TestNoAnswerIsSentForACommitThatFailed(t *testing.T) {
	c, db := open(t, ledger...)
	for cause, code := range map[error]string{kv.ErrAmbiguous: "40003", kv.ErrUnavailable: "57P03", kv.ErrOverloaded: "53000", context.Canceled: "57014"} {
		db.FailCommits(cause)
		c.expect(transfer("k", 1, 2, 1000), "ERROR "+code) // its "UPDATE 1" was an assumption, and a wrong one
		if c.Status() != 'I' {
			t.Errorf("after %v the status is %c", cause, c.Status())
		}
		db.FailCommits(cause)
		c.expect("CREATE TABLE t ()", "ERROR "+code)
	}
}

func TestAKeyOutlivesASavepoint(t *testing.T) {
	c, _ := open(t, ledger...)
	c.must("BEGIN", "SAVEPOINT s", "SET LOCAL regionfast.idempotency_key = 'k'", "ROLLBACK TO s", "COMMIT")
	c.must("BEGIN", "SAVEPOINT s")
	c.expect("SET LOCAL regionfast.idempotency_key = 'k'", "ERROR 23505 idempotency_key")
	c.must("ROLLBACK TO s", "DELETE FROM accounts")
	c.expect("COMMIT", "ERROR 23505 idempotency_key")
	c.expect("BEGIN; DELETE FROM accounts WHERE id = 1; SET LOCAL regionfast.idempotency_key = 'late'", "BEGIN; DELETE 1; ERROR 25001")
	c.expect("ROLLBACK; SET regionfast.idempotency_key = 'for ever'", "ROLLBACK; ERROR 22023")
}

func TestLargeResultsStream(t *testing.T) {
	c, _ := open(t, ledger...)
	for _, before := range []string{"", "UPDATE accounts SET balance = balance + 1 WHERE id = 1;"} {
		c.out.flushes = 0
		got := c.ask(before + "SELECT repeat('x', 1000) FROM generate_series(1, 5000)")
		if !strings.HasSuffix(got, "SELECT 5000") || strings.Count(got, "x;") != 5000 || c.out.flushes < 50 {
			t.Errorf("%d flushes, for %d bytes", c.out.flushes, len(got))
		}
	}
	c.expect("SELECT balance FROM accounts WHERE id = 1", "101; SELECT 1")
}

func TestCopyCommitsInOneRoundOrFindsTheDuplicate(t *testing.T) {
	c, db := open(t, ledger...)
	var data strings.Builder
	for i := range 2 * copyRows {
		fmt.Fprintf(&data, "%d\t1\n", 1000+i)
	}
	c.out.copyIn = data.String() + "7\t1\n"
	c.expect("COPY accounts FROM STDIN", "ERROR 23505 accounts_pkey")
	c.out.copyIn = data.String()
	if got := cost(db, func() { c.expect("COPY accounts FROM STDIN", fmt.Sprint("COPY ", 2*copyRows)) }); got.Trips != 1 {
		t.Errorf("it cost %+v", got)
	}
}

// optionsSeen notes the options of the last transaction.
type optionsSeen struct {
	kv.DB
	last kv.Options
}

func (o *optionsSeen) Begin(options kv.Options) kv.FullTxn {
	o.last = options
	return o.DB.Begin(options)
}

func TestOnlyWhatCannotWriteIsStale(t *testing.T) {
	_, db := open(t, ledger...)
	seen := &optionsSeen{DB: db}
	c := connect(t, newEngine(t, seen, db))
	c.must("SET regionfast.max_staleness = '2s'")
	const read = "SELECT * FROM accounts WHERE id = 1"
	for sql, want := range map[string]bool{
		read:                                     true,
		"BEGIN READ ONLY;" + read + "; COMMIT":   true,
		"BEGIN;" + read + "; COMMIT":             false,
		read + " FOR UPDATE":                     false,
		read + ";" + read:                        false,
		read + "; DELETE FROM entries":           false,
		"WITH d AS (DELETE FROM entries)" + read: false,
		"BEGIN READ ONLY; SET LOCAL regionfast.max_staleness = 0;" + read + "; COMMIT": false,
	} {
		if c.must(sql); seen.last.MaxStaleness > 0 != want {
			t.Errorf("%s ran with %+v", sql, seen.last)
		}
	}
}

// blocked runs a statement that will wait for a lock, and returns once it does.
func blocked(db *memkv.DB, c conn, sql string) <-chan string {
	answer, waits := make(chan string, 1), db.Stats().Waits
	go func() { answer <- c.ask(sql) }()
	for db.Stats().Waits == waits && len(answer) == 0 {
		runtime.Gosched()
	}
	return answer
}

func TestLocks(t *testing.T) {
	a, db := open(t, ledger...)
	b := connect(t, a.engine)
	a.must("BEGIN", "SELECT FROM accounts WHERE id <= 2 FOR UPDATE", "SELECT pg_advisory_xact_lock(7), pg_advisory_lock(8)")
	b.expect("SELECT id FROM accounts WHERE id = 1 FOR UPDATE NOWAIT", "ERROR 55P03")
	b.expect("SELECT pg_try_advisory_lock(7), pg_try_advisory_xact_lock(8), pg_try_advisory_xact_lock(9)", "f|f|t; SELECT 1")
	b.expect("SET LOCAL lock_timeout = 1; DELETE FROM accounts WHERE id = 1", "SET; ERROR 55P03")
	if got := cost(db, func() {
		b.expect("SELECT id FROM accounts ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED", "3; 4; SELECT 2")
	}); got.Locks != 4 {
		t.Errorf("SKIP LOCKED cost %+v", got)
	}

	answer := blocked(db, b, "DELETE FROM accounts WHERE id = 1")
	if b.Cancel(); <-answer != "ERROR 57014" {
		t.Error("the statement was not cancelled")
	}
	b.must("BEGIN")
	answer = blocked(db, b, "UPDATE accounts SET balance = balance * 2 WHERE id <= 3 AND balance > 50 RETURNING *")
	a.must("UPDATE accounts SET balance = id * 40 WHERE id <= 2", "COMMIT")
	if got := <-answer; got != "2|160; 3|200; UPDATE 2" {
		t.Errorf("after waiting, the update said %s", got)
	}
	b.expect("COMMIT; SELECT pg_try_advisory_lock(7), pg_try_advisory_lock(8)", "COMMIT; t|f; SELECT 1")
	a.Close()
	b.expect("SELECT pg_try_advisory_lock(8)", "t; SELECT 1")
}

func TestTheWorkersOfAQueueDoNotConflict(t *testing.T) {
	a, _ := open(t, "CREATE TABLE jobs (id int PRIMARY KEY, due int, done bool); INSERT INTO jobs SELECT i, -i, false FROM generate_series(1, 9) i")
	b := connect(t, a.engine)
	for order, want := range map[string][2]string{"id": {"1", "2"}, "due": {"9", "8"}} {
		take := "BEGIN; UPDATE jobs SET done = true WHERE id IN (SELECT id FROM jobs WHERE NOT done ORDER BY " + order + " LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"
		a.expect(take, "BEGIN; "+want[0]+"; UPDATE 1")
		b.expect(take, "BEGIN; "+want[1]+"; UPDATE 1")
		a.must("COMMIT")
		b.must("COMMIT")
	}
	a.expect("INSERT INTO jobs VALUES (0, 0, false); SELECT id FROM jobs WHERE NOT done LIMIT 1 FOR UPDATE SKIP LOCKED", "INSERT 0 1; 0; SELECT 1")
}

func TestAStatementOverItsMemoryFailsAlone(t *testing.T) {
	c, _ := open(t)
	c.expect("SELECT repeat('x', 1000) || i FROM generate_series(1, 100000) i ORDER BY 1", "ERROR 53200")
	c.expect("SELECT length(repeat('x', 1000) || i) FROM generate_series(1, 100000) i ORDER BY repeat('x', 1000) || i DESC LIMIT 1", "1005; SELECT 1")
	if used := c.engine.budget.Used(); used != 0 {
		t.Errorf("%d bytes were not given back", used)
	}
}
