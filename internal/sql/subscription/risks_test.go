package subscription_test

import (
	"errors"
	"io"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/client"
)

func TestASubscriptionRunsATablesCodeAsItsOwner(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.from.must(`CREATE TABLE a (id int PRIMARY KEY, v int); CREATE TABLE b (id int PRIMARY KEY, u int UNIQUE DEFERRABLE);
		CREATE TABLE c (id int); CREATE PUBLICATION p FOR ALL TABLES; INSERT INTO a VALUES (1, 1)`)
	p.to.must(`CREATE ROLE ann; CREATE ROLE bob; CREATE USER boss SUPERUSER; GRANT CREATE ON SCHEMA public TO ann, bob;
		SET ROLE ann;
		CREATE FUNCTION who(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
			IF current_user <> 'ann' THEN RAISE 'run by %', current_user; END IF;
			RETURN current_user;
		END$$;
		CREATE DOMAIN checked AS int CHECK (who(VALUE) <> '');
		CREATE TABLE a (id int PRIMARY KEY CHECK (who(id) <> ''), v checked, by text DEFAULT current_user,
			leaves text DEFAULT set_config('my.setting', 'ann', false));
		CREATE INDEX ON a (who(id));
		CREATE TABLE c (id int, wakes text DEFAULT set_config('session_replication_role', 'origin', false));
		CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'fired by %', current_user; END$$;
		CREATE CONSTRAINT TRIGGER late AFTER INSERT ON c INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tell();
		SET ROLE bob;
		CREATE TABLE b (id int PRIMARY KEY, u int UNIQUE INITIALLY DEFERRED,
			by text DEFAULT concat(current_user, current_setting('my.setting', true)))`)
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (disable_on_error)")
	p.to.must("ALTER SUBSCRIPTION s OWNER TO boss")
	p.to.refuses("BEGIN; DROP ROLE boss", "2BP01")
	p.to.await("SELECT bool_and(srsubstate = 'r' OR NOT subenabled) FROM pg_subscription_rel, pg_subscription")
	if failure := p.to.must("SELECT last_error FROM regionfast.subscriptions"); failure != "" {
		t.Fatal(failure)
	}
	p.from.must("UPDATE a SET v = 2; TRUNCATE a, b; INSERT INTO a VALUES (2, 2); INSERT INTO b VALUES (1, 1), (2, 2)")
	p.compare()
	p.from.must("UPDATE a SET id = 3; UPDATE b SET u = 3 - u")
	p.compare("(SELECT id, v FROM a)", "(SELECT id, u FROM b)")
	p.to.expect("SELECT by FROM a UNION SELECT by FROM b ORDER BY 1", "ann\nbob")

	p.to.must("ALTER TABLE b ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
	p.from.must("DELETE FROM b")
	p.awaitError("row-level security")
	p.to.must("ALTER ROLE bob BYPASSRLS; ALTER SUBSCRIPTION s ENABLE")
	p.compare("(SELECT id FROM b)")
	p.from.must("INSERT INTO c VALUES (1), (2)")
	p.awaitError("security-restricted")

	p.to.must("CREATE DATABASE other")
	other := database{t, p.to.dsn + "&dbname=other"}
	other.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (connect = false)")
	p.to.refuses("DROP DATABASE other", "55006")
}

// awaitError waits until an error has disabled the subscription.
func (p *pair) awaitError(words string) {
	p.Helper()
	p.to.await("SELECT NOT subenabled FROM pg_subscription")
	p.to.expect("SELECT coalesce(substring(last_error FROM '"+words+"'), last_error) FROM regionfast.subscriptions", words)
}

// Two rows at the source have one key for a moment, so the second change is not to the row that the first has moved.
func TestASubscriptionDoesNotMistakeOneRowForAnother(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE same (id int UNIQUE DEFERRABLE, v text); ALTER TABLE same REPLICA IDENTITY FULL")
	p.to.must("CREATE TABLE strict (id int PRIMARY KEY, v text)")
	p.from.must(`CREATE TABLE strict (id int PRIMARY KEY DEFERRABLE, v text); ALTER TABLE strict REPLICA IDENTITY FULL;
		INSERT INTO same VALUES (1, 'a'), (2, 'b'); INSERT INTO strict TABLE same; CREATE PUBLICATION p FOR ALL TABLES`)
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (disable_on_error)")
	p.compare()
	p.from.must("UPDATE same SET id = id + 1")
	p.compare("same")
	p.from.must("UPDATE strict SET id = id + 1")
	p.to.await("SELECT NOT subenabled OR EXISTS (SELECT FROM strict WHERE id = 3) FROM pg_subscription")
	p.to.expect("SELECT string_agg(id || v, ' ' ORDER BY id) FROM strict", "1a 2b")
}

func TestAnInterruptedCopyLeavesAUsersRowsAlone(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.from.must(`CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100000);
		CREATE PUBLICATION p FOR ALL TABLES`)
	p.to.must("CREATE TABLE t (id int PRIMARY KEY)")
	blocker, err := pgconn.Connect(t.Context(), p.to.dsn)
	p.check(err)
	p.check(blocker.Exec(t.Context(), "BEGIN; SAVEPOINT locks; INSERT INTO t VALUES (50000)").Close())
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (disable_on_error)")
	p.to.await("SELECT EXISTS (SELECT FROM t WHERE id = 1)")
	p.to.must("ALTER SUBSCRIPTION s DISABLE")
	p.check(blocker.Close(t.Context()))

	p.to.must("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (-1)")
	p.to.must("ALTER SUBSCRIPTION s ENABLE")
	p.to.await("SELECT srsubstate = 'r' OR NOT subenabled FROM pg_subscription_rel, pg_subscription")
	p.to.expect("SELECT min(id) FROM t", "-1")

	p.to.must("TRUNCATE t; ALTER SUBSCRIPTION s ENABLE")
	p.compare("t")
}

func TestALargeTransactionThatFitsInOneCommitIsNotSplit(t *testing.T) {
	p := startPair(t)
	p.both("CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, round int, pad text)")
	p.from.must(`INSERT INTO t SELECT i, i, 0, repeat('x', 1500) FROM generate_series(1, 1000) i;
		CREATE PUBLICATION p FOR ALL TABLES`)
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p")
	p.compare()
	p.from.must(`DO $$BEGIN FOR i IN 1..70 LOOP UPDATE t SET round = i; END LOOP; END$$;
		UPDATE t SET u = -u WHERE id < 3; UPDATE t SET u = 3 + u WHERE id < 3`)
	p.to.await("SELECT max(round) > 0 FROM t")
	p.to.expect("SELECT DISTINCT round FROM t", "70")
	p.compare("t")
	p.to.expect("SELECT last_error FROM regionfast.subscriptions", "")
}

func TestNobodySeesAPartOfATransactionThatExceedsOneCommit(t *testing.T) {
	p := startPair(t)
	p.both(`CREATE TABLE accounts (id int PRIMARY KEY, balance int, name text UNIQUE);
		CREATE TABLE entries (account int REFERENCES accounts, n int, PRIMARY KEY (account, n));
		CREATE TABLE days (id serial, day int) PARTITION BY LIST (day); CREATE TABLE any_day PARTITION OF days DEFAULT;
		CREATE TABLE last (id int); CREATE TABLE untouched (id int)`)
	p.from.must("CREATE TABLE padded (n text)")
	// A check stands in for the limit on a commit, which it would take a gigabyte to reach.
	p.to.must(`CREATE TABLE padded (n int, at timestamptz DEFAULT now());
		CREATE FUNCTION fits() RETURNS bool LANGUAGE plpgsql AS $$BEGIN
			IF EXISTS (SELECT FROM public.padded WHERE at = now()) THEN RAISE program_limit_exceeded; END IF;
			PERFORM pg_advisory_xact_lock(1);
			RETURN true; END$$;
		ALTER TABLE last ADD CONSTRAINT fits CHECK (fits()), ADD CONSTRAINT refusal CHECK (id < 0)`)
	p.from.must(`INSERT INTO accounts SELECT i, 0, i FROM generate_series(1, 1000) i;
		INSERT INTO entries SELECT i, 0 FROM generate_series(1, 900) i; INSERT INTO days VALUES (7, 1);
		CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)`)
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (disable_on_error)")
	p.compare()
	const state = `SELECT (SELECT (sum(balance), count(*)) FROM accounts), (SELECT id FROM accounts WHERE name = '950'),
		(SELECT id FROM accounts WHERE name = 'new5'), (SELECT count(*) FROM entries), (SELECT sum(day) FROM days),
		(SELECT count(*) FROM padded)`
	before := p.to.must(state)
	p.to.must("SELECT setval('days_id_seq', 7)")
	p.to.must("CREATE PUBLICATION onward FOR TABLE accounts, untouched")
	p.to.must("SELECT pg_create_logical_replication_slot('onward', 'pgoutput')")
	blocker, err := pgconn.Connect(t.Context(), p.to.dsn)
	p.check(err)
	_, err = blocker.Exec(t.Context(), "SELECT pg_advisory_lock(1)").ReadAll()
	p.check(err)
	p.from.must(`UPDATE accounts SET balance = -1, name = 'new' || name; DELETE FROM accounts WHERE id > 900;
		UPDATE accounts SET name = '1' WHERE id = 800;
		TRUNCATE days RESTART IDENTITY; INSERT INTO days (day) VALUES (2);
		INSERT INTO padded SELECT lpad(i::text, 100000) FROM generate_series(1, 150) i;
		INSERT INTO last VALUES (1); UPDATE accounts SET balance = 0`)

	// Its last table holds it up, and then refuses it, when all the others have been written.
	p.to.await("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted")
	p.to.expect(state, before)
	p.to.refuses("SET lock_timeout = 50; TABLE any_day FOR UPDATE", "55P03")
	p.to.refuses("SET statement_timeout = 500; SELECT pg_create_logical_replication_slot('late', 'pgoutput')", "57014")
	p.to.refuses("SET lock_timeout = 50; INSERT INTO entries VALUES (1, 1)", "55P03")
	p.to.refuses("ALTER TABLE accounts ADD note text", "55006")
	p.to.must("TABLE untouched")
	p.to.must("INSERT INTO untouched VALUES (1)")
	p.to.must("SELECT pg_replication_slot_advance('onward', pg_current_wal_lsn())") // which stops before the parts
	p.check(blocker.Close(t.Context()))
	p.to.expect(state, before)
	p.to.expect("SELECT nextval('days_id_seq')", "8")

	p.to.must("ALTER TABLE last DROP CONSTRAINT refusal; ALTER SUBSCRIPTION s ENABLE")
	seen := before
	for seen == before {
		seen = p.to.must(state)
	}
	p.from.expect(state, seen)
	p.compare("accounts", "entries", "days", "last", "(SELECT n::int FROM padded)")
	p.expectWholeFeed()
}

// expectWholeFeed checks that no transaction of the feed leaves a balance of -1, and that the other table's row comes.
func (p *pair) expectWholeFeed() {
	now, err := pglogrepl.ParseLSN(p.to.must("SELECT pg_current_wal_lsn()"))
	p.check(err)
	overdrawn := map[string]bool{}
	changes := map[string]int{}
	names := map[string]string{}
	feed := client.Feed{DSN: p.to.dsn, Slot: "onward", Publication: "onward", Patience: awaitFor}
	err = feed.Follow(p.Context(), func(t client.FeedTxn) error {
		for _, c := range t.Changes {
			changes[c.Table]++
			if c.Table == "accounts" && c.Operation != 'D' {
				names[c.Values[0]] = c.Values[2]
			}
			if names["1"] == "1" && names["800"] == "1" {
				return errors.New("the feed gave two accounts one name")
			}
			if c.Table == "accounts" && c.Operation != 'D' && c.Values[1] == "-1" {
				overdrawn[c.Values[0]] = true
			} else if c.Table == "accounts" {
				delete(overdrawn, c.Values[0])
			}
		}
		if len(overdrawn) > 0 {
			return errors.New("the feed has a part of a transaction")
		} else if t.End >= now {
			return io.EOF
		}
		return nil
	})
	if !errors.Is(err, io.EOF) || changes["untouched"] != 1 || changes["accounts"] != 1000+100+1+900 {
		p.Errorf("after the changes %v: %v", changes, err)
	}
}
