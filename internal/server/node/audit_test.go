package node

import (
	"errors"
	"fmt"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/server/backup"
)

func (n *testNode) awaitValue(statement, want string) {
	n.t.Helper()
	eventually(n.t, func() error {
		if got, err := n.query(statement); err != nil || got != want {
			return fmt.Errorf("%s: got %q, %v; want %q", statement, got, err, want)
		}
		return nil
	})
}

func auditQuery(columns, where string) string {
	return "SELECT string_agg(concat_ws('|', " + columns + "), E'\\n' ORDER BY at) FROM regionfast.audit_log WHERE " +
		where
}

func TestTheAuditLogShowsWhoDidWhat(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	ctx := t.Context()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE unseen (id int)", "ALTER SYSTEM SET regionfast.audit_log = on",
		"CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0)) WITH (audit)",
		"CREATE TABLE cards (account int REFERENCES accounts ON DELETE CASCADE)", "ALTER TABLE cards SET (audit = on)",
		"BEGIN; DROP TABLE unseen; ROLLBACK", "CREATE INDEX ON accounts (balance)",
		"CREATE USER teller PASSWORD 'hush'", "GRANT ALL ON accounts, cards, unseen TO teller")
	n.expect(auditQuery("kind, command", "kind IN ('schema', 'privileges', 'setting')"), "setting|ALTER SYSTEM\n"+
		"schema|CREATE TABLE\nschema|CREATE TABLE\nschema|ALTER TABLE\nschema|CREATE INDEX\n"+
		"privileges|CREATE ROLE\nprivileges|GRANT")
	n.expect("SELECT count(*) FROM regionfast.audit_log l WHERE l::text LIKE '%hush%'", "0")

	teller := n.connect("teller")
	_, err := teller.Exec(ctx, "INSERT INTO accounts VALUES ($1, $2)", 7, nil)
	ok(t, err)
	_, err = teller.Exec(ctx, "UPDATE accounts SET balance = -1")
	fails(t, err, "check constraint")
	_, err = teller.Exec(ctx, `BEGIN; INSERT INTO unseen VALUES (1); INSERT INTO cards VALUES (7);
		SAVEPOINT s; DELETE FROM cards; ROLLBACK TO s; DELETE FROM accounts; COMMIT`)
	ok(t, err)
	n.expect(auditQuery("role_name, command, detail", "kind = 'write' AND client LIKE '127.%'"),
		"teller|INSERT|public.accounts\nteller|INSERT|public.cards\n"+
			"teller|DELETE|public.accounts\nteller|DELETE|public.cards")
	n.expect(auditQuery("statement, parameters", "command = 'INSERT' AND detail = 'public.accounts'"),
		"INSERT INTO accounts VALUES ($1, $2)|{7,NULL}")

	_, err = teller.Exec(ctx, "DELETE FROM regionfast.audit_log")
	fails(t, err, "permission denied")
	_, err = n.query("SELECT 1", "user=nobody")
	fails(t, err, "does not exist")
	place := openArchive(t, t.TempDir())
	_, err = backup.Take(ctx, n.backups(), place, nil, backup.Options{Workers: 3})
	ok(t, err)
	n.awaitValue(auditQuery("kind, role_name, command", "kind IN ('denied', 'login refused', 'operator') OR "+
		"kind = 'login' AND role_name = 'teller'"), "login|teller\ndenied|teller\nlogin refused|nobody\noperator|admin|backup")

	for _, forgery := range []string{"UPDATE regionfast.audit_log SET role_name = ''",
		"TRUNCATE regionfast.audit_log"} {
		_, err = n.query(forgery)
		fails(t, err, "permission denied")
	}
	n.run("ALTER SYSTEM RESET regionfast.audit_log", "DELETE FROM regionfast.audit_log WHERE kind = 'write'",
		"INSERT INTO accounts VALUES (1)")
	n.expect(auditQuery("detail", "kind IN ('write', 'setting')"),
		"regionfast.audit_log\nregionfast.audit_log\nregionfast.audit_log")

	restored := newTestNode(t, "west").start().awaitReady()
	_, err = chainOf(t, place, 0).Restore(ctx, restored.backups(), backup.Options{Workers: 3})
	ok(t, err)
	restored.awaitValue("SELECT count(*) FROM regionfast.audit_log WHERE kind = 'write'", "4")
	restored.awaitValue(auditQuery("role_name, command", "kind = 'operator' AND detail = 'finished'"), "admin|restore")
}

// Such transactions run several times, and on another node.
func TestTransactionsOnAHotRowAreAuditedAndCountedOnce(t *testing.T) {
	t.Parallel()
	nodes := threeRegions(t)
	nodes[0].run(hotLedger, "ALTER TABLE accounts SET (audit); CREATE EXTENSION pg_stat_statements",
		"ALTER SYSTEM SET regionfast.audit_log = on")
	for _, n := range nodes {
		n.awaitValue("SELECT count(*) FROM regionfast.settings WHERE setting <> default_setting", "2")
	}
	stop := keepHot(t, nodes)
	eventually(t, func() error {
		if sumOfMetric(nodes, "group_members") < 200 {
			return errors.New("few transactions have committed in groups")
		}
		return nil
	})
	stop()
	posted := nodes[0].value("SELECT balance FROM accounts")
	nodes[1].expect("SELECT count(*) FROM regionfast.audit_log WHERE kind = 'write' AND parameters = '{plain}'", posted)
	nodes[2].awaitValue("SELECT calls FROM pg_stat_statements WHERE query = 'SELECT post($1)'", posted)
	nodes[1].run("SELECT pg_stat_statements_reset()")
	nodes[2].expect("SELECT count(*) FROM pg_stat_statements WHERE query = 'SELECT post($1)'", "0")
}

func TestARefusedStatementIsInTheAuditLog(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("ALTER SYSTEM SET regionfast.audit_log = on", "CREATE TABLE t (id int); CREATE USER clerk")
	clerk := n.connect("clerk").PgConn()
	for _, statement := range []string{"DROP TABLE t", "DELETE FROM t", "CREATE USER me PASSWORD 'hush'"} {
		fails(t, clerk.Exec(t.Context(), statement).Close(), "42501")
		fails(t, clerk.ExecParams(t.Context(), statement, nil, nil, nil, nil).Read().Err, "42501")
	}
	n.awaitValue(auditQuery("statement", "kind = 'denied'"), "DROP TABLE t\nDROP TABLE t\nDELETE FROM t\nDELETE FROM t\n\n")
}
