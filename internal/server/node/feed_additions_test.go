package node

import (
	"strings"
	"testing"
)

// Each statement runs twice: with additions, which the transaction gets at once, and with assignments that need the row,
// which are staged like its other writes. The feed must not tell them apart.
func TestTheFeedSendsAnAdditionWhereItsStatementMadeIt(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE TABLE entries (id int PRIMARY KEY, account int);
		CREATE PUBLICATION p FOR TABLE accounts, entries WITH (publish = 'insert, update')`)
	const reset = "DELETE FROM entries; DELETE FROM accounts; INSERT INTO accounts VALUES (1, 0), (2, 0)"
	var statements, want []string
	const entry = "WITH e AS (INSERT INTO entries VALUES (7, 1) RETURNING account) UPDATE accounts SET balance = ADD FROM e WHERE id = account"
	const upsert = "INSERT INTO accounts VALUES (9, 0), (2, 0), (8, 0), (1, 0) ON CONFLICT (id) DO UPDATE SET balance = ADD"
	for _, c := range []struct{ sql, want string }{
		{entry, "I entries[7 1], U accounts[1 5]"},
		{upsert, "I accounts[9 0], U accounts[2 5], I accounts[8 0], U accounts[1 5]"},
		{"INSERT INTO accounts VALUES (2, 0), (9, 0), (1, 0) ON CONFLICT (id) DO UPDATE SET balance = ADD",
			"U accounts[2 5], I accounts[9 0], U accounts[1 5]"},
		{"WITH u AS (UPDATE accounts SET balance = ADD WHERE id = 1 RETURNING id) INSERT INTO entries SELECT 7, id FROM u",
			"U accounts[1 5], I entries[7 1]"},
		{"BEGIN; UPDATE accounts SET balance = ADD WHERE id = 1; SAVEPOINT s; " + upsert + "; ROLLBACK TO s; " + entry + "; COMMIT",
			"U accounts[1 5], I entries[7 1], U accounts[1 10]"},
	} {
		for _, sum := range []string{"accounts.balance + 5", "abs(accounts.balance) + 5"} {
			statements = append(statements, reset, strings.ReplaceAll(c.sql, "ADD", sum))
			want = append(want, "I accounts[1 0], I accounts[2 0]", c.want)
		}
	}
	expectLines(t, n.feedOf(statements...), strings.Join(want, "\n"))
}

// A routine that reads a table has the statement's staged writes handed over early, and may then roll that back.
func TestARoutineThatRollsBackLeavesItsStatementsWritesInOrder(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE TABLE entries (id int PRIMARY KEY, account int);
		INSERT INTO accounts VALUES (1, 0); CREATE PUBLICATION p FOR TABLE accounts, entries;
		CREATE FUNCTION fails() RETURNS int LANGUAGE plpgsql AS $$BEGIN
			PERFORM FROM entries; RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN RETURN 0; END$$;
		CREATE FUNCTION checks() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM fails(); RETURN NEW; END'`)
	got := n.feedOf(`WITH e AS (INSERT INTO entries VALUES (7, 1) RETURNING account),
		u AS (UPDATE accounts SET balance = balance + 5 FROM e WHERE id = account RETURNING id) SELECT fails() FROM u`,
		"CREATE TRIGGER checks BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION checks()",
		`WITH e AS (INSERT INTO entries VALUES (8, 1) RETURNING account),
		u AS (UPDATE accounts SET balance = balance + 5 FROM e WHERE id = account RETURNING id) INSERT INTO entries SELECT 9, id FROM u`)
	expectLines(t, got, "I entries[7 1], U accounts[1 5]\nI entries[8 1], U accounts[1 10], I entries[9 1]")
}
