package session

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"regionfast/internal/kv/memkv"
)

// otherLedger is the kind of schema that people who have never heard of us write.
const otherLedger = `
	CREATE TABLE currencies (code char(3) PRIMARY KEY);
	CREATE TABLE accounts (id uuid PRIMARY KEY, number varchar(20) NOT NULL UNIQUE, currency char(3) NOT NULL DEFAULT 'USD' REFERENCES currencies,
		balance numeric(20,4) NOT NULL DEFAULT 0, held bigint NOT NULL DEFAULT 0 CHECK (held >= 0), version bigint NOT NULL DEFAULT 0,
		status varchar(10) NOT NULL DEFAULT 'open', overdraft numeric(20,4) NOT NULL DEFAULT 0, house bool NOT NULL DEFAULT false,
		closed_at timestamptz, updated_at timestamp NOT NULL DEFAULT now(), CONSTRAINT funds CHECK (balance >= 0));
	CREATE INDEX ON accounts (currency, status);
	CREATE TABLE cards (id text PRIMARY KEY, balance numeric NOT NULL, credit numeric NOT NULL DEFAULT 50, CHECK (balance >= -credit));
	CREATE TABLE books (tenant int, id bigint, balance bigint NOT NULL, may_owe bool NOT NULL DEFAULT false, PRIMARY KEY (tenant, id), CHECK (may_owe OR balance >= 0));
	CREATE TABLE totals (id int PRIMARY KEY, debits bigint NOT NULL DEFAULT 0, credits bigint NOT NULL DEFAULT 100, note bigint, CHECK (debits <= credits));
	CREATE TABLE transfers (id bigserial PRIMARY KEY, key text NOT NULL UNIQUE, payer uuid NOT NULL REFERENCES accounts, payee uuid NOT NULL REFERENCES accounts,
		amount numeric(20,4) NOT NULL CHECK (amount > 0), details jsonb NOT NULL DEFAULT '{}', created_at timestamptz NOT NULL DEFAULT now(), CHECK (payer <> payee));
	CREATE INDEX ON transfers (payer, created_at DESC);
	CREATE TABLE entries (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, transfer bigint NOT NULL REFERENCES transfers DEFERRABLE INITIALLY DEFERRED,
		account uuid NOT NULL REFERENCES accounts DEFERRABLE INITIALLY DEFERRED, amount numeric(20,4) NOT NULL, UNIQUE (transfer, account));
	CREATE TABLE audit (account varchar(20) REFERENCES accounts (number), at timestamptz DEFAULT clock_timestamp());
	CREATE DOMAIN cents AS bigint NOT NULL CHECK (VALUE >= 0);
	CREATE TABLE purses (id int PRIMARY KEY, balance cents);
	CREATE TABLE postings (id serial PRIMARY KEY, account uuid REFERENCES accounts, amount numeric);
	CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account; RETURN NULL; END';
	CREATE TRIGGER post AFTER INSERT ON postings FOR EACH ROW EXECUTE FUNCTION post();
	CREATE FUNCTION pay(k text, a uuid, b uuid, n numeric) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE made bigint; BEGIN
		UPDATE accounts SET balance = balance - n WHERE id = a AND balance >= n;
		IF NOT FOUND THEN RAISE 'no funds'; END IF;
		UPDATE accounts SET balance = balance + n WHERE id = b;
		INSERT INTO transfers (key, payer, payee, amount) VALUES (k, a, b, n) RETURNING id INTO made;
		RETURN made;
	END $$;
	CREATE PROCEDURE move(k text, a uuid, b uuid, n numeric) LANGUAGE sql AS 'SELECT pay(k, a, b, n)';
	INSERT INTO purses VALUES (1, 100);
	INSERT INTO currencies VALUES ('USD');
	INSERT INTO accounts (id, number, balance) VALUES ('00000000-0000-0000-0000-00000000000a', 'a', 100), ('00000000-0000-0000-0000-00000000000b', 'b', 100);
	INSERT INTO cards VALUES ('a', 100), ('b', 100);
	INSERT INTO books VALUES (1, 1, 100), (1, 2, 100);
	INSERT INTO totals VALUES (1), (2)`

