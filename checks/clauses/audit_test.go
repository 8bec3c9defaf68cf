package clauses

import (
	"errors"
	"strings"
	"testing"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/localcluster"
)

func auditedSingle(t *testing.T) *single {
	s := newSingle(t)
	s.serve(binary(t))
	admin := s.dsn("admin")
	ask(t, admin, "CREATE TABLE t (id int PRIMARY KEY) WITH (audit = on); CREATE TABLE other (id int PRIMARY KEY)",
		"CREATE ROLE plain LOGIN; CREATE ROLE auditor LOGIN; CREATE ROLE deputy LOGIN SUPERUSER",
		"GRANT ALL ON t TO plain; GRANT SELECT ON regionfast.audit_log TO auditor",
		"ALTER SYSTEM SET regionfast.audit_log = on")
	awaitAnswer(t, admin, "DELETE FROM t; SELECT count(*) > 0 FROM regionfast.audit_log WHERE kind = 'write'", "t")
	return s
}

// named spells out the log's name, for which the statements below have LOG.
func named(sql string) string { return strings.ReplaceAll(sql, "LOG", "regionfast.audit_log") }

func TestD89NobodyWritesTheAuditLog(t *testing.T) {
	admin := auditedSingle(t).dsn("admin")
	const writes = "SELECT * FROM LOG WHERE kind = 'write' ORDER BY node_id, at, id"
	before := ask(t, admin, named(writes))
	const forged = " (node_id, at, id, kind) VALUES (1, now(), DEFAULT, 'write')"
	for _, sql := range []string{
		"INSERT INTO LOG" + forged,
		"INSERT INTO LOG SELECT * FROM LOG ON CONFLICT (node_id, at, id) DO UPDATE SET role_name = 'x'",
		"UPDATE LOG SET role_name = 'x'",
		"WITH u AS (UPDATE LOG SET role_name = 'x' RETURNING 1) SELECT 1",
		"EXPLAIN ANALYZE UPDATE LOG SET role_name = 'x'",
		"PREPARE p AS UPDATE LOG SET role_name = 'x'; EXECUTE p",
		"MERGE INTO LOG USING (SELECT 1) s ON true WHEN MATCHED THEN UPDATE SET role_name = 'x'",
		"MERGE INTO LOG USING (SELECT 1) s ON true WHEN MATCHED THEN DELETE",
		"MERGE INTO LOG USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT" + forged,
		"CREATE VIEW v AS SELECT * FROM LOG; UPDATE v SET role_name = 'x'",
		"CREATE VIEW v AS SELECT * FROM LOG; INSERT INTO v" + forged,
		"DO $$ BEGIN UPDATE LOG SET role_name = 'x'; END $$",
		"BEGIN; DECLARE c CURSOR FOR SELECT * FROM LOG; FETCH c; UPDATE LOG SET role_name = 'x' WHERE CURRENT OF c",
		"SET session_replication_role = replica; UPDATE LOG SET role_name = 'x'",
		"SET search_path = regionfast; UPDATE audit_log SET role_name = 'x'",
		"TRUNCATE LOG", "TRUNCATE other, LOG CASCADE", "DROP TABLE LOG", "DROP SCHEMA regionfast CASCADE",
		"ALTER SCHEMA regionfast RENAME TO x", "ALTER TABLE LOG RENAME TO x", "ALTER TABLE LOG SET SCHEMA public",
		"ALTER TABLE LOG DROP COLUMN role_name", "ALTER TABLE LOG ALTER role_name TYPE text USING 'x'",
		"ALTER TABLE LOG ADD CHECK (kind <> 'schema') NOT VALID", "ALTER TABLE LOG ENABLE ROW LEVEL SECURITY",
		"ALTER TABLE LOG ADD FOREIGN KEY (node_id) REFERENCES other ON DELETE CASCADE NOT VALID",
		"CREATE UNIQUE INDEX ON LOG (at)",
		"CREATE TABLE p (LIKE LOG) PARTITION BY LIST (node_id); ALTER TABLE p ATTACH PARTITION LOG DEFAULT",
		`CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
			CREATE TRIGGER g BEFORE INSERT ON LOG FOR EACH ROW EXECUTE FUNCTION f()`,
	} {
		_, err := try(admin, named(sql))
		if code := client.Code(err); code != "42501" && code != "0A000" && code != "2BP01" && code != "42809" {
			t.Errorf("%s: got %v, and not a refusal", sql, err)
		}
	}
	row := strings.NewReader("1\twrite\n")
	_, err := connect(t, admin).CopyFrom(bounded(t), row, named("COPY LOG (node_id, kind) FROM STDIN"))
	expectCode(t, "COPY FROM", err, "42501")
	expect(t, admin, named(writes), before)
}

