package node

import (
	"bytes"
	"os"
	"regexp"
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
)

// The recipe is read from the page, so that the two cannot part. Its entries have an id of their own, as most do.
func TestTheRecipeThatRepairsBalancesDoes(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	page, err := os.ReadFile("../../../docs/recovery.md")
	ok(t, err)
	recipe := regexp.MustCompile("(?s)do not set the old balances.*?```sql\n(.*?)```").FindSubmatch(page)
	if recipe == nil {
		t.Fatal("docs/recovery.md has no such recipe")
	}
	n := newTestNode(t, "east").start().awaitReady()
	const pay = `INSERT INTO entries (account, amount) VALUES (501, -30), (502, 30);
		UPDATE accounts SET balance = balance + CASE id WHEN 501 THEN -30 ELSE 30 END`
	n.run("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)",
		"CREATE TABLE entries (id serial PRIMARY KEY, account bigint, amount bigint)",
		"INSERT INTO accounts VALUES (501, 100), (502, 100)", pay)
	before := n.value("SELECT pg_current_wal_lsn()")
	n.run("UPDATE accounts SET balance = 0", pay)

	conn, ctx := n.connect("admin").PgConn(), t.Context()
	script := strings.Replace(string(recipe[1]), "2027-01-31 14:05:00+00", before, 1)
	var file bytes.Buffer
	steps := regexp.MustCompile(`(?m)^\\copy (.*) (TO|FROM) '.*'$|^[A-Z][^;]*;`)
	for _, step := range steps.FindAllStringSubmatch(script, -1) {
		switch step[2] {
		case "TO":
			_, err = conn.CopyTo(ctx, &file, "COPY "+step[1]+" TO STDOUT")
		case "FROM":
			_, err = conn.CopyFrom(ctx, &file, "COPY "+step[1]+" FROM STDIN")
		default:
			err = conn.Exec(ctx, step[0]).Close()
		}
		ok(t, err)
	}
	n.expect("SELECT string_agg(balance::text, ' ' ORDER BY id) FROM accounts", "40 160")
}
