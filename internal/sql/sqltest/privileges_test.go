package sqltest

import (
	"strconv"
	"strings"
	"testing"

	"regionfast/internal/kv/memkv"
)

// expect plays statements, each followed by " => " and the last line of its answer.
func expect(t *testing.T, c *Client, script string) {
	t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		statement, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		got, err := c.Play(statement)
		if err != nil || !strings.HasPrefix(got[len(got)-1], want) || want == "" && c.Message != "" {
			t.Errorf("%s: got %q %s %v, want %s", statement, got, c.Message, err, want)
		}
	}
}

// twoNodes returns admin on one node, and teller on another, whose cache of the catalog is behind.
func twoNodes(t *testing.T) (admin, teller *Client) {
	store := memkv.New()
	admin = connect(t, serve(t, store), "admin")
	expect(t, admin, `
		CREATE TABLE entries (id serial PRIMARY KEY, amount int); CREATE TABLE secrets (id int PRIMARY KEY, text text); CREATE SEQUENCE counter
		INSERT INTO secrets VALUES (1, 'a'); CREATE VIEW some_secrets AS SELECT id FROM secrets; CREATE TABLE notes (secret int REFERENCES secrets)
		CREATE ROLE tellers; CREATE USER teller IN ROLE tellers; GRANT USAGE ON SCHEMA public TO tellers
		GRANT INSERT ON entries, notes, regionfast.idempotency_keys TO tellers; GRANT SELECT ON some_secrets TO PUBLIC`)
	return admin, connect(t, serve(t, store), "teller")
}

func TestARoleMayAddEntriesButNeverChangeThem(t *testing.T) {
	admin, teller := twoNodes(t)
	expect(t, teller, `
		BEGIN; SET LOCAL regionfast.idempotency_key = 'k'; INSERT INTO entries (amount) VALUES (5); COMMIT => COMMIT
		INSERT INTO entries (id) VALUES (1) ON CONFLICT DO NOTHING => INSERT 0 0
		INSERT INTO notes VALUES (1) => INSERT 0 1
		TABLE some_secrets => SELECT 1
		SELECT FROM pg_class WHERE relname = 'secrets' AND NOT has_table_privilege(oid, 'SELECT') => SELECT 1
		SELECT FROM regionfast.nodes => SELECT`)
	for statement := range strings.Lines(`UPDATE entries SET amount = 0
		DELETE FROM entries
		TRUNCATE entries
		INSERT INTO entries (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 0
		WITH gone AS (DELETE FROM entries) SELECT 1
		INSERT INTO entries (amount) VALUES (1) RETURNING amount
		INSERT INTO entries (amount) SELECT length(text) FROM secrets
		SELECT (SELECT count(*) FROM secrets)
		SELECT FROM some_secrets FOR UPDATE
		COPY secrets TO STDOUT
		COPY (TABLE secrets) TO STDOUT
		EXPLAIN ANALYZE DELETE FROM entries
		PREPARE p AS TABLE secrets; EXECUTE p
		DECLARE c CURSOR WITH HOLD FOR TABLE secrets
		SELECT nextval('counter')
		SELECT setval('entries_id_seq', 1)
		TABLE regionfast.idempotency_keys
		DELETE FROM regionfast.idempotency_keys
		SELECT regionfast.split_at('entries', 5)
		DROP TABLE entries
		ALTER TABLE entries DROP amount
		CREATE INDEX ON entries (amount)
		CREATE TABLE copied AS TABLE secrets
		SELECT * INTO copied FROM secrets
		CREATE DATABASE mine
		GRANT UPDATE ON secrets TO teller
		GRANT UPDATE ON entries TO teller; UPDATE entries SET amount = 0
		ALTER ROLE teller SUPERUSER
		ALTER ROLE admin PASSWORD 'mine'
		CREATE USER friend`) {
		expect(t, teller, strings.TrimSpace(statement)+" => ERROR 42501")
	}
	for _, messages := range []string{`Parse "" "TABLE secrets" | Bind "" "" | Execute "" 1 | Sync`, `Query "COPY secrets FROM STDIN" | CopyData "2\tb\n" | CopyDone`} {
		if teller.Play("wire: " + messages); !strings.HasPrefix(teller.Message, "permission denied") {
			t.Errorf("%s: got %q", messages, teller.Message)
		}
	}
	expect(t, teller, "SET ROLE admin => ERROR\nSET SESSION AUTHORIZATION admin => ERROR")
	expect(t, admin, "TABLE entries => SELECT 1\nTABLE secrets => SELECT 1")
}