func TestD89ADeletionLeavesAnEntry(t *testing.T) {
	s := auditedSingle(t)
	admin := s.dsn("admin")
	const entries = "SELECT count(*) > 0 FROM LOG WHERE command = 'DELETE' AND detail LIKE '%audit_log'"
	for _, state := range []string{"on", "off"} {
		ask(t, admin, "ALTER SYSTEM SET regionfast.audit_log = "+state)
		await(t, func() error { // until the node obeys
			ask(t, admin, named("DELETE FROM LOG"), "DELETE FROM t")
			logs := ask(t, admin, named("SELECT count(*) FROM LOG WHERE detail = 'public.t'")) != "0"
			if logs != (state == "on") {
				return errors.New("the log is not yet " + state)
			}
			return nil
		})
		for _, sql := range []string{
			"DELETE FROM LOG",
			"DELETE FROM LOG; DELETE FROM LOG",
			"BEGIN; DELETE FROM LOG; SAVEPOINT s; DELETE FROM LOG; ROLLBACK TO s; COMMIT",
			"WITH a AS (DELETE FROM LOG RETURNING 1), b AS (DELETE FROM LOG RETURNING 1) SELECT 1",
			"CREATE OR REPLACE VIEW v AS SELECT * FROM LOG; DELETE FROM v",
			"DO $$ BEGIN DELETE FROM LOG; DELETE FROM LOG; END $$",
			"DO $$ BEGIN DELETE FROM LOG; COMMIT; DELETE FROM LOG; END $$",
			"EXPLAIN ANALYZE DELETE FROM LOG",
			"COPY (DELETE FROM LOG RETURNING 1) TO STDOUT",
			"SET session_replication_role = replica; DELETE FROM LOG",
		} {
			// The node logs this very login in the background, and does not itself retry a COPY or what follows a COMMIT.
			runsOnce := strings.HasPrefix(sql, "COPY") || strings.Contains(sql, "; COMMIT; ")
			await(t, func() error {
				_, err := try(admin, named(sql))
				if !runsOnce || client.Code(err) != "40001" {
					must(t, err)
				}
				return err
			})
			if ask(t, admin, named(entries)) != "t" {
				t.Errorf("with the log %s, no entry is left by: %s", state, sql)
			}
		}
	}
	for _, role := range []string{"plain", "auditor"} {
		_, err := try(s.dsn(role), named("DELETE FROM LOG"))
		expectCode(t, "a deletion by "+role, err, "42501")
	}
}

func TestD89WhoReadsTheAuditLog(t *testing.T) {
	s := auditedSingle(t)
	admin := s.dsn("admin")
	ask(t, admin, named("CREATE VIEW as_caller WITH (security_invoker) AS SELECT * FROM LOG"),
		named("CREATE FUNCTION peek() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM LOG'"),
		"GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC")
	expect(t, s.dsn("auditor"), named("SELECT count(*) > 0 FROM LOG"), "t")
	ask(t, admin, named("REVOKE SELECT ON LOG FROM auditor"))
	for _, role := range []string{"plain", "auditor"} {
		for _, sql := range []string{
			"SELECT * FROM LOG", "SELECT count(*) FROM LOG", "TABLE LOG", "COPY LOG TO STDOUT",
			"SELECT EXISTS (SELECT FROM LOG)", "EXPLAIN ANALYZE SELECT 1 FROM LOG", "SELECT * FROM as_caller",
			"SELECT peek()", "INSERT INTO t SELECT count(*) FROM LOG", "DELETE FROM t USING LOG",
			"SET regionfast.max_staleness = '5s'; SELECT * FROM LOG",
		} {
			_, err := try(s.dsn(role), named(sql))
			expectCode(t, role+": "+sql, err, "42501")
		}
	}
}

func TestD89TheRoleIsTheOneThatLoggedIn(t *testing.T) {
	s := auditedSingle(t)
	admin := s.dsn("admin")
	ask(t, admin, "CREATE FUNCTION put(int) RETURNS void SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO t VALUES ($1)'",
		"CREATE VIEW v AS SELECT * FROM t; GRANT INSERT ON v TO auditor; GRANT plain TO auditor")
	for _, each := range []struct{ role, sql string }{
		{"auditor", "SELECT put(1)"},
		{"auditor", "INSERT INTO v VALUES (2)"},
		{"auditor", "SET ROLE plain; INSERT INTO t VALUES (3)"},
		{"deputy", "SET ROLE plain; INSERT INTO t VALUES (4)"},
		{"deputy", "SET SESSION AUTHORIZATION plain; INSERT INTO t VALUES (5)"},
		{"deputy", "SET SESSION AUTHORIZATION admin; CREATE TABLE made ()"},
		{"deputy", "SET ROLE admin; GRANT SELECT ON other TO plain"},
	} {
		since := ask(t, admin, named("SELECT max(at) FROM LOG"))
		ask(t, s.dsn(each.role), each.sql)
		got := ask(t, admin, named("SELECT DISTINCT role_name FROM LOG WHERE kind <> 'login' AND at > '"+since+"'"))
		if got != each.role {
			t.Errorf("%s, by %s: the log names %q", each.sql, each.role, got)
		}
	}
}

// Transactions on one hot row run on another node than their client's, and commit in groups.
func TestD89ShippedTransactionsKeepTheirRole(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[0].DSN()
	ask(t, dsn, "CREATE TABLE hot (id int PRIMARY KEY, n int) WITH (audit = on); INSERT INTO hot VALUES (1, 0)",
		"CREATE ROLE clerk; GRANT ALL ON hot TO clerk", "ALTER SYSTEM SET regionfast.audit_log = on")
	time.Sleep(5 * time.Second)
	l := startLoad(t, c.Nodes, func(name string) string {
		as := []string{"SET LOCAL ROLE clerk", "SET LOCAL SESSION AUTHORIZATION clerk"}[name[len(name)-1]%2]
		return "BEGIN; " + as + "; SELECT n FROM hot WHERE id = 1 FOR UPDATE; UPDATE hot SET n = n + 1 WHERE id = 1; COMMIT"
	})
	time.Sleep(8 * time.Second)
	c.Nodes[1].Kill()
	time.Sleep(8 * time.Second)
	l.stop()
	metrics, err := c.Nodes[3].Metrics(bounded(t))
	must(t, err)
	t.Logf("one node shipped %v", metrics["regionfast_shipped_total"])
	expect(t, dsn, named(`SELECT role_name, count(*) = (SELECT n FROM hot) FROM LOG WHERE command = 'UPDATE' GROUP BY 1`),
		"admin|t")
}
