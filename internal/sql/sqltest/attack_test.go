package sqltest

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/kv/memkv"
)

func TestARoleThatMayOnlyWriteLearnsNothingOfTheRows(t *testing.T) {
	server := serve(t, memkv.New())
	expect(t, connect(t, server, "admin"), `
		CREATE TABLE cards (id int PRIMARY KEY, pin text, branch int NOT NULL CHECK (branch > 0), UNIQUE (pin, branch))
		CREATE TABLE uses (pin text, branch int, FOREIGN KEY (pin, branch) REFERENCES cards (pin, branch) DEFERRABLE INITIALLY DEFERRED)
		INSERT INTO cards VALUES (1, 'secret', 1), (2, 'secret', 2); INSERT INTO uses VALUES ('secret', 1)
		CREATE TABLE names (name text PRIMARY KEY); SELECT regionfast.split_at('names', 'secret')
		CREATE USER clerk; GRANT INSERT, UPDATE, DELETE ON cards, uses TO clerk`)
	conn, err := pgconn.Connect(t.Context(), server.URL("clerk"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	for statement := range strings.Lines(`UPDATE cards SET branch = NULL
		UPDATE cards SET branch = 0
		UPDATE cards SET branch = 2
		UPDATE uses SET branch = 9
		DELETE FROM cards
		INSERT INTO cards VALUES (1, '', 1) ON CONFLICT ON CONSTRAINT cards_pkey DO UPDATE SET branch = 0
		INSERT INTO cards AS c VALUES (1, '', 1) ON CONFLICT ON CONSTRAINT cards_pkey DO UPDATE SET branch = c.pin::int
		UPDATE cards SET branch = pin::int
		UPDATE cards c SET branch = (SELECT c.pin::int)
		UPDATE cards SET id = DEFAULT FROM (SELECT 1) x WHERE pin::int = 1
		UPDATE uses SET branch = 1 RETURNING *
		UPDATE uses u SET branch = 1 RETURNING u.*
		UPDATE uses u SET branch = 1 RETURNING to_json(u)
		UPDATE uses u SET branch = 1 RETURNING (SELECT u::text)
		WITH gone AS (DELETE FROM uses RETURNING *) TABLE gone
		COPY (DELETE FROM uses RETURNING pin) TO STDOUT
		DELETE FROM uses USING cards WHERE cards.pin::int = 1
		SELECT * FROM unnest(ARRAY(SELECT pin FROM cards))
		SELECT 1 LIMIT (SELECT min(pin)::int FROM cards)
		PREPARE p (text) AS SELECT $1; EXECUTE p ((SELECT min(pin) FROM cards))
		EXPLAIN TABLE cards
		SELECT 1 / count(*) FROM regionfast.ranges WHERE start_key = 'secret' OR end_key = 'secret'`) {
		_, err := conn.Exec(t.Context(), statement).ReadAll()
		if e, ok := err.(*pgconn.PgError); !ok || strings.Contains(e.Message+e.Detail+e.Hint, "secret") {
			t.Errorf("%s: got %#v", strings.TrimSpace(statement), err)
		}
	}
}

func TestARoleThatMayOnlyReadCannotHinderOthers(t *testing.T) {
	server := serve(t, memkv.New())
	expect(t, connect(t, server, "admin"), "CREATE TABLE entries (id int); CREATE USER auditor; GRANT SELECT ON entries TO auditor")
	expect(t, connect(t, server, "auditor"), `
		SELECT set_config('regionfast.idempotency_key', 'the next payment', true) => ERROR 42501
		BEGIN; ALTER ROLE auditor PASSWORD 'and now nobody can revoke anything' => ERROR 25001
		ROLLBACK
		ALTER ROLE auditor PASSWORD 'mine' => ALTER ROLE
		SELECT pg_get_expr('(1`+strings.Repeat("+1", 100_000)+`)', 0, true) => SELECT 1
		SELECT pg_get_expr('(FROM entries)', 0, true), pg_get_expr('(; SHOW ALL)', 0, true) => SELECT 1`)
}

func TestAnOpenTransactionDoesNotKeepWhatWasRevoked(t *testing.T) {
	server := serve(t, memkv.New())
	admin := connect(t, server, "admin")
	expect(t, admin, "CREATE TABLE entries (id int); CREATE SEQUENCE counter; CREATE USER former SUPERUSER")
	var sessions [3]*Client
	for i := range sessions {
		sessions[i] = connect(t, server, "former")
		expect(t, sessions[i], "BEGIN\nTABLE entries")
	}
	expect(t, admin, "ALTER ROLE former NOSUPERUSER")
	expect(t, sessions[0], "SELECT setval('counter', 1) => ERROR")
	expect(t, sessions[1], "TABLE regionfast.idempotency_keys => ERROR")
	expect(t, sessions[2], "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'admin' => ERROR")
}