// Each form is run with its @names as literals in one query string, and as the parameters of a pipelined batch.
func TestOtherPeoplesTransfersCommitInOneRoundWithNoLock(t *testing.T) {
	const legs = `UPDATE accounts SET balance = balance - @amount WHERE id = @a; UPDATE accounts SET balance = balance + @amount WHERE id = @b;`
	const record = `INSERT INTO transfers (key, payer, payee, amount) VALUES (@key, @a, @b, @amount)`
	for name, form := range map[string]string{
		"numeric, uuid, serial and indexes": `BEGIN;` + legs + record + ` RETURNING id, created_at; COMMIT`,
		"the record first":                  `BEGIN ISOLATION LEVEL SERIALIZABLE;` + record + ` ON CONFLICT (key) DO NOTHING RETURNING id;` + legs + `COMMIT`,
		"any conflict":                      record + ` ON CONFLICT DO NOTHING;` + legs + `SELECT 1`,
		"currval and deferred keys": `BEGIN;` + record + `;` + legs +
			`INSERT INTO entries (transfer, account, amount) VALUES (currval('transfers_id_seq'), @a, -@amount::numeric), (currval('transfers_id_seq'), @b, @amount); COMMIT`,
		"guards and riders": `BEGIN; SET LOCAL statement_timeout = '5s';
			UPDATE accounts SET balance = balance - @amount, version = version + 1, updated_at = now()
				WHERE id = @a AND balance >= @amount AND status = 'open' AND currency = 'USD' AND closed_at IS NULL AND NOT house;
			UPDATE accounts SET balance = accounts.balance + @amount::numeric(20,4), updated_at = CURRENT_TIMESTAMP WHERE accounts.id = @b::uuid AND status <> 'closed' RETURNING id; COMMIT`,
		"a fee from the same row": legs + `UPDATE accounts SET balance = balance - 0.25, updated_at = now() WHERE id = @a AND balance >= 0.25;
			UPDATE accounts SET balance = balance + round(@amount * 0.01, 2), updated_at = now() WHERE id = @b`,
		"a hold":                `UPDATE accounts SET balance = balance - @amount, held = held + 5 WHERE id = @a AND balance - @amount >= 0`,
		"a function":            `SELECT pay(@key, @a, @b, @amount)`,
		"a procedure":           `CALL move(@key, @a, @b, @amount)`,
		"a trigger that posts":  `INSERT INTO postings (account, amount) VALUES (@a, -@amount::numeric), (@b, @amount)`,
		"a domain":              `UPDATE purses SET balance = balance - 5 WHERE id = 1`,
		"a savepoint":           `BEGIN; SAVEPOINT s;` + legs + `RELEASE s; COMMIT`,
		"a key to a unique one": legs + `INSERT INTO audit VALUES ('a'), ('b')`,
		"one statement": `WITH t AS (` + record + ` ON CONFLICT (key) DO NOTHING RETURNING id, payer, payee, amount),
			d AS (UPDATE accounts a SET balance = a.balance - t.amount FROM t WHERE a.id = t.payer RETURNING a.id),
			c AS (UPDATE accounts a SET balance = a.balance + t.amount FROM t WHERE a.id = t.payee RETURNING a.id),
			e AS (INSERT INTO entries (transfer, account, amount) SELECT id, payer, -amount FROM t UNION ALL SELECT id, payee, amount FROM t)
			SELECT id, (SELECT count(*) FROM d), (SELECT count(*) FROM c) FROM t`,
		"a chain of CTEs": `WITH d AS (UPDATE accounts SET balance = balance - @amount WHERE id = @a AND balance >= @amount RETURNING id),
			c AS (UPDATE accounts SET balance = balance + @amount WHERE id = @b AND EXISTS (SELECT 1 FROM d) RETURNING id)
			INSERT INTO transfers (key, payer, payee, amount) SELECT @key, d.id, c.id, @amount FROM d, c RETURNING id`,
		"keys from subqueries": `WITH t AS (` + record + ` RETURNING *),
			d AS (UPDATE accounts SET balance = balance - (SELECT amount FROM t) WHERE id = (SELECT payer FROM t) RETURNING 1)
			UPDATE accounts SET balance = balance + @amount WHERE id IN (SELECT payee FROM t) AND (SELECT count(*) FROM d) = 1`,
		"legs in a CTE": `WITH legs (account, amount) AS (VALUES (@a::uuid, -@amount::numeric), (@b::uuid, @amount::numeric))
			UPDATE accounts SET balance = balance + s.amount FROM (SELECT account, sum(amount) AS amount FROM legs GROUP BY 1) s WHERE id = s.account`,
		"a CASE of sums":             `UPDATE accounts SET balance = CASE WHEN id = @a THEN balance - @amount WHEN id = @b THEN balance + @amount ELSE balance END WHERE id IN (@a, @b)`,
		"a simple CASE of sums":      `UPDATE accounts SET balance = CASE id WHEN @a THEN balance - @amount ELSE balance + @amount END WHERE id = @a OR id = @b`,
		"coalesce":                   `UPDATE accounts SET balance = coalesce(balance, 0) + @amount WHERE id = @a`,
		"a list of states":           `UPDATE accounts SET balance = balance + @amount WHERE id = @a AND status IN ('open', 'dormant') AND status NOT IN ('x', 'y')`,
		"a guard with an overdraft":  `UPDATE accounts SET balance = balance - @amount WHERE id = @a AND balance + overdraft >= @amount`,
		"a guard with an exception":  `UPDATE accounts SET balance = balance - @amount WHERE id = @a AND (house OR balance >= @amount)`,
		"a CHECK with a credit line": `UPDATE cards SET balance = balance - @amount WHERE id = 'a'; UPDATE cards SET balance = balance + @amount WHERE id = 'b'`,
		"a CHECK with an exception":  `UPDATE books SET balance = balance - 5 WHERE (tenant, id) = (1, 1); UPDATE books SET balance = balance + 5 WHERE tenant = 1 AND id = 2`,
		"the new balances": `BEGIN; UPDATE accounts SET balance = balance - @amount WHERE id = @a RETURNING balance;
			UPDATE accounts SET balance = balance + @amount WHERE id = @b RETURNING *;` + record + `; COMMIT`,
		"an upsert of a total":      legs + `INSERT INTO books VALUES (1, 1, 5) ON CONFLICT (tenant, id) DO UPDATE SET balance = books.balance + excluded.balance`,
		"a counter":                 `INSERT INTO cards AS c VALUES ('a', @amount) ON CONFLICT (id) DO UPDATE SET balance = c.balance + excluded.balance RETURNING balance`,
		"the credit side of totals": `UPDATE totals SET credits = credits + 5 WHERE id = 2`,
	} {
		for way, requests := range map[string]func(string) []Request{"literals": asLiterals, "parameters": asParameters} {
			c, db := open(t, otherLedger, "ALTER SEQUENCE transfers_id_seq CACHE 100; ALTER SEQUENCE postings_id_seq CACHE 100",
				"ALTER TABLE entries ALTER id SET CACHE 100")
			run := func(key string) string { return c.send(requests(strings.ReplaceAll(form, "@key", "'"+key+"'"))...) }
			run("the first two fetch blocks of the sequences,")
			run("and show the columns that are pinned")
			var answers string
			got := cost(db, func() { answers = run("k") })
			if got != (memkv.Stats{Trips: 1}) || strings.Contains(answers, "ERROR") || strings.Contains(answers, " 0;") {
				t.Errorf("%s, with %s, cost %+v: %s", name, way, got, answers)
			}
		}
	}
}