func TestARoleCannotWatchOrStopAnother(t *testing.T) {
	server := serve(t, memkv.New())
	expect(t, connect(t, server, "admin"), "CREATE USER teller\nSELECT 'private'")
	expect(t, connect(t, server, "teller"), `
		SELECT FROM pg_stat_activity WHERE usename = 'admin' AND query NOT LIKE '%private%' => SELECT 1
		SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'admin' => ERROR 42501`)
}

func TestGrantsAndRevocationsHoldAtOnceOnEveryNode(t *testing.T) {
	admin, teller := twoNodes(t)
	for _, step := range []struct{ change, statement, want string }{
		{"GRANT UPDATE ON entries TO teller", "UPDATE entries SET amount = 1", "UPDATE"},
		{"", "UPDATE entries SET amount = 1 WHERE id = 1", "ERROR 42501"},
		{"GRANT ALL ON ALL TABLES IN SCHEMA public TO teller", "UPDATE entries SET amount = amount + 1 WHERE id = 1", "UPDATE"},
		{"", "TRUNCATE entries", "TRUNCATE"},
		{"REVOKE ALL ON ALL TABLES IN SCHEMA public FROM teller", "UPDATE entries SET amount = amount + 1 WHERE id = 1", "ERROR 42501"},
		{"REVOKE SELECT ON some_secrets FROM PUBLIC", "TABLE some_secrets", "ERROR 42501"},
		{"BEGIN; REVOKE tellers FROM teller; ROLLBACK", "INSERT INTO notes VALUES (1)", "INSERT"},
		{"REVOKE tellers FROM teller", "INSERT INTO notes VALUES (1)", "ERROR 42501"},
		{"ALTER ROLE teller SUPERUSER", "CREATE TABLE mine (); TABLE secrets", "SELECT"},
		{"ALTER ROLE teller NOSUPERUSER", "DROP TABLE notes", "ERROR 42501"},
		{"GRANT tellers TO teller", "INSERT INTO notes VALUES (1)", "INSERT"},
		{"REASSIGN OWNED BY teller TO admin; DROP ROLE teller; CREATE USER teller SUPERUSER", "INSERT INTO notes VALUES (1)", "ERROR 42501"},
	} {
		if step.change != "" {
			expect(t, admin, step.change)
		}
		expect(t, teller, step.statement+" => "+step.want)
	}
	expect(t, admin, `
		CREATE ROLE tellers => ERROR 42710
		DROP ROLE tellers => ERROR 2BP01
		DROP ROLE admin => ERROR 55006
		ALTER ROLE admin NOLOGIN => ERROR 42501
		GRANT teller TO tellers; GRANT tellers TO teller => ERROR 0LP01
		GRANT SELECT ON secrets TO nobody => ERROR 42704
		GRANT SELECT (id) ON secrets TO teller => ERROR 0A000
		REVOKE USAGE ON LANGUAGE sql FROM PUBLIC => ERROR 0A000`)
}

