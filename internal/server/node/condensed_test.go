package node

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/check/knownbug"
)

func TestManyLookUpsDoNotConflictWithAnotherTableOfTheGroup(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE accounts (id int PRIMARY KEY, n int)",
		"CREATE TABLE entries (account int REFERENCES accounts, id int, PRIMARY KEY (account, id))",
		"CREATE TABLE totals (id int PRIMARY KEY)", "INSERT INTO accounts VALUES (77, 5)")
	report := n.connect("admin")
	_, err := report.Exec(t.Context(),
		"BEGIN; SELECT sum(n) FROM accounts WHERE id = ANY (ARRAY(SELECT generate_series(1, 200000)))")
	ok(t, err)
	n.run("INSERT INTO entries VALUES (77, 1)")
	_, err = report.Exec(t.Context(), "INSERT INTO totals VALUES (1); COMMIT")
	if failure, is := errors.AsType[*pgconn.PgError](err); !is || failure.Code != "40001" {
		ok(t, err)
	}
	knownbug.Expect(t, "new-large-read-conflicts-within-a-group", err)
}
