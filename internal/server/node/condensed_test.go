package node

import "testing"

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
	ok(t, err)
}