func TestARoutineHasItsCallersPrivilegesUnlessItIsTheDefiners(t *testing.T) {
	admin, teller := twoNodes(t)
	expect(t, admin, `
		CREATE FUNCTION peek() RETURNS text LANGUAGE sql AS 'SELECT text FROM secrets'
		CREATE FUNCTION tell(n int) RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT length(peek()) / n'
		ALTER FUNCTION tell(int) OWNER TO admin; ALTER FUNCTION peek() OWNER TO teller
		CREATE TABLE locked (id int PRIMARY KEY CHECK (id > 0), pin text DEFAULT 'hidden'); GRANT INSERT ON locked TO teller`)
	expect(t, teller, `
		SELECT peek() => ERROR 42501
		SELECT tell(1) => SELECT 1
		SELECT tell(1), peek() => ERROR 42501
		DO $$ BEGIN PERFORM tell(0); EXCEPTION WHEN division_by_zero THEN PERFORM peek(); END $$ => ERROR 42501
		DO $$ BEGIN EXECUTE 'DROP TABLE notes'; END $$ => ERROR 42501
		DO $$ BEGIN ALTER ROLE teller SUPERUSER; END $$ => ERROR 42501
		CREATE FUNCTION mine() RETURNS int SECURITY DEFINER RETURN 1 => ERROR 42501
		DO $$ DECLARE d text; BEGIN INSERT INTO locked VALUES (0); EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS d = PG_EXCEPTION_DETAIL; ASSERT d = ''; END $$ => DO`)
}

func TestANodeNeverWritesWithARoutineThatHasBeenReplaced(t *testing.T) {
	store := memkv.New()
	a, b := connect(t, serve(t, store), "admin"), connect(t, serve(t, store), "admin")
	const define = `CREATE OR REPLACE FUNCTION note() RETURNS void LANGUAGE sql AS 'INSERT INTO notes VALUES (@)'`
	expect(t, a, "CREATE TABLE notes (n int PRIMARY KEY);"+strings.Replace(define, "@", "0", 1))
	for n, call := range []string{"SELECT note()", "SELECT note()", "DO $$ BEGIN PERFORM note(); END $$", "BEGIN\nSELECT note()\nCOMMIT"} {
		expect(t, a, strings.Replace(define, "@", strconv.Itoa(n), 1))
		expect(t, b, call+"\nSELECT FROM notes => SELECT "+strconv.Itoa(n+1))
	}
}

func TestARoutineThatNeverEndsOrHoardsFailsAlone(t *testing.T) {
	expect(t, connect(t, serve(t, memkv.New()), "admin"), `
		DO $$ DECLARE a text[]; s text := repeat('x', 1 << 25); BEGIN FOR i IN 1..100 LOOP a[i] := s; END LOOP; END $$ => ERROR 53200
		CREATE FUNCTION f(n int DEFAULT 1) RETURNS int RETURN n; CREATE OR REPLACE FUNCTION f(n int DEFAULT f()) RETURNS int RETURN n
		SELECT f() => ERROR 54001
		SELECT set_config('app.q', 'DO $$ BEGIN EXECUTE current_setting(''app.q''); END $$; --' || repeat(' 1', 20000), false)
		DO $$ BEGIN EXECUTE current_setting('app.q'); END $$ => ERROR 53200
		SET statement_timeout = 20; DO $$ BEGIN LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$ => ERROR 57014`)
}

func TestAnIdempotencyKeyNeedsItsOwnPrivilege(t *testing.T) {
	server := serve(t, memkv.New())
	admin := connect(t, server, "admin")
	expect(t, admin, "CREATE TABLE notes (n int); CREATE USER writer; GRANT ALL ON notes TO writer")
	writer := connect(t, server, "writer")
	const useKey = "SELECT set_config('regionfast.idempotency_key', gen_random_uuid()::text, true), count(*) FROM notes => "
	expect(t, writer, useKey+"ERROR 42501")
	expect(t, admin, "GRANT INSERT ON regionfast.idempotency_keys TO writer")
	expect(t, writer, useKey+`SELECT 1
		TABLE regionfast.idempotency_keys => ERROR 42501
		INSERT INTO regionfast.idempotency_keys VALUES ('k', now()) => ERROR 42501`)
	expect(t, admin, "REVOKE INSERT ON regionfast.idempotency_keys FROM writer")
	expect(t, writer, useKey+"ERROR 42501")
}

