package session

import "testing"

func TestADeletedMemberSeesNoMoreRows(t *testing.T) {
	const readCommitted = "BEGIN ISOLATION LEVEL READ COMMITTED"
	for _, policy := range []string{
		"EXISTS (SELECT FROM members WHERE name = current_user::text)", "is_member(current_user)", "by_view()", "is_in('members')",
	} {
		for _, c := range []struct{ begin, first, change, want string }{
			{readCommitted, "TABLE other", "DELETE FROM members", "SELECT 0"},
			{"SET default_transaction_isolation = 'read committed'; BEGIN", "TABLE other", "DELETE FROM members", "SELECT 0"},
			{readCommitted, "TABLE other; RESET transaction_isolation", "DELETE FROM members", "SELECT 0"},
			{readCommitted + "; RESET transaction_isolation", "TABLE other", "DELETE FROM members", "SELECT 0"},
			{readCommitted, "TABLE other; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "DELETE FROM members", "SELECT 0"},
			{"SET default_transaction_isolation = 'read committed'; COMMIT; BEGIN",
				"TABLE other; SET default_transaction_isolation = serializable", "DELETE FROM members", "SELECT 0"},
			{"BEGIN", "TABLE other", "DELETE FROM members", "SELECT 0"},
			{"BEGIN", "COMMIT AND CHAIN; TABLE other", "DELETE FROM members", "SELECT 0"},
			{"BEGIN", "TABLE notes", "DELETE FROM members", "ERROR 40001"},
			{"SET default_transaction_isolation = serializable; RESET default_transaction_isolation; COMMIT; BEGIN",
				"TABLE notes", "DELETE FROM members", "ERROR 40001"},
			{"SET default_transaction_isolation = serializable; COMMIT; BEGIN", "TABLE notes", "DELETE FROM members", "1; SELECT 1"},
			{readCommitted, "SELECT pg_export_snapshot()", "DELETE FROM members", "ERROR 40001"},
			{readCommitted, "TABLE notes", "DELETE FROM members", "ERROR 40001"},
			{readCommitted, "TABLE other", "INSERT INTO other DEFAULT VALUES; DELETE FROM members", "ERROR 40001"},
			{readCommitted, "TABLE notes", "INSERT INTO notes VALUES (2); INSERT INTO members VALUES ('zoe')", "1; SELECT 1"},
			{"BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE notes", "DELETE FROM members", "1; SELECT 1"}, // as in PostgreSQL
		} {
			admin, _ := open(t, "CREATE USER app; CREATE TABLE members (name text PRIMARY KEY); INSERT INTO members VALUES ('app')",
				"CREATE TABLE notes AS SELECT 1 AS id; CREATE TABLE other (); GRANT SELECT ON members, notes, other TO app",
				`CREATE FUNCTION is_member(who text) RETURNS bool STABLE SECURITY DEFINER LANGUAGE plpgsql
					AS 'BEGIN RETURN EXISTS (SELECT FROM members WHERE name = who); END'`,
				`CREATE VIEW mine AS SELECT is_member(current_user); GRANT SELECT ON mine TO app;
				CREATE FUNCTION by_view() RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE mine); END';
				CREATE FUNCTION is_in(list text, OUT b bool) STABLE LANGUAGE plpgsql
					AS $$BEGIN EXECUTE 'SELECT true FROM ' || list || ' WHERE name = current_user::text' INTO b; END$$`,
				"ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY of_members ON notes USING ("+policy+")")
			app := connectAs(t, admin.engine, "app")
			app.must(c.begin, c.first, "SAVEPOINT s")
			admin.must(c.change)
			for range 2 {
				if got := app.ask("TABLE notes"); got != c.want {
					t.Errorf("%s, %+v: got %s", policy, c, got)
				}
				app.ask("ROLLBACK TO s")
			}
		}
	}
}

func TestAPolicyThatLooksNothingUpFailsNoReport(t *testing.T) {
	for first, second := range map[string]string{
		"TABLE accounts": "SELECT balance_of(id) FROM customers", "TABLE customers": "SELECT balance * tenant_of(id) FROM accounts",
	} {
		admin, _ := open(t, "CREATE USER app; CREATE TABLE accounts AS SELECT 1 AS id, 0 AS balance; CREATE TABLE customers AS SELECT 1 AS id",
			"CREATE FUNCTION tenant() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'",
			"CREATE FUNCTION balance_of(i int) RETURNS int STABLE LANGUAGE sql AS 'SELECT balance FROM accounts WHERE id = i'",
			"CREATE FUNCTION tenant_of(i int) RETURNS int STABLE LANGUAGE sql AS 'SELECT id FROM customers WHERE id = i'",
			"ALTER TABLE customers ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON customers USING (id = tenant())",
			"GRANT SELECT ON accounts, customers TO app")
		app := connectAs(t, admin.engine, "app")
		app.must("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY", first)
		admin.must("UPDATE accounts SET balance = 5")
		app.expect(second, "0; SELECT 1")
	}
}

func TestAResetGivesBackTheRolesIsolationLevel(t *testing.T) {
	admin, _ := open(t, "CREATE USER app; ALTER ROLE app SET default_transaction_isolation = 'read committed'",
		"CREATE TABLE members AS SELECT; CREATE TABLE notes AS SELECT 1; CREATE TABLE other ()",
		"GRANT SELECT ON members, notes, other TO app; ALTER TABLE notes ENABLE ROW LEVEL SECURITY",
		"CREATE POLICY of_members ON notes USING (EXISTS (TABLE members))")
	app := connectAs(t, admin.engine, "app")
	app.must("RESET default_transaction_isolation", "BEGIN", "TABLE other")
	admin.must("DELETE FROM members")
	app.expect("TABLE notes", "SELECT 0")
}

func TestAnIndexOnAnotherTableFailsNoReportWithAPolicy(t *testing.T) {
	for _, begin := range []string{"BEGIN", "BEGIN READ ONLY"} {
		for _, change := range []string{"CREATE INDEX ON other (id)", "CREATE INDEX CONCURRENTLY ON other (id)", "COMMENT ON TABLE other IS 'x'"} {
			admin, _ := open(t, "CREATE USER app; CREATE TABLE members AS SELECT; CREATE TABLE notes AS SELECT 1",
				"CREATE TABLE other AS SELECT 1 AS id; GRANT SELECT ON members, notes, other TO app",
				"ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY of_members ON notes USING (EXISTS (TABLE members))")
			app := connectAs(t, admin.engine, "app")
			app.must(begin+" ISOLATION LEVEL READ COMMITTED", "TABLE other")
			admin.must(change)
			if got := app.ask("TABLE notes"); got != "1; SELECT 1" {
				t.Errorf("%s, %s: got %s", begin, change, got)
			}
			admin.must("DELETE FROM members")
			app.expectError("TABLE notes", "40001")
		}
	}
}

func TestAChainKeepsReadCommitted(t *testing.T) {
	for _, end := range []string{"COMMIT AND CHAIN", "COMMIT AND CHAIN; ROLLBACK AND CHAIN"} {
		admin, _ := open(t, "CREATE USER app; CREATE TABLE members AS SELECT 1 AS id",
			"CREATE TABLE notes AS SELECT 1 AS id; CREATE TABLE other (); GRANT SELECT ON members, notes, other TO app",
			"ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY of_members ON notes USING (id IN (TABLE members))")
		app := connectAs(t, admin.engine, "app")
		app.must("SET default_transaction_isolation = 'read committed'", "BEGIN",
			"SET default_transaction_isolation = serializable", end, "TABLE other")
		admin.must("DELETE FROM members")
		app.expect("TABLE notes", "SELECT 0")
	}
}