func TestAnAdditionByAUniqueKeyTakesOneRoundAndNoLock(t *testing.T) {
	c, db := open(t, otherLedger)
	const sql = "UPDATE accounts SET balance = balance - 60 WHERE number IN ('a', 'z') AND balance >= 60"
	if got := cost(db, func() { c.expect(sql, "UPDATE 1") }); got != (memkv.Stats{Trips: 1}) {
		t.Errorf("it cost %+v", got)
	}
	c.expect(sql, "UPDATE 0")
	c.expect("UPDATE accounts SET number = 'c' WHERE number = 'b'; UPDATE accounts SET balance = balance + 1 WHERE number = 'c' RETURNING number", "UPDATE 1; c; UPDATE 1")
	c.expect("SELECT number, balance FROM accounts", "a|40.0000; c|101.0000; SELECT 2")
}

var (
	formName   = regexp.MustCompile(`@\w+`)
	formValues = map[string]string{"@a": "00000000-0000-0000-0000-00000000000a", "@b": "00000000-0000-0000-0000-00000000000b", "@amount": "1.5"}
)

func asLiterals(form string) []Request {
	return []Request{{Kind: Query, SQL: formName.ReplaceAllStringFunc(form, func(name string) string {
		if name == "@amount" {
			return formValues[name]
		}
		return "'" + formValues[name] + "'"
	})}}
}

