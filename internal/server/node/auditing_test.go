package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/server/admin"
	"regionfast/internal/sql/session"
)

func auditedNode(t *testing.T) *testNode {
	n := newTestNode(t, "east").start().awaitReady()
	n.run("ALTER SYSTEM SET regionfast.audit_log = on",
		"CREATE TABLE accounts (id int PRIMARY KEY, note text) WITH (audit); CREATE TABLE salaries (id int)",
		"CREATE USER clerk; GRANT ALL ON accounts TO clerk")
	return n
}

func TestNoEntryOfAStatementThatSetsAPasswordHasItsText(t *testing.T) {
	t.Parallel()
	n := auditedNode(t)
	n.run(`CREATE PROCEDURE hire(name text, secret text) LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO accounts VALUES (length(name));
			BEGIN DELETE FROM accounts; RAISE 'undone'; EXCEPTION WHEN raise_exception THEN END;
			EXECUTE format('CREATE USER %I PASSWORD %L', name, secret);
			EXECUTE format('GRANT SELECT ON accounts TO %I', name);
		END $$`,
		"CALL hire('bob', 'hush')", "CREATE USER eve PASSWORD 'hush'; INSERT INTO accounts VALUES (9)")
	_, err := n.connect("admin").Exec(t.Context(), "CALL hire($1, $2)", "carol", "hush")
	ok(t, err)
	n.expect("SELECT count(*) FROM regionfast.audit_log l WHERE l::text LIKE '%hush%'", "0")
	n.expect(auditQuery("command, role_name, statement IS NULL", "kind = 'write'"),
		"INSERT|admin|t\nINSERT|admin|f\nINSERT|admin|t")
}

func TestARoleCannotKeepItsStatementOutOfTheAuditLog(t *testing.T) {
	t.Parallel()
	n := auditedNode(t)
	clerk := n.connect("clerk").PgConn()
	for _, statement := range []string{
		"DELETE FROM accounts; DO $$ BEGIN /* password */ END $$",
		"DO $$ BEGIN DELETE FROM accounts; ALTER ROLE clerk PASSWORD ''; EXCEPTION WHEN OTHERS THEN DELETE FROM accounts; END $$",
	} {
		ok(t, clerk.Exec(t.Context(), statement).Close())
	}
	n.expect("SELECT count(*) FROM regionfast.audit_log WHERE kind = 'write' AND statement LIKE '%DELETE%'", "2")

	for _, statement := range []string{
		"TABLE accounts; DELETE FROM salaries", "BEGIN; DELETE FROM accounts; DELETE FROM salaries; COMMIT",
	} {
		fails(t, clerk.Exec(t.Context(), statement).Close(), "42501")
		ok(t, clerk.Exec(t.Context(), "ROLLBACK").Close())
	}
	fails(t, clerk.Exec(t.Context(), "DO $$ BEGIN ALTER ROLE admin PASSWORD 'hush'; END $$").Close(), "42501")
	// The first and the last tried to set a password, and the first caught its refusal.
	n.awaitValue(auditQuery("statement", "kind = 'denied'"), "\nDELETE FROM salaries\nDELETE FROM salaries\n")
}

func TestAnEntryHasAllTheParametersOfItsStatement(t *testing.T) {
	t.Parallel()
	n := auditedNode(t)
	var rows []string
	var values []any
	for i := 1; i <= 300; i++ {
		rows = append(rows, fmt.Sprintf("($%d)", i))
		values = append(values, i)
	}
	_, err := n.connect("clerk").Exec(t.Context(), "INSERT INTO accounts VALUES "+strings.Join(rows, ","), values...)
	ok(t, err)
	n.expect(auditQuery("cardinality(parameters), parameters[300]", "kind = 'write'"), "300|300")
}

func TestEachAnnouncedCommandHasOneEntry(t *testing.T) {
	t.Parallel()
	n := auditedNode(t)
	for range 2 {
		ok(t, n.admin().Announce(t.Context(), admin.Announcement{Command: "backup", Detail: "/backups"}))
	}
	n.awaitValue(auditQuery("command, detail", "kind = 'operator'"), "backup|/backups\nbackup|/backups")
}

func TestARefusalThatARoutineCatchesIsInTheAuditLog(t *testing.T) {
	t.Parallel()
	n := auditedNode(t)
	const probe = "DO $$ BEGIN DELETE FROM salaries; EXCEPTION WHEN OTHERS THEN END $$"
	ok(t, n.connect("clerk").PgConn().Exec(t.Context(), probe).Close())
	n.awaitValue(auditQuery("statement", "kind = 'denied'"), probe)
}

func TestAPasswordThatWasSpelledOutAndNotSetIsMasked(t *testing.T) {
	t.Parallel()
	n := auditedNode(t)
	n.run("DO $$ BEGIN CREATE TABLE a (); IF false THEN CREATE USER u PASSWORD 'hush'; END IF; END $$",
		"CREATE PROCEDURE p() LANGUAGE plpgsql AS 'BEGIN EXECUTE $x$ALTER USER u password E''hush''$x$; END'",
		"DO $$ BEGIN /* password ' */ DELETE FROM accounts; /* ' */ END $$")
	const refused = "DO $$ BEGIN TRUNCATE salaries; ALTER USER clerk PASSWORD 'hush'; END $$"
	fails(t, n.connect("clerk").PgConn().Exec(t.Context(), refused).Close(), "42501")
	n.awaitValue(auditQuery("statement", "kind = 'denied'"), strings.Replace(refused, "hush", "***", 1))
	n.expect("SELECT count(*) FROM regionfast.audit_log l WHERE l::text LIKE '%hush%'", "0")
	n.expect("SELECT count(*) FROM regionfast.audit_log WHERE statement LIKE '%*/ DELETE FROM accounts%'", "1")
}

func TestTheEntryOfATruncatedTableSaysWhatWasDone(t *testing.T) {
	t.Parallel()
	n := auditedNode(t)
	n.run("TRUNCATE accounts")
	n.expect(auditQuery("command, detail", "kind = 'write'"), "TRUNCATE|public.accounts")
}

// Refusals beyond 60 a minute are only counted, and the count is written now and then.
func TestANodeThatStopsWritesItsQueuedAuditEntries(t *testing.T) {
	t.Parallel()
	n := auditedNode(t)
	const tries = 100
	for rounds := 0; ; {
		for range tries {
			_, err := pgconn.Connect(t.Context(), "postgres://nobody@"+n.SQL+"/regionfast?sslmode=disable")
			fails(t, err, "nobody")
		}
		began := time.Now()
		n.stop()
		mayHaveGivenUp := time.Since(began) >= session.AuditFlushTimeout // as it must, on a machine that is slow enough
		n.start().awaitReady()
		got := n.value(`SELECT sum(CASE kind WHEN 'lost' THEN split_part(detail, ' ', 1)::int WHEN 'login refused' THEN 1 END)::int
			FROM regionfast.audit_log`)
		if got == fmt.Sprint(tries) {
			return
		} else if rounds++; !mayHaveGivenUp || rounds == 5 {
			t.Fatalf("the log has %s of %d refusals", got, tries)
		}
		n.run("DELETE FROM regionfast.audit_log")
	}
}
