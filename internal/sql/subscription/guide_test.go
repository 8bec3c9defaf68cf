package subscription_test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// writers is the application of docs/migrating.md. It ends with the script.
const writers = `
set -eo pipefail
pay() { psql "$1" -qc "UPDATE accounts SET balance = balance + 1 WHERE id = 1; INSERT INTO entries (account) VALUES (1)"; }
start_writers() { touch writing; pay "$1"; (while [ -e writing ]; do pay "$1"; sleep 0.05; done) & }
stop_writers() { rm writing; wait; }
trap 'rm -f writing' EXIT
start_writers "$SOURCE"
`

func TestTheGuideToMigratingWorks(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.from.must(`CREATE TABLE accounts (id serial PRIMARY KEY, balance numeric(12, 2) NOT NULL CHECK (balance >= 0));
		CREATE TABLE entries (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, account int REFERENCES accounts,
			at timestamptz DEFAULT now());
		CREATE INDEX ON entries (account);
		INSERT INTO accounts (balance) SELECT 0 FROM generate_series(1, 1000);
		CREATE UNLOGGED TABLE "Odd 'carts" (account int REFERENCES accounts, r text); INSERT INTO "Odd 'carts" VALUES (1, 'é');
		CREATE SEQUENCE "it's"; SELECT setval('"it''s"', 101, false);
		CREATE MATERIALIZED VIEW inner_view AS SELECT count(*) FROM accounts;
		CREATE MATERIALIZED VIEW a_view_of_it AS TABLE inner_view`)
	guide, err := os.ReadFile("../../../docs/migrating.md")
	p.check(err)
	script := writers
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(guide, -1) {
		script += string(block[1])
	}
	shell := exec.CommandContext(t.Context(), "timeout", "5m", "bash", "-c", script+"stop_writers")
	shell.Dir = t.TempDir()
	shell.Env = append(os.Environ(), "SOURCE="+p.from.dsn, "DB="+p.to.dsn, "PATH="+postgresBin+":"+os.Getenv("PATH"))
	if output, err := shell.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	p.to.expect(`SELECT r, nextval('"it''s"'), count FROM "Odd 'carts", a_view_of_it`, "é\n101\n1000")
	entries := p.to.must("SELECT count(*) FROM entries")
	p.to.expect("SELECT sum(balance)::int FROM accounts", entries)
	p.from.await("SELECT count(*) = " + entries + " AND count(*) = (SELECT sum(balance) FROM accounts) FROM entries")
}