func asParameters(form string) (requests []Request) {
	for sql := range strings.SplitSeq(form, ";") {
		var params [][]byte
		numbers := map[string]string{}
		sql = formName.ReplaceAllStringFunc(sql, func(name string) string {
			if numbers[name] == "" {
				params = append(params, []byte(formValues[name]))
				numbers[name] = "$" + string(rune('0'+len(params)))
			}
			return numbers[name]
		})
		requests = append(requests, Request{Kind: Parse, SQL: sql}, Request{Kind: Bind, Params: params}, Request{Kind: Execute})
	}
	return append(requests, Request{Kind: Sync})
}

// What a node remembers of pinned columns is often wrong here, and must never show.
func TestPinnedColumnsChangeNoAnswer(t *testing.T) {
	const schema = `CREATE TABLE t (id int PRIMARY KEY, b smallint, floor int, house bool, kind char(2), CHECK (house OR b >= floor), CHECK (b - floor < 32000));
		INSERT INTO t SELECT i, 10, 0, false, 'a' FROM generate_series(1, 6) i;
		ALTER TABLE t ADD rate int DEFAULT 2, ADD CHECK (b + rate <= 31990) NOT VALID`
	whole, db := open(t, schema)
	stepwise, _ := open(t, schema)
	plain, _ := open(t, schema)
	d := dice{rand.New(rand.NewPCG(9, 9))}
	withoutLock := 0
	for range 150 {
		set := "b = " + d.pick("b - 4", "b + 3", "b + 9000", "b - 20000", "b - rate * 3", "coalesce(b, 0) + 1",
			"CASE WHEN id < 3 THEN b - 7 WHEN house THEN b + 30000 WHEN id = 5 THEN b END", "CASE kind WHEN 'a' THEN b + 1 ELSE 0 END")
		rest := d.pick("", " AND b + floor >= 6", " AND (house OR b > 8)", " AND kind IN ('a', 'b')", " AND rate < b") + d.pick("", " RETURNING id, kind, rate")
		for range 12 {
			key := "id = " + d.pick("1", "2", "3", "4", "5", "6", "7")
			sql := "UPDATE t SET " + set + " WHERE " + key + rest
			reference := "UPDATE t SET " + set + " WHERE (" + key + " OR false)" + rest
			if d.IntN(4) == 0 {
				sql = "UPDATE t SET " + d.pick("b = 10", "b = 10", "b = NULL", "floor = -5", "floor = 0", "floor = NULL", "house = NOT house", "kind = 'c'", "kind = 'a'",
					"rate = NULL", "rate = 2") + " WHERE " + key
				reference = sql
			}
			var got string
			if cost(db, func() { got = whole.ask(sql) }).Locks == 0 && sql != reference && strings.HasSuffix(got, "UPDATE 1") {
				withoutLock++
			}
			stepwise.must("BEGIN", "SAVEPOINT not_whole")
			inSteps := stepwise.ask(sql)
			stepwise.must("COMMIT")
			want := plain.ask(reference) + plain.ask("TABLE t")
			if got, inSteps = got+whole.ask("TABLE t"), inSteps+stepwise.ask("TABLE t"); got != want || inSteps != want {
				t.Fatalf("%s\nwhole: %s\nsteps: %s\nplain: %s", sql, got, inSteps, want)
			}
		}
	}
	if withoutLock < 50 {
		t.Errorf("only %d updates commuted", withoutLock)
	}
}