func TestARoleCannotCallWhatWasRevoked(t *testing.T) {
	server := serve(t, memkv.New())
	admin := connect(t, server, "admin")
	expect(t, admin, `
		CREATE TABLE accounts (balance int); INSERT INTO accounts VALUES (0); CREATE USER anybody
		CREATE FUNCTION mint() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'UPDATE accounts SET balance = 1 RETURNING 1'`)
	anybody := connect(t, server, "anybody")
	expect(t, anybody, "PREPARE before AS SELECT mint(); PREPARE echo (int) AS SELECT $1")
	expect(t, admin, "REVOKE EXECUTE ON FUNCTION mint FROM PUBLIC")
	for statement := range strings.Lines(`SELECT mint()
		EXECUTE before
		EXECUTE echo (mint())
		SELECT 1 LIMIT mint()
		COPY (SELECT mint()) TO STDOUT
		EXPLAIN ANALYZE SELECT mint()
		DECLARE c CURSOR WITH HOLD FOR SELECT mint()
		DO $$ DECLARE n int := mint(); BEGIN END $$
		DO $$ BEGIN IF mint() = 1 THEN END IF; END $$
		DO $$ BEGIN RAISE NOTICE '%', mint(); END $$
		GRANT EXECUTE ON FUNCTION mint TO anybody
		ALTER FUNCTION mint OWNER TO anybody
		ALTER DEFAULT PRIVILEGES FOR ROLE admin GRANT ALL ON TABLES TO anybody
		REASSIGN OWNED BY admin TO anybody`) {
		expect(t, anybody, strings.TrimSpace(statement)+" => ERROR 42501")
	}
	expect(t, admin, "SELECT FROM accounts WHERE balance = 0 => SELECT 1")
}

func TestChangesOfOwnersAndOfExecuteHoldAtOnceOnEveryNode(t *testing.T) {
	admin, teller := twoNodes(t)
	expect(t, admin, `
		CREATE ROLE keeper
		CREATE FUNCTION who() RETURNS name LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user'`)
	const (
		asAdmin = "SELECT WHERE who() = 'admin'"
		useKey  = "BEGIN; SELECT set_config('regionfast.idempotency_key', gen_random_uuid()::text, true); COMMIT; SELECT"
	)
	for _, step := range []struct{ change, statement, want string }{
		{"GRANT EXECUTE ON FUNCTION who TO PUBLIC", asAdmin, "SELECT 1"},
		{"ALTER FUNCTION who OWNER TO keeper", asAdmin, "SELECT 0"},
		{"REVOKE EXECUTE ON FUNCTION who FROM PUBLIC", asAdmin, "ERROR 42501"},
		{"GRANT keeper TO teller", asAdmin, "SELECT 0"},
		{"ALTER FUNCTION who OWNER TO admin", asAdmin, "ERROR 42501"},
		{"ALTER VIEW some_secrets OWNER TO keeper", "TABLE some_secrets", "ERROR 42501"},
		{"GRANT SELECT ON secrets TO keeper", useKey, "SELECT 1"},
		{"REVOKE INSERT ON regionfast.idempotency_keys FROM tellers", useKey, "ERROR 42501"},
	} {
		expect(t, admin, step.change)
		expect(t, teller, step.statement+" => "+step.want)
	}
}

func TestOnlyASuperuserConnectsAsAReplica(t *testing.T) {
	server := serve(t, memkv.New())
	if _, err := connect(t, server, "admin").Play("CREATE USER clerk"); err != nil {
		t.Fatal(err)
	}
	for user, allowed := range map[string]bool{"admin": true, "clerk": false} {
		client, err := Connect(t.Context(), server.URL(user)+"&session_replication_role=replica")
		if (err == nil) != allowed {
			t.Errorf("%s: %v", user, err)
		}
		if err == nil {
			client.Close()
		}
	}
}

func TestAMergeThatDoesNothingStillNeedsToRead(t *testing.T) {
	_, teller := twoNodes(t)
	expect(t, teller, "MERGE INTO secrets USING (SELECT 1) s ON true WHEN MATCHED THEN DO NOTHING => ERROR 42501")
}
